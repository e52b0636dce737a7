# A full cluster stayed full after its compressed files were deleted

**Found by** an independent test by a model. After the deletion of 45 MiB of repacked small files, each write still failed with `ENOSPC` 90 s later.

**Cause.** Compaction did not compress, so it skipped compressed packs. Only a scan freed them, and a scan never uses the write reserve.

**Fix.** A compressed pack is sparse like any other, and its compaction compresses the rest. Such a pack has at most 1 MiB of user data, so it is one stripe
at any k. This also returns the space while repacking is off or paused.

Queuing a pack only once its rest is below half of its *stored* length needs no compression, but at a ratio of 3 it frees nothing until five sixths are deleted.

**Tests.** `deleted_compressed_files_return_their_space_on_a_full_cluster`, `sparse_compressed_pack_is_compacted_into_a_narrow_compressed_stripe`.
