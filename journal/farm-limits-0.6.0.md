# Contention and faults with 2,000 mounts

**Questions.** Does each load in which all mounts use one lock, file or directory end without a wrong result, a failed call or a node that is marked as down? Does a checked record of
files, logs, clones, owned trees, repacking and expiry hold while machines lose power and a rebuild runs? One machine runs about 100 mounts, and the earlier bugs of this kind began at several hundred.

**Method.** Commit `9d66c354` on 85 virtual machines of 4 cores: 9 metadata nodes, 25 machines with 16 storage nodes each, and 50 with 40 mounts each. The idle round trip is 2 ms.
A model that wrote none of the product wrote the loads and their checkers. Each ran once. The column of 0.5.0 is from an earlier run with 10 metadata nodes, on other machines of that size.

## One lock, file or directory for all

No result was wrong, no call failed, no process hung, and no node was marked as down.

| All 2,000 mounts | Median; longest, s | 0.5.0 |
|---|---|---|
| Append to one log, starting 13 s after the nodes | 1.3; 2.9 | 1.9 |
| Write their own 47 kB of one file | 3.8; 5.7 | 17; 28 |
| Create one name exclusively, with one winner | 0.1; 0.5 | |
| Read one cold file of 24 MiB | 8.2; 13.8 | 19, and two nodes were marked as down |
| Poll a file that is replaced | 0.3; 1.1 | |
| List a directory of 5,000 entries that they are filling | 1.0; 1.9 | 11 |
| Wake from `wait-for` | 1.0; 2.0 | 1.3 |
| Increment a counter under one lock | 50; 96 | 54 mounts got the lock |
| Publish 175,996 files in a closed loop for 25 s, all read back | 0.5; 2.7 | |

The lock passed on 20 times per second with 2,000 to 1,000 waiters, and 22 times with fewer. The writers of one file took **3.05 times** as long as the appenders at the median, against an aim of 3.

## The record

For 240 s the mounts published files, appended to 100 shared logs, counted under 101 locks, overwrote large files, and ran jobs in owned trees, clones and workspaces, beside snapshots, expiry and repacking.
Three metadata machines were paused for 3 to 10 s. Two metadata and two storage machines lost power, with at most two of each down at once. One stayed down for 125 s, and its 16 nodes were rebuilt.

| Count | |
|---|---|
| Operations under load; in the final check | 814,845; 254,334 |
| Checked results; wrong ones | 612,929; 0 |
| Failed calls, hung processes, fenced mounts, panics | 0 |
| Repacked; read for rebuilds | 2.2 GB; 5.6 GB |
| Expired files; changes that were written back | 10,848; 13,586 |
| `fsck` | No error in 309,470 files |

Only the failed machines were marked as down. The record checks no latency, permissions, quotas, mappings or gateway, and no mount failed.

**The load overloaded the metadata nodes,** five of which used 88 to 98% of their CPU time. An append took 1.2 s at the median and 11 s at most, and a wait for a lock with 20 users 32 s at the median.
The controller excluded a metadata node 11 times, probably for being the busiest, and the groups had about 85 elections after their creation, with those of the faults. Such moves cannot help a tier that is overloaded as a whole; their cost is not measured.
