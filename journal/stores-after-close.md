# Stores after the last `close`

**Problem.** Many programs close a file right after `mmap`. The kernel writes the pages back in `munmap`, and discards both that result and the RELEASE's.
So a failed commit lost the stores, and [every call returned 0](bugs/loss-after-close-is-unreported.md).

**Rule.** From the first FLUSH of a mappable handle, the mount does not drop that file's write-backs for an outage, full disks or a quota. [Small files](bugs/stat-dropped-stores-on-a-full-cluster.md) get most of that before. A FLUSH does not say
whether it is the last, so a `close` in a forked child counts too. Write-backs are conditional on the file's version, so a repetition after
an unknown outcome is safe. Plain writes are not, and their descriptor reports the failure, so they are still dropped, with the plain writes behind them.

## Outage

| Option | Result |
|---|---|
| Keep the batches in the write buffer and repeat their commit | Chosen. Calls that wait for them still fail after `request_timeout` |
| Drop what exceeds the buffer | Loses data silently, for the largest files |
| Block the write-back beyond the buffer | The last resort. The kernel's wait for it is uninterruptible, which is an exception to promise 4 |
| Fail the WRITE | The kernel marks the page clean, so that is the same loss |
| Spill to a temporary file | [Chosen](#spill-files). It only moves the limit, but by a factor of up to 256 |

Delayed stores return their share of the session's grant, and a plain write stops waiting for the buffer. Otherwise the first would get a false `ENOSPC`,
and the second would hang. A lock can protect any file, so none passes on while stores are delayed.

An independent test, run by a model, lost stores in an outage of 8 s during which another mount wrote to the file. Their merge has to read the page, and a read in a known outage
fails with a plain `EIO`, which counted as permanent. So did the deadline of repeated merges. Both now delay the stores.
Under a shared range lock, the [claim](shared-memory.md) of the pages kept the error of an outage, and dropped them too. Each commit now repeats such a claim.

## Failed writes

At first, stores behind a failed write were dropped with it, and their handle refused later ones until an `fsync`. No such call follows a
`close`, so an independent test lost all of 1 MiB on a healthy cluster, after another process's append had failed.

Stores are unordered, so they leave no gap unless they extend the file. They are now kept, and cropped to the size without the lost writes.

| Rejected | Reason |
|---|---|
| Keep them whole | The kernel's size includes a failed append, so the last page would save a part of it |
| Merge them with the saved bytes | A page's base has the failed write, so each store to those bytes would count as a conflict and be dropped |

A saved page can include bytes of a failed overwrite, which "may have taken effect" anyway.

Release 0.4.0 does not record a `close`, so after a restart from it each mappable handle counts as closed.

## Quota

FUSE sends no request for a store, at which ext4 raises `SIGBUS`. The last request before it is the READ of the page fault.

| Option | Result |
|---|---|
| Drop the stores | The old behavior: the quota is exact, and the loss silent |
| Charge each hole at its READ | Exact, but a READ does not say whether a store follows. Reading a sparse array would use up the quota of other jobs |
| Save the stores, and refuse nothing | Any such program ignores its quota |
| Save the stores, and refuse the READ of a hole while the quota is exhausted | Chosen. The overshoot is what the kernel has loaded by then |

A user can still exceed a quota on purpose, by loading the pages before the `close` or through another descriptor.

## Full cluster

`ENOSPC` counts as an outage, with three differences:

- Stores beyond the window or the grant must not use the reserves, which back the writes that have returned. So their stripes need
  unreserved space, and their commit first checks that the shard still gives grants.
- The file itself can have filled the cluster, and its handle keeps its space after an `unlink`. So `ENOSPC` drops the stores of a file without a name.
- The wait can take days. Repeating all uploads each second would ask the storage nodes for their space once per batch, so only the first batch is repeated until it succeeds.

## Unmount and jobs

The kernel ignores the result of an unmount. So the process stays until the stores are saved, and its exit status reports any loss of such stores.
Before, a loss between `SIGTERM` and the last commit left the status at 0. `workspace run` ignored a failed commit unless writes were lost, so it
could publish a job's results while its stores were only delayed.

`sync PATH`, `tree release` and the rename of a directory had the same defect: they waited only for the operation log, so another mount read zeros in a
finished job's output. They now save the stores of the files below their directory, or fail. Waiting for all stores of the mount would let one job's full disk fail the others.

At first `SIGTERM` dropped the delayed stores, so that an outage could not block a shutdown. But the sender of that signal has its own limit, such as systemd's 90 s before
`SIGKILL`, and a storage node often returns within it. So the first signal now waits like an unmount, and only a second one drops them.

## Spill files

The wait beyond the buffer began at 32 MiB per file, and [blocked the reads of all files](bugs/delayed-stores-blocked-reads.md). A delayed batch is now written to an unnamed local file,
and its buffers are replaced by a mapping of that file. So reads, merges and uploads need no second path.

- A spilled batch keeps 512 bytes per write-back of the write buffer, and at least 16 KiB. That bounds the memory, the number of mappings, and the scans of a file's changes.
- While a file is delayed, its stores request no space and start no upload. Each request took up to `request_timeout` to fail, and each upload kept its bytes in memory.
- The file is synced first, since a page whose write-back has failed would later read as zeros.

| Rejected | Reason |
|---|---|
| Raise `max_background` | Each waiting WRITE has a copy in the mount, and `munmap` would still wait |
| Read without `FUSE_ASYNC_READ` | It ends parallel readahead for all files, and RELEASE would still queue |

## Locks beside delayed stores

No lock passes on while any store of its mount is delayed, which on a full cluster can take days. No rule on the mount alone can narrow that:

| Rejected | Reason |
|---|---|
| Wait only for the stores made while the lock was held | A program can store first, and then announce that under the lock |
| Exempt shared locks | Writers can share a lock that a collector takes exclusively |
| Wait only for the holder's user or process | Descriptors and mappings are inherited, as in `flock FILE COMMAND` |

What is left to try is a record in the file's shard that makes other sessions' reads of that file wait, as a write lease does, until the stores are saved or the session ends.
It must revoke their leases, admit `unlink` and listings, and be logged on full metadata disks. It was not built. The test is `known_issue_lock_of_another_file_passes_on_beside_delayed_stores`.

## The uninterruptible wait remains

The kernel waits for a write-back in `folio_wait_writeback`, which no signal ends, and sends no INTERRUPT for it. So the mount can only answer the WRITE, after which
the page is clean and can be freed. Before that it must have the bytes, and it cannot bound them: a cached page becomes dirty again without a request, so refusing page
faults does not help. With bounded space, a FUSE server therefore either waits or loses stores that no call can report. At the limits of its spill files it waits, and the operator can choose the loss with two signals. The test is `known_issue_write_back_beyond_the_buffer_ends_in_an_outage`.

**Tests.** Those in `delayed_stores.rs`, `stores_after_the_last_close_outlast_an_outage`, `unmount_and_one_signal_…`, `job_fails_if_a_full_cluster_…` and `stores_after_the_last_close_are_saved_or_refused_needs_root`.
