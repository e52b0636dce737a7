# Contradictions in the manual of 0.5.0

**Problem.** Models that had not written the code listed each promise of the manual, and found about 50 places where two statements disagreed, or where a promise had become weaker.
A corrected sentence is right only where the behavior is. So each one ends with a fix, with a listed bug, or, if only the wording differed, with one sentence.

| Outcome | Subjects |
|---|---|
| Fixed | Leaders with stopped clocks; expiry of files in use or read through read-only mounts; mixed bytes in a download; the health during a drain; groups and setgid bits of a publication; stores that were dropped in an upgrade, which needed mounts of 0.4.0; an owner that a split fenced; the missing condition of a downgrade |
| [Open](../docs/known-issues.md) | The rate and latency of a rebuild; the peak load; busy nodes that are marked as down; stale names after a suspension; damage in a leader's memory; a rollback without a witness; files that an accepted rollback loses; needless fences, `ESTALE`, `SIGBUS` and `EIO` with all nodes up; stale permission checks; the wait for delayed stores; dropped stores and direct reads into mappings; a job's replaced path and its surviving children; full metadata disks; inode numbers of clones; the atime of clones; stalls of hidden callers; an accepted loss with a bad sector; an eviction in an outage; a crash in `restart-mount`; `chmod` with unsaved writes |
| Kept, by decision | A dead owner's unsaved changes are lost, as in a power cut. A lost lock fences the whole mount, because its holder's writes to any file depend on it. Programs of 0.4.0 cannot connect. The rebuild of a failure domain waits while its data survives two more failures. A directory in an automatic tree does not split, and captures wait for a silent owner |
| Wording | What waits in an owned tree, and for how long; the conflicts of a replay; the command `sync` and the system call; detachment by older kernels; who can use `--local-writes`; deletions under a quota; the space of narrow stripes; what repacking skips; the checks of `--squash-root`; the end of a fence; an upload that gets 503; short-lived files in `watch`; the targets of an export |

`watch --json` and `snapshot diff --json` encode a path that is not UTF-8 differently. Both forms are documented, and programs can depend on them, so both stay.
