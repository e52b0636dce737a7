# A killed child's rename outlasted its parent's lock

**Found by** an independent test of the core, run by a model.

**Symptom.** `flock --close lock mv …` was killed as a group during a failover. In 4 of 9 rounds the rename then replaced a file that the
next holder had synced.

**Cause.** Locks [wait for the calls of killed processes](changes-outlasted-their-lock.md), but the mount noticed a kill only 100 ms after the
INTERRUPT. That suffices if the caller has the lock, because it cannot exit before its reply. Its parent can.

**Fix.** Before a lock is released, the mount checks the thread of each waiting change for a fatal signal.

**Rejected.** A check at the INTERRUPT is too late if the parent gets a CPU first. Waiting for all running changes would delay each lock
behind unrelated processes.

**Cost.** An unlock reads one file in `/proc` per waiting change. Not measured.

**Hidden callers.** The same test lost the rename with a mount in its own PID namespace, which cannot read signals. If a `close` releases a lock, each waiting change of a hidden caller
now counts as killed (`next_holder_sees_the_rename_of_a_killed_hidden_child_…`). The lock's next request then waits for those changes, even unrelated ones. An explicit unlock does not do that,
because SQLite would wait for other jobs several times per transaction. Its caller is alive, and can wait for its child, which cannot exit before its reply.

**Cost for hidden callers,** found by an independent test by a model, and open. A non-blocking `lockf` after such a `close` took 3.5 s while another process waited for a paused mount's lease, and failed with `EIO`
after 20 s while it waited for a stopped shard. Both had taken under 0.03 s. Beside three processes that create and rename files, at a round trip of 1 ms, `flock` and `close` fell from 2,260 to 376 per second (one run).
The fix stays, because it prevents a loss, and a mount in its callers' PID namespace has no such cost. `known_issue_lock_after_a_close_waits_for_no_hidden_rename_needs_root` shows it. It needs a real mount,
since the FUSE adapter decides which calls count as killed.

**What remains,** by reading: an explicit unlock that does not wait for a killed hidden child, a child that is killed only after its parent has exited, and a request that the mount has read
but not yet started.

**Test.** `next_holder_sees_the_rename_of_a_child_that_is_killed_with_the_holder`.

**Regression of the fix,** found by an independent test of the mount, run by a model. A zombie keeps its fatal signal, so an unlock
abandoned its call again, and an unrelated `flock(LOCK_NB)` took 4.6 s. The check now skips answered calls:
`rename_of_an_unreaped_killed_process_blocks_no_later_lock`.
