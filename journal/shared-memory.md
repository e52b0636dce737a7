# Shared memory across mounts

## Problem

SQLite's write-ahead log keeps its index in a shared mapping, guarded by one-byte locks on the same file. Two mounts each
had their own copy of it: 200 commits succeeded and 2 rows remained.

## Options

| Option | Result |
|---|---|
| Write pages back at each unlock, and drop them at each lock | Not enough: a reader and a writer modify one page at once, under different locks |
| Merge pages by bytes, against a copy from their load | Not built: SQLite reads the index before it locks, and LMDB keeps mutexes in the mapping |
| Find mappings in `/proc/PID/maps` | Not built: it fails in another PID namespace, and the mapping follows the first lock |
| Refuse names that end in `-shm` | Not built: it covers one program |
| Claim the file when pages arrive that no lock covers | Chosen. A recall forces the write-back, so the claim precedes the other mount's lock |

A claim cannot end with its claimant. A second mount that already holds the presence lock does not rebuild the index, and
after the claimant's death would overwrite the commits that the index in storage lacks.

`EAGAIN` would make SQLite retry each statement until its busy timeout. `ENOLCK` from its first `F_GETLK` gives
`disk I/O error` at once.

## Result

In six runs of two connections that start together and alternate 100 inserts each, 100 rows remained and the integrity check
passed. In the run whose counts were printed, one mount committed 100 rows and the other got `disk I/O error` each time.
