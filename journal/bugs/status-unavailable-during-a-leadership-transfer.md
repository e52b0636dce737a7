# `status` called a healthy cluster unavailable

**Found by** a run of CI, once. In `a_rolling_upgrade_under_load_causes_no_error`, `status` exited with 1 for two groups without a leader,
while all nodes were up.

**Cause** (from the logs). Three leaderships were being transferred at that moment, to balance the nodes after their restarts.

**Fix.** The command asks again after 500 ms before it reports `unavailable`.

**Cost.** In an outage, `status` takes 500 ms longer.

**What remains.** `local status` and the health metric can still show that moment. So can `status`, if each request meets another
transfer. In an independent test, a drain with 8 shards showed it in 0 of 8 runs (before: 4), and one with 128 shards in 3 of 8.

**Test.** `known_issue_status_stays_available_during_leadership_transfers`, in the simulator.
