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
If another thread's lookup of the name overtakes the removal, the mount expects the wrong inode, and the directory is empty by path too.
An independent test of this fix, run by a model, had that in 8 of 1,103 rounds
(`known_issue_sometimes_moved_directory_keeps_its_entries_beside_lookups` did not show it in 20 runs).

**Tests.** `directory_that_is_moved_during_the_removal_of_its_name_keeps_its_entries`, and the expected failure
`known_issue_sometimes_open_directory_outlasts_the_removal_of_its_former_name`.
