# Restore, repair and fsck in bounded memory

**Problem.** A repair kept all shards in memory: 2,613 MiB for 2 million files and 3,913 MiB for 3 million, or 5 TiB for 4 billion. A restore and `fsck` kept each stripe, and `fsck` also its errors and
the subdirectories of a directory.

## Options

| Option | Result |
|---|---|
| The project's store as a mutable map | Not built. It needs the fewest changes, but each insertion pays for a journal and for compactions, and a killed command leaves its directory behind |
| Sorted runs of `grenad` in files without names | Chosen. Reads see insertions only after a flush, so each rule became a pass |
| One set of rules for the repair and `fsck` | Not built. One reads the keys of stopped shards and the other walks a changing tree, and `fsck` is the check of the repair. They share only the maps |

## Wrong guesses

- `grenad`'s sorter looked sufficient. By its source, it merges all runs whenever it has 25, which is quadratic, and does so inside an insertion, while requests time out. The runs now share a file, and
  only a flush merges them, 128 at a time. Its cursor also keeps an outdated index offset after it has advanced, so each cursor seeks once.
- The changes of a repair looked small. But it resets the usage in every inode. That change is now made while the writes are sent, and is never stored.
- A seek for each page looked cheap. It decompresses four index blocks, and a repair took 22 us of CPU time per file. With a cursor that continues from the previous page it takes 15 to 19 us.
- Memory looked like the only limit of a restore. One of 20 million files failed with a timeout after it had written 8 million inodes: four checkpoints of the store took over 10 s each. A rewrite now
  waits for up to 10 minutes. My script had deleted the backup by then, so that size was not repeated, and only a simulated stall tests the fix. The 8 million inodes without names became the large run.

## Comparison with the previous repair

Both ran on each copy that 100 lost-majority seeds and 200 recovery states repaired, and on 11 variants of it with deleted keys and misplaced entries. In all 2,604 cases they made the same changes and findings.
In 272 the findings had another order. A first round differed in two ways:

- A directory with several names, none in its recorded parent, kept another one. Names are now sorted by their directory's id before its recreation, as they were.
- An orphaned snapshot directory without its partition record loses its image source. No rollback produces that state, so the second round kept the partitions.

## Measurements

Measured on an earlier revision of this change. Release builds, one metadata node with 10 shards, 2 million files without stripes. The load average was 57 to 107 on 32 cores, so compare the CPU times. The versions did not alternate.

| Command | Before: time; CPU time; peak memory | After |
|---|---|---|
| `backup create` | 13 s; 1.2 s; 58 MiB | 10 s; 1.3 s; 46 MiB |
| `backup restore` | 48 s; 3.5 s; 63 MiB | 34, 20 s; 3.6, 4.5 s; 59, 52 MiB |
| `repair` | 145 s; 21 s; 2,613 MiB | 104, 72 s; 38, 30 s; 65, 65 MiB |
| `fsck` | 44 s; 5.6 s; 41 MiB | 29, 82 s; 11, 11 s; 57, 50 MiB |

The bound costs up to twice the CPU time. With 8 million files, a repair took 157 s, 71 MiB and 1.3 GiB of scratch space. A repair on a full `tmpfs` named the directory and could be cancelled. One that was killed during its
writes left no file, and its repetition, the second above, found nothing.

## Left

- The single core, the recount of usage and the single fetches of `fsck` were [removed later](parallel-repair.md).
- No large run had stripes.
