# Removing a tree at once

`rm -rf` of Linux's source took 147 s. The target was 50 ms, whole or none, with the permissions of `rm`.

| Option, of which only the last was built | Verdict |
|---|---|
| Detach first, check in the background | A refusal comes after the reply, and leaves half a tree |
| Check on the client, then detach | A user can move a protected directory in between, and one that moves out must not be deleted |
| A permission summary in the usage totals | They lag by seconds |
| Mark each directory in the log | Blocks the shard's executor for a time that grows with the tree |
| A fence per shard, and a walk outside the log | Chosen. While a shard has a fence, each of its name changes reads its ancestors |

Two errors in the first design were found by reasoning. A directory that has just moved out keeps its old parent until a later step, so `ENOENT` needs the entries to confirm the path. And reads could materialize a lazy directory to below the fence's reach, so they wait too.

Wall time of the command, with 7 to 30 ms for its process start, on 32 cores with a load of 15 to 70:

| Tree | Time |
|---|---|
| 83,755 names, materialized | 30, 32, 38, 47, 52, 88, 95 and 133 ms |
| The same at a 1 ms round trip | 64, 66 and 88 ms |
| The same, lazy | 14, 17 and 45 ms |
| 837,550 names, materialized | 218 ms, and deleted within 58 s |

`rmdir` refuses only a mount point of the caller's namespace, and detaches the others. Here the next lookup of the name detaches them. Making that
lookup in the command took 70 to 340 ms, because the kernel frees all cached dentries of the tree in it.

## Link counts

A file outside the tree kept its old `st_nlink` until the background deletion reached its other name.

| Option, of which only the last was built | Verdict |
|---|---|
| Always wait for the deletion | 58 s instead of 218 ms for the largest tree above |
| Read every file's inode in the walk | The freeze would grow with the files instead of the directories |
| Mark directories when a link is made, and wait only for trees with a mark | Chosen |

The mark is never cleared, and a file that is moved in from another shard sets it too.
[Two cases](bugs/link-count-after-removal-of-split-directory.md) escaped the first version.
