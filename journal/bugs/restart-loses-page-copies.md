# After `restart-mount`, a dirty page reverted another mount's write

Found by an independent test of the mount, run by a model. It showed in 30 of 30 rounds. If the other mount had written a different
page, `msync` failed with `EIO` instead.

**Cause.** The restart saved no copies of the kernel's pages, and took their version from the saved inode, which the
commit before the pause had advanced past the other mount's commit.

**Fix.** The saved state includes the copies and hashes of mappable files, up to 64 MiB. The version of a page without
one is the last that the kernel is known to have. Dropping the pages before the pause was not built: the kernel can
load them again before the gates close.

**Cost.** Releases up to 0.3.0 save no copies. After a restart from them, such a conflict gives `EIO` instead of a loss.

**Test.** `write_back_after_a_restart_keeps_the_write_of_another_client_to_its_page`.
