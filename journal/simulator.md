# The simulator

## Problem

The promises concern rare interleavings of crashes, partitions and retries. A test on real processes takes seconds for one interleaving and cannot repeat a failure.

## Options

No alternative was built; these were decided by reading.

| Question | Choice | Why not the others |
|---|---|---|
| Executor | Our own, which picks from a *sorted* list of runnable tasks | With a wake-order queue, `tokio::sync::watch` makes runs differ: it wakes waiters in an order that comes from an unseeded generator. Seeding that needs `tokio_unstable` for the whole workspace. |
| History check | One writer at a time per object, any number of readers, plus conservation checks under contention | A linearizability checker has the wrong model: until a revocation completes, one client may see the new value and another the old. |
| Unknown outcomes | The effect stays permitted forever, and the object gets no more writes | A later write could be overtaken by the unknown one, and the set of permitted states would grow exponentially. |
| Deliberate bugs | Patches that a script applies to a copy | Feature flags would put test branches in the logic. |

## Cost

A seed first took about 1.0 s of CPU, on a machine with other load. The profile was flat: the simulated platform was 11% and no function was above 8%. mimalloc made no measurable difference. So the only lever was to simulate less.

Steps at random times rarely overlapped each other or a fault, because a step takes a few milliseconds. Steps and faults now start in bursts every 200 ms. With that, shorter runs and fewer workloads per seed, a seed took 0.43 s. Interrupted calls and several processes per mount, added later, use up part of that gain.

### A second attempt

With trees, packs and write leases a seed took 2 to 3 s. The aim was a fraction of that, and it was missed. The profile is still flat: a seed makes
about 70,000 calls between production code, and no function is above 7%. Each figure is from a machine at load 65 to 190.

| Change | Gain in CPU time |
|---|---|
| Thin LTO without incremental builds, no assertions in dependencies other than raft, cheaper keys for timers and sockets, and concurrent calls in the final checks | 4.0 to 3.1 ms per step, in one run of 40 seeds with fixed workloads. The product changed too |
| Of those, the concurrent calls | The checks fell from 37% to 35% of a seed |
| Per-thread stacks of freed blocks in front of mimalloc | 2 to 10% in three runs. Not kept, since it is unsafe code |
| Profile-guided optimization, trained on 28 seeds | 3.1 to 2.3 ms per step. Not in the script: it needs a second build of 35 CPU minutes, and the `llvm-profdata` of rustc's LLVM |

For a search of over 10,000 seeds the last pays: build with `RUSTFLAGS=-Cprofile-generate=DIR`, run some seeds, merge them with `llvm-profdata`, and build with `-Cprofile-use=FILE`.

## Bugs found

| Frequency | Symptom | Cause | Fix |
|---|---|---|---|
| About 8 in 100 seeds | After a metadata disk was replaced, callers got `NotLeader` forever | The new identity had no replica and answered with its own cached hint: the old identity, at its own address | A node without a replica gives no hint (the controller's own tests found this at the same time) |
| 3 in 100 | Health stayed `degraded` in an idle cluster | After a failed send, a follower stays in raft-rs's probe state until the next entry, and did not count as caught up | A follower with the whole log counts |
| 1 in 400 | `ENOSPC` with two full disks and one reset connection | The client took its own brief suspicion of a third node as final | Only the map's verdict counts for `ENOSPC` |
| 1 in 120 | A seed did not replay | The handlers of one connection share a task, and several waited on one `watch` channel | They wait on `Notify` or `SetOnce` |
| 2 in about 15,000 | `EIO` on a read with one storage node down | The client's map poll waited on a paused metadata node, so its map lacked a new placement group | A failed read asks other nodes for the map; `tests/stale_map.rs` |
| 1 in about 15,000 | A cross-shard rename timed out | Two leaders could not reach each other, and each kept its quorum through the third node | Another replica relays the step; `tests/partial_partition.rs` |
| 1 in about 20,000 | A rebuild never finished | It waited for a half-deleted stripe to become `Dead`. The deletion waited for a dead holder, whose slot could not move before that rebuild finished | The shard answers `Unreferenced`, and a rebuild skips such a stripe |
| 1 in 10,000 | `EIO` in a split directory | A full cache evicted the partition list of each redirect at once | The latest lists are kept outside the cache |
| 1 in 10,000 | A read under a lock lacked a closed write | The client was paused past its session with the lock's reply unread, and then reported the lock as taken | A lock is taken again unless its session is still alive after the reply |

The last is the only wrong answer that a seed has given on unmodified code, and no seed has lost data. That is why the deliberate bugs matter: they show that the checks can fail.

A client that could not reach a leader, while the leader's followers could, at first got `EIO` for that shard, and the fault schedule excused this. The relay for steps was later extended to all requests; `tests/partial_partition.rs` covers both ([fault-testing.md](fault-testing.md)).

## Bugs found with trees and procedures

| Frequency | Symptom | Cause | Fix |
|---|---|---|---|
| 3 in 2,000, and 15 in 100 aimed seeds | `ENOSPC` in the workloads that write images | An image writer gave up at a refusal that only asked for reclamation | It retries, and a reclamation includes removed trees and images |
| With `lost-majority` | Stripes were lost | A rolled-back controller did not know that their slots had moved | It takes the storage nodes' map |
| 1 in about 1,000 | `ESTALE` for a file that was just created in a removed tree | The reply waited for a revocation for longer than `garbage_retention` | The retention starts after the delayed replies |
| 1 in 300 with a procedure | An unreachable directory | A refused removal unlocked its entry before its last step lifted the fences, which by then were those of the next removal | The fences are lifted first |
| 3 in 300 aimed seeds, then 0 in 300 | A directory had two names after a repair | The repair recreated it with an id that an image had reserved, and its ancestor was lazy again | It gets a new id |
| 1 in 3,575 | `EIO` in a snapshot | The leader kept its quorum, but received nothing from any storage node for 14 s, so it could not read the image | **Open.** It could hand over its leadership, or relay the read |
| 1 in 2,200 | A rename timed out | It starved on the cluster-wide lock | [No such lock](directory-moves.md) |
| 1 in 2,200 | `tree remove` never ended, and its name stayed locked | The leader of a new shard had a cluster map without that shard, and split a directory over the others only. Its own partition stayed `Moving` and empty | A shard's count always includes itself |

The last looked like a split that waited for a revocation, or had no driver. It had finished. The partition's status was the only evidence, and the directory's id showed the cause: the fifth inode of a shard that was added during a partition.

## Wrong guesses

- Sorting the runnable tasks was thought to be enough for replay. It does not fix the order inside one `FuturesUnordered`. Three replayed seeds did not show that; 120 did.
- Random pauses and partitions were thought to expose stale leaders easily. With leadership confirmation removed, only 3 of 458 seeds failed, because a cut-off leader steps down before its successor is elected. The `stale-leader` fault builds the case directly.
- A node with a flipped bit counted as repaired once its fragments verified. A flip in its identity file shows only at the next start, so the fault now ends with a restart.
- The first "commit before all fragments" patch also ignored write errors. It lost whole stripes and so did not test the redundancy check.

## Leader balancing restarted the wait for a dead client

One of 10,000 seeds failed a mutation after its 15 s timeout, with all faults within the limits. A lease holder had died, and
then the leader. Each new leader waits a whole `lease_term` for that holder, unless its predecessor has logged the lapse. The
balancer tried to return the shard after 2.6 s and again after 4.5 s, so no leader served long enough.

Now a leader serves for a term and a second before it balances. In a test with one failover and one return, the wait fell from
8.2 s to under 6 s. Deferring the transfer only while a session is silent would balance sooner, but was not built, because the
balancer knows nothing of sessions. Successive crashes of leaders still restart the wait.
