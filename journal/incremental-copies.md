# Incremental copies

A farm had no off-site copy of file data, and a migration needed `rsync`, which reads the attributes of every file. The
goal was a diff and an export in under 2 s after 100 changes among a million files.

## Finding the changes

| Option | Result |
|---|---|
| Walk both snapshots through the mount | One `rsync -nacHAX` of the million files took 225 s |
| A change log in the shards | Not built. It needs a new record and a retention rule, and cannot compare arbitrary pairs |
| Images that share their predecessor's ranges (from the [unlanded tree](unlanded-work.md)) | Not used. It covers only `--from` of a clone, and not successive snapshots of a live tree |
| **The digests in the directories' trailers** | Chosen. Images have had them since 0.3.0, so no format changes |

The existing reader of a trailer decodes the whole directory first, in chunks of 256 KiB. For 1,000 sibling directories
that would read both images whole. `read_digest` reads 4 KiB instead, and uses the chunks only for small subtrees. The two were not timed separately.

Different extents do not prove a change: a capture packs staged bytes anew each time. Equal times do not disprove one, since
a writer can restore the mtime and the ctime comes from a clock. So the mount compares the bytes of such files.

## Hard links

Moving a directory changes no attribute of a file in it, so the file's name in an unchanged directory is not in the diff,
and the export would split the link. The diff therefore returns all names of a changed file. It finds the missing ones in
the skipped directories whose summary has `has_external_links`.

## The copier

`files get` reads through the client library and writes tar, the import writes an image, and a local workspace runs `cp -a`.
None can change an existing tree. The export and the update therefore share one new copier, which shares its readers with the import.
The diff only selects names for it; the copier compares again, so each step can be repeated and a resumed run needs no log.

An export compares bytes and not times, because after a power loss a file can have its size and mtime but not its data.
It syncs each inode for up to 2,000 entries, since `syncfs` also waits for other programs' writes.

The marker is an extended attribute, so that `diff -r` and `rsync --delete` see no extra file. A file beside the directory would need
write access to the parent, and would not move with a disk.

A comparison with random changes and random kills found one bug: a killed run left the temporary file of a hard link's name,
and the resumed run began with another name and never replaced the first. Each selected name's temporary file is now removed first.

## Measurements

A build at opt-level 1 on a local cluster of 8 storage nodes, with a load average of about 100 on 32 cores, so the times are
rough. One file in four has up to 140 bytes, and the others are empty. Each round has 100 random appends, creations and removals. The diff and the
export run on separate mounts that have not read the new snapshot, and the export goes to the local disk.

| Tree of a million files | `snapshot diff`, s | `snapshot export --since`, s |
|---|---|---|
| 1,000 directories of 1,000 | 0.60, 0.62, 0.60 | 1.27, 0.97, 1.12 |
| Six levels of 10 | 0.45, 0.37, 0.32 | Not measured |
| One directory | 3.9, 2.9, 2.7 | Not measured |

After the three exports, `rsync -niacHAX --delete` printed nothing. The full export took 179 s. One directory misses the goal,
because a digest covers a whole directory, so both versions are decoded. Creating each snapshot still takes 7 to 10 s, and 6 to 41 s for one directory.

One `tree import --update` of 5,000 new files of 3,000 bytes took 17 s at opt-level 0 under that load, and a second one without changes 0.3 s.
`rsync -aHAXS` to the same mount had not finished after 100 s. Both wait for each file to be durable, but the update does so on 32 threads.

## One long directory

A release build under a load average of 100 took 4.0, 3.5 and 3.7 s for the diff of a million files in one directory. From the code, it had four costs, which were removed together and not timed separately.

| Cost | Change |
|---|---|
| Both sides were decoded on one task | Each has its own |
| The index sorted a million names through two indirections | It sorts their hashes, and compares names only in a collision |
| The chunks of a range were loaded one at a time | Eight at a time |
| Each name was searched in the old side, and its two records were read by themselves | After a match, runs of doubling length are compared as bytes |

The diff now takes 1.1 s on an idle machine, where the old code was not timed. Merging the raw records without an index was rejected, because the export needs the new side's index for its lookups anyway.

## Equal by effect

An access ACL is stored with the bits that it had when it was set, and the mode overrides them. So the diff compares what `getxattr` would return, and not the stored bytes.

A file with equal bytes was kept although its source had a hole in place of zeros. Equal data ranges would be too strict, because the target rounds them to its blocks. So a file is replaced only if it has
a block that a new copy would lack. A target that reports no holes therefore gets a sparse file again whenever its bytes are compared.

## Changing sources and doubtful targets

These options were compared by reasoning, and none was timed.

| Problem | Chosen | Rejected |
|---|---|---|
| A source directory is replaced | Check its path after each absence, and copy it again | Failing: a source in use would rarely get through. A snapshot first: most sources are local |
| An inode number is reused | Compare birth time, size and mtime too | Keeping each linked file open: backups have millions. File handles: FUSE may give one file several. Always the ctime: each new link changes it |
| A directory becomes private | Remove the excess access first | The whole mode first, as rsync does: a wider one exposes old entries. Mode 700 during each copy: readers of a mirror would fail |
| The cache differs from the disk | `POSIX_FADV_DONTNEED` | `O_DIRECT` needs alignment, and not every target has it. A page that another process maps is still not dropped |
| `--since` finds a name missing | Fail, and advise `--rescan` | Copying it: the diff has not named its hard links |

The check of names makes `--since` list each changed directory on both sides, and not only in the target.
