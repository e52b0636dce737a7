# A rollback loses the files that were repacked since

**Found by** an independent test by a model. After `accept-rollback` from a copy of the metadata disks, unchanged files gave `EIO`, and `repair` had reported no finding.

**Cause.** The copy refers to stripes that repacking has replaced and the collection has deleted. Only the lost log entries knew the new ones.

**Fix.** **The loss is open.** `accept-rollback` now states it, and `repair` says that it has not checked the data, which `fsck` does.

| Option | Why it was not built |
|---|---|
| Keep replaced stripes for days | It only moves the limit, delays all savings, and nothing rebuilds garbage |
| Check all stripes in `repair` | It names the files and saves none, and delays the end of the outage by a whole `fsck` |
| Store each move beside its new stripe, for `repair` to follow | The real fix. It needs a new kind of record on the storage nodes, kept through rebuilds and later moves, and a search of all unreferenced stripes |

**Test.** `known_issue_accepted_rollback_keeps_files_that_were_repacked_since`; `restored_cold_copy_is_refused_…` for the warning.
