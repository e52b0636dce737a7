# Hidden callers get errors when they race with remote renames

**Found by** an independent test of recorded histories, run by a model: `ESTALE` in 2 of 19,034 racing calls from outside the mount's PID
namespace. A hidden caller's `RENAME_NOREPLACE` that loses to the same rename can also get `EEXIST` instead of `ENOENT`. Neither call has
an effect. **Both are open.**

**Cause.** The LOOKUP of a rename's target must get an [alias](../helper-threads.md) if the call has found the same inode under its source.
Without thread ids, two creating opens of those names send the same two LOOKUPs, each under the exclusive directory lock. The OPEN of the
alias gets `ESTALE`, and the kernel repeats a call only once. With a thread id, the GETATTR between the LOOKUPs tells the cases apart.
`EEXIST` comes from `do_renameat2`, which sends no request if the target exists.

None of these options was built:

| Option | Why it fails |
|---|---|
| The usual id for the repeated open | Nothing marks its LOOKUP. If that is a rename's, the kernel skips the rename and reports success |
| Open the alias, with direct I/O | Its size, pages and mappings would differ from those of the usual id: wrong bytes in place of an error |
| Take the directory lock between two LOOKUPs | The lock is fair, so a create that is already queued comes first |
| Answer "absent" for the target of `RENAME_NOREPLACE` | It is wrong for any other call |

**Tests.** `opens_with_a_thread_id_outlast_remote_renames`, `known_issue_opens_without_a_thread_id_outlast_remote_renames`.
