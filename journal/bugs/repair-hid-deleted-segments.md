# A repair hid the deletion of a storage node's files

**Found by** `.ci/run`, in an existing test, before any release had the bug.

**Cause.** The scrub reads from the device by file name, so it reported the fragments of deleted segments as damaged. The repair
wrote them into the deleted segment that was still open. The health was `ok` until the next periodic check of the files.

**Fix.** The first repair of a damaged fragment checks that every segment exists at its full length, and fails the store otherwise.

**Test.** `running_storage_node_restores_deleted_files_and_keeps_them_private`.
