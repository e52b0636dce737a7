# `fsck` called an intact image damaged

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** While storage nodes were down, `fsck` reported images as `damaged` and their directories as `unreadable`, which invites their removal.

**Cause.** Only the findings for files distinguished a lost stripe from an unavailable one.

**Fix.** An image is `damaged` only if a stripe is lost or its records are corrupt. Otherwise it and its directories are `unavailable`.

**Test.** `fsck_calls_an_image_damaged_only_once_its_nodes_are_removed` with real processes.
