# An export to exFAT dropped files

**Found by** an independent test by a model.

**Symptom.** Of two names that differ only in case, one was missing, and mode 600 became 777. The status was 0.

**Cause.** The copier trusted each successful call.

**Fix.** An export lists each directory after its copy, and reports the names that it lacks. Owners and modes are read back. Removals precede copies, so a rename that changes only the case keeps its file.

**Test.** `export_to_exfat_reports_merged_names_and_ignored_modes_needs_root`.
