# Fixes had weakened several checks

**Found by** an independent review of the changes to tests, run by a model. Restoring them showed no loss and no stale answer.

| Weakened check | Now |
|---|---|
| Nearly all simulator scenarios set `unowned_write_back`, which is off by default; few procedure seeds did | Scenarios use the default, and CI runs them again with the setting. Each procedure has seeds with it |
| The verifier of `owned-trees` had no time limit, and each step accepted `EBUSY` | A tree must be usable within two `session_timeout`s. Only a release after another mount's takeover may get `EBUSY` |
| [Two refusals](fault-plans-beyond-the-promises.md) had left the fault plans | A scenario for each |
| The modes with hidden callers skipped tests that fail there | `isolation::known_issue` runs them and expects the failure |
| `access` had replaced half of the kernel model's `stat` calls | More threads and calls, of which two thirds of the reads are `stat` |
| The model no longer evicted the dentry of a directory in use | Linux does not either, and with it a healthy call took 628 ms. Odd seeds of the tests with starvation or pauses do it again |
| In a PID namespace, a test ended its mount with `SIGTERM` in place of `SIGKILL` | It kills the mount, and the next snapshot connection must remove the mountpoint |
| Two tests that count log entries kept their terms in use | They also run with idle mounts: each start and each end of a term is one entry |
| The mutant `unfenced-takeover` only made a lookup wait | It lets the new owner read beside the former owner's leases |

The healthy coherence test does not require a repeated change again: 12 seeds had one, so it would fail by chance.
`slow_repetition_of_a_change_meets_no_new_hazard` forces one, and the starved test requires some.

The search for the model's deliberate bug in removals ends at the first failing seed, such as seed 33, and any change of the
code moves that seed. It had exceeded the runner's limit of 420 s under load, and now has 40 minutes for its 500 seeds.

The rare failures of `hidden_callers_wait_for_no_timeout` and of the slow-link tests did not recur with 16 and 60 other seed offsets.
Both are deterministic on one commit. The cause of the slow-link failure is still unknown.
