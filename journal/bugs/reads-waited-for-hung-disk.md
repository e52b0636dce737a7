# Reads failed or blocked because of one hung disk

Found by an independent test of storage nodes, run by a model.

- An open file's pack was rewritten and deleted. The hung node's timeout hid the other nodes' "not found", so the mount never fetched
  the new extents and returned `EIO`. A read now ends once more than m holders lack the stripe and only late nodes remain.
- A read that needed the hung disk blocked for minutes. Its timeout was extended while any bytes arrived from the node, and probes,
  whose answers disprove a network queue, stopped once the read was late. The node is now probed until the read ends.

Tests: `open_file_is_read_after_a_pack_rewrite_with_one_hung_disk`, `read_that_needs_a_hung_disk_fails_within_the_request_timeout`.
