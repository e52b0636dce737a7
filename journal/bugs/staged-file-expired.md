# A staged file expired during the copy of another output

**Found by** an independent test of the clients, run by a model.

**Symptom.** If the copy of one output took longer than `garbage_retention`, `--publish` of a file failed with `ESTALE`, after the earlier targets were replaced.

**Cause.** The copy has no name, and only an `O_PATH` descriptor held it. FUSE does not tell the mount of such a descriptor, so no pin covered the file.

**Fix.** A read-only descriptor holds it. `O_PATH` remains for a umask or default ACL that denies the owner read access.

**Cost.** One more `open` request per published file.

**Test.** `staged_file_outlasts_garbage_retention`.
