# A multipart upload needed twice its size of the root's quota

**Found by** an independent test by a model. 60 MiB got 507 on completion, in an empty root with a quota of 100 MiB.

**Cause.** The object was charged while its parts still counted.

**Fix.** The client charges the object's bytes only to the quotas that do not count the parts. The reported usage includes both until the completion has removed
the parts, so other writers can be refused in that time. Removing each part once it is copied was rejected: a failed completion would lose confirmed parts.

**Test.** `completion_counts_its_bytes_once_per_quota_needs_root`.
