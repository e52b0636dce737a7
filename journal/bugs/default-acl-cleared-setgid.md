# A default ACL cleared a directory's setgid bit

**Found by** an independent test by a model, for an owner outside the directory's group. New files then got their creator's group.

**Cause.** The kernel asks to clear the bit for both kinds of ACL, but local file systems do so only for the access ACL.

**Fix.** The mount does the same.

**Test.** `default_acl_keeps_the_setgid_bit_of_a_directory_needs_root`.
