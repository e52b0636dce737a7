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

Log entries per file, for 2,000 files of 4 KiB in 110 directories, from the nodes' counters:

@@TABLE@@

`tar` calls `fchown` and `fchmod` between `write` and `close`. The first committed the data, and the second took an entry of its own. Both are now logged
ahead of the data if the file has no saved bytes and the mode has no setuid or setgid bit. `rsync` changes times, mode and name after `close`. Each
was sent at once; they now wait 5 ms for the next file's commit.
