# A store below an extending write was omitted from the write-back

Found by an independent test of the [fix for zeroed appends](write-back-zeroed-appended-bytes.md), run by a model. It came with that
fix. Another mount appended, a `pwrite` extended the file beyond that record, and a store to the record was lost although `msync` succeeded.

**Cause.** The record was loaded beyond the kernel's size, so write-backs omitted it until its page was dropped. The write dropped
the page only if it overlapped the record, although it exposes everything below its end.

**Fix.** It drops all such bytes below its end.

**Test.** `stores_to_a_remote_append_are_saved_after_an_extending_write`.
