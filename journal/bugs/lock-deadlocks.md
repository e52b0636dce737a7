# A cycle of lock waits gets no `EDEADLK`

Found by a check of the promises, run by a model. Two processes that wait for each other's POSIX locks wait until a signal ends one of
them. **It is open, and no detection was built.** POSIX makes it optional, and Linux has none for `flock` and open file description locks.

- The kernel's detection is in `posix_lock_inode`, which a file system with its own `lock` operation does not reach.
- SETLKW looks the same for a POSIX lock and for an open file description lock, which must not get `EDEADLK`. Only `/proc` tells them apart.
- A shard knows sessions and their grants, but no owners. A cycle can span files in several shards, so it needs a search through the mounts.

With `--skip-read-only-flush`, a `close` can also leave a POSIX lock held. The kernel reports that release only in the FLUSH that the option
turns off.

Test: `known_issue_one_request_of_a_deadlock_fails`.
