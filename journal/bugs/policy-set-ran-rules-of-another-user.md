# Root's `policy set --own-children` ran a user's expiry rule as root

**Found by** an independent test by a model. The pass removed a third user's file in a private directory.

**Cause.** `set` kept the previous rules and replaced their setter.

**Fix.** `set` fails unless it names each expiry rule of the previous setter. For a mount of 0.5.0 the shard refuses each such rule that stays.
Keeping the previous setter was rejected, because the shard takes the setter for the caller.

**Test.** `other_user_takes_over_expiry_rules_only_by_naming_them`.
