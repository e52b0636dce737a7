# Commands permitted more than system calls

Independent tests of permissions, run by a model, found two cases.

- `files put` replaced another user's file in a sticky directory. It checked only the directory's mode. It now uses the rename that
  applies the sticky rule to the inode that it replaces.
- A squashed root listed, cloned and removed below a private directory. Commands took an open directory for proof that the caller can
  reach it, but the kernel lets root open any. Each command now repeats that check for its own directory and for its source.

The other commands were read against `cp -a`, `rm -rf`, `du` and `mv`. They refuse more in one case: a command needs a descriptor, so the
parent of a new or removed tree must be readable.

Test: `commands_permit_no_more_than_system_calls_needs_root`.
