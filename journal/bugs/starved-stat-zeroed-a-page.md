# A `stat` from before the first open zeroed a page

**Found by** reading, and then shown in the kernel model.

**Cause.** While a file is not open, a reply can change the kernel's size. Its thread then truncates the pages from that size on, without a lock. If it lost its CPU in between, it
zeroed the stores of a later open.

**Fix.** An `open` waits until each such thread has slept or used a CPU. Ignoring those replies too was not built: each `open` after another mount's change would need a helper.

**What remains.** A thread that `/proc` does not show is not waited for.

**Tests.** `starved_stat_from_before_the_open_discards_no_store`, `known_issue_starved_stat_of_a_hidden_thread_*`.
