# An update deleted files that its source always had

**Found by** an independent test by a model.

**Symptom.** `--publish` replaced a subdirectory of the source with an equal one during `tree import --update --delete`. The target lost most of its files, with status 0.
Without `--delete`, and in a plain import, files were left out.

**Cause.** The copier read through the descriptor of the old directory while that was being emptied, and checked only the root. That check followed a rename, so it also missed `mv source old; rm -rf old`.

**Fix.** An absent entry counts only if each directory on its path still has its name afterwards. An update copies a subdirectory that has lost its name again, up to five times.
An import fails then, and so does either command if the path of its root no longer leads there.

**Test.** `update_follows_a_directory_that_is_replaced_during_its_copy_needs_root`, `update_deletes_nothing_if_its_source_is_replaced_and_emptied_needs_root`, `import_fails_if_a_directory_is_replaced_and_emptied_before_its_listing_needs_root`.
