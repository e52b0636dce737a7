# Appends and reads stalled after another mount's truncation

Found by an independent test of the [fix for zeroed writes](smaller-size-zeroed-cached-write.md), run by a model. It came with that fix:
8 of 12 rounds waited for `request_timeout`, against none before it.

**Cause.** For any `O_RDWR` descriptor, only a SETATTR could lower the size. It waited for the inode lock of an append,
which waited for the page of a short READ.

**Fix.** A descriptor that was opened with `O_RDWR|O_APPEND` writes directly, so it no longer rules out the GETATTR.

**Test.** `read_write_appender_does_not_wait_for_a_read_after_remote_truncations`.
