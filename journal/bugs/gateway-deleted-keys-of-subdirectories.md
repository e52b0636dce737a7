# The delete of a directory's key removed other keys

**Found by** an independent test by a model. A delete of `job/` also removed `job/outputs/`, which the client had just created.

**Cause.** The delete removed every directory below it, if none had a file. Clients need that for the directories that uploads create implicitly.

**Fix.** An upload of a directory's key marks it with an extended attribute, and the delete of an ancestor's key keeps such a directory.
Recursive listings show these keys, because a client such as pyarrow removes a tree by deleting what it has listed. Directories of 0.5.0 and of mounts have no mark.

**Test.** `delete_of_a_directory_key_keeps_the_other_keys`.

**Regression.** Its tester found that a listing omitted the key that equals its prefix, so deleting all listed keys left it. The test now lists that prefix too.
