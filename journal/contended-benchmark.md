# Comparisons that a contended host spoiled

In two parts of the benchmark for [0.2.0](second-release-performance.md), the VM's CPUs waited 86 and 252 s for the host, against 2 to 23 s
in the others. These single runs come from those parts. They would overstate Stripefold's lead, so the page omits them.

| Per second | Create | Write-then-rename | Unlink | Cold read |
|---|---|---|---|---|
| 0.1.0 at 1 ms ([an idle VM](shared-directories.md#result) created 2,082) | 1,152 | 641 | 1,641 | 8,606 |
| MooseFS at 1 ms | 873 | 781 | 3,888 | 4,071 |
| CephFS at 1 ms | 436 | 234 | 721 | 870 |
| CephFS on loopback | 623 | 278 | 1,124 | 1,363 |
| Stripefold for 10 s, with too few files for a split | 2,350 | | 12,249 | 12,179 |
| 0.1.0 for 10 s | 2,206 | | 3,804 | 12,156 |

At 1 ms, 0.1.0 took 25.6 s for `rm -rf` and 22.9 s for `chown -R`, 12 and 15 times Stripefold's time before the contention.
The page keeps Stripefold's own results from those parts. An idle VM had counted 3.47 round trips for untar in an earlier version, and this one 3.73.
