# `EMFILE`, `ENOMEM` and `EROFS` counted as damage

A lead of an independent test of durability, run by a model, which the simulator confirmed. A metadata node set its intact replicas
aside. By reading, a storage node advised emptying its directory.

After such an error, a metadata node now only opens its data again, and a storage node reports the error itself. They remain
`Error::Disk`, because a shard would record another variant as the result of a command.

Test: `lack_of_a_resource_sets_no_metadata_disk_aside`.
