# One user's policies delayed the others' by minutes

**Found by** an independent test by a model. Behind 100 policies of one user, another user's first pass had not started after 60 s.

**Cause.** A shard ran its passes one at a time, in the order of inode ids, and each waited 2.5 s for the pins of all sessions.

**Fix.** Up to 32 passes run at once and share their pin requests, 4 per user. The user with the fewest running passes goes first.

**Test.** `policies_of_one_user_do_not_delay_those_of_another`.
