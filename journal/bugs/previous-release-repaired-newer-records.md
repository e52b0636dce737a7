# `repair` of the previous release damaged an upgraded cluster

**Found by** an independent test by a model. With version 5 active, `fsck` of 0.4.0 called an intact image damaged, and its `repair` added a hold on a deleted stripe.

**Cause.** These commands interpret the stored records themselves, and the nodes admit the previous version for its mounts.

**Fix.** A route can require the active version of its connection. The first requests of `fsck`, `backup create`, `backup restore`,
`accept-rollback` and `repair` do, also through a relay.

**Test.** `request_that_requires_the_active_version_is_refused_to_the_previous_release`, and the rolling upgrade with the previous binary.
