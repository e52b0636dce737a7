# A restricted mount ignored the quota of a link outside its subtree

**Found by** an independent test by a model. A tenant wrote 100 MiB to a file that had a link below a quota of 5 MiB, whose other users then got `EDQUOT`.

**Cause.** The mount took the refusal to read that link's directory for the end of its path.

**Fix.** After such an end it asks the nodes for the quotas above the link, and takes their credit with the link as its proof. The nodes check the link in each request, since a
capability would outlast it. Each file has its own credit, which starts at the size of its write. Refusing all growth would have broken links without a quota.
Such a write does not extend its deadline while it is queued behind other requests for credit.

**Test.** `quota_of_an_outer_link_applies_to_a_restricted_mount`, `restricted_mount_reaches_only_the_quotas_above_the_links_of_its_files`.
