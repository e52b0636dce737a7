# A rebuild or drain stopped for good on a full receiver

Found by an independent test of the storage tier, run by a model. On six machines with two disks at 70%, all slots of a failed disk went to the other disk of its machine,
which filled up. Only slots of nodes that were out were ever reassigned, and a running rebuild blocked all other moves, so added nodes got nothing. A drain stopped in the same way, without a warning.

A node now reports failing slots to the controller (protocol version 4). A node that got `NoSpace` is *exhausted*: its incomplete slots go elsewhere, to a shared failure domain
if the slot is lost, and it no longer blocks drains and rebalancing. `status` names failing receivers with their error, lost slots without a receiver, and drains without space.

Predicting the bytes was rejected: heartbeats have neither slot sizes nor the free space inside the reserves, and a wrong prediction needs this reaction anyway. The cost is that the first
receiver fills up, and that its partial copies stay until their slots are complete elsewhere. So a rebuild can still wait for an added node if every candidate has room for less than two slots.

Tests: `rebuild_onto_a_full_node_is_reported_and_continues_on_an_added_node`, `lost_slots_leave_an_exhausted_receiver_for_shared_domains`,
`a_drain_without_space_is_reported_and_continues_on_an_added_node`, `the_status_explains_a_rebuild_without_a_receiver`.

The first test also passes if only the reassignment is undone, because rebalancing then frees the receiver. The mutant `keep-slots-on-full-receiver` undoes both parts.
