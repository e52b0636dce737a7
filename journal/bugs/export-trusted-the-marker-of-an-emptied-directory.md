# An export into an emptied directory copied nothing

**Found by** an independent test by a model.

**Symptom.** After `rm -rf DIRECTORY/*`, a repeated export exited with 0 and left the directory empty.

**Cause.** The marker is an extended attribute, so it outlasted the entries.

**Fix.** A directory without entries has no marker, unless the snapshot that it is said to hold is empty too. A repeated export checks that all names are there, and `--since` checks those of each directory that it visits.

**Test.** `export_notices_the_removal_of_its_entries`.
