# A moved directory appeared empty

**Found by** an independent test of the mount, run by a model. One mount renamed `current` to `old` while another, on which a file in it
was open, renamed `new` to `current` or removed that name. The second mount then listed `old` as empty, and `tar` of it exited with 0.
0.3.0 has the bug too.

**Cause.** The kernel sets `S_DEAD` on the directory that it has looked up. The request has only the name, which by then referred to
another inode or to none.

**Fix.** The request to the shard names the kernel's directory. After a mismatch, `ESTALE` makes the kernel repeat the call. A call that
has used its one repetition proceeds, and the moved directory then gets an [alias](../../docs/design/kernel-coherence.md#aliases).

| 600 races with `RENAME_EXCHANGE` | Empty by path | Empty through an earlier descriptor |
|---|---|---|
| Before | 436 | 436 |
| After | 0 | 5 |

**Cost.** In an owned tree, a rename over a directory waits for its commit. Not measured.

**What remains.** A descriptor or working directory of the moved directory stays dead if the removal was not repeatable, was written
back, or ran before protocol version 4 was active. Refusing it would give `ESTALE` to a valid call.

**Tests.** `directory_that_is_moved_during_the_removal_of_its_name_keeps_its_entries`.

## A lookup that overtakes the removal

An independent test of this fix, run by a model, still had an empty directory by path in 8 of 1,103 rounds. A revalidation needs no lock,
so another thread could change the mount's record of the name after the removal had resolved it.

**Fix.** The mount expects the directory of the remover's own last LOOKUP. If the remover used a cached name, it expects the one that
another thread's LOOKUP has displaced, while that thread can still be waiting for the parent's lock. The cost is a scan of the
mount's thread records per `rmdir` and rename; not measured.

| Four variants of the finder's script | Wrong listings | Rounds |
|---|---|---|
| Before | 13 | 2,422 |
| Failed attempt: only the remover's own LOOKUP | 2 | 1,682 |
| After | 0 | 4,200 |

**Test.** `moved_directory_keeps_its_entries_beside_lookups` failed in 6 of 7 runs without the fix, and in 0 of 100 with it.

**What remains.** With hidden callers it still fails: in 3 of 7 runs from another PID namespace, whose requests have no thread id, and in 1 of 10 without
`CAP_SYS_PTRACE`. By reading, the
second is due to the aliases of `check_sources`, which record no displacement. That was not tried.

A test of the fix exchanged directories between two parents. One then stayed empty by path for visible callers too, in 2 of 983 rounds (before: 1 of 579).
That is not traced, and has no test of its own.

**Later.** [names-and-owners.md](../names-and-owners.md) has the rule for the remaining cases.

**Later.** [names-and-owners.md](../names-and-owners.md) has the rule that ended the empty descriptors, also for hidden callers
(`moved_directory_outlasts_a_removal_by_a_hidden_caller_needs_root`).
