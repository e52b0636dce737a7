# One bit in each Raft log lost the file system at a power cut

**Found by** an independent test by a model. One bit flipped in an old record of each metadata node, several scrub intervals apart. After a restart of all, none opened,
and `accept-rollback` left an empty file system. A journal, a manifest or a deleted segment did the same.

**Cause.** Only a start read those files, and it failed on any corrupt record, even one that a checkpoint covered.

**Fix.** A scrub reads them and replaces damaged ones from memory. A start skips a corrupt record if later ones prove that nothing is lost. See [the design](../verified-redundancy.md).

**Test.** `scrub_replaces_a_corrupt_or_deleted_segment_of_a_running_node`, `nodes_start_with_corrupt_records_that_checkpoints_cover`,
`no_corrupt_record_makes_a_node_forget_an_acknowledged_entry`, `scrub_rewrites_a_damaged_journal_or_manifest_of_an_open_store`,
`health_is_degraded_while_a_metadata_node_replaces_a_damaged_log`.
