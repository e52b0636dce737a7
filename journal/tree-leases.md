# Reading a clone without the shard

Reading inputs was the largest step of the farm job. Each open materialized its whole directory, and the removal then
deleted and purged all of that. The first `stat` in an imported directory of 2 million entries failed with `EIO`.

## Options

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What covers unchanged directories | One lease that implies theirs, and is revoked per directory | Their own leases: a log entry per directory and client. One lease that any change revokes: each first write in a directory would drop the kernel's names of the whole clone |
| When implied leases become granted ones | At the directory's first change | At the materialization of its parent: holders times subdirectories rows in one entry |
| How a lazy directory hides a removed name | Its unmaterialized records are runs, which a materialization splits | Whiteouts: each temporary name leaves one, and a purged id looks unmaterialized |
| How a create learns that the image lacks its name | The leader remembers that in memory | A record: a log entry per create |
| What keeps an open file of a removed clone | The usual pin, which materializes it as an unlinked inode | A pin of the attachment: `fstat`, `flock` and `fchmod` would still find no inode |
| The order of a listing | The client sorts up to 65,536 entries | The source's hash seed in each clone: the released inode has no room for it |

The costs: an unchanged file keeps its atime, and a mount needs the storage nodes for a `stat` in a clone.

## Measurements

A clone of `/usr/include` (7,926 files) on a local cluster, with optimized development builds on 32 cores at a load of 40.
Times are from three alternating runs, and counts from one. The earlier build also lacks unrelated changes.

| Step | Before | After |
|---|---|---|
| Read 150 random files, a mount's second clone: metadata requests; log entries; stored inodes | 222; 279; 5,611 | 6; 2; 0 |
| Its seconds | 0.72, 0.84, 0.95 | 0.12, 0.10, 0.11 |
| The same for a mount's first clone | 1.01, 1.33, 1.17 | 0.38, 0.35, 0.30 |
| Write an object beside 20 of them: log entries; seconds | 40; 0.16, 0.24, 0.20 | 63; 0.28, 0.31, 0.26 |
| `tree remove`: log entries within 2 s | 69 | 16 |
| `find -ls` | 0.42, 0.37, 0.39 | 0.50, 0.53, 0.37 |
| `grep -r`: log entries; seconds | 861; 2.5, 3.1, 2.9 | 2; 3.2, 3.2, 2.9 |
| `rm -rf` after it, which now pays for the materialization | 420; 1.2, 1.4, 1.3 | 1,958; 2.4, 2.3, 2.2 |
| `bench farm` on 4 mounts: log entries per job | 259 | 127 |

The first change in a directory logs its path in an entry of its own. Merging the two entries is untried.

## Mistakes

- Captures and `fsck` took a directory without materialized records for unchanged, although it can now have new names.
  The `clones` workload failed 14 of 30 seeds.
- `rm -rf` of a clone took 12 s. The shard refused the write lease of a directory that it did not store yet, so each
  unlink took two log entries.
- `repair` kept the counts of a lazy directory, although it can now remove stored entries from one.
