# The sleep hook had no effect

**Found by** an independent test by a model. A mount that was paused with stopped clocks after `system-sleep pre` read a file's old contents.

**Cause.** The mount ignored a `getxattr` without a buffer, so that the size probe of `getfattr` would not double the delay. For an empty value, `getfattr` never passes a buffer.
The only test made the system call itself.

**Fix.** Each read of the attribute suspends the leases. The hook of a running 0.5.0 mount stays without effect.

**Open.** Without leases, a mount takes each store to a page that another mount changes for doubtful. So after the hook `msync` fails with `EIO`, although both changes were saved in 65 of 65 rounds.
The last check found that, and no fix was attempted.

**Test.** `kernel_caches_nothing_after_the_sleep_hook_needs_root` runs the packaged hook. Open: `known_issue_disjoint_store_is_synced_after_the_announcement_of_a_suspend_needs_root`.
