# A rename failed with EIO after another mount had moved a directory

Found by three independent tests of two mounts, run by models. A `rename` blocked for `request_timeout` and failed, and
the mount logged that shard 65535 had no leader.

The recorded sources of a rename outlast the kernel's inode of their directory. If that was an alias, its id was
forgotten and then used as an inode id.

An alias now [encodes its inode](handle-of-moved-directory.md), and a source in an unknown one counts as absent. Helper
threads had already made the scripts of those tests pass, because they avoid the alias there, but had left the cause.

Test: `rename_succeeds_after_the_kernel_has_forgotten_the_alias_of_a_former_parent`.
