# The manual's export recipe never recovered from an interrupted run

**Found by** an independent test by a model.

**Symptom.** After a kill between `snapshot create` and the export, each later run repeated a refused `--since` without end.

**Cause.** The recipe took the newest snapshot for the one that the directory holds.

**Fix.** It falls back to `--rescan`, and `--keep 2` deletes the snapshots of interrupted runs. The command still refuses a wrong `--since`, which protects the export of another tree, so copies of the old recipe must be changed.

**Test.** `export_recipe_recovers_from_an_interrupted_run` runs the text of the manual.
