# Files that were never repacked

About 2% of the simulator's seeds failed the `[overhead]` check. There were two causes, each found by printing the scan's decisions for the file.

- A file with over 1,024 extents is read in several pages, and a stripe whose extents were on two pages was never a candidate. Every other scan now shifts the boundaries.
- A revalidation that ended after the file's last close requested a data lease, which stayed until its idle timeout. It now requests none for a closed file.

**Wrong guesses.** A removed file that a kernel still pins shares the stripe: exempting those changed nothing. `install_grant` resets the mark of a pending
eviction: in the traced seed no request was pending. The request came from `lease_file_data`: a check there changed nothing.

Both guesses were other ways to keep a lease, and are fixed too: a grant keeps the mark (`lease_that_is_evicted_during_its_request_…`), and each request checks afterwards whether its file is still open.

## An open reader

`cold_files_shrink_…` failed once in 65 runs: the stored bytes stayed outside its range for 120 s. It holds its log file open for reading, in a directory that two mounts have just used in turn.
That directory has no lease, so the periodic check leased the file's data after about 1 s, and kept that lease until the close. The log normally moves first, before that lease. If that move is
missed, no later one was possible. The failed run printed no bytes, so its cause is inferred. With `repack_age=4s` the same load shows it without a fault: 8.3 MiB stayed for 64 s, against 3.2 MiB without the descriptor.

| Option | Verdict |
|---|---|
| The move itself revokes the lease | A mapping's revocation is acknowledged after a timeout too, so a move could fail a store without any other writer |
| The shard records which leases protect stores | Complete, but needs a new request, a new table and an upgrade of a lease |
| **The reader releases its lease when the directory's covers the file** | No new format. The periodic check asks for that lease at doubling intervals. An open file in a directory that stays busy is still not moved |

## A removed file that is still in use

Seeds 249 and 690 of 700 at `2c1ce78d` each had a pack with 5 bytes of a removed file; seed 301 has the same symptom and workload. The kernel model forgets inodes only when it reclaims memory, so the mount still pinned the last
files that a job had removed. That equals an open descriptor, and showed two mistakes:

- The scan moved only linked files, so those 5 bytes kept a compressed pack of 11 KB with 2% in use. It now moves pinned files too. Compaction still leaves them.
- The checks counted the bytes of such a file as waste, even in a pack that was fully referenced.

## A lease that no mount knows

In one seed of 1,500, a copy of `AcquireLeases` arrived after a partition, and raised the index of a grant. The mount released the earlier index, which the shard rightly ignored. A lost release leaves the same record.
Retrying releases would cover only the second case, and a release without an index could end a newer grant. So the leader revokes such leases, and moves the file only in a later scan, by which a mapping has its lease again.
