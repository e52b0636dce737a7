# `RWF_APPEND` overwrote data, `syncfs` saved nothing, and a killed mount hung

Found by checks of the known limits, run by models. [call-flags-and-syncfs.md](../call-flags-and-syncfs.md) has the
causes, the options and the costs.

| Symptom | Fix | Test |
|---|---|---|
| `RWF_APPEND` overwrote another mount's append | Read the call's flags from `/proc` | `append_flags_of_pwritev2_override_the_descriptor_needs_linux_6_9` |
| `syncfs` returned 0 and saved nothing | Mount as `fuseblk` | `syncfs_commits_writes_and_stores_needs_root_needs_host_needs_linux_6_18` |
| A killed mount hung in a page invalidation | A watchdog aborts the connection | `killed_mount_exits_while_an_invalidation_waits_for_a_page_needs_root` |
| Root's commands failed from outside the mount's PID namespace | Root proves `CAP_SYS_ADMIN` with a `trusted` attribute | The `restarts` tests in the `pid-namespace` profile |

**Open:** `RWF_APPEND` of a hidden caller, and `syncfs` without root, a loop device or Linux 6.18.
