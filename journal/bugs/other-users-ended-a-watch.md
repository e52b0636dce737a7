# The watches of other users ended a running watch with `ENOSPC`

**Found by** a model, by reading, and reproduced in the simulator.

**Cause.** A notification returned the permit of its subscription, and the watcher then asked for a new one. By then its user's share could be smaller than what it held.

**Fix.** A watcher keeps the permits of its ended subscriptions until it has subscribed again. One that needs more than before can still fail.

**Test.** `running_watchers_continue_after_other_users_…`.
