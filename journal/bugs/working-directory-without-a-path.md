# Two commands failed in a working directory without a path

Found by an independent test of the workspace and tree commands, run by a model. After another mount had renamed the caller's working directory,
a relative `--publish` target failed with 125, and `tree import` refused a relative source. Both were regressions from recent fixes.

**Cause.** The kernel drops the former name, so `getcwd` fails with `ENOENT`. Both commands had begun to call it.

**Fix.** `--publish` then resolves the target from `.`. The check of its ancestors still refuses it if an earlier target replaces one of them.
`tree import` falls back to the path of its descriptor, which suffices for a source outside a removed working directory. Neither adds a request.

**Open.** `tree import` still refuses a source inside the renamed directory; `cd` to the new path avoids that. Without a path, the source
is indistinguishable from a [removed tree](reference-lost-its-snapshot.md), whose import would silently lack entries. The mount's list of ancestors
does not help: by reading, a removed tree keeps its parent and its link count until the background deletion. The mount would have to look up each name.

**Tests.** `relative_target_is_published_after_another_mount_renames_the_working_directory`, `relative_source_is_imported_from_a_removed_working_directory`,
`known_issue_relative_source_is_imported_after_another_mount_renames_the_working_directory`.
