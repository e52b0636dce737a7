# The latency of one commit

## Problem

A job waits for one commit after another, and each took 900 to 1,100 us on loopback. A prototype without TLS and a file system needs 423 us.
The goal was half the time, so that `bench job` without a policy takes 10.6 s. **It is missed:** a commit is 15% shorter, and the job 12%.

## Method

Clusters of 3 metadata nodes, 6 storage nodes and one mount ran side by side on an idle VM with 32 cores and one virtio disk, with one binary and a switch per change.
One process used them in turn, in slices of 150 operations. An `unlink` outside an owned tree is one commit, and so is the create, write and close of 4 KiB inside one.
A preloaded library recorded the time of each system call of all processes. Figures from different runs differ by up to 20%, so only those of one table are comparable.

## Timeline

Differences between the median times of the system calls of an `unlink`, in us. The leader's own sync overlaps with the follower's.

| Step | Before | Now |
|---|---|---|
| Kernel and mount, with up to two FUSE requests before the UNLINK | 110 | 101 |
| Send, wake the leader, receive | 43 | 26 |
| Leader: decode, execute, wake the log's thread, encode the append | 112 | 72 |
| Send, wake the follower, receive | 76 | 39 |
| Follower: Raft, wake the log's thread, write | 85 | 33 |
| `fdatasync`, beside the other two replicas | 255 | 288 |
| Follower: encode the acknowledgement | 28 | 27 |
| Send, wake the leader, receive | 30 | 26 |
| Leader: apply, encode the reply | 72 | 49 |
| Send, wake the mount, receive | 55 | 51 |
| Mount: update the cache | 52 | 56 |
| Answer the kernel, wake the caller | 64 | 63 |
| **Total** | **982** | **831** |

Waking a halted core costs its waker 15 us, and takes another 20 to 30 us. The profile is flat: on a loaded VM, sending was 20% of the leader's samples, execution 14% and applying 4%.
The same code is a third faster on a thread that has not slept.

**Roofline.** The sync, two FUSE requests of 35 us and four messages of 26 us add up to 430 to 460 us. Half of the old time therefore leaves nothing for the file system on this disk.

## Changes

- **Inline sync.** While no message arrives during the syncs, the thread that has received the append also writes and syncs it. The log's own thread
  checks every 4 ms that this has not stalled, and otherwise gives the sockets to another thread.
- **Polling on metadata nodes.** The thread that waits for the sockets polls for 2 ms after a serial commit, while half of the machine's cores are idle. The log's thread no longer polls.

Median us, with the CPU time of the three metadata nodes and of the mount per `unlink`. Each figure is from 900 or 1,200 operations.

| | `unlink` | Create in an owned tree | Plain create | CPU time | `unlink` on tmpfs | Owned create on tmpfs |
|---|---|---|---|---|---|---|
| Before | 966 | 1,234 | 2,097 | 894; 254 | 736 | 991 |
| Inline sync alone | 961 | 1,227 | 2,103 | 865; 254 | 721 | 1,017 |
| Polling alone | 793 | 1,030 | 1,739 | 2,352; 224 | 511 | 867 |
| **Both** | 822 | 1,044 | 1,744 | 1,709; 236 | 481 | 708 |
| Both, and the mount polls its sockets | 740 | 991 | 1,593 | 1,556; 852 | 420 | 699 |
| Its FUSE reader polls too | 688 | 970 | 1,556 | 1,406; 1,331 | 369 | 688 |

| `bench job`, three runs | Seconds | CPU seconds of the metadata nodes | Of the mounts |
|---|---|---|---|
| Before | 15.7, 15.7, 15.7 | 14.7, 14.4, 14.7 | 8.9, 9.2, 9.1 |
| Inline sync alone | 15.4, 16.0, 15.0 | 14.0, 14.9, 13.7 | 8.9, 9.5, 8.7 |
| **Both** | 14.3, 13.7, 13.9 | 28.2, 27.5, 28.0 | 9.0, 8.6, 8.7 |
| Mounts poll too | 13.4, 13.3, 13.0 | 26.8, 26.6, 26.0 | 20.0, 20.6, 19.6 |

The inline sync gains no time by itself. It stays because it saves a quarter of the CPU time of polling, and up to 18% of the time where syncs are short, as with a protected write cache.

[0.2.0's polling](serial-commits.md#polling) was removed because it took the cores of build machines. A metadata node now spends at most one core, and only while
it serves one job at a time. Mounts have since got [polling on one thread](awaited-replies.md).

| `bench cost create`, metadata CPU time per create in us | Before | Both |
|---|---|---|
| 40 mounts at 2,000 per second, 15 metadata nodes | 3,360; 2,937 | 2,923; 2,878 |
| 4 workers on 4 mounts, 3 metadata nodes | 1,738; 1,745 | 2,696; 2,810 |

The second row gained no speed. Its batches mostly had one entry, which was the only test for a serial commit besides the group. An entry whose predecessor
is uncommitted now counts as concurrent too. With that, on a loaded VM whose load check was disabled, the four workers took 2,633 and 2,103 us with polling and 2,602 and 2,546 without.
A serial `unlink` on tmpfs still fell from 721 to 514 us. The other tables were measured before this rule.

When one inline sync of each node in turn was made to last 1 s, the longest of 1,500 creates took 10, 9 and 25 ms there.

## Witnesses

In an owned tree, the client can send its request to all replicas. The followers sync it without interpreting it, while the leader executes and syncs it. The client returns on
the leader's result and a majority of syncs. `experiments/witnesses.patch` does that on a real mount, and **has no recovery**, so its figures are a lower bound.

| Median us of a create in an owned tree | Loopback | Round trip of 1 ms |
|---|---|---|
| Through the leader, with [early replies](early-replies.md) at 1 ms | 1,433 | 3,252 |
| The same with the changes above | 1,209 | 3,228 |
| Witnesses; the followers also sync each entry at once | 1,422 | 2,454 |
| Witnesses; entries are replicated in batches of 8 | 1,312 | 2,422 |
| The same with the changes above | 1,208 | In the two rows above |

On loopback they gain nothing over the shorter leader path, and cost the mount 40% more CPU time. At 1 ms they gain a quarter, which is the half round trip and the leader's execution.

They were not kept, because recovery needs more than a replay. The log has write sets, and the client has seen the leader's result: times, versions and a log index. A new leader
would have to seal the witnesses, and then reproduce that result, although entries of other clients before it can be lost. Takeovers, session expiry and each read would
also have to wait for the witnesses. For a farm with round trips of 1 ms that remains the largest gain.

## Without gain

| Attempt | Result |
|---|---|
| `O_DIRECT` or `O_DSYNC` | 189 and 185 us against 182 for one writer. All sleep 2.13 times: for the data, for the flush, and for the inode once per timer tick |
| The leader sends its appends before it wakes the log's thread | 786 against 788 us on tmpfs, on a loaded VM |
| The program's code in huge pages | 741 against 730 us there. With pinned processes, 655 against 679 |
| One Tokio worker | 747 against 730 us there |
| Polling at a round trip of 1 ms, for 5 ms and also on the mount | 2,567 against 2,882 us, for six times the CPU time. The default of 2 ms does not poll there |

## Wrong guesses

- **That a sync sleeps three times.** The mtime changes once per tick of 4 ms, so only the first sync in a tick writes the inode.
- **That the hand-off to the log's thread is 50 us to gain.** On a loaded VM a prototype gained 12% on tmpfs. On the idle one, the finished version gained 2%, and nothing on the disk.
  The leader there often keeps its log's thread, since an acknowledgement arrives before its own sync ends.
