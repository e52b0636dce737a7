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

## Mistakes

- Captures and `fsck` took a directory without materialized records for unchanged, although it can now have new names.
  The `clones` workload failed 14 of 30 seeds.
