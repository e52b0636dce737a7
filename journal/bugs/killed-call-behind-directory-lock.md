# In an outage, a killed process waited for another process's create

Found by a check of the promises, run by a model. The first create holds the directory's lock until `request_timeout`, and
no signal ends the kernel's wait for that lock.

Once a request that can hold the lock has waited for 200 ms, the mount invalidates the directory's attributes. Each path
walk then sends a GETATTR before it takes the lock, which waits until the directory's shard answers and which a fatal
signal ends. The cost: during such a stall, walks through that directory no longer use the rest of its lease.

**Open:** a call that has queued for the lock within those 200 ms, and a split directory whose own shard is up.

Not built: releasing the lock with `ESTALE`, since the change may have been sent; and asking the shard of the stalled
name, since one unavailable shard would then block all walks through the root.

Test: `fatal_signal_ends_a_create_behind_another_create_in_an_outage`, and for the rest
`known_issue_fatal_signal_ends_a_create_that_starts_together_with_another`.
