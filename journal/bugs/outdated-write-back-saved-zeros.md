# A write-back after another mount's truncation saved zeros

Found by an independent test of the clients, run by a model. One mount stored to and wrote a mapped page while another shortened
the file. A third mount then read 4,096 bytes, with zeros from the end of the last write on.

**Cause.** After the other mount's commit, reads applied only the stored bytes of an uncommitted write-back, but its whole length
counted for the size. A READ returned zeros up to that length, and the write-back of that page saved them.

**Fix.** Such a write-back adds nothing to the size.

**Wrong guesses.** That the [kernel had zeroed the page](smaller-size-zeroed-cached-write.md), and then that a
[write-back had](write-back-zeroed-appended-bytes.md). A trace showed the zeros first in a READ's reply.

**Cost.** None.

**Test.** `uncommitted_write_back_adds_no_zeros_to_a_truncated_file`.
