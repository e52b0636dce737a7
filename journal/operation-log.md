# Write leases, the operation log and owned trees

**Problem.** Every removal and attribute change waited for a commit, and every `mkdir` for three log writes in two shards.
At a round trip of 20 ms, `rm -rf` took 3.5 round trips per file and `tar x` 7.8.

**Measurements.** Sequential round trips per item at 20 ms, 200 files in 20 directories, development build, one run each. The
machine had a load of 40 to 70 on 32 cores, which adds CPU time: a single commit (append and `fsync`) measured 1.84 to 2.08
where the protocol needs 1.5.

| Build | untar | `cp -a` | `rm -rf` | Write and rename | Append and `fsync` |
|---|---|---|---|---|---|
| Before | 7.76 | 7.53 | 3.50 | 8.32 | 3.65 |
| Placement, `mkdir` grants and the log, alone | 5.93 | 6.08 | 0.07 | 8.95 | 3.85 |
| With staged small files and early replies | 3.81 | 3.95 | 0.09 | 5.32 | 1.87 |
| The same, at a higher load | 4.19 | 4.17 | 0.08 | 5.84 | 2.08 |
| In an owned tree | 2.01 | 2.09 | 0.09 | 1.91 | 1.84 |

Placement and the log were built together and not measured apart. By their counts, placement saves 0.3 per file of untar (a
`mkdir` takes 2 round trips instead of 5, per 10 files), the grants save the first lookups in each directory, and the log
saves the three attribute changes of each directory, 0.7 per file. `rm -rf` gains from the log. Write and rename uses `O_EXCL`,
so only an owned tree helps it; its change in the second row is as large as that of append, which nothing here touches.

The roofline of untar is two commits per file and one per directory, 3.15, and 1.65 in an owned tree. At the measured 1.85 per commit those are 3.9 and 2.0.

| Question | Choice | Rejected, and why |
|---|---|---|
| The unit of a lease | A directory; a tree is leased with one batch of keys | One lease per subtree: every read would have to find its ancestors, and a rename would move directories in and out of it |
| The order of concurrent requests | Each repeats the unconfirmed operations | One request in flight: a `close` would wait for two commits. Holding requests at the leader until the gap closes: an abandoned one blocks the rest |
| What the cache learns | The current state of what the operations touched | Recorded effects: the request that applied an operation can be lost. The client's own prediction: it lacks the log index, and would override a concurrent commit |
| A shard that does not answer | Keep the log, and fail the calls that wait for it | Give the log up after `request_timeout`: an outage would lose changes although their leases survive it |
| Who learns of a loss | Every call, after a failed [replay](replay-and-fence.md) | The next waiting call on the mount and in each affected directory: a shell ignores that error |
| Own `rmdir` that is not logged | Recalls the own lease | Exempt it: a create in that directory can be logged while the `rmdir` is in flight |
| `mkdir` in an owned tree | Waits | Logging it needs leases that the shard has not granted yet, and would save 0.15 per file |
| An owner whose session has ended | Loses the tree | Keeps it until a takeover: every dead machine needed an operator |

**Wrong guesses.**

- Any error of a logged operation ended the log. But `Conflict` is temporary: a rename in a split directory is answered while its
  source is still locked. The request is now repeated.
- `rmdir` by another client checked for entries before it checked for a write lease, and gave `ENOTEMPTY` after the unlinks had returned.
- A recall barred the lease for 4 s. A tree that another mount had just read could then not be leased for its removal. The period now starts at 200 ms.
- Random faults rarely lose a suffix: the holder must be cut off within a few milliseconds of a change, for over a term, while a reader
  arrives. About 1 seed in 20 does so even with only client faults. The mutant that omits the loss report passed 120 such seeds, so a scenario catches it.
