# An upload got 503 beside the delete of its directory

**Found by** an independent test by a model. One client replaced `a/b/key` while another deleted that key and then `a/`. About 1% of the uploads got 503 on a healthy cluster.

**Cause.** When its rename found no directory, the gateway removed the staged name. The file could then not be linked again.

**Fix.** The staged name stays for all attempts, and each attempt creates the missing directories.

**Test.** `replacement_recreates_a_directory_that_is_removed_with_its_target`.
