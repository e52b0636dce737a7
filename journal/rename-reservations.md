# Reserved renames

## Problem

The rename of a random temporary name in a split directory was the longest call of a job: six round trips, 20 times. The kernel looks up both names. The source's shard
then commits a lock, and only afterwards the target's shard commits the new name. [publication.md](publication.md#not-built) had rejected a lease of the source, and a rename that
goes to the target's shard, each by itself.

## Options

| Option | Round trips | Result |
|---|---|---|
| As before | 6 | |
| An unlogged lease of the source's name | 5 | Not built. Each way of changing a name would have to wait for it, and so would each new leader |
| Both shards commit at once, the target provisionally | 4 or 5 | Not built. It needs another entry and a recovery in the target's shard |
| Lock the source during the lookup of the target | 5 | Not built. It keeps both lookups |
| **Lock the source during its `close`, and send the rename to the target's shard** | 3 | Chosen |

The [design](../docs/design/metadata.md#reserved-renames) reuses two mechanisms. The lock of a name already stops every other change, split, expiry and capture, so it also serves as the
lease. And a shard already answers a repeated step with its recorded result. The earlier objection was that the source's shard cannot learn where the name went if the client dies.
It can: it cancels the step in all partitions. That costs an entry in each, but only after 1 s of silence.

The reservation is a request of its own and not a part of the commit, which can wait for fragments or have nothing to save. A publication has three log entries for
its rename, as before. It saves a lookup and a step between shards, and adds the reservation and its report.

**Prediction.** A wrong one makes other mounts wait for that name. Only files with `O_EXCL` count, and only renames that follow their `close` within 20 ms plus three times its duration.
Each such rename earns one reservation, and an unused one costs 4 more. A mount's first rename is an ordinary one. None of these numbers was tuned.
The tables were measured with an earlier rule, which waited 500 ms for the rename.

**Not covered:** a target that exists, a source in another directory, restricted mounts, and round trips below `early_reply_round_trip`.

## Measured

Median seconds of 4 warm jobs at a round trip of 20 ms, with 5 metadata nodes and 40 shards, on a machine with a load of about 70. The pairs ran side by side.
The first two columns have `leader_lease_reads = true`, which leaves [confirmed reads](confirmed-reads.md) out.

| Step | `a2d4ccf5` | With reservations | 0.5.0, release build | Both changes |
|---|---|---|---|---|
| Write objects | 1.44, 1.46, 1.51 | 1.43, 1.48, 1.91 | 1.37, 1.39, 1.38 | 1.40, 1.53, 1.39 |
| Publish | 4.79, 5.04, 5.01 | 3.72, 3.71, 3.73 | 4.70, 4.95, 4.75 | 3.61, 3.77, 3.61 |
| Verify | 1.26, 1.29, 1.28 | 1.29, 1.32, 1.28 | 1.25, 1.31, 1.26 | 1.29, 1.33, 1.28 |
| Whole job | 10.55, 10.86, 10.98 | 9.44, 9.61, 10.01 | 10.27, 10.79, 10.52 | 9.45, 9.80, 9.44 |

In one traced pair, the median `rename` took 3.5 round trips instead of 7.0. **Both changes together leave the job at 90% of 0.5.0's time**, far from the target of 60%.

## What stands in the way

An object now waits for five commits and four lookups, instead of six and five.

| Wait per object | Why it stays |
|---|---|
| Two creates and two `close` calls | Each is durable on return outside an [owned tree](../docs/semantics.md#owned-trees). A create cannot begin with its lookup: after a crash, nothing would tell it from a `stat` |
| The lookups of the temporary name and of the target | The kernel sends them first, and does not say why |
| The reader's second lookup | The name is in the target's shard, and the inode stays in the source's. A copy of the inode beside the name would need a revocation between shards at each change |
| The fourth message of each commit | See below |

**Early replies at full size.** On this machine 83 of a job's 102 mutations returned early. Among 2,000 mounts only 2 did. A session beyond the 32nd of its shard asks only within a series of calls to one shard,
and a job's publications change the shard at each step. A leader also suspends early replies while they delay its reads, since each read waits for every such entry. Waiting only for the entries that change
the read's name or inode would end that, and the effects of a mutation list those. It was not built. An early reply saves one of four messages in series and adds ten, which for 100 commits would raise the requests that metadata nodes serve for a job by about half.
The metadata machines were only half idle, and one machine cannot show which effect is larger.

## Wrong guesses

- **That 150 ms is enough for a rename to follow.** Among 2,000 mounts, 1% of the lookups took over 100 ms and 1% of the commits over 250 ms, so many jobs would have paid the penalty.
- **That a fixed 500 ms would then do.** An independent test by a model let 48 writers pause for 0.3 s before each rename. A listing waited for their names one after another, and took 8 s instead of 0.02 s.
  The limit now follows the duration of the `close`, and a partition stops its reservations while a listing waits there. That listing then took 0.03 s, and one run of the job published in 3.73 s.
  A mount's own prefetched listing has the same effect, for 1 s.
- **That the file lease of the reservation lasts until the lookup.** The commit of `close` replaces the cached inode, and its lease with it. A leader also refused all file leases while any early reply was pending, as that
  commit's is. It now refuses only those of files that another client's pending entry changes.
