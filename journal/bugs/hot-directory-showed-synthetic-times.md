# A hot directory showed synthetic times and a late link count

**Found by** a check of the promises, run by a model. While several mounts changed one directory, each `stat` of it showed a new mtime
and ctime, also for up to 600 ms after the last change. Its link count lagged by up to 1 s.

**Cause.** An optimization. A mount that had found a directory hot answered from its own clock, to spare a request to each partition.

**Fix.** That mechanism is gone. A call that can return the times asks every partition that no lease covers.

**Cost.** A `stat` of a hot directory sends one request, or one per shard if it is split. So does each path walk of a
[hidden caller](../../docs/design/kernel-coherence.md#hidden-callers), which the mount cannot tell from a `stat`. Other path walks stay local. This was not measured.

**Tests.** `hot_directory_keeps_its_times_after_its_last_change` is the former expected failure.
`hot_directory_keeps_path_walks_local_and_never_looks_unchanged` expected a local answer with a new time for a `stat`. It now expects
the local answer for a path walk, and a new time and the exact link count after each `mkdir` of another mount.

**Open.** An independent test of this fix saw the mtime of a hot split directory go back by less than 1 µs. `merge_partitions` adds a checksum of
all partitions' times to the latest one, so that an older change shows if it completes last. That checksum can fall. No fix was attempted:
`known_issue_older_change_that_completes_last_does_not_lower_the_mtime`.
