# Storage nodes that started together swept in the same second

Found by a model in a run with 400 storage nodes, where the queries overloaded a shard's leader once per `garbage_retention`.

Each node now delays its first sweep by a part of that period, derived from its id. The run with 400 nodes was not repeated.
Cost: the fragments of writes that failed around a start stay up to one period longer, unless space is short.

Test: `nodes_that_start_together_sweep_at_different_times`.
