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

The runs were not profiled. The likely main cause is that only owned trees still have [write-back](../docs/semantics.md#write-back).
