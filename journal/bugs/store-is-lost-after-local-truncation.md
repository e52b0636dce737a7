# A store to another mount's append is lost after a local truncation

Found by an independent test of the mount, run by a model.
A mount shortens a mapped file and calls `fsync`. Another appends and closes. A store to that record is lost although `msync` returns 0:
in 20 of 20 rounds, and in 0 of 4 with a pause of 1.2 s after the truncation. It is no regression.

**Cause, from the source.** A local truncation does not lower `KernelSize::max_size`, so `can_size_fall` stays true until the next poll,
and the READ does not [raise the size first](store-to-remote-append-was-lost.md).

**Open.** No fix was tried. Evaluating `can_size_fall` again after `lower_size` would cover only short READs, not an append that fills the page.

**Test.** `known_issue_sometimes_store_to_a_remote_append_is_saved_after_a_local_truncation`.
