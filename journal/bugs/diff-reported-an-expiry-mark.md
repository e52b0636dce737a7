# `snapshot diff` reported the mark of an expiry pass

Found by an independent test by a model, during an upgrade.

**Cause.** The mark is in the field of the device number, which a mount of 0.5.0 copies into its snapshots.

**Fix.** The comparison ignores that field for regular files and directories. A clone keeps the mark, which only makes its opens pin the file. Clearing it there would change how logged commands are applied.

**Test.** `expiry_mark_in_an_image_is_no_device_number`.
