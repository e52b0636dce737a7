# A reclamation that stalls

## Problem

The store returns deleted space by draining its upper levels into the last one. With three quarters of 16,000 keys deleted,
the drain ended with 75% garbage in 61 of 300 parallel runs on a loaded machine (the `few_tombstones` test).

`lsm-tree` tries only the level with the highest score, and merges a table only if at most 50 tables of the next level contain its key range.
Its strategies cannot be implemented outside it. We built two layouts by hand, and each stalled in 3 of 3 runs:

| Layout | Why the drain ended |
|---|---|
| A wide table of tombstones in level 5, and a large level 4 | Level 5 has the priority. The division rewrote all upper levels at once, and refused above 64 tables |
| Level 5 empty, and a table of level 3 that exceeds the key range of level 4 | A merge outranks a move into an empty level. The division looked only at level 5 |

We did not record which of them the 61 runs had.

## Options

| Option | Result |
|---|---|
| Merge all tables after a stall | 0 of 300 failed. It stops other compactions and needs the store's size in free space, so it was limited to 256 MiB. Removed |
| Raise the table size until 50 tables contain the wide one | Not built: that is the same merge, and it leaves large tables |
| **After a stall, empty the next level into level 5. Divide once no other level is left** | 0 of 300 failed at a load of about 200 on 32 cores, and both layouts are tests |

Each step removes a level or shrinks the upper levels, so the drain ends. Only free space limits a step, and a refused one is tried again at the next estimate.
The largest step rewrites the level above the wide tables. Its delay of writes in a large store was not measured.

### Without `PullDown`

`lsm-tree` reserves that strategy for its unit tests, and its leveled strategy asserts that the level below the one it compacts has tables.
The drain now closes such gaps first, so the library's assertions are on in all tests. Two upper levels are merged by moving the first to level 0, which
the leveled strategy merges as a whole. Flushes wait while level 0 is emptied for that. Both layouts above remain tests.

`MoveDown` is hidden from the documentation too, and stays. The only documented call that reaches a level above a gap, or divides a table, is `major_compact`,
which needs the store's size in free space. Version 3.1.14 is the latest.

## Wrong guesses

- The limit of 64 tables looked sufficient, because wide tables are at most a fiftieth of the store. But it also counted the levels that they blocked.

## Another program takes the reserve

A test writes 6 MB to a disk of 16 MiB, leaves 3 MiB free, and deletes a quarter of the keys. It stalled in 41 of 300 loaded runs:
the compaction thread was behind, and the library merges level 0 only as a whole.

| Option | Result |
|---|---|
| Start the test from a compacted store | A weaker test. Reverted |
| Divide without twice the size in free space, and flush the tombstones after a failed drain | 4 of 1,000 stalled, and another test got `StorageFull` in 2 of 120 runs. Not merged |
| A strategy that merges only the oldest runs | It needs the private types `Version` and `CompactionState` of `lsm-tree` 3.1.14, and so a fork |
| **Keep the upper levels of a small store below 1/16 of the disk. Flush the tombstones before a drain. Divide before a merge of over a quarter of the free space** | No stall in 300 loaded runs. In one, the test's filler itself got `ENOSPC` |
| **Also divide again after the store has grown** | 0 of 400 failed |

The library's strategy can be asked for its choice without naming those types, which gives the size of a merge in advance.
The parts of the chosen option were not measured separately. A store of over 64 tables is exempt, so disks from 64 GiB on see no new limit.

A merge that no division can shrink is still tried, and can fill the disk for a moment. With less free space than twice the upper
levels, deleted space can still stay unavailable until the other program returns some.
