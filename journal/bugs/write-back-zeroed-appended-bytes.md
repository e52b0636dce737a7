# The write-back of the last page replaced appended bytes with zeros

Found by a model in a trace of [lost appends](append-saved-twice-from-mapped-page.md). One mount was enough: one process stored to
a mapped header, one called `fstat` and one appended through `O_APPEND`. A record became a zero in 16 of 30 rounds of 40 appends.

**Cause.** A READ returns the bytes that the client has, which can end beyond the kernel's size. A write-back zeroes the page
from that size on. Once the size had risen, those zeros were written back, and differed from the page's copy like stores.

**Fix.** The client records the range that each READ has put beyond the kernel's size, and a write-back omits zeros there.
Whoever raises the size drops that range before the call returns. A direct write to a file that is open with `O_RDWR` raises
the size before its reply, since nothing shows when the kernel applies the reply. So does a cached write whose page can have been loaded again.
The script then lost nothing in 40 rounds.

| Option | Result |
|---|---|
| Omit all bytes of that range | Only for files with cached appends. The mount knows a lower bound of the kernel's size, so it could omit real stores |
| End the READ at the kernel's size | Not built. Readers would see that padding once the size rises |
| Raise the size before the READ is answered | Not built. The notification waits for the READ's page |

**Wrong guess.** That an extending `pwrite` through the page cache has the same race. 16,000 of them beside `stat` calls lost nothing on Linux 7.3.

**Cost.** Such a direct write that extends the file sends two or three more notifications.

**Test.** `write_back_of_the_last_page_keeps_a_direct_append`.
