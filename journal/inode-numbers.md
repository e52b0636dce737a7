# Inode numbers that survive a clone

## Problem

Each attachment reserves new inode ids. So the first `git status` of a durable workspace read all 10,000 files and took 69 times
as long as on ext4, and a backup tool found every file of the next snapshot changed.

Two different files must not share a device and an inode number: `cp` refuses to copy one onto the other, and `diff` calls them
equal without reading them. git compares only the lower 32 bits, and backup tools compare all 64.

## Options

The rows marked * and their figures are from [the tree that did not land](unlanded-work.md).

| Option | Result |
|---|---|
| Report the source's numbers* | Wrong on the source's device. Only the snapshot connection can do it |
| A FUSE connection, and so a device, for each workspace* | Not built. A file would have two kernel inodes on one machine, whose pages and locks would have to agree |
| Set `core.checkStat=minimal` for the job* | git would then miss a change of equal size within one second |
| Choose ids with the source's lower half* | An id is a position in the image, which is what makes a clone take constant time |
| The source's lower half, with a hash of the attachment above it* | Two of 2,000 workspaces collide in 31 bits with a probability of 0.1% |
| The same with a counter of the mount, only in workspaces* | That tree's choice. It is exact, and the first `git status` fell from 2.1 s to between 0.44 and 0.64 s. It does nothing for `tree clone`, or on another mount |
| In a snapshot, a hash of the source's number and the attributes* | That tree's choice for backup tools. Not ported: an unchanged file is then one file in two snapshots, so `cp -a` and `tar` of both would link its copies, and `du` would skip one |
| **The hash, and a table in each mount that resolves its collisions** | Chosen. It is exact, and a number differs between mounts only after a collision |

So restic still needs `--ignore-inode` on a snapshot's ordinary path. The overlay of `--local-writes` has its own device, and shows one number for a file in all snapshots.

Directories keep their ids, because git does not compare them. A footer in the image selects the new numbers, so no existing clone changes its numbers at an upgrade.

The first version passed the keys on only if the captured directory was itself in a clone. A test of the snapshot connection showed
that a tree which merely contains a clone then disagreed with the git index in it. Such files now get their whole inode numbers as keys.

The shard forgets a clone's image and ids when it purges the root, although files that were moved out can remain. A record that lasts as long as the attachment
would keep their numbers across a remount. It was not built, because the shard's state machine does not know the active protocol version.

## Doubles

Node.js [rounds inode numbers to doubles](bugs/inode-numbers-collided-as-doubles.md). An id has 58 bits, and only about 2^55.6 integers of 64 bits are doubles, so no
fixed encoding covers all shards.

| Option | Result |
|---|---|
| Only numbers below 2^53 | Not built. The ids of shards 0 to 31 fill that range, so every file would get a new number. overlayfs would still set bit 63 |
| Shift an id until it is a double | Not built. The lower half changes, so each git index of a high shard is outdated once, and captures would need the same encoding |
| An overlay without `xino` | Not built. Its files would have another device than its directories, which `du -x` skips |
| **Keep the lower half, and copy the bits that a double drops into the upper half** | Chosen |

The copy has one bit more than a double drops, because two numbers at that distance can round to the same even value. That leaves 19 bits for a prefix between
any two powers of 2. Seven such ranges hold shards 32 to 87 without a table, and `admin inspect` can decode them. One is for clones and further shards. With 19 bits in place of 28,
a mount that has 20,000 prefixes moves about 4% of the new ones, which changes only the upper half. A mount keeps the prefixes that release 0.5.0 has handed over, because
running jobs have seen those numbers.

A view has 18 bits, and a table for its connection. Once three quarters of a table are used, further inodes get a counter, at the cost of memory and of git's first `status`.

## fuser*

fuser sends one number as both the node id and the inode number. A zero attribute timeout would correct it at the cost of a GETATTR
for each file. Forgetting fuser's reply object would leak its record of the request. So the mount writes its own reply first,
and the kernel refuses the second one. [The mount's own codec](fuse-codec.md) has since replaced fuser.
