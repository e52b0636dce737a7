# A move to a symlink of the source's directory deleted the files

**Found by** an independent test by a model. With `latest -> v1`, `aws s3 mv --recursive` from `v1/` to `latest/` left no file and exited with 0.

**Cause.** A move is a copy and a delete. The copy followed the symlink and replaced its own source, and the path of the delete had no symlink.

**Fix.** `CopyObject` and `UploadPartCopy` get 400 if two different keys resolve to one directory entry, as `mv` refuses the same file. A copy to the same key
still works, since clients set metadata that way. It costs a second resolution of both parents, from the cache. A symlink that appears between the check and the client's delete is not covered.

**Open.** rclone finds an equal object at the target and sends only the delete, which the gateway cannot tell from any other. Only hiding symlinks from reads would end that, and downloads of `latest/` need them.

**Test.** `copy_to_another_key_of_its_source_is_refused` and `known_issue_rclone_keeps_a_file_that_it_moves_to_a_symlink_of_its_directory`.
