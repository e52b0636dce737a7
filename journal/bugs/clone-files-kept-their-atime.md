# Reads of unchanged files in a clone never updated the atime

**Found by** a model that read the manual. A cleaner that uses atimes would delete files of a clone or import that are
in use.

**Cause.** Mounts read such a file from the image, and the shard has no inode in which to store an atime.

**Fix.** A mount reports the access after ten minutes. The shard then stores the inode, and marks its directory as
changed, so that mounts stop reading it from the image. Reporting at once was not built: each short job would store
every file that it reads, which the tree leases exist to avoid. So the atime of a first read appears late.

The first fix lost those accesses if the mount ended or restarted within the ten minutes. It now sends them then, for at most 2 s.

**Tests.** `read_of_an_unstored_file_updates_its_atime_once_the_clone_has_lasted`,
`read_of_an_unstored_file_updates_its_atime_when_its_mount_ends`, and for the delay
`known_issue_read_of_an_unstored_file_updates_its_atime_as_soon_as_that_of_others`.
