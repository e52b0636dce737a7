# `admin remove` retired a metadata node that a shard needed

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With more metadata nodes than replicas, a shard lacked its majority beyond `node_out_timeout`. `admin remove` accepted one of the
stopped nodes, which was then refused with its intact disk. The rollback that remained lost 12 of 60 saved files.

**Cause.** The check counted the replicas in the map. These include the planned replacements, which have no data until a leader adds them.

**Fix.** If two nodes of a group or half of its target size have failed, its leader must report a live majority of voters. A first fix had only
the second condition. A test of it removed one of four voters from a group that was growing to five.

**Cost.** A removal can be refused during an election in a group with two failed nodes.

**Test.** `removal_of_a_voter_is_refused_while_its_replacement_has_no_data` and `removal_needs_a_leader_report_if_two_of_five_replicas_have_failed`.
