# Watching other machines' changes

**Problem.** A job that needs another machine's output had to poll with `stat`, because `inotify` sees only local calls. The goals were a wakeup within
50 ms, no requests from idle waiters, no lost final state, and no delay for writers.

| Option | Verdict |
|---|---|
| Hold the directory's lease, and wake at its revocation | Rejected from the code, not built. A change waits for every holder, so an unreachable watcher costs a writer up to a lease term. A busy directory grants no lease, and any other refuses one for 100 ms to 1.6 s after a change, so the watcher would poll exactly where outputs are published. Its reads would also recall the writer's write lease |
| A replicated journal of changes | Not built. It adds a record to every log entry, and still needs a rescan after an overflow |
| Unlogged keys at the points of revocation, with one long poll per mount and shard | Chosen. A failover or an overflow is the same as a change, so there is one path to test |

Keys for single names matter: with only a key per directory, each file that is published would make all waiters in that directory read again.

In the simulator, 1,000 idle waiters on one mount send at most one request per 20 s to each shard on their path, and the waiter returns within 50 ms of the rename
(`idle_waiters_share_their_polls_and_wake_within_50_ms_of_the_rename`).

The weak point is that `watch` lists a whole directory after each change. A history of names would avoid that for large directories.
