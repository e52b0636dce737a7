# Stores were dropped because their page had lost its hash

**Found by** an independent test by a model, in every round: after a `write` of 3 bytes to a page without a copy, and once the mount had cached 2 GiB in its life.

**Cause.** A hash cannot be updated by a partial write, so it was removed. The hashes of all files, closed ones too, shared a scan-resistant cache, in which a new
entry lasted for about 3% of the capacity.

**Fix.** Such a write first reads the page, which its hash confirms, and restores the copy. Hashes are kept per file until it can no longer be mapped. Beyond 8 GiB of
pages of such files, only the largest file loses some.

| Rejected | Reason |
|---|---|
| Write the pages back before their hashes go | The next store to a page that stays cached has no base either |
| Drop those pages | That loses the bytes of a direct read into a mapping, silently and on a single mount |
| No limit | 1 TiB that is written through `O_RDWR` would take over 10 GiB of the mount's memory |

**Cost.** One read for a partial write to a page whose copy is evicted, and up to about 100 MiB for hashes, by their sizes.

**What remains.** The limit, and a partial *write-back* of such a page, which must not wait for a read. Both end in `EIO`.

**Tests.** `store_outlasts_a_short_write_…`, `store_outlasts_the_load_of_gigabytes_…`, `large_file_evicts_only_its_own_hashes_…`.
