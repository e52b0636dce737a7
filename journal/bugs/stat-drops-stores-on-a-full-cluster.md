# On a full cluster, `stat` drops the stores to an open mapping (open)

**Found by** an independent test by a model.

**Symptom.** A process stored 2 MiB to a shared mapping whose descriptor was open, and called `stat`, which succeeded. The mapping then lacked stores, before any call had failed, in 7 of 7 files.
The next `msync`, `fsync`, `write` or `close` failed with `ENOSPC` each time, even after space had returned. Without the `stat` the mapping kept its stores, and they were saved once space had returned.

**Cause** (by reading). A `stat` writes the dirty pages back to date them. Only the write-backs of a [closed mapping](../stores-after-close.md) outlast a full cluster.
Others fail like a plain `write`, and their pages are dropped.

**No fix.** Delaying the write-backs of open mappings too would keep the stores. But it would extend the uninterruptible waits and the retained locks of delayed stores to
programs that get an error now. It was not built.

**Next attempt.** Delay only the write-backs that a `stat` has caused, and drop them when a later call reports the error.

**Test.** `known_issue_stat_keeps_the_stores_to_an_open_mapping_on_a_full_cluster`.
