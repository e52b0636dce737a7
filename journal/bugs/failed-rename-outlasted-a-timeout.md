# A failed rename took effect after its lock had passed on

**Found by** a model that read the [wait for such renames](changes-outlasted-their-lock.md), and then reproduced in the simulator. A rename's step stayed in the send buffer of a paused leader, and a partition kept the next leader
from cancelling it. The rename failed with `EIO`, the lock passed on 22.5 s later, and the next holder saved the target. When the partition healed, the step replaced that file.

Blocking only the link between the two leaders did not show it, because a follower of the target relays the step.

**Cause.** The client waited for evidence that the transaction had ended, but only until a timeout. For an expired session it had only that timeout.

**Fix.** It waits for the evidence, which a shard now also gives for an ended session. A fence ends the wait, because the locks then pass on behind barriers.
The timeout remains only until protocol version 6 is active.

**Cost.** The mount's locks wait until the other shard returns, as they already did after any failed change in a shard that is down. Within the mount, only the locks that it has held before the failure wait.
Two tests had taken the lock during such an outage. They now end the outage when the lock has waited beyond the session's timeout, and assert the same results.
The three `known_issue_lock_passes_during_an_outage_after_a_failed_…` tests have the earlier forms: a rename, a copy, and the rename of a killed caller.

**Test.** `failed_rename_that_the_network_delays_replaces_no_file_of_the_next_holder`.
