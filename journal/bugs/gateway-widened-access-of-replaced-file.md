# A replacement widened the access to a file with an ACL

**Found by** an independent test by a model. After the owner's upload, a user whom the ACL had excluded could read the file.

**Cause.** Only the mode was carried over. Its group bits were the ACL's mask, and could apply to another group.

**Fix.** The new file gets the old ACL in place of an inherited one. With another group, the entries of the owning group and of others keep only what each user who moves
to them had before. Clearing those bits instead would have ended the sharing of a bucket at each replacement.
The rename also compares a hash of the group and the ACL, so a `setfacl` that keeps the mode cannot be lost just before it.

**Test.** `replacement_grants_no_access_that_the_old_file_denied_needs_root`, `upload_keeps_a_change_of_the_acl_just_before_its_rename`.
