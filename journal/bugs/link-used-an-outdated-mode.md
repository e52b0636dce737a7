# `link` used the mode from before another mount's `chmod`

**Found by** an independent test by a model. After another mount's `chmod u+s` of a moved file, a third user could link it, against `fs.protected_hardlinks`.

**Cause.** `may_linkat` and `check_sticky` read the cached mode and owner without a request. The name of a moved file stays cached, because the lease of another directory covers its attributes.

**Fix.** LINK repeats the check with the current inode, if `/proc` shows that the caller lacks `CAP_FOWNER`.

**Cost.** A `link` by another user than root reads the inode, which is a query without a lease.

**What remains.** A refusal sends no request. So `link`, and `unlink` or `rename` in a sticky directory, can get `EPERM` from the previous mode or owner until the next `stat`.
To end that, a name must not outlast the lease of its inode's attributes, also after an own rename has moved its dentry.

**Tests.** `link_is_protected_after_a_remote_chmod_of_a_moved_file_*`, `known_issue_new_owner_removes_a_moved_file_*`.
