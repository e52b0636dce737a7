# A sticky directory did not protect a file from a user on another mount

**Found by** an independent test of permissions, run by a model. A rename onto a name destroyed up to 30% of the files
that another user created under it, and `unlink` up to 1%.

**Cause.** The kernel applies the sticky rule to the entry that it has looked up. The mount sent only names, so the
shard removed whatever had the name by then. `rmdir`, the source of a rename and `tree remove` of a file had the same
race.

**Fix.** In a sticky directory of another user, the mount applies the rule itself, and names the inodes that it has
checked. The shard refuses the change if a name refers to another one, and the mount checks again. An absent target is
replaced with `RENAME_NOREPLACE`. The named inodes need protocol version 4. Such removals are no longer written back,
and a rename over a file there locks both names.

A request does not say whether its caller has `CAP_FOWNER`. If `/proc` cannot tell either, as in another user or PID
namespace, the mount answers `ESTALE` once. The kernel then repeats its lookup and its check, which proves the privilege
for that inode. Such a caller gets `ESTALE` if the name changes again meanwhile. The records of the kernel's cached
names were no substitute, because they omit replies without a timeout.

**Test.** `user_never_removes_the_inode_that_another_user_has_just_given_the_name` and
`sticky_directory_protects_a_file_that_another_mount_has_just_created_needs_root`.

**Follow-up.** An independent check found that the new removal did not pin the inode for an `O_PATH` descriptor, as the ordinary
one does (`path_descriptor_outlasts_a_removal_from_a_sticky_directory_needs_root`).
