# A sync fails after a directory has become a file (open)

**Found by** an independent test by a model. `aws s3 sync --delete` deleted `a/b`, and each upload of `a` got 409.

**Cause.** A directory remains after its last object is deleted.

**State.** The error now names the key to delete. An upload could remove a tree without files, but a mistyped key would then destroy an empty directory's ACL, quota and
policies, and the gateway cannot tell its own directories from those of a mount. A mark on each directory that an upload creates would allow it.

**Test.** `known_issue_file_replaces_the_directory_of_deleted_objects` and `upload_to_a_directory_names_the_key_to_delete`.
