# The deletion of a removed clone with hard links never ended if its image was lost

**Found by** a model that read the code. `tree remove` waited for ten minutes, and a file outside the tree kept its link
count.

**Cause.** A lazy directory with hard links is materialized before its deletion.

**Fix.** A timeout could not tell a loss from an outage. But once all lazy directories of a clone are removed, every
name that is only in the image is removed too, so the shard drops those links without reading it. While another lazy
directory of that clone exists, the deletion still waits. It needs protocol version 4.

**Test.** `removed_clone_with_hard_links_is_deleted_although_its_image_is_lost`.
