# `--squash-root` refused valid calls of other users

**Found by** an independent test of the clients, run by a model. Each call got `EACCES` for an inode of root that the user could not read.

| Call | Cause | Fix |
|---|---|---|
| `SOURCE@NAME` below a directory with mode 711 | The mount listed each ancestor to find the source's path | It first looks up the names by which the kernel has reached the source |
| `flock` at mode 622 | The nodes required the read permission | The write permission suffices too |
| `ls -l` and `listxattr` at mode 600 | One request returned names and values | Another returns only the names. Needs version 4 |

**Open:** `exec` at mode 711. The kernel reads the program through the mount, so the nodes would have to send its bytes to a machine
whose root they do not trust. No fix exists that keeps the file private.

**Tests.** `squashing_root_refuses_no_call_that_needs_no_read_permission_needs_root`, and for the open part
`known_issue_squashing_keeps_the_rights_of_other_users_needs_root`.
