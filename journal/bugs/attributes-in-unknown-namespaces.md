# Any user could set extended attributes on other users' symlinks and sticky directories

Found by an independent test of permissions, run by a model. The mount accepted every namespace but `system.`, and the
kernel applies its rules for file types and sticky directories only to `user.`.

Setting a name outside `user.`, `trusted.`, `security.` and the ACLs now fails with `EOPNOTSUPP`, as on ext4. Stored
attributes with such names can still be read and removed.

Test: `extended_attributes_are_shared`.
