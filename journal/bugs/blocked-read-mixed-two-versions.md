# A read after another mount's truncation returned truncated records

Found by a model with the load script of an independent test, once [a stall](append-stalled-beside-idle-descriptor.md) no longer hid it.
Beside a direct appender, a read that began after the truncation returned old records, also behind new ones, in 6 of 66 rounds.

**Cause.** A [blocked READ](short-read-blocked-truncation.md) is completed after 100 ms with the bytes from before the file shrank. An append
raises the kernel's size again from its outdated offset, so later reads got there too.

**Fix.** A READ gets those bytes after 100 ms only behind a SETATTR, LINK or CREATE, or if all writable descriptors use the page cache.
Otherwise a GETATTR lowers the size, and the READ waits 1.5 s for that. The script then failed in 0 of 84 rounds.

**What remains.** In those cases and after that timeout, a read can return the present bytes followed by truncated ones. During an extending
cached write the kernel takes no smaller size, so the alternatives are padding or an error. Direct I/O for `O_RDWR` would end it, but [loses data](page-fault-fails-beside-extending-write.md).

**Cost.** An extending cached write beside a direct descriptor waits 1.5 s in such a cycle, instead of 100 ms.

**Tests.** `read_that_blocks_a_direct_append_returns_one_version_of_a_rewritten_file`.

**Later.** [The write-back rule](../write-back-rule.md) replaced these timeouts. `read_that_blocks_a_cached_write_mixes_no_versions_of_a_rewritten_file` covers what remained.
