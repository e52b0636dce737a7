# A repeated export kept files that its disk had not stored

**Found by** an independent test by a model.

**Symptom.** An export failed with a write error of a thinly provisioned disk. Its repetition succeeded, and the files were wrong after an unmount.

**Cause.** Linux marks the pages of a failed write-back as clean and reports the error once, so the comparison read the right bytes from the cache.

**Fix.** The comparison drops the target's clean pages first, and replaces a file that it then cannot read. Dirty pages stay, and the final `syncfs` reports their errors.

**Test.** `rescan_compares_the_disk_and_not_its_cache_needs_root`.
