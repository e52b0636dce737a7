# Finding moved data after a rollback

Repacking and compaction move the bytes of unchanged files, and delete the old stripes. A copy of the metadata disks then
[lost files that nobody had changed](bugs/rollback-lost-repacked-files.md). Only the storage nodes outlast such a rollback, so the knowledge has to be there.

| Option | Verdict |
|---|---|
| Keep replaced stripes for days | It only moves the limit, delays all savings, and nothing rebuilds garbage |
| Check all stripes in `repair` | It names the files and saves none |
| A trailer in the new stripe | A compressed stripe could hide it in its padding. In any other it counts as unreferenced bytes, so a pack of short extents would be sparse at once, and be compacted without end. A full stripe has no room |
| A new kind of record on the storage nodes | Rebuild, scrub, sweep and deletion would each need it |
| **An ordinary stripe, which the shard counts** | All of those work unchanged |

A record names the inode and its data version, which identify the bytes, so the last record of a chain suffices. An independent test by a model showed that
this loses all earlier bytes of an appended file. So each range also names its source stripe, which covers one move.

| Option for several moves | Verdict |
|---|---|
| The version of each extent | Embedded extents have only that of their file |
| The file's data version at the first move, as a lower bound | Constant size, but a range can be overwritten and copied back in between, so a file could get wrong bytes |
| Keep a record while a later one descends from it | Unbounded space, and a recursive deletion |
| **Each move copies the entries of its sources' records** | An equal location or data version proves equal bytes, and the format stays. A record is limited to one fragment, so the oldest entries are dropped beyond about 30,000 ranges |

A move fails if such a record is unavailable. It goes on without a lost one, which would otherwise stop the compaction of its shard for good.

A mount's merge of short extents also moves bytes, and at first [had no record](bugs/rollback-lost-merged-logs.md).

| Option for a merge | Verdict |
|---|---|
| The mount writes the record | It needs a new request, and leaves out restricted mounts and those of 0.5.0 |
| An id in the mount's session | A repeated request would write other bytes under the same id (I1) |
| The leader commits the record in an entry of its own | A failover between the two entries loses or leaks it |
| **The leader writes it with the packer of sparse packs, and the merge's entry commits it** | No change of a format. A merge waits for one more short write |

An independent test stopped storage nodes after their listing. The repair took an unavailable record for a deleted one, and the sweep then deleted its stripe. It now fails instead.

A record can belong to a failed write, or to a stripe whose deletion had begun. So the repair compares the health of both stripes, and reports no missing
fragment as damage. The mark of a record is in the session of its id and not in the sequence, because a restricted client chooses its own sequences.

**Cost.** One more short stripe per moved or merged stripe, with m + 1 copies, and one more key, which each deletion of a stripe looks up. A later move reads that stripe. `repair` waits until each storage node has scanned its index.
Neither was measured at scale.
