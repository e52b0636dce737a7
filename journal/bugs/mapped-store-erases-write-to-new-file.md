# A mapped store erased another mount's write to a new file

Found by an independent test of the mount, run by a model. One mount sized an empty file by writing its last byte, mapped it and
stored. Bytes that another mount had fsynced into that page became zeros in 21 of 30 rounds.

**Cause.** The first own commit to a file of known size 0 marked all earlier versions as own, so the write-back's
condition skipped the other mount's commit.

**Fix.** That special case is removed. It was meant for a deferred create, whose version is 0 on the shard too.

**Test.** `write_back_to_a_new_file_keeps_the_commit_that_precedes_its_first_own_commit`.
