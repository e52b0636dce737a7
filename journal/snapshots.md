# Capturing a live tree

A snapshot has to be a state that the tree had, although the tree spans shards, names are locked by operations across shards, and mounts
hold unsent operations under write leases. Writers must not starve it. The target is 1 s for 80,000 files.

## Options

Only the last was built.

| Option | Reason against it |
|---|---|
| Read leases on the source, and a copy in hidden directories | Logs every inode. A writer revokes a read lease, and no lease covers a file that is being written |
| A snapshot of each shard's store | Needs a pause of all shards at once, for any user's snapshot, and misses unsent operations |
| Lock directories while reading them | Stops the writers for the whole read, and needs logged locks with recovery |
| Read optimistically, watch the keys, read changes again, and freeze only at the end | A failover restarts it. The names are held in memory |

The watch gives correctness and the freeze only progress, so neither is logged. Without the freeze, the test with 32 writers and a capturing mount
20 ms away ends in the timeout after 20 s.

## Schedules

A schedule first ran a whole client inside the root directory's leader. After a leader change, each change in `/` waited 5 s for that client's leases, and the node held
every inode with its inline data. The capture now needs only requests, a session and stripe I/O. A lower size limit for schedules was rejected, since it would have stopped
existing ones.

One run of a schedule over 19 clones, with 1,938,020 inodes and files of 100 bytes. Dev builds, at a load of 28 to 50; an idle node has about 75 MiB. The first two rows alternated.

| | Peak memory of the node, MiB | Seconds |
|---|---|---|
| All inodes in memory | 1,300, 1,275, 1,344 | 8.8, 11.8, 19.5 |
| Inodes beyond 8 MiB in a temporary image | 687, 669, 678 | 21.1, 37.7, 14.8 |
| Also on a thread of its own | 692, 709, 688 | 15.2, 15.5, 15.2 |

The long times looked like the cost of the temporary image, but most were restarts: the capture delayed the node's heartbeats and caused elections. The remaining memory
is not profiled. By estimate it is the names and the index of the inodes, and no longer grows with inline data or attributes.

A mount pays for the second encoding too. `snapshot create` of an import of 102,000 inodes took 0.39 to 0.59 s before, and 0.47 to 0.70 s after, in nine runs each.

## Rising reference counts

A count from before an increase passes its checksum, and followers copy the leader's result, so they would confirm a wrong zero.

| Option | Result |
|---|---|
| A second copy of the count | One lost checkpoint loses both |
| A row per increase | Grows with every copy of a file |
| Followers verify each change | A store read on every follower for every deleted file |
| One marker key that each increase replaces | Chosen: constant space, and one short scan per deleted stripe |

## Measurements

`snapshot create` of Linux's source (83,754 inodes, 1.2 GiB) on `local up`, release build without LTO, on 32 shared cores, before inodes went to a log. Rows come from different
builds and clusters and were not alternated.

| Case | Load average | Seconds |
|---|---|---|
| A lookup per inode | 17 | 1.64 to 1.72 |
| Scans of adjacent inodes, the next page read ahead, and boxed inodes in the builder (not measured apart) | 22 | 1.18 to 1.29 |
| Also no digest at the first read, and the builder freed in the background; just after a restart | 22 | 1.07 to 1.82, and up to 2.6 after another restart |
| The final code, 8 s after the copy | 30 | 0.93 to 1.15 |
| The same with 8 writers on another mount, whose longest write and rename took 110 ms | 28 | 1.02 to 1.10 |
| An untouched clone, copied from its image | 28 | 0.31 to 0.35 |
| Ten such clones; the mount's peak memory was 1.1 GiB | 27 | 3.3 and 4.9 |

In one run of 1.26 s, reading took 0.74 s, holds and validation 0.05 s, conversion 0.17 s, encoding 0.26 s and writing 0.02 s. Each phase uses one thread per shard
or mount, so parallel reads within a shard are the next step.

## Wrong guesses

- Skipping the digests was expected to save 0.1 s. The difference is within the noise.
- The first three versions of the starvation test all passed without the freeze. It failed as intended only with a slow capturing mount and the writers in a subdirectory, probably
  because the revocation of that mount's lease on the source had paused them.
