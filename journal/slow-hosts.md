# Writes beside slow hosts

**Problem.** A stripe waits for the slowest of its nodes. At [full size](full-size.md), the hosts took over 30% of the CPU time of ten of the 50 storage machines, each with 8 nodes.
640 mounts wrote 32 MiB each at 2.0 to 2.2 GiB/s, while the storage machines were idle for over half of the time.

We had expected saturated nodes. The metrics showed that the streams waited for single stripes:

- With a `storage_capacity` of 3 GiB and 2,000 sessions, a mount may buffer about 1.5 MB. So about 9,000 of the 20,480 writes of 1 MiB stored their stripe before they returned. Disks of 12 TB allow 260 MB.
- 5,000 of those were [sent twice](bugs/unbuffered-write-sent-twice.md).
- A mount chose the fastest of 8 groups, but met hardly any node twice. With an eighth of the nodes excluded, its 16 samples held only about 3 complete groups.

| Option | Verdict |
|---|---|
| Send the late fragment elsewhere | Impossible: a full stripe uses all slots of its group |
| Hedge long stripes | [Costs space and load](streams.md#hedges-cost-space-large-writes-are-no-longer-hedged-for-slowness) |
| Report long writes to the controller | Not built. 2,000 mounts report 4% of their requests, which is about one sample per node and window. An exclusion also makes long reads decode |
| Remember latencies by host, and choose among 16 groups | **Chosen.** A mount knows most of 50 hosts after ten stripes |
| A short stripe leaves out the slow slots of its group | **Chosen.** Its threshold of twice the latency keeps the shares of equal nodes even |

Simulated with 24 mounts and 200 nodes on 50 hosts. Five hosts have 3 MB/s per node and delay 30% of their packets by 80 ms, and five have 10 MB/s and 20% by 30 ms. Median seconds per mount, three seeds:

| Load | Before | After |
|---|---|---|
| 40 writes of 20 KiB, each synced | 1.22, 1.16, 1.33; the slowest 2.43, 1.96, 2.23 | 0.96, 0.97, 0.94; the slowest 1.28, 1.22, 1.14 |
| 32 writes of 1 MiB, each synced, on new mounts | 3.22, 3.23, 3.16 | 1.87, 1.92 for the last two seeds; 2.14 with 8 groups for the first |
| 64 MiB buffered, on new mounts | 3.63, 4.17, 3.86 | 2.86, 3.17, 2.67 |
| The synced MiB after the short writes | 2.45, 2.51, 1.93 | 1.89, 1.88, 1.89 |
| The buffered ones after both | 1.26, 1.44, 1.60 | **1.47, 1.55**, 1.49 |

The last row is a cost. Short writes that avoid a slow node no longer show it to the controller, which had excluded about 20 nodes and now excluded none. Short reads still show it.
With 8 groups that row took 1.93 s, and with 32 groups 1.98 s, for the first seed.
