# A sync deleted the files behind a symlink

**Found by** an independent test by a model. `rclone sync` emptied another bucket, to which a symlink in its target led.

**Cause.** A listing shows such a symlink as a common prefix, and a delete followed symlinks in its parent path.

**Fix.** A delete whose parent path has a symlink gets 403. Hiding the prefix was rejected: downloads of `latest/` need it, and a client can still name the prefix.

**Test.** `no_delete_follows_a_symlink`.
