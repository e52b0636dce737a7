# `admin remove` retired a metadata node that a shard needed

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With more metadata nodes than replicas, a shard lacked its majority beyond `node_out_timeout`. `admin remove` accepted one of the
stopped nodes, which was then refused with its intact disk. The rollback that remained lost 12 of 60 saved files.

**Cause.** The check counted the replicas in the map. These include the planned replacements, which have no data until a leader adds them.

**Fix.** The failed nodes must be a minority of the group's target size, or its leader must report a live majority of voters.

**Cost.** A removal can be refused during an election in a group whose replicas are moving.

**Test.** `removal_of_a_voter_is_refused_while_its_replacement_has_no_data`.
