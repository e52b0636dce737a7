# Failing at once in an outage

## Problem

Without a metadata majority, five creates in one directory failed after 20, 60, 100, 140 and 180 s. The kernel
serializes them behind the directory's lock, uninterruptibly, and each request had its own `request_timeout`.

## Options

| Option | Result |
|---|---|
| Fail from a flag that a background probe clears | Not built: a call just after the nodes' return would fail |
| Send each request with a short deadline | Not built: the first change after the return could fail and still take effect |
| Probe the failed nodes for each call | Chosen. A returned node restores the full timeout, which covers the election |

Probes of nodes alone miss nodes that answer clients but not each other, and a leader behind a relay. So a background search
for the leader runs as well.

A node that stops refusing connections gets 1 s for its handshake. At first the closure of a silent connection counted as a
refusal too, which made one call in twelve take 1 s.

Failed nodes were at first remembered for 60 s, although nothing probed them once the leader was found. A mount that was cut off 17 s after an outage
failed after 1.3 s. They are now forgotten when the last search that concerns them ends, and a timeout counts only from the shard's last answer.

After a partition, a probe waited behind the pending connection attempt, whose packets were lost, and timed out before their retransmission. So the first call after
the return failed in 12 of 60 seeds of a replay test. A probe now also opens a second connection while the first is pending, and closes it with the probe.

## Result

One run each on a loaded machine, with two of three metadata nodes down:

| | Killed | Paused |
|---|---|---|
| The five creates fail after | 20 s | 20 to 22 s |
| A killed `touch` behind them exits after | 20 s | 21 s |
| A later `touch` fails in | 35 ms | 0.39 s |
| The first `touch` after the return succeeds in | 0.12 s | 35 ms |
