# Times

## Problem

The shard dated each commit, so mtime advanced at `close` and git took fresh files for modified. A directory's times were
used for 400 ms without a lease, so Python missed a module that another mount had closed in 44 of 50 tries.

## Who dates a change

The client has to, because `stat` shows the time before the commit. It then needs the cluster's time.

| Option | Result |
|---|---|
| Let the shard date a change that no `stat` has seen | Not built. Files would be ordered by their `close`, not by their writes |
| Take the offset from commit replies, as before | They now echo the client's own times, so the fastest oscillator would drag all clocks |
| Follow the clock of each file's shard | Not built. Order between directories would depend on the skew of the nodes |
| Let clients and nodes follow one node | Chosen. One request per machine every 5 s |

## A jump back

After a jump back of under 11 minutes, times [advanced by 1 ns per change](bugs/small-clock-jump-stopped-times.md).

| Option | Result |
|---|---|
| Follow the jump, as a local file system does | Not built. An edit would be older than the object file from before it |
| Each mount and shard continues at half speed from its latest time | Built, as the *floor*. It is not enough, because an idle mount's floor is far below that of a busy one |
| The root shard's leader slows down, and the others follow its time | Not built. They run at full speed for 5 s, and then step back by 2.5 s |
| That leader also announces when it slows down, 10 s ahead, and until when | Chosen. All machines agree within a round trip, with the same one request every 5 s |

A new leader continues from its own copy of that announcement, and without one from the times of its shards. The floor covers a time
of a large jump, which comes within 11 minutes of the corrected clocks at some point. A jump of up to 100 ms is followed at once, because a
lead makes `make` warn of files from the future.

## A restart during a slew

The shards' times are behind the mounts by half of the outage or more, so a restart of all nodes [misordered times](bugs/restart-in-a-slew-misordered-times.md).

| Option | Result |
|---|---|
| Log the announcement in the root shard | Not built. The other shards would date changes wrongly until that shard has a leader |
| Let mounts send their time with each synchronization | Not built. It would also cover a jump during the restart, but nodes and mounts would disagree for 5 s, and any client could move the time ahead |
| Each node stores its copy of the announcement with the median's time, in the file `clock-slew` | Chosen. The median measures the outage, so a node has the right time before its first change. It costs a small durable write per second of a slew |

## One wrong clock

On separate machines, the clock of one metadata node was an hour ahead for 25 s. A shard's time was kept within 10 minutes of its
leader's own clock, so a shard that this node led jumped by 50 minutes and stayed there. Its files were then newer than outputs that
the same mount wrote later in other shards. The simulated test had used skews of at most 4 minutes.

| Option | Result |
|---|---|
| Drop the limit, and trust the root shard's leader | Not built. A wrong clock on that one node would move all shards, without a way back |
| Use the median of all metadata nodes, for the cluster's time and for the limit | Chosen. The samples travel in the replies about disk space, so it costs no request |

## Directories

A path walk and `stat` send the same GETATTR, so a walk cannot stay local while `stat` is exact. The walk of a change is [told apart by its system call](shared-directories.md), which came after the figures below.

| Option | Result |
|---|---|
| Show a new time whenever there is no lease | Not built. Times would change after a single create by another mount |
| Make each change of a split directory update its home shard | Not built. It adds a commit to every create in a large directory |
| Read the partitions, unless they report many writers | Chosen |

Four processes made 1,600 files of 16 KiB in one directory. Old and new alternated three times on a machine with a load of 70:

| Mounts | Seconds before | After | Requests to the cluster before | After |
|---|---|---|---|---|
| 1 | 2.04-2.30 | 2.11-2.57 | 6,410 | 6,420 |
| 2, exact | 3.13-3.23 | 3.81-3.92 | 9,670 | 12,840 |
| 4, hot | 2.83-2.87 | 3.14 | 9,770 | 9,860 |

With the last fix below, three more pairs for one mount took 2.34-3.45 s before and 2.66-3.45 s after, with equal request counts.
Two mounts pay two reads per create for exact times. A hot directory pays two local GETATTRs, since a cached time would look unchanged.

## Wrong guesses

- **The latest time of all partitions shows every change.** The older of two concurrent changes can complete last, so a checksum
  of all times is added.
- **A rename is over when it returns.** In a split directory the old name is removed afterwards, and dating that step moved the
  directory's mtime by 14 to 675 ns between two `stat` calls. Only the new name dates it now.
- **Eight changes by two mounts make a split directory hot.** The differential test reached that with sequential calls and got a link
  count of 2 for 5. Two mounts now need 32.
- **Invalidating a directory after each own change is free,** since the kernel does so too. Linux 7.3 drops only the times, so this cost
  the next path walk a GETATTR: 11,800 requests of the kernel instead of 9,600 in the first row above. It is now sent only while a
  reply can still restore the old times.
