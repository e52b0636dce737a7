# A listing of a busy directory by all mounts took 11 s

Found by an independent test by a model. Each of 2,000 mounts added a file to a directory of 3,000, and listed it.

**Cause.** The lookup before the create fetched the whole listing with its inodes, even after the lease was revoked. The listing then asked for the lease of each partition in turn. Those that were
granted once the creates had ended made each mount fetch all inodes again, most of them from the home shard.

**Fix.** Among many clients, a long directory is fetched at the third miss. A fetch ends with its lease. After one refusal, a listing reads only names, from all partitions at once.

**What remains.** A listing of an unchanged directory still carries its inodes. See [the measurements](../simultaneous-mounts.md).

**Tests.** `one_lookup_of_one_of_many_mounts_fetches_no_long_listing`, `listing_of_a_busy_directory_requests_one_lease`.
