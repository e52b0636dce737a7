# The report of a loss outlasted its file, and missed new ancestors

**Found by** an independent test by a model. Each case follows a write that was lost in an outage.

| Case | Cause | State |
|---|---|---|
| After `tree remove`, the parent's `fsync` gave one `EIO` | The tree keeps its links and parents until the deletion reaches it. Its root's link count is not 0 either | Fixed. Before a report, the client asks the shards to finish the deletion of each directory between the file and the synced one |
| After an own rename or link, the new ancestors reported nothing | The loss kept its first ancestors. Reading them again was not enough, because the shards show a new name after a delay | Fixed. A move resets them, and the loss keeps the move's target |
| The directory that the file has left still reports it once | `list_file_ancestors` always includes the directory of the create | Open. Leaving it out before the shard shows the move would hide the loss |
| After another mount's move, the new ancestors report nothing | The client learns of no such move | Open. Locating each loss in each `fsync` of a directory would let the outage of one shard fail the calls in all others |
| After another mount's `O_TRUNC`, one needless `EIO` | No record shows the truncation | Open. `ListChangedRanges` lists more than has changed once commits are forgotten, so using it would hide real losses, and it lists nothing for a file that the loss has left empty. It needs the version of the last truncation in the inode |

**Cost.** A report from a directory above the file's own takes one request per level and shard.

**Tests.** `loss_ends_with_the_removal_of_its_tree`, `loss_follows_a_move_or_link_…`, `known_issue_loss_follows_a_move_by_…` and `known_issue_loss_ends_with_a_truncation_by_…`.
