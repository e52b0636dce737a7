# An update copied nothing into another user's group-writable directory

**Found by** an independent test by a model, as a regression of [another fix](copy-filled-a-directory-before-restricting-it.md). The target had mode 2775 and another owner, and the source 755.
`tree import --update` exited with 1 before it had copied a file. Release 0.5.0 copied all files, and then reported the mode.

**Cause.** The copier removes a directory's excess access before it fills it, and gave up when that `chmod` was refused.

**Fix.** The refusal stops the copy only if the excess includes read or search access. Write access exposes no data, so it is reported after the copy.

**Test.** `update_fills_the_shared_directory_of_another_user_needs_root`.
