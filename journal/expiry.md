# Expiry

**Problem.** Logs and caches only grew. `find -delete` from cron needs a mount, costs a round trip per file, and can remove a file that was rewritten
after `find` read its times. The alternatives below were rejected from the code, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| How a removal knows that the file is still in the tree | One workflow per batch locks the parent fields on the paths, as a move does | A check of the path before the batch: a directory that is moved out in between loses files. The fences of `tree remove`: they block every create in the tree |
| A file whose inode is in another shard than its name, as after most renames between directories | Lock the name, and check the times in the entry that drops the link | Remove the name first, as `unlink` does: a failed check could not be undone |
| Waiting for revocations | Once, after the locks are released | In each step: one dead mount would block moves and lookups for a lease term |
| The order of eviction | A histogram of at most 65,536 buckets, and a second walk | A heap of the oldest files: a walk per heap size. An index by atime: a write for each recorded read |
| Wrong clocks | A clock per policy that is bounded by monotonic time | The median of the nodes' clocks alone: it follows a wrong NTP server. A limit on the share of files per pass: it only delays the loss, and blocks a wanted cleanup |
| Clones | The first pass that sees a clone records a time | The ctime of its files: a clone keeps those of its source, which was a wrong guess at first. The ctime of its root: each removal there would renew all other files. A time under the root's id: it was deleted with the root, although `tree clone` into an existing directory removes that at once, so a pass deleted such a clone. The key is now the attachment |

The policy's clock also follows a jump back. Otherwise the files that are written while the clocks are a year behind would be due as soon as they are corrected.

`relatime` hides the reads of up to a day, so `--expire-unused` counts from the last moment at which a read could be hidden. Counting from the atime would remove a file that is read every
second, for any age below a day.

The wait between passes was first four times a pass's whole duration. A pass that waited 20 to 30 s for the session of a dead mount then postponed the next
by two minutes, which failed a test once. Now only rounds of requests count, each for at most 1 s.

## Kept workspaces

A pass removed 20 of 20 old sources of a running `workspace run --keep` job, which exited with 0: such a workspace was a plain clone, and the walk skips only temporary trees.
It now gets a record in the log entry that creates its name. Two designs with a second request were rejected. A record that follows a plain clone lets a pass
run in between, and a temporary tree that is then marked as kept is removed if its mount dies in between.

## The rate

The target is 50,000 files/s. A pass over 200,000 imported files in one shard removed 150,000 in 10.7, 11.6 and 10.9 s, on 8 cores of a busy machine. Its profile showed three causes.

| Cause | Share | Change |
|---|---|---|
| The clone of a file was found by a scan, twice in the walk and once in the removal | 57% of the samples of the request threads, and 23% of the executor's | One query or step remembers the attachments that it has met. A dry run went from 3.8, 4.9 and 4.1 s to 3.2, 2.7 and 2.7 s |
| The walk and the batches alternated | The walk took up to 40% of the time | The next pages are read during a batch. With the first change, the pass takes 8.7, 8.4 and 8.1 s; it was not timed alone |
| A depth-first walk stays in one subtree, and so in one shard | The other five executors were idle | The walk takes pages of each shard in turn, and a batch has up to 2,048 files per shard. A million files on an idle machine: 22,500/s in one shard, 42,500/s in six |

Concurrent batches were rejected, because two that share an ancestor conflict on its lock. More files per shard were rejected, because a client's change can wait behind all of them.

The target is still missed. A shard's executor takes about 29 us per file, by that profile without the scan, and reads each inode three times from the store. Each batch adds about five serial commits, during which
no file is removed. A `policy run` over a single file takes 2.5 s, because the pass first asks all mounts for their open files.

`policy set` starts a scheduled pass, so a `policy run` that followed could wait for one that pauses for half of its time. A pass now has the short pauses whenever a request waits for its directory.

## Evidence of use

**Problem.** Independent tests by a model showed seven ways in which a pass removed a file that was new or in use. All had one cause: the atime was
a hint that any site could drop or copy, and a pass treated it as proof. The rule is now that a file goes only on evidence that each reader and
each new name maintains. The rejected options were judged from the code, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| The arrival of a file | Its ctime, which every create, link, rename and `utimensat` already sets | Omitting the atime at each site that copies: there were four, and `cp -a` is none of ours. The price is that `chmod -R` renews a tree, and that `touch -d` cannot age a file |
| The arrival of a directory | A record that the change of its parent writes, which the walk passes down | Its ctime: each removal in it would renew the other files |
| The ctime after the expiry of one hard link | Ignored, by a record with the inode's version | Counting it: a file with 100 names would need 100 ages to go |
| Reads that must keep the atime | A record beside the inode, sent as an access whose previous atime matches none. That reuses the grouping and forwarding of accesses | Changing the atime on read-only mounts, against POSIX. A field in the inode, which changes two formats |
| A read that has not reached the cluster | The client commits its accesses before it fulfils an urgent pin request | Committing before the read returns: a log entry for each first read of a build. Only that would survive the death of the mount |
| The reads of a dead mount | [Assumed for each file without a mark](#lost-reads) | Distrusting all uses before an expired session: among 2,000 mounts one dies daily, so no age would ever pass |
| A read of a file that is only in an image | Counts for the whole clone, until a pass has stored the file | Storing the file: one busy cache policy would make the shards store all that any workspace reads |
| An open between the pin request and the removal | A mark in the inode, which makes the open pin first | Locking the names during the request: a dead mount would block listings for 30 s. A shorter interval between requests only narrows the race |
| Clients of 0.5.0 | The rules that need reads are suspended | Trusting them: their read-only mounts record nothing, and those read the most popular files |
| A late clock | Suspends the ages; `set` keeps the clock, and `remove` ends it | A flag that accepts the clock: `remove` and `set` do the same |
| The groups of a setter | Stay those of the time of `set` | The cluster has no database of users. Passes without supplementary groups could not clean shared directories |

**Cost.** A removal writes its inode twice, and a round waits for all sessions instead of asking them beside the batches. A purge reads one more key.

## Lost reads

**Problem.** A mount's death, its stop during an outage and its restart each dropped the reads of its last seconds, and a pass removed those files.
The cluster cannot know which files a dead mount has read, but it knows which it has not: those with a confirmed mark, whose opens are pinned.

| Option | Result |
|---|---|
| Suspend the rule for its age after each expired session | Right, but with one death per age no file ever goes |
| Assume reads only below the leases of the dead session | Not built. An open needs no logged lease, and each mount of a farm leases the whole cache |
| Commit each first read before it returns | Not built. It adds a commit to each first read of a build |
| Retry the last flush for longer | Not built. It only moves the limit, and does nothing for a death |
| Assume the reads once per file, when its mark is confirmed | Chosen. A file stays for up to twice the age, and nothing changes while no session expires |

The assumed read raises only the time that `--expire-unused` compares. As a use, it would rank the oldest files as the newest for `--max-bytes`.
That rule [waits for 10 minutes](bugs/size-limit-missed-lost-reads.md) instead. A pass that keeps such files succeeds, because on a farm nearly each pass does.

The first test, with a death every 20 s, removed nothing for another reason. The request for pins timed out after 20 s, and its retry also waited for the mounts that had died since.
It now waits for as long as its caller.
