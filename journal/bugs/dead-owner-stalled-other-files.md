# An open file of a dead owner stalled all locks and mappings

**Found by** an independent test by a model. A mount had logs open in a tree whose owner was killed. For 30 s, each lock of that mount waited, and each of its mappings lacked other mounts' writes.

**Cause.** The periodic poll began no round before the last had ended, and a lock awaited the poll of each open file. The poll of a log waited for the owner's write lease.

**Fix.** Each periodic poll has its own task. A lock whose polls take 100 ms also reads the committed inodes, which recalls no write lease, and continues with
the first result. Either is right: a `close`, an `fsync` and the return of a lock commit their changes.

**Rejected.** Dropping the pages of a file that cannot be verified leaves its size, up to which `sendfile` reads without a request.
For the same reason a lock still fails while the shard of an open file is unavailable.

**Tests.** Both in `silent_owners.rs`.
