# Killed mounts left dead snapshot connections

A model saw `/run/stripefold-snapshots-*` mounts accumulate on a test machine. The cleaner that removes one had been killed together with
its mount, as a kill of a control group does.

The cleaner now holds a lock file, and the user's next connection removes each mountpoint whose lock is free. A `statfs` would find the
dead ones too, but would hang on the connection of a paused mount.

Test: `next_connection_removes_the_mountpoint_of_a_killed_cleaner_needs_root`.
