# `status` said that 4+2 data survived two more failures

**Found by** an independent test by a model. A machine with one drained and one used disk went down, and two more failures made files unreadable.

**Cause.** A node without slots is always deferred, and the text spoke for its whole failure domain. The other disk's rebuild was not delayed.

**Fix.** The text appears only if the domain's down members with slots are all deferred, and there is one.

**Test.** `drained_node_does_not_make_the_status_announce_a_deferral`.
