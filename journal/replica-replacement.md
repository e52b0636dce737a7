# Replacing a metadata node with large shards

**Problem.** The 113 MB/s of a replacement came from 700 MB in ten shards. 200 million files are 7 to 10 GB on each of 24 nodes, or up to 1 GB per shard.

**Method.** Three nodes on one disk held 16 million files in two shards, 2.65 GB each, on 32 cores with a load average of 150. One was killed and restarted with an empty directory.
The time ends with its last promotion to a voter. The versions did not alternate, because a restart costs a comparison of the replicas.

| Version | Open loop | Time | Rate | Receiver's CPU time | Create p99 |
|---|---|---|---|---|---|
| Before | 2,000 creates/s of up to 128 bytes | 40.2 s | 66 MB/s | 39 s | 31 ms |
| Packed chunks, read ahead | The same, two runs | 23.3, 21.5 s | 114, 124 MB/s | 29, 27 s | 90, 33 ms |
| The same | 2,500 creates/s of 16 KiB | 21.9 s | 121 MB/s | 27 s | 222 ms |

One transfer ran at 33 MB/s: it read, sent and wrote in turn, and a sixth of the profile was the allocator. The two changes were timed together; the packing accounts for the CPU time.
A transfer is now limited by the receiver's table writer, at 10 ms per MB or 100 MB/s per core, and by the chunks that arrive between its tables. The receiver's memory peaked at 390 MiB.

## The log during a transfer

A snapshot is useless unless the leader still has the entries that follow it. It kept 2 GiB for all its groups. At 50,000 staged creates/s of 16 KiB, each of 24 nodes logs 170 MB/s, so by calculation
that is 12 s, while ten simultaneous transfers of 1 GB take 100 s. They would all have started again for as long as the load lasted.

| Option | Result |
|---|---|
| No limit while a transfer runs | Rejected. A stalled follower would fill the leader's disk |
| Four times the state, up to a sixteenth of the disk | Chosen. That sixteenth no longer counts as capacity |
| The receiver admits three large transfers at a time | Chosen too. Each then takes 30 s and needs 5 GB of log. Two shards do not reach this limit, so its gain is calculated |

## Left

- No run needed more than 2 GiB of log, and the simulated store reports no size. So only a unit test covers the larger retention.
- The comparison of these replicas took 90 s at ordinary priority, or 28 MB/s, with 23 s of CPU time on the leader. Each 2 MiB is a chain of thread wake-ups, which a loaded machine delays.
  A leader that has just restarted sends no snapshot until then, and a new replica does not lead.
- A shard of 23 GB takes over 6 minutes. A disk of 500 GB keeps 31 GB of log, so the node must log less than 80 MB/s in that time.
