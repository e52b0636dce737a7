# One long entry on slow links caused elections without end

**Found by** an independent test by a model.

**Symptom.** Five metadata nodes had links of 20 Mbit/s. The split of a directory with long names started about 110 elections, and its changes failed with `EIO` for over a minute.

**Cause.** The split is an entry of 2 MB. Heartbeats and votes waited behind it on the same connection for longer than the longest election timeout, and each successor sent it again.

**Fix.** Heartbeats and votes have their own connection and outbox. Three things had relied on the shared one:

- A heartbeat's answer made the leader repeat a probe, which would now queue a long entry every 70 ms. It repeats none while a long append of the group is unanswered.
- A leader whose long packets are dropped lost its groups. So a node withholds heartbeats and votes while its appends make no progress.
- Heartbeats kept the connection open. Each answer now opens the other one.

The timeout of a request also grows with the unanswered long appends, since 10 s are too short at 2 Mbit/s. Counting received bytes as contact was the alternative. The reads of other groups would still have waited.

On real links of that rate, the split took 6 s with no failed call. Two elections remained, probably from lost heartbeats.

**Tests.** `long_entry_on_slow_links_causes_no_election_and_is_sent_once` and `leader_whose_long_appends_never_arrive_steps_down`.
