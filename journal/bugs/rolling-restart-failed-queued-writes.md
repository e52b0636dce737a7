# A rolling restart failed queued writes

**Found by** an independent test of the core, run by a model. While the storage nodes restarted one at a time, 16 writers behind
50 Mbit/s got `EIO` in 3 of 3 runs. 0.3.0 does the same.

**Cause.** A commit stores a batch again if one of its holders has failed, and all such rounds shared one deadline. A rewrite waited in the
upload window for longer than `request_timeout` and succeeded. By then the next node was down, and the next round failed without an attempt.
The writers of packs and images had the same loop.

**Fix.** `RewriteDeadline` starts a new timeout after each successful round, up to 32 times. A round that fails still ends the write.

**Cost.** If holders keep failing right after each upload, a write is tried for 32 more rounds before it fails.

**Tests.** `rolling_restart_fails_no_queued_write` fails with a timeout without the fix. Its schedule matters: five others passed.
The loops for packs and images have no test of their own. The run on real mounts passed once with the fix.
