# Mounts that stored to one page starved, and lost their stores

**Found by** an independent test by a model: of 60 mounts with 64 bytes each and a round trip of 5 ms, 13 lost their only store after 20 s.

**Cause.** Each merge required its whole page to be unchanged, so one won per round. The losers slept longer each time, and dropped their stores at a deadline.

**Fix.** From the second refusal on, a merge sends only the runs of bytes that it changes. Where the extents are too new for a condition, the shard checks it against the exact
ranges of its recent commits. So all mergers of a round succeed. A refusal shows that another commit has, so the deadline is gone.

No format changes: a leader of 0.5.0 judges the short conditions by extents, and refuses more of them. A queue in the leader was not built, since it needs an expiry and
makes each `msync` wait for all others.

**Cost.** A contended page gets an extent per run. A commit with over 512 runs sends the rest as whole pages, which can still wait for long, but are not dropped.

**Test.** `stores_of_60_mounts_to_their_own_bytes_of_one_page_are_all_saved`.
