# A capture failed after the collection of a removed import

**Found by** an independent test of the clients, run by a model. 11 of 16 snapshots of 800,000 entries failed with `ESTALE`, while another
mount imported and removed subtrees and a lack of space caused early garbage collection. Release 0.3.0 has it too. Clones share the code.

**Cause.** A capture reads lazy directories and holds their stripes after its last round. It relies on `garbage_retention` for that
interval, which early collection shortens.

**Partial fix.** A capture that fails with `ESTALE` starts again, for at most 16 attempts. A successful first attempt sends the same
requests as before. A clone keeps the stripes that its failed attempts have held until its image is deleted.

**Open.** The command fails if each attempt loses an import. A complete fix pins the image of a lazy directory before the last round,
which was not attempted.

**Tests.** `capture_restarts_after_the_collection_of_a_removed_import` and
`known_issue_capture_fails_if_each_attempt_loses_a_removed_import`.
