# A cached append replaced another mount's append with older bytes

Found by an independent test of the [fix for appends into dirty pages](append-saved-twice-from-mapped-page.md), run by a model. It came
with that fix. A mount stored to a record, the file was truncated, another mount appended, and `RWF_APPEND` on the first
mount put bytes from before the truncation into that record.

**Cause.** The append's WRITE restores what recent write-backs have replaced with its bytes. It took any equal bytes of the
last 5 s for that, also across a truncation.

**Fix.** A smaller size removes the records beyond it, and only offsets that a notification has exposed are recorded. The time limit is gone.

**Tests.** `cached_append_after_a_truncation_keeps_the_append_of_another_mount`. A second one was deleted with [the write-back rule](../write-back-rule.md).
