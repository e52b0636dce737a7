# A restricted mount lost a store to a moved file

**Found by** an independent test of the clients, run by a model.

**Symptom.** Another mount wrote a byte and closed the file. A `--subtree` mount then stored the byte's earlier value through a mapping. `msync`
succeeded, and the store was lost in 21 of 25 rounds.

**Cause.** The shard authorized the lease of a file's data by the directory in which the file was created. If that was deleted or outside the
subtree, the mount got no lease, and so kept the outdated page.

**Fix.** Any current name in the subtree authorizes the lease too.

**Cost.** For such files, each lease reads the ancestors of that name.

**What remains.** Such a file gets no lease once it has no name; a test of the fix lost 26 of 31 stores that way
(`known_issue_sometimes_store_is_saved_in_an_unlinked_file_…`). Granting the lease of every unlinked file was rejected, because one tenant could
then watch and delay another's commits. By reading, it also gets none until a new name in another shard has reached its own, within 3 s.

**Test.** `store_is_saved_in_a_file_that_was_created_outside_the_subtree`.
