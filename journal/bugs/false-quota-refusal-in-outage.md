# A removal that an outage delayed caused a false `EDQUOT`

**Found by** a model that read the code. A write was refused although another mount had made room.

**Cause.** A mount waited at most 3 s for decreases of usage, even if a shard did not answer or could not deliver one.

**Fix.** With protocol version 4 the leader reports such an outage, and the mount then waits up to `request_timeout`. So
a call that really exceeds a quota is refused later while any shard is unavailable.

**Test.** `removal_that_an_outage_delays_causes_no_refusal`.
