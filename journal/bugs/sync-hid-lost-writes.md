# `fsync`, `sync` and `tree release` returned 0 after a loss

**Found by** an independent test by a model, twice: after stores to a closed mapping were dropped, and after plain writes were lost in an outage. A new descriptor's `fsync`
returned 0 for a file with 0 of 500,000 bytes, and so did `sync` and `tree release` of its owned tree.

**Cause.** A descriptor started at the file's present count of failures. A flag for later descriptors was set only at a release, only if no `close` had
failed, and in a table that evicts. Calls on directories and renames looked at no loss.

**Fix.** Each loss enters one table, which only [a report](../unreported-losses.md) or the end of the data empties.

**Tests.** `lost_writes`.
