# A reply of extents that ended inside a page lost that page's stores

**Found by** a model that read the code. Two mounts stored to their own bytes of a page whose copy was evicted, and `msync` failed with `EIO`.

**Cause.** A reply ends after 1,024 extents or 1 MiB of staged bytes, and on a busy node after 32 KiB. The merge read the earlier page from the reply that had its first byte, so the rest
counted as a hole, and the hash did not match. A read beside a remote truncation found no earlier version for the same reason.

**Fix.** The views of one data version are joined for the range that is read. Rounding a view's end down to a page would leave a page with over 1,024 extents without any.

**Test.** `page_is_merged_if_a_reply_with_its_extents_ends_inside_it`. The read beside a truncation has no test of its own.
