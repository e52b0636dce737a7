# Changing formats without losing released data

**Problem.** Version 1 encoded the same Rust types on the wire, in the Raft log and in the store. A new field in a
request changed the log, and so made released data unreadable. The only fixture was so small that it had no table, and it
was stopped cleanly, so nothing tested a log replay.

## The migration

| Option | Result |
|---|---|
| A version byte in each value, converted when read | Rejected: version 1 values have no such byte, and replicas would hold different bytes for one state, which defeats the comparison of digests |
| A frozen copy of the version 1 state machine that drains the old log | Rejected: about 3,000 lines that must keep compiling |
| Hand-written `From` for each of about 70 types | Rejected: every change of a stored type would edit it |
| Frozen type definitions, converted through a self-describing encoding by field name | **Chosen.** 250 lines of definitions. A new field needs `#[serde(default)]` |

The weakness of conversion by name is a removed variant that the fixture happens to lack. So a generator builds a value for every
variant of the frozen types, and a test converts them all.

The store is converted in place with a cursor, because a copy needs twice the space. The log is copied, because its records have
checksums that cover their position. A test cuts the power at each of over 100 disk operations, with a conversion that is not idempotent.

Wrong guess: that the old log could be drained before the upgrade. Version 1 writes no checkpoint at a stop, and a follower can be
behind, so commands of version 1 must be executable by version 2. They stay in the log under their own version byte.

## Replicas that are behind at the upgrade

One replica converts the result of a command that another executes after its upgrade. The second one also filled the new fields and
tables, so the comparison of replicas found and replaced it.

| Option | Result |
|---|---|
| A check of `is_format_1` at each new field | The earlier state. Each new feature has to remember it |
| A snapshot for each follower that lacks entries of format 1 | Not built. Replicas still replay their own logs from different checkpoints |
| **Convert each value that an old command writes to format 1 and back, and drop the keys of later tables** | Covers future fields too. The flag is needed only for changed decisions |

`golden/log-1/shards.bin` of the metadata crate has the 1,951 commands and the final stores of three shards of 0.1.0. Three mounts
ran a script of most file system calls, with splits, locks and a paused mount, and then random calls. A temporary print in the
migration exported the data. A test replays the log and compares every byte. Two longer logs of about 6,000 commands were equal too.

Three differences remained after the conversion, and are now removed: the activity of split partitions, the times of a split
directory, and the stored replies for mounts that no longer exist. By reading, the times of a split directory can still differ if its
attributes were set while a partition had an unreported change. The comparison then replaces that replica.

## The crashed fixture

A fixture needs tables, but must stay small. 30 rounds of 200 extended attributes with 60,000 equal bytes make each node flush and compact,
and xz shrinks the result to 288 KB. With five nodes and three replicas, killing two nodes leaves some shards with a majority and
others without, so a `mkdir` from one into the other stays unfinished.

## Write sets

The log held commands, so it embedded the request types. It now holds the keys and values that the leader's execution changed.

| Option for the uncommitted state | Result |
|---|---|
| Execute in the state that reads use, and undo at the end of a term | Rejected: each read would wait for the commit of everything before it, or track keys |
| A small overlay above the committed store | Rejected: execution needs the group's lock, and delays the applier |
| A second copy of the tables, with its own overlay above the disk | **Chosen.** No shared lock. The leader holds its tables twice and copies them once per term |

The cost is trust. When every replica executed, a leader with a silently wrong record gave one wrong reply, and the followers kept the
right state. Now its wrong result is replicated. Followers could check a hash of each overwritten value, but that restores the reads
that write sets save, and a committed entry cannot be refused. We rely instead on the store verifying every file, and on the comparison
of digests, which a restarted replica must pass for its first range before it serves.

Delaying purges until the leader is verified would not help: a record that it has rewritten is equal on all replicas, so no pass
finds it. Delaying every command would stop a large shard for hours after each restart.

The limit of a write set also limits commands that used to be short. The split of a directory that had grown on a single shard exceeded
it, so every create there failed. Such a directory now stays whole.
