# Removal leases

**Problem.** In a shared directory, each `unlink` holds the kernel's directory lock for a commit. Release 0.2.0 let a
mount lease the files of one block of its own inode numbers, and write their unlinks back.

| Unlinks per second with four mounts, [as measured then](shared-directories.md#result) | With the leases | Without |
|---|---|---|
| Runs of 2 s | 26,145, 25,893, 25,650 | 4,768, 4,605, 4,827 |
| One run of 10 s, in which the directories split | 4,067 | 3,409 (first release) |

**Decision.** Removed. An `unlink` in a shared directory could be lost after it had returned, and the gain ended when
the directory split, as a farm's busy directories do. With [fencing](replay-and-fence.md), two mounts that remove the
same file during a pause would also have cost one its jobs. Shards still accept the unlinks under a stored lease, and
recall it for any other request in its directory.

`experiments/removal-leases.patch` restores the leases with their tests and mutants, and applies to commit b93b56b.
The figures above also need early creates, which gave files in shared directories reserved inode numbers.
