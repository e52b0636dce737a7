# The deletion of a removed clone with hard links never ended if its image was lost

**Found by** a model that read the code. `tree remove` waited for ten minutes, and a file outside the tree kept its link
count.

**Cause.** A lazy directory with hard links is materialized before its deletion.

**Fix.** A timeout could not tell a loss from an outage. But once all lazy directories of a clone are removed, every
name that is only in the image is removed too, so the shard drops those links without reading it. While another lazy
directory of that clone exists, the deletion still waits. It needs protocol version 4.

The command still waited for ten minutes in that case, and then reported success, as it did when an outage ended the wait. It now gets
the image's error from the shard, and fails with a message that the name is gone and link counts can lag. The exact counts are unknown,
because only the image says which directory has which links.

**Cost.** The removal of a tree with hard links exits with 1 if a shard or the image is unavailable during its deletion.

**Tests.** `removed_clone_with_hard_links_is_deleted_although_its_image_is_lost`,
`removal_of_a_part_of_a_clone_reports_its_lost_image`.
