# The cost of the fixes of 0.4.0

Measured at commit `e337cb3`. [`bench job`](../docs/benchmarking.md#builds) ran with its defaults, which use plain
commands and no owned tree, on two mounts and 6 storage nodes. Each run had a new cluster on an otherwise idle 32-core AMD EPYC, and the releases alternated.

| Step, s | 0.3.0 | 0.4.0 |
|---|---|---|
| Populate | 4.42 (4.34-4.46) | 4.82 (4.39-4.93) |
| Build | 3.87 (3.87-3.93) | 4.77 (4.60-4.79) |
| Publish | 1.61 (1.60-1.67) | 2.75 (2.65-2.92) |
| Read | 0.06 | 0.06 |
| Delete | 0.59 (0.58-0.63) | 3.23 (3.17-3.46) |
| Whole job (local disk: 2.7 to 2.9) | 10.58 (10.46-10.70) | 15.48 (15.22-15.97) |

## Each cost by itself

0.3.0 wrote back creates without `O_EXCL`, `unlink`, `rmdir` and attribute changes in any directory that one mount used alone, and could lose them after they had returned.
`exclusive_leases = false` turns that off, which separates this fix from the others. These are three runs in turn of a job with 500 units, on an otherwise idle VM with 32 cores.
The requests are those of the mount that builds, publishes and deletes, if it sent at least 100.

| Step, s | 0.3.0 | 0.3.0 without write-back | `d3fe7e2c` |
|---|---|---|---|
| Populate | 2.48 (2.48-2.71) | 2.68 (2.67-2.89) | 2.34 (2.24-2.42) |
| Build | 2.15 (2.10-2.22) | 2.32 (2.28-2.44) | 2.47 (2.44-2.59) |
| Publish | 1.01 (0.92-1.03) | 1.60 (1.50-1.71) | 1.57 (1.39-1.68) |
| Delete | 0.35 (0.34-0.35) | 1.80 (1.70-1.84) | 1.47 (1.44-1.71) |
| Whole job | 6.03 (5.89-6.33) | 8.40 (8.22-8.92) | 7.85 (7.58-8.44) |
| `Mutate` and `ApplyLog` | 1,890 to 1,995 | 4,049 | 4,049 |
| `AcquireLeases`; `GetInodes`; `GetExtents` | | | 479; 506; 500 |

| Fix | What it adds per unit | Cost |
|---|---|---|
| Names outside owned trees are durable on return | A wait for a commit in 2 creates and 3 unlinks | 39% of 0.3.0's time |
| A mappable page is [loaded under a lease](write-back-rule.md) | A commit and a query in the assembler's READ, and a query in the background | At most 0.15 s, or 2.5% |
| All others | No request | Not visible: populating and deleting are faster than in 0.3.0 without write-back |

So the first fix is the difference, and it cannot be won back: `rm` sends its next `unlink` only when the last is durable. To equal 0.3.0, each commit outside the build would have to take
about two thirds of its time, of which the sync is already 40%. [`--own-children`](../docs/semantics.md#owned-trees) gives the write-back to the directories that an operator selects.

The lease could travel in the create's log entry. That was not built, since each `mkstemp` would then take one, for at most 2.5% of this job.
