# Root's snapshot of an unchanged clone gave ordinary users no overlay

**Found by** an independent test by a model. Each job with `--local-writes` copied the whole snapshot.

**Cause.** The capture shared the records of the clone's root, but dropped the summary of their access rules, because a clone can have other owners than its image.
Without it, nothing proved that a user can read the snapshot.

**Fix.** The summary is dropped only if the clone changes owners, and then the root is not shared. An existing snapshot keeps its missing summary.

**Test.** `snapshot_of_an_unchanged_clone_gives_an_overlay_needs_root`.
