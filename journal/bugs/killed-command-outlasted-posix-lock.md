# A killed command outlasted its POSIX lock, and stalled other locks

**Found by** an independent test of the core, run by a model, in the [fix for killed commands](changes-outlasted-their-lock.md).

| Symptom | Cause | Fix |
|---|---|---|
| A killed `tree remove` deleted the next holder's synced file, in 6 of 12 rounds with a failover | An exit releases POSIX locks before it closes the command's channel, and only that told the mount | Before an unlock, the mount checks in `/proc` whether the caller of a running command is exiting |
| A terminated clone into an empty directory added 1,000 entries under the next holder's lock | The same, and it moved all its entries, which can outlast the locks' wait | It stops at the next entry |
| That clone delayed an unrelated non-blocking lock by 20 s | Every lock waited for it | The same, and within the mount only the locks that were held at the command's start wait |

With the fix, the finder's scripts showed no loss in 18 rounds, no added entry and no delay.

**Cost.** A killed clone into an existing directory stays incomplete, with its rest in `.stripefold-clone`.

**What remains.** By reading, locks wait for at most `request_timeout`. A hidden caller is noticed only when its channel closes, which
`known_issue_posix_lock_of_a_hidden_tree_removal_…` delays with another open file. These fixes for it were designed, and not built:

| Option | Why it fails |
|---|---|
| Treat the command as killed at each `close` of a locked file, like [other hidden calls](killed-child-outlasted-parents-lock.md) | That stops the command, so any job's unlock would abort another job's clone |
| Hold the lock until the command has ended | An import can run for hours |
| Hold it until the caller has polled twice more | Each handover beside a command takes 200 ms longer, and a stopped caller blocks all locks of its mount |

**Tests.** `posix_lock_of_a_killed_tree_removal_lasts_until_the_tree_is_removed`, `killed_clone_stops_before_its_lock_passes_on`.
