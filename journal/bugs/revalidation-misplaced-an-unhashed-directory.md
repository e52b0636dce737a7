# A revalidation during an exchange misplaced the record of a directory

**Found by** the simulator, in 1 of 400 seeds with starved threads.

**Symptom.** `stat` of a directory that other mounts had moved twice failed with `ESTALE`.

**Cause.** The kernel held an unhashed dentry of the directory under its former name. An own exchange moved an alias to that name, and a revalidation got the
new state before the exchange had returned. The mount recorded the old dentry as hashed, and then moved that record to the other parent, where the kernel never had it.
A later LOOKUP there got no alias, although the kernel had to move the dentry and could not get the lock.

**Fix.** The rule for a dentry under another name of the same parent now covers each dentry that is not hashed under the name: its parent counts as unknown.

**Test.** `directory_is_found_after_a_revalidation_during_its_exchange`.
