# A former owner kept its rights after another mount's `chown`

**Found by** an independent test of the mount, run by a model. The former owner could still run `chmod`, `chown`, `utimensat` and
`setfacl`, and so take the file back or give it mode 4777. The new owner got `EPERM`. This needed a descriptor, or the cached name
of a directory or moved file. 31 of 44 calls were wrong, and 0.3.0 has the bug too.

**Cause.** `setattr_prepare` and `set_posix_acl` compare the caller with the owner in the kernel's inode. Unlike `fuse_permission`,
they do not refresh invalidated attributes.

**Fix.** The mount reads the current owners for each such request. If they have changed since its own last `chmod` or `chown`, it
repeats the check, and that of the setgid bit. For a caller in another user namespace, it reads the id maps from `/proc`.

**Failed attempt.** For such a caller, a helper first gave the kernel the new owners, and `ESTALE` made the kernel repeat the call. An
independent test of that fix, run by a model, got `ESTALE` from 15 of 15 valid `touch` and `cp -p` commands, which use a descriptor.

**Cost.** One more request for such a call on an inode that no lease covers; not measured.

**What remains.** The kernel refuses the new owner without a request, until a `stat`, a permission check or the expiry of the name
refreshes the inode. No notification sets an owner. A helper's `stat` after each revocation would only shorten that time, since the
revocation precedes the commit, and an idle descriptor has no lease to revoke. The finder's script therefore still fails for the
new owner's calls. A call that overlaps the `chown` can be checked against the former owner. So is each call on an id-mapped mount
and of a thread that `/proc` does not show, whose capabilities the mount cannot know.
The last case has since been fixed (`former_owner_loses_its_rights_as_a_hidden_caller_needs_root`).

**Tests.** `former_owner_loses_its_rights_*`, `root_of_a_user_namespace_can_change_*`,
`chmod_after_a_remote_chgrp_sets_no_setgid_bit_of_another_group_needs_root` and the expected failure
`known_issue_new_owner_has_its_rights_after_a_remote_chown_needs_root`.

**Later.** [names-and-owners.md](../names-and-owners.md) has the rule for the remaining cases.
