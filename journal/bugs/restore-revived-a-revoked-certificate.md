# A restore made a revoked certificate valid again

**Found by** an independent test by a model. All nodes crashed within 2 s of a revocation, and an earlier backup was restored. In another test, restarted nodes answered
a revoked certificate during a restore, although every storage disk had the revocation.

**Cause.** Storage nodes paused for 2 s after writing a map, and nothing else recorded a revocation. Each process refused only the certificates
of its current map, which during a restore is the backup's.

**Fix.** A revocation ends that pause. The operator's machine records it, and `accept-rollback` and `repair` repeat it. The set that a process
refuses only grows. A storage node starts with that of its stored map, and sends it to the metadata nodes while it reaches no controller.

**Test.** `revocation_that_no_storage_node_has_seen_outlasts_a_restore`, `restarted_nodes_refuse_a_revoked_certificate_while_the_metadata_is_lost`.
