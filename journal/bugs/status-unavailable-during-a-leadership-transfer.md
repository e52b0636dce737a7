# `status` called a healthy cluster unavailable

**Found by** a run of CI, once. In `a_rolling_upgrade_under_load_causes_no_error`, `status` exited with 1 for two groups without a leader,
while all nodes were up.

**Cause** (from the logs). Three leaderships were being transferred at that moment, to balance the nodes after their restarts.

**First fix.** The command asks again after 500 ms before it reports `unavailable`, which it costs in an outage. In an independent test, a drain with 8 shards then showed
the bug in 0 of 8 runs (before: 4), and one with 128 shards in 3 of 8, because each request met another transfer. `local status` and the health metric do not ask twice.

**Fix.** For 3 s after its leader has stopped reporting it, a group with a live quorum counts as changing its leader, which is `degraded`. That covers the transfer and the
next leader's heartbeat. A group whose leader is silent, or which lacks a live quorum, is `unavailable` at once.

**Cost.** A group whose live nodes cannot elect a leader shows as `degraded` for those 3 s.

**What remains.** A new controller leader knows no earlier reports, and neither does a controller of 0.5.0. The second request stays for those.

**Tests.** `status_stays_available_during_leadership_transfers` in the simulator, which failed on each seed before, and `status_stays_available_during_many_leadership_transfers`.
