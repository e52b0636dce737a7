# A new directory split only after two rounds of revocations

Found in the runs at [full size](../full-size.md): four new directories got 845 creates in their first second.

**Cause.** All mounts leased the empty directory just before the first create revoked those leases. The split then revoked their leases of its attributes, and refused new ones until it had ended.
A dead holder delayed it by a term.

**Fix.** A split leaves the attributes' leases alone, and only eight clients of a burst lease an empty directory. `O_TMPFILE` names no entry, so the home shard adds the directory's inode to its reply.

**What remains.** The directories still start on one shard. See [the measurements](../simultaneous-mounts.md).

**Tests.** `split_waits_for_no_dead_holder_of_the_attributes`, `holder_of_the_attributes_sees_all_changes_after_a_split`, `first_create_of_a_burst_revokes_few_leases_*`.
