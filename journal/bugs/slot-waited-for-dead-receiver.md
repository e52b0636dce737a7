# A slot stayed at 0 B remaining after a second failure

Seen in a run on virtual machines, and reproduced by an independent test of the operator's tools, run by a model. The second node was the receiver of a lost slot. Its group had lost only that slot, so the shorter
timeout for urgent nodes did not apply, and the slot waited for a second `node_out_timeout`. Only live nodes report remaining bytes.

The slot is now assigned again as soon as its receiver is down. If the receiver was only restarting, its progress is copied to the next one.

Test: `a_slot_is_assigned_again_when_its_receiver_goes_down`.
