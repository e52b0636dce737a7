# A slow link failed parallel writes of short files

**Found by** an independent test of the mount, run by a model. Parallel writes of files below 512 KiB failed with `EIO` on a slow link.

**Causes.**

1. Only uploads from 512 KiB on had a window, so shorter ones queued minutes of data on the connections. Since
   [writes wait for a node that answers](write-overload-failed-writes.md), that alone fails nothing. But one long retransmission timed out
   all writes to its node, and their rewrites queued behind the abandoned fragments.
2. A server closed a connection whose frame took 15 s, even while its bytes arrived. Two files of 4 MiB failed at 2 Mbit/s.

**Fix.** Short uploads have a window in bytes, with the rules of the other one. The 15 s count from a frame's latest bytes, up to 300 s in all.

**Cost.** A new mount sends 1 MiB of short uploads at once, and doubles that with each round trip. A client that trickles a frame holds its share
of a server's budget for 300 s instead of 15 s.

| Real mount behind `tc tbf`; one run each | Before | After |
|---|---|---|
| 384 files of 100 KiB, 10 Mbit/s | 76 s | 51 s |
| 64 files of 200 KiB, 4 Mbit/s | 82 s | 44 s |
| 32 files of 300 KiB, 2 Mbit/s | Unfinished after 170 s | 63 s |
| 2 files of 4 MiB, 2 Mbit/s with a queue of 100 ms that drops 10 to 18% of the packets | `EIO` | **`EIO`** |

**What remains.** The last row: a stripe is abandoned when one of its nodes is silent for 5 s, and each attempt takes 25 s or more
(`known_issue_long_write_survives_retransmissions_on_a_very_slow_link`). Resending only that fragment is not tried.
In the simulator, a commit timed out behind the uploads with one of five seeds at 0.8 Mbit/s, and with the first seed at 0.4 Mbit/s.

**Tests.** Without the fix, `slow_link_with_retransmissions_fails_none_of_many_short_uploads` sends 3.7 times the bytes with one seed, and
fails a write with the other. `fragments_that_take_longer_than_the_request_timeout_are_sent_once` sends 9 and 16 times the bytes.
With the first version of the window, `queued_uploads_fail_together_in_an_outage` took 33 s, so an outage now bypasses the windows.
