# Renames onto one name failed with `EIO`

**Found by** an independent test by a model. Of 60 jobs that published to one name at a round trip of 10 ms, up to 40 failed after 20 s.

**Cause.** A rename of a directory locks its target for about 30 round trips. The others got `Conflict`, and polled until their deadline.

**Fix.** They [queue in the name's leader](../contention-queues.md#names), and their deadline stands still while the queue advances.

**Tests.** `each_rename_to_a_contested_name_gets_its_result`, `contention_seeds.rs` and `name_queues.rs` in the simulator.
