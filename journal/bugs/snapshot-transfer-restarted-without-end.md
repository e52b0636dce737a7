# A snapshot transfer could start again without end

**Found by** calculation ([replica replacement](../replica-replacement.md#left)), and shown in the simulator with a slow link.

**Cause.** A snapshot has the index of its start, and the receiver needs the log from there on. The leader keeps a bounded log, so a
transfer that outlasts it is useless, and so is the next.

| Option | Verdict |
|---|---|
| Slow the writers until the transfer ends | Rejected. All groups share the log, and one slow follower would delay their clients |
| The receiver stores the entries meanwhile | Rejected. That moves the same bound to its disk |
| Send the difference of two store snapshots afterwards | Rejected. It reads the whole state again, which can outlast the log too |
| Read each chunk at the newest checkpoint, and send each checkpoint's changes of the keys already passed | Chosen. The snapshot gets the index of its end |

**Fix.** The second and later snapshots of one term for one follower are of that kind. The first stays fixed, because changes overlap the
tables that the receiver ingests.

**Cost.** The first transfer is still wasted. A moving one keeps up to 256 MiB of unsent checkpoints, and becomes fixed beyond that. It needs
protocol version 4. Its rate was not measured.

**Left.** A leader still sends no snapshot before its comparison ends. That wait is bounded by one pass, and keeps
[a damaged leader](snapshot-of-damaged-leader.md) from outvoting the intact replica.

**Test.** `replica_catches_up_although_each_transfer_outlasts_the_log`.
