# The fallback clone of `--local-writes` exposed a private source

**Found by** an independent test of the clients, run by a model. While a job ran, another user read its files and those of its source, which
was below a directory with mode 700. It came with the [fallback to a clone](local-writes-differ-from-clone.md#where-no-exact-copy-exists).

**Cause.** The clone was directly beside a target, with the mode of the snapshot's top directory. The user had chosen neither that location nor
its permissions; a local workspace is in a directory with mode 700.

**Fix.** The clone is in a temporary directory with mode 700, as the staged outputs of a publication are. That costs one more operation.

**Test.** `job_uses_a_clone_if_the_local_disk_cannot_hold_its_snapshot_needs_root`.
