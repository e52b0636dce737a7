# Defects found by recorded histories

Both appeared in the first run on separate machines, after local fault runs had passed.

## A leader that only its followers can reach

One metadata node was cut off from the mounts but not from its peers. It stayed leader, so every mount
stalled for the whole 25 s and 15 operations failed with `EIO`, although a majority was reachable.

A prototype in which a follower relays the request turned the same fault into one stall of 1.7 s with no
error. The relay in `stripefold-rpc` was written at the same time ([simulator.md](simulator.md)), and the
prototype was dropped.

## Zeros at the end of a file that another mount extends

2 of about 6,300 log reads returned zeros in place of the last entries. With four readers on one mount and
one appender on another, about 1% of reads did. The kernel pads the last cached page with zeros. When a
reply carries a larger size, it evidently sets the size before it has dropped that page.

| Option | Result |
|---|---|
| Extend a short READ if the file grew while it was pending | Wrong guess: still 65 of 6,014 reads. The padded page is already in the cache. |
| Drop the page before the reply | Not enough, as we understand the kernel: a notification makes it ignore the pending reply, so the size would be stale |
| Direct I/O for readers | Not built: growth cannot be predicted at `open`, and every warm read would become a request |
| Drop the page, then raise the size by storing the last byte | Chosen: 0 of 10,613 reads |

Appends on the readers' own mount still gave zeros in 2 of 10,956 reads, so a direct write that extends a
file with readers now drops the page before its reply. After that, none of 40,571 reads had zeros.

That was not the end: the regression test failed once more on a loaded machine, in the range of an append on the
readers' own mount. The client had recorded the new end of the padding when it took the append, before the page was
dropped, so a concurrent GETATTR saw no growth and raised the size. It now records it after the drop, and looks for
padding after the write instead of before it.

With 8 copies of the test running at once, 11 of 24 runs failed before that change and 0 of 48 after it.

## Runs on separate machines

The cluster had 14 virtual machines with 2 cores: 3 metadata nodes, 8 storage nodes and 3 mounts, with a release build, code 4+2,
`node_out_timeout=20s` and `garbage_retention=2s`. Round trips took 2 ms or more, through tunnels that share the machines' cores. A power
loss dropped all unsynced writes. The clock uncertainty was 400 ms, and errors were permitted until 3 s after an outage.

Beside `history`, a script on each mount imported, snapshotted, cloned, edited, copied and removed trees. The other mounts checked their
listings and compared every byte of sampled trees with a model. A new mount then read all remaining trees.

| Faults under load | Errors |
|---|---|
| Power loss, pause or partition of one metadata and two storage nodes | none |
| One metadata node cut off in one direction, or from the mounts only | none |
| 2% packet loss, with a power loss of a metadata node | none |
| A storage machine destroyed, and a metadata machine replaced by an empty one | none |
| `restart-mount` of all mounts; power loss of all nodes at once, for 7 s | none |
| A mount paused or cut off for up to 40 s, or powered off | none on the other mounts |
| No metadata majority, or four storage nodes cut off, for 25 s | `EIO`, until 1.1 s after the outage |

Two runs with 157,000 operations, 5,300 tree changes and 29 GB of compared data had no violation of any check and no partial tree, and
`admin fsck` found no error after each. The longest `history` operation took 2.2 s within the promised limits.

Another run exposed a defect in [times](times.md#one-wrong-clock).

## Runs with contested names

Three later runs, of 850 s in total, used the same settings and scripts, with 1 core per storage node and 4 per mount.
The build preceded the last fixes of lost exchanges and of repeated early creates. These workloads were added:

| Workload | Count | Check |
|---|---|---|
| Nine threads on three mounts create with `O_EXCL`, rename and unlink the same names | 9,988, 9,922 and 5,256 names | One winner, and its result at the end |
| A counter under an `O_EXCL` lock file | 6,021 increments | No repeated value |
| 24 creates, a `chmod`, 20 unlinks and a `close` in another directory; in shared, private and owned directories | 14,615 batches | A mount that sees the closed data sees all earlier changes |
| A partly listed clone of a tree with 1,400 entries is cloned again | 383 | Two concurrent `diff -r` with the source |

| Run | Faults | Errors |
|---|---|---|
| 1 | Power loss, pause and partition of one metadata and two storage nodes; one-way and partial partitions; `SIGKILL`; `restart-mount`; a destroyed storage machine; a replaced metadata machine | none |
| 2 | Mounts paused, cut off for up to 38 s, powered off, and killed 23 times directly after that `close`; no metadata majority, or four storage nodes cut off, for 25 s; power loss of all machines | `EIO` in the outages of 25 s or more; `EBUSY` in the trees of silent or expired owners |
| 3 | 18 random faults, among them 2% packet loss; then two more storage machines and one metadata machine destroyed at once | none |

No check was violated. New mounts read back each run, and all three again from the five remaining storage nodes. The longest `history` operation
within the promised limits took 4.9 s, when paused nodes resumed; its cause is unknown. As controls, the added checker reported files that were
changed by hand, and two winners of a rename on a build without the [fix for moved sources](moved-sources.md).

`admin fsck` found no namespace error and no unreadable file, but showed two defects of its own:

- It aborted with `cannot list PATH: Device or resource busy` at a tree whose owner had lost power. It passed after `tree take-over`.
- After run 3 it was stopped unfinished after 350 s, receiving 270 MB/s for 4.9 GiB of stored data. It remembers only intact stripes, so it
  reads a degraded pack once per file. `--quick` took 63 s for the 141,782 files.

## How the checker orders operations

The checker takes one operation to precede another only in these cases:

- It ended earlier in the same record. A recorder reads the wall clock once, so later steps do not matter.
- It ended more than `--clock-uncertainty` (250 ms) earlier in another record. This must cover the offset and
  the drift of the clocks.
- The second worker had already read a later write of the first. This needs no clock.

A change that failed or has no recorded result may or may not have taken effect. A record is synced before each change is issued,
so a power loss of the recorder's machine loses at most its latest reads and each worker's last result.

## The takeover mutant

The workload `owned-trees` no longer catches `unfenced-takeover`: over 900 seeds with client faults passed with it. Since a former owner replays
its log, the workload excuses each missed claim that is not yet published once a takeover has started. The mutant hides only such claims.
`takeover_ends_the_write_leases_of_the_former_owner` catches it instead. Telling the two apart would need to know at the end whether that owner
has replayed, was fenced or has died; that was not built.

## The checks of 0.5.0

Checkers that were written from the manual, apart from the code and its tests, ran twice against the unchanged program of `d85e3430`: 3.1 million operations under 627 faults. Those were kills, pauses, partitions,
packet loss, power loss, old, empty and damaged disks, paused and cut-off mounts, and a second loss during a rebuild. They included a rolling upgrade from 0.4.0, and data that the programs of all four releases had written.
One of 98 checks failed, because it did not allow the 0.2 s by which an open file's link count lags after `tree remove`. Shared mappings gave 27 `EIO`s of the documented kinds.

The same checkers had found three losses in `d3fe7e2c`, which are fixed: the rename of a published directory was not synced, and expiry removed new clones and new copies of `tree import --update`.
They do not cover quotas, the revocation of certificates, `accept-rollback`, XFS or added latency.

## The last check of 0.6.0

An independent test by a model ran a checker that was written from the manual once against the release build of `0d91b263`, the last commit that changed the program. Ten clusters on one machine had 110 s of load each, with
four mounts, mostly two gateways, and round trips of 1 to 4 ms. Each ended with `fsck` and a read of its files after further kills.

| Operations: 535,441 | Count |
|---|---|
| Steps of jobs, compared with a local directory | 90,788 |
| Moves, claims and other changes of names | 83,316 |
| Registers; logs; slots of one page; files that are written once | 81,463; 56,161; 51,912; 44,684 |
| Temporary names | 40,353 |
| Requests to gateways | 24,616 |
| Trees; locks and SQLite; races | 19,837; 13,637; 13,374 |
| Operator's commands; others | 402; 14,898 |

| Faults: 420 | Count |
|---|---|
| Mounts paused; restarted; cut off; killed; with stopped clocks | 117; 113; 49; 27; 12 |
| Faults of gateways | 7 |
| Partitions and lossy links | 26 |
| Nodes killed; without power; paused | 16; 11; 6 |
| Stopped or jumping clocks | 11 |
| Old or empty disks; damage; full disks | 8; 4; 2 |
| Operator's actions; rolling faults and rebuilds | 8; 3 |

It found no lost data and no wrong bytes. **One of the ten clusters failed**, with 13 false `EIO`s [after the sleep hook](bugs/sleep-hook-had-no-effect.md), which stay open. The checker permitted 1,540 results that the manual
or a known issue describes, such as failed calls on a dead mount. A rolling upgrade from 0.5.0 under load passed on the same build, with 16,697 checked steps, 10 faults and 3 restores.

The record did not check these promises:

- Rates, latency, scale, overload, slow or hung disks, unreadable sectors, damaged memory and rollbacks of a majority.
- Signals, atimes, moved directories, the limits of files, and delayed or racing stores.
- The permissions and limits of trees, imports and quotas in detail. The isolation and cleanup of jobs, `--local-writes` and the guide's recipes.
- Expiry by use or size, and the details of diffs, exports, watches, repacking and compression.
- The gateway's permissions, keys and limits in detail. TLS, setuid files, capabilities and revocation.
- Setup, packaging, monitoring, disaster recovery and the data of earlier releases.
