# A restricted mount lost a store to a moved file

**Found by** an independent test of the clients, run by a model.

**Symptom.** Another mount wrote a byte and closed the file. A `--subtree` mount then stored the byte's earlier value through a mapping. `msync`
succeeded, and the store was lost in 21 of 25 rounds.

**Cause.** The shard authorized the lease of a file's data by the directory in which the file was created. If that was deleted or outside the
subtree, the mount got no lease, and so kept the outdated page.

**Fix.** Any current name in the subtree authorizes the lease too.

**Cost.** For such files, each lease reads the ancestors of that name.

**Unlinked files.** Such a file still got no lease once it had no name, and a test lost 26 of 31 stores that way. Granting the lease of every unlinked file
would let one tenant watch and delay another's commits. The shard now grants it to a session that has pinned the file, which needs the file's capability.
After a refusal the client pins the file and asks again. The pin's check also waits for a new name in another shard to reach the file's own.
Sending the capability with the request would have needed a new request, since one refusal must not fail a batch.

**Tests.** `store_is_saved_in_a_file_that_was_created_outside_the_subtree`, `store_is_saved_in_an_unlinked_file_from_outside_the_subtree`,
`unlinked_file_of_another_tenant_gets_no_lease`.
