# A lock passed on before its holder's other files were saved

**Found by** an independent test of the mount, run by a model. SQLite with a write-ahead log and `synchronous=NORMAL` lost the
commits of two mounts, in 45 of 45 rounds with a storage node paused for 0.3 s.

**Cause.** SQLite unlocks the `-shm` file before it closes the `-wal` file. The return of a grant committed only the locked
file, so the next mount recovered from a log that lacked the buffered frames.

**Fix.** The return of a grant that was used saves all changes of the mount: buffered writes, the operation logs and, for an
exclusive grant, the stores to all mappings. It also fences the abandoned mutations of all sessions. FUSE does not say which
files a lock protects, and the writer need not be the holder, so no smaller set is right. Concurrent returns share one save.

**Cost.** A lock that passes to another mount waits for unrelated buffered writes. Each return of an exclusive grant, which also
follows 0.5 to 1 s without use, drops the cached pages of the mount's files that are open with `O_RDWR`.

**Test.** `next_holder_sees_the_unsaved_writes_to_other_files`.
