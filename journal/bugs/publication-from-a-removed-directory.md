# `--publish` from a removed working directory failed after its first target

**Found by** an independent test of earlier fixes, run by a model.

**Symptom.** The working directory was removed or renamed during the job. The first target replaced its parent, and the second left that
parent by `..`. The job exited with 125 after it had replaced the first.

**Cause.** Without a path for the working directory, the kernel resolved `..` at the time of each publication, through the replaced directory.

**Fix.** The leading `..` components become an absolute path before the first publication. If that ancestor has no path either, and the walk
passes a replaced directory, the job fails before it replaces anything.

**Cost.** One `stat` per leading `..`.

**Test.** `all_or_no_targets_are_published_from_a_working_directory_without_a_path`.
