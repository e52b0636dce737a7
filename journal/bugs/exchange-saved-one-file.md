# `RENAME_EXCHANGE` saved only its first file

**Found by** an independent test by a model. If the second name was an open file with unsaved writes, another mount read it empty under its new name.

**Cause and fix.** `commit_renamed_data` committed the source alone. It now treats each moved name alike.

**Test.** `exchange_saves_the_writes_of_both_names`.
