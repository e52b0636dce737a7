# Quotas omitted snapshots after a repair

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** When `repair` returned, the data that only snapshots retain did not count towards any quota yet.

**Cause.** The repair waited for the usage of names. Snapshots are charged later, because that needs shards that serve.

**Fix.** After the shards resume, `repair` waits for those charges. If they make no progress, as with a lost image, it warns and succeeds.

**Cost.** `repair` takes longer. A mount that starts before it returns can still exceed a quota by that data.

**Test.** `quotas_include_the_data_of_snapshots_when_the_repair_ends` in the simulator.
