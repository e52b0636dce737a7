# Slow receivers of a rebuild

**Problem.** On 400 nodes, 99.6% of a rebuild ran at 7.6 MB/s per survivor and the whole at 6.3, because [one disk](rebuild.md#what-the-logs-of-those-runs-show)
wrote almost nothing for 44 s. A receiver without links to its sources kept its slots for ever.
