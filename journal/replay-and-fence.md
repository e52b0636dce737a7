# Replay and fence

**Problem.** A script under `bash -euo pipefail` removed old objects, and its mount paused for 6 s while another listed the
directory. The unlinks were dropped with their lease. The only `EIO` went to the `close` of a redirection, so the script
linked the old objects and exited with 0. Separately, the tree of a dead owner stayed busy until a takeover, because
nothing would have stopped that owner if it returned.

| Option | Verdict |
|---|---|
| Report the loss to more calls | Any error that is reported once can reach the wrong process |
| Fail only the process that made the change | `rm` has exited, and FUSE does not say which processes depend on it |
| Keep the lease until the holder returns | A dead mount would block readers for `session_timeout`, and a longer pause still loses |
| Fence at every lost lease | Correct, but a pause and an `ls` would cost a machine all its jobs |
| Replay, and fence on a conflict | Chosen. It replaced the loss records, the outcomes of deferred creates and the reclaiming of trees |

The price is that a change which another mount has missed during the pause can now appear later.

| Question | Choice | Rejected, and why |
|---|---|---|
| What an expired session has applied | The shard keeps its position | Infer it from the state: a create that was applied and then removed looks unapplied |
| Whether an inode has changed | Its ctime against the one that the client knew | Its version: packing raises that. The operation's time: it compares two clocks |
| A name that was claimed and removed meanwhile | The directory's ctime, only for calls that exclude others | For every create: an unrelated file would fence the mount. For none: two holders of a lock file would both publish |
| Reads on a fenced mount | They fail, except for the attributes of directories, which `restart-mount` needs | Allow them: a job could publish the removed objects elsewhere |
| How `status` learns of a fence | The mount repeats a report to one leader | A stored record: it would need removing when the machine dies |

**Found on the way.**

- A logged `O_EXCL` create did not precede changes in other shards. Once ownership ends by itself, its author could have published there and still lost the name.
- A request that timed out during the pause failed the calls that arrived just after it. A call now fails only for a request that was sent after its start.
- A `chmod` that joins uncommitted data was dropped with that data, and a later descriptor wrote under the old mode. A fence there would turn every outage into restarts, so the mode and owner are sent again alone.
