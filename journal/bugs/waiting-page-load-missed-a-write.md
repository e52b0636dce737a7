# A page load that waited for the size missed a write

Found by a seed of the simulator, in which a byte that `pwrite` and `close` had saved had its old value again.

**Cause.** After another mount's append, the READ of a mappable page waits until the kernel has the new size. A write beyond the kernel's size
leaves that page to the resize, which skips the pages of waiting READs. The READ loaded its bytes again only if the file's size had changed, so it
missed a write into the appended bytes. The page's next write-back then replaced that write without an error.

**Fix.** A waiting READ loads its bytes again after any local change of the file.

**What remains.** By reading, a READ whose thread is preempted between that check and its decision, for a whole write and resize, still misses the
write. Repeating the load until no change has followed would starve it beside an appender, so the check would have to be per page.

**Test.** `page_fault_that_waits_for_the_size_has_a_later_write`, which failed in its fourth seed.
