# One user delayed all schedules, and took all watches

**Found by** an independent test by a model. With 400 schedules that were always due, root's schedule missed its intervals. A few dozen waiters made those of other users fail with `ENOSPC`.

**Cause.** Each round ran all due schedules in order, and a mount had one counter for watches and one for waiters.

**Fix.** The next schedule is one of the user who has waited longest. A user holds at most seven watches or waiters for each free one, which needs no list of users and leaves some for several others.
It lowers the limit of a single user from 65,536 watches to 57,344. One poll per user would have kept that, but lets a user with many uids multiply the polls.

**Test.** `schedules_of_one_user_do_not_delay_those_of_root`, `waiters_of_one_user_leave_watches_for_root`.
