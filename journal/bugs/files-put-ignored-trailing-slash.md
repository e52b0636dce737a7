# `files put FILE latest/` replaced the symlink `latest`

**Found by** an independent test by a model. The command exited with 0.

**Cause.** `Path::file_name` drops a trailing `/` or `/.`.

**Fix.** Such a path is refused for a file.

**Test.** `transfers_without_a_mount_are_exact_and_whole_or_absent`.
