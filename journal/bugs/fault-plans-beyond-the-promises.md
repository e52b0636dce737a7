# Two fault plans of the simulator were beyond the promises

**Found by** seed searches, once each in over 2,000 seeds.

| Plan | Result | Replacement |
|---|---|---|
| Silent damage of one of three replicas while another lags beyond a log of 16 KiB | Two digests differ, the third replica has none, and the group waits for `trust-replica` | The damaged node starts once the others have the log |
| A metadata node is added while all others run on old disks | It witnesses those disks, so the return of the right ones is a rollback of all nodes, which waits for `accept-rollback` | No metadata node is added meanwhile |

Both refusals are right. The lagging replica's old state cannot decide the first: it lacks a new key just as a replica that has lost it does.
In the second, nodes on the old disks can have voted or acknowledged entries. The lag in the first was inferred from the log, not traced.

**Tests.** `rollback::refusals` has a scenario for each plan. It checks the refusal, the advised command, and that no file is lost.
The second needs old disks that vote, which they do if no node sees a majority at its start. Otherwise the added node stays out,
and the right disks return without an operator.
