# The file handle of a moved directory opened another directory

Found by an independent test of the mount, run by a model. A handle contains the kernel's id. That of an alias was a
counter, so another mount took it for one of its own aliases.

An alias now encodes its inode, within the range of ids that release 0.3.0 takes for aliases. A mount that resolves such a
handle adopts the id, because the kernel then looks the directory's name up and expects the same id. An inode number of
2^34 or more, or an eighth alias, gets a hash, which gives `ESTALE` elsewhere.

**Open:** if a kernel holds the directory under another id than the handle's, the open fails with `ESTALE`.
`fuse_get_dentry` accepts only the handle's id, and `reconnect_one` only the dentry of that inode. Answering the name with
the handle's id would detach the mounts below the other dentry. A second name would move its subdirectories there.

Test: `file_handle_of_an_alias_opens_its_own_directory_on_each_mount_needs_root`.
