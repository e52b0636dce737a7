# A late observation restored the size from before a truncation

Found by a black-box checker, with the mount's time constants divided by 100 and a load average above 100: in 3 of several thousand rounds of random changes from two mounts,
a new `open` read the file only up to an earlier size, and kept doing so. No constant decides it. The shorter ones only start more helpers.

**Cause**, from a trace of the mount's record of the kernel's size. A helper read 10,511 before the caller of a truncation had applied 3,350. The next
request confirmed that reply, and only then was the helper's result recorded. With no reply pending, it became the lower bound. So the mount omitted the
notification for another mount's extension to 9,400. After a raising reply, the same order would make the upper bound too small, and let a short READ pad its page.

**Fix.** An observation counted unless a change had begun during it. It now also does not count if one has ended, which the bounds of the pending sizes show.

**Tests.** `size_from_before_a_reply_is_ignored_after_…`.
