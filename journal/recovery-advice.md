# A way out of every state

## Problem

Each recovery procedure had a test of its own, but scripts that combined two of them found these faults in 0.2.0:

| State | Result |
|---|---|
| A released backup, restored onto empty disks or after another restore | Restore and repair succeeded, all files were unreadable, and the good backup's stripes were deleted |
| All replicas of a shard rolled back, beside nodes that had witnessed their log counters | The nodes refused to open their disks, so `accept-rollback` found no replica |
| A restore beside a damaged disk | "no method 661", because the route ended with the node's Raft host |
| Two nodes rebuilt in their mount points, then both disks mounted at once | No majority, and no advice |
| An interrupted `backup create` | It retained its stripes for ever |

## Options

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Whether a backup is usable | Read the first block of each fragment | A list of releases on the storage nodes misses lost disks. A batched index lookup is faster, but 0.2.0 nodes lack it and it verifies no byte |
| A rolled-back survivor | It keeps its id, and all its groups start a timeline | Raising only its log counter lets it vote in groups whose entries it has lost. A new id needs a rename of the stores |
| An interrupted backup | A confirmation after the file's sync, and a deadline | A signal handler alone misses SIGKILL and a lost machine |
| Whether a backup is newer than the shards | Each shard records the time of its last backup command or repair | Log indexes are gone once a timeline starts. A backup that no shard lists can also be a released one |
| Two disks mounted at once | `status` names the hidden directories, and else `accept-rollback` | Continuing from the third node automatically rests on the absence of evidence (I10). Delaying the rebuild only moves the window. Refusing an empty directory makes each replaced disk need an operator |

## Generated states

`scripts/simulate --recovery-state` takes about 0.6 s of one thread per state. 17 of the first 400 failed, and then 2 of
500. The causes:

- A lost shard waited for the controller to assign it, which moves nothing while most metadata nodes are silent. The
  command now writes the assignment into the map itself.
- A survivor with a retired id was marked as out, and so was retired again at once. It needs an assignment too.
- The controller could not be recreated on a node with a retired id. Once it could, that node's cached map still kept
  it from starting.
- With all metadata machines gone, the advice was a restore that nothing answered.
- After a second founding, the advice emptied every metadata disk, including the one that had just been mounted.
- Running storage nodes did not find the controller of a second founding, and the advice was to wait.
- The oracle expected every released backup to be refused, but a later backup had retained its unlinked files. The
  history now waits for the purge. Such a backup restores correctly.

Then 2,000 states passed. But an interruption after a random number of polls came after the start of a timeline in only
2 of 21 cases. After a random number of syncs it does in 11 of 41. 1,500 states passed with that rule, and with a power
loss of one node after 30% of the interruptions. 6 of their 4,297 steps were advised commands that returned an error.

Three of 1,002 later states failed. One was a [loss](bugs/accept-rollback-gave-up-an-outdated-disk.md), and two were wrong assumptions of the test:

- At seed 1000281 the operator read the health `ok` 15 ms after a shard had lost its majority, and stopped. It now asks again once the fault can be detected.
- At seed 1000057 a released backup was restored, but none of its stripes had been deleted. The history took the next backup 8 s after its unlinks, and
  with that seed's constants the purge takes longer. It now waits for the purge.

The check once exempted every file that was unreadable after an accepted loss. It now exempts only those of them with more than m fragments on the lost nodes,
which exposed a [bug of the simulated disk](bugs/simulated-disk-reused-file-ids.md).

Four of 700 further states with accepted losses never ended. A stripe had lost all its fragments, and then the new holder of one of its slots was lost, so
the restore could only call it unavailable. The error names `--accept-data-loss`, but the simulated operator passed that only for lost stripes.

A mutant that prefers a lagging intact replica to a newer rolled-back one survived 600 states, so a scenario test covers
that choice. The states lose at most one storage node, and have no partition and no disputed replica.
