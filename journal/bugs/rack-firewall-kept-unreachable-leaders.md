# A firewall before two of five metadata nodes expired live sessions

**Found by** an independent test by a model: calls got `EIO` for 37 s, a second mount got 24 held locks, and their holder was fenced.

**Cause.** One successful probe reset a node's count of failures, and its neighbor behind the same firewall answered in every second round.

**Fix.** A node counts failures per peer. It transfers a group when a quorum of other voters cannot reach it, and to one of those.

**Test.** `rack_with_two_unreachable_nodes_hands_over_its_groups`.
