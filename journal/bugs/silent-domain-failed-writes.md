# A writer found the nodes of a silent failure domain one by one

Found by an independent test of the servers, run by a model. With 24 silent nodes in one domain, each attempt met another of them, and
four waiting attempts blocked the write until `EIO`.

A rewrite now leaves out a late node's whole domain if that keeps k, and in any case once two of its nodes were late. Probing the
domain was rejected: one paused node would make every mount connect to all its neighbors.

Test: `write_avoids_a_silent_failure_domain_with_many_nodes`.
