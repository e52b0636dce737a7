# User 0 without capabilities kept an owner's rights

**Found by** an independent test of the mount, run by a model. After another mount's `chown`, 19 of 24 calls of user 0 without
capabilities, or in a user namespace, differed from tmpfs. A `touch` with only `CAP_DAC_OVERRIDE` in a user namespace got a false `EACCES`.

**Cause.** The [repeated owner check](former-owner-kept-its-rights.md) exempted user 0, because overlayfs acts with the credentials of its
mounter, which `/proc` does not show. For `touch`, it compared only `CAP_FOWNER` with the id maps.

**Fix.** User 0 is checked if its kernel stack shows a system call outside overlayfs, and either capability permits `touch`. All 264 calls
of the finder's script then matched tmpfs.

**Cost.** A few more reads of `/proc`, only after a remote `chown`; not measured.

**What remains.** User 0 stays exempt if the mount cannot read that stack, which needs `CAP_SYS_ADMIN` and the right to trace the caller.

**Tests.** `former_owner_loses_its_rights_as_user_0_without_capabilities_needs_root`,
`dac_override_in_a_user_namespace_permits_touch_after_a_remote_chown_needs_root` and
`overlayfs_keeps_the_capabilities_of_its_mounter_after_a_remote_chown_needs_root`, which fails without the exemption.

**Later.** [names-and-owners.md](../names-and-owners.md) has the rule for the remaining cases.
