# The queue of a name starved the mounts of 0.5.0

**Found by** an independent test by a model, as a regression of [the queues](contested-name-starved-calls.md). In a rolling upgrade their exchanges failed with `EIO` while six new mounts kept using the name.

**Cause.** Only the first waiter could lock the name, and those mounts never joined the queue.

**Fix.** The leader [queues such a client itself](../contention-queues.md#names). Its deadline still runs while it waits.

**Test.** `client_that_cannot_queue_gets_its_turn_among_mounts_that_never_pause`.
