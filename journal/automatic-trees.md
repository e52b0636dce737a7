# Automatic trees

## Problem

Most CI systems run plain commands in a directory. Outside an owned tree each create, rename, `chmod` and removal waits for a commit, which
made `bench job` 3.4 times as slow as on ext4 on one mount. `tree own` took 31% off that, but needs a command in each job, stays with one mount, and left
`mkdir`, `link` and renames of directories waiting. `unowned_write_back` needed no command, but other mounts missed the changes of a silent one.

## Who owns a tree

| Option | Result |
|---|---|
| `mkdir` records an owner, as `tree own` does | Not built. It needs a handover between live mounts, a release when idle, and a row in memory for each job |
| No owner of the tree; each write lease in it lasts as long as its session | Chosen. Recalls and the release of unused leases already exist, so the ownership follows a job and ends 5 s after it. Two mounts can work in one tree |

The shard refused a write lease for 4 s after another client's change, to protect directories that nobody had chosen for write-back. A job that
moved lost that time, so it is now 100 ms.

## How the shards learn the policy

| Option | Result |
|---|---|
| Send the list of policies to all shards | Not built. Added shards, restores and removed directories each need a rule |
| The client asks for the policy of each ancestor | Not built. It costs requests on clusters without any policy |
| A flag in the directory's inode, inherited like the setgid bit | Chosen. It needs no request, and works for split directories |

`Inode` cannot get a field while mounts of 0.4.0 connect, so the flags are in `device`, which a directory does not use. A test with such a
mount showed that it copies them into images. So they are dropped both when an image is written and when it is read.

A client orders its changes in different shards by waiting for their commits. Two jobs of one mount in two shards would make each other wait, so the root
of a tree goes to the shard that its creator selects.

## Logged directories

The first idea was to return the leases of a new directory in the reply. Its files could then not be logged before that reply, which is the wait to be
removed. So the client assumes the leases, and the shard records them with the index of the parent's grant. Revocations and releases compare indexes, and
work unchanged.

A restricted client's capability for its reserved numbers covered directories too, once those got such numbers. The check of files would have let
a directory pass after its move out of the subtree. The guard now checks the path of each directory.

## Commits per file

For 2,000 files of 4 KiB in 110 directories, the first version needed 2.22 log entries per file for `tar x`, 1.21 for `git clone`, 2.61 for `rsync -a` and
0.03 for `rm -rf`.

`tar` calls `fchown` and `fchmod` between `write` and `close`. The first committed the data, and the second took an entry of its own. Both are now logged
ahead of the data if the file has no saved bytes and the mode has no setuid or setgid bit. `rsync` changes times, mode and name after `close`. Each
was sent at once; they now wait 5 ms for the next file's commit.
A simulator test checks that such a file sends no other batch. The entries were not counted again on real mounts.

## Times

Median and range of three alternating runs on an otherwise idle 32-core AMD EPYC, with 6 storage nodes on loopback and one disk. The tools use the files
above, in us per file. `bench job` has its defaults and two mounts. The floor is a minimal FUSE server on a local directory that delays each written
`close` and each rename by 350 us. The commits differ in other changes too.

| | ext4 | Floor | 9846c2fd, no policy | be1ca12d, policy | Target |
|---|---|---|---|---|---|
| `tar x` | 43 | 667 | 2,958 (2,572 to 3,193) | 1,988 (1,745 to 2,135) | 650 |
| `git clone` | 69 | 734 | 2,736 (2,617 to 3,477) | 1,886 (1,848 to 2,007) | 650 |
| `rsync -a` | 112 | 1,372 | 8,505 (6,984 to 9,065) | 2,883 (2,802 to 3,055) | 1,000 |
| `rm -rf` | 26 | 160 | 1,266 (1,202 to 1,352) | 214 (202 to 283) | 70 |
| `bench job`, ratio to ext4 | 1 | 2.27 | 6.19 (5.70 to 7.49) | 3.64 (3.37 to 3.72) | 1.8 |

The floor itself misses every target on this machine. What remains above it is mostly the one commit of each `close`. Without the policy, be1ca12d took 6.68 to 7.17
times as long as ext4 for `bench job`, of which populating took 7.2 to 9.0 s, against 5.3 and 5.5 s in the two undisturbed runs of 9846c2fd. That was not traced. The likely cause is
that the `fchmod` after `tar`'s `fchown` now takes a commit of its own outside an owned tree.

## A stall that did not recur

With `unowned_write_back`, one seed stalled a hidden caller for two lease terms. The same seeds in an automatic tree do not, and the stall was not traced.
They showed another bug: a LOOKUP during an own exchange between directories recorded a dentry at a name that the kernel never gave it, and a later
lookup failed with `ESTALE`. That record is now marked as unconfirmed. The seed's schedule has changed since, so no test reproduces it.
