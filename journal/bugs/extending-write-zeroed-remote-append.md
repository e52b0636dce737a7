# An extending write replaced another mount's append with zeros

Found by an independent test of the mount, run by a model. Another mount appended 6,000 bytes and closed. A fault of the former last page
then overlapped a `pwrite` beyond that record, and a later store to the page saved 3,996 zeros, in 87 of 100 rounds. `fallocate` and
`ftruncate` did the same. Release 0.3.0 did not.

**Cause (inferred from the zeroed ranges).** Linux 7.3 zeroes the cached gap between its size and the offset of such a call. It reads the size
and then waits for the READ's page. That READ had [raised the size](store-to-remote-append-was-lost.md), so its bytes did not count as
[loaded beyond it](write-back-zeroed-appended-bytes.md), and the zeros looked like stores.

**Fix.** Bytes above the size of the last known holder of the inode lock are unconfirmed until a helper has taken that lock. If an extending cached
WRITE comes first, write-backs omit the zeros below its offset, and those pages are dropped. A plain `fallocate` raises the size before its reply.
The script then saved no zeros in 44 rounds.

| Option | Result |
|---|---|
| Omit zeros in all bytes that a notification has exposed | Not built. It would lose a stored zero in a sequential program |
| Let the READ wait for the lock | Not built. Its holder waits for the READ's page |
| Let a write-back whose zeros look like a gap wait 1 s for the lock, and then omit them | Undone. It fixed `ftruncate`, but an independent test lost stored zeros in 15 of 23 rounds, because `fsync` and helpers hold that lock too |
| Assume a gap below every cached write | Undone. A zero beside an overwrite was lost in 10 of 171 rounds |
| Raise the size before the reply to `ZERO_RANGE` | Undone. The kernel then erased stores in 31 of 68 rounds |

**What remains.** An extending `ftruncate` still saves the zeros. The fix that caused this stays,
because its bug lost stores without any race. For a write, the kernel still zeroes the page, and sends no request before that. So during such a call, a mapping can show zeros for the
other mount's append, and a store to it can be lost. A load of concurrent stores lost some in 1 of 40 rounds. By reading, the zeros can still be
saved if the call fails before its WRITE, or if a write-back overtakes the WRITE.

A test of the final fix saved the zeros with a `pwrite` inside the append in 129 of 130 rounds, and with an extending `ZERO_RANGE` in 52 of 67.
The undone options had prevented both. Neither case has a test.

**Cost.** The first READ of a mappable file after its size has risen other than by a local write starts a helper, and waits 10 ms if the lock is busy.
An extending `fallocate` of a file that is open for reading sends two notifications, and drops the last page.

**Tests.** `*_beside_a_page_fault_keeps_a_remote_append`.

**Later.** [The write-back rule](../write-back-rule.md) ended the saved zeros, also for an extending `ftruncate`, and has the state of the stores.
