# `link` failed with `ENOENT`

An independent test, run by a model, saw this once between mounts and did not trace it. **No fault was found.**

A loop that links a name while another mount replaces it by `rename` got `ENOENT` in 244 of 850 calls. The kernel resolves the source,
the rename removes the file's last link, and a file without links cannot get one. ext4 does the same: the two loops got `ENOENT` there
in 14,153 of 259,549 calls.

One `link` in a clone also failed when [an existing inode was recorded as absent](lazy-inode-recorded-as-absent.md), by its finder's guess. Whether the
report was one of these two cases, or [a wrong link count in the kernel](kernel-link-count-reached-zero.md), is unknown.
