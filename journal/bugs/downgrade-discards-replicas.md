# An earlier release discarded an upgraded node's replicas

**Found by** an independent test of the operator's tools, run by a model. After the activation of version 3, one start of
0.2.0 took a new record for damage and replaced the node's identity.

**Cause.** The directory's marker named only the file format, which version 3 did not change. Version 4 would have repeated
this with 0.3.0.

**Fix.** A node renames the marker to `stripefold-format-4` when it learns that version 4 is active, and both earlier releases
refuse that name before they open a file. Renaming it at the first start would forbid the documented return to the old version
during an upgrade. Backups get a new first line for the same reason.

**Left.** A node that is killed between the activation and its next map keeps the old marker until it runs again. Directories on
which version 3 is active cannot be marked against 0.2.0 alone, because 0.3.0 has to open them.

**Test.** `directory_is_marked_against_earlier_releases_once_their_version_has_ended`.
