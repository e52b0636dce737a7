# A page load that waited for the size missed a write

Found by a seed of the simulator, in which a byte that `pwrite` and `close` had saved had its old value again.

**Cause.** After another mount's append, the READ of a mappable page waits until the kernel has the new size. A write beyond the kernel's size
leaves that page to the resize, which skips the pages of waiting READs. The READ loaded its bytes again only if the file's size had changed, so it
missed a write into the appended bytes. The page's next write-back then replaced that write without an error.

**First fix.** A waiting READ loaded its bytes again after any local change of the file. A READ whose thread was preempted between that check and its
decision, for a whole write and resize, still missed the write. Repeating the load until no change has followed would starve it beside an appender.

**Fix.** The invalidation that skips a READ records the file's change count in it, under the lock that also covers the decision to answer. A READ with
older bytes loads them again. One of the two comes first: the READ is repeated, or the invalidation does not skip it. Changes of other pages delay no READ.

**Tests.** `page_fault_that_waits_for_the_size_has_a_later_write`, which failed in its fourth seed, and
`load_that_is_skipped_between_its_check_and_its_decision_is_repeated`. The simulator cannot preempt a task between two statements.
