# Scattered rewrites of one file stalled the metadata nodes

Found by an independent test of the operator's tools, run by a model. Writing 7,000 single bytes at a distance of 3 for a second time took
33 to 65 s, caused up to 230 elections in three rounds, and gave `EIO` at `close`. It needed no fault, and 0.3.0 has it too.

**Cause.** Extents are keyed by their end, so the search for an offset iterates over all tombstones up to the next live key. Each of a
commit's 4,096 changes repeated that. A scan also continued after the extent that completed its range, and each overlay searched the
layers below it before it returned a key of its own.

**Fix.** An extent scan ends with the extent that reaches its end. For all scans, each layer of a group's store caches eight ranges without
a live key, until the next checkpoint. Results and write sets are unchanged. A scan costs a few more allocations, and one more seek for each
cached range that it crosses; that was not measured. The finder's rounds take 0.9 to 2.5 s in a debug build.

**Failed attempt.** Using a cached range only for a scan that starts in it left descending offsets quadratic.

**Limit.** With 70,000 writes, a round took 20 to 73 s in a debug build at a load of 200 on 32 cores. No call failed, but elections
still occurred, and one call of another mount took 5.5 s.

**Tests.** `repeated_scattered_short_writes_are_committed`, `ascending_scans_visit_each_tombstone_once`,
`descending_scans_visit_each_tombstone_once` and `scans_between_changes_and_rollbacks_match_a_model`.
