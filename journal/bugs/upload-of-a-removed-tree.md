# `files put` uploaded an empty tree from a deleted snapshot

Found by an independent test of the workspace and tree commands, run by a model. If another mount deleted the source snapshot just after its open,
the command exited with 0 and uploaded no file, in 4 of 230 races.

**Cause.** `readdir` reports no error while a removed tree is emptied. Only `tree import` had received the [check](reference-lost-its-snapshot.md).

**Fix.** `files put` makes the same check before it attaches the tree. It therefore shares that check's [refusal](working-directory-without-a-path.md)
of a source that another mount has moved.

**Test.** `upload_of_a_removed_directory_fails`.
