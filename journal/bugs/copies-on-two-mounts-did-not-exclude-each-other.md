# Copies on two mounts did not exclude each other

**Found by** a model's review of the known issues.

**Symptom.** Two updates or exports with one target both ran if they used different mounts.

**Cause.** They locked the directory, and FUSE sends no request for that.

**Fix.** They also lock a file in it, which they remove at the end. It is a POSIX lock, because the kernel releases an `flock` only after the exit of a killed command is reported.

**Test.** `copy_excludes_the_copies_of_another_mount_needs_root`.
