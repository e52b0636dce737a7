# The FUSE adapter in the simulator

## Problem

The simulator ran the client and the coherence module under a test's own copy of the adapter, without a page cache. The
real adapter lost stores to a mapping in 9 of 9 runs of a short script, and no seed could find that.

## Where the model meets the adapter

fuser's request and reply types have private constructors, and only its own threads call the handlers.

| Option | Result |
|---|---|
| Own request and reply types, with fuser as one translator | Not built. It repeats about 40 signatures, and the translation stays untested |
| Replace fuser with an own codec | Not built. It moves the protocol's parsing into the product |
| Give fuser a socket, and speak the FUSE protocol | Chosen. The handlers and fuser's codec run unchanged |

The simulator sends an unsupported request after each real one, and blocks until that fails. The handler has then
returned, so fuser's thread never runs beside the simulator's, and seeds replay exactly. Notifications block in the
kernel, so they go through a trait instead. The model returns the text of `/proc` files, which the real parser reads.

Three seeds of the name workload, with 15,000 requests, took 5.3 s instead of 2.6 s. fuser's thread had 10% of the CPU
samples. A real mount pays one load per request and one virtual call per notification, which was not measured.

The copy delayed each reply by 20 us after its timeouts were computed. The real adapter does both in one poll, so the
simulator no longer interleaves anything between them.

The other workloads still call the client, because they address inodes by id and use calls that are no system calls.
Their cache of valid answers remains as an oracle of the client's leases.

## What it found

Without any fault, 8 of the first 12 seeds of `kernel-files` failed. The one that was traced showed the known lost store.
After that fix, 14 of 100 still failed, from a new cause:

1. A cached write copies its bytes to a loaded page, and unlocks it.
2. A `stat` makes the mount drop that page.
3. Another thread's READ overtakes the WRITE, so the page has the old bytes. A later store writes them back.

| Option | Result |
|---|---|
| Drop the written pages before every reply | Deadlocks by design: the writer keeps a partial page locked if that is not loaded |
| Compare the page with NOTIFY_RETRIEVE, which takes no lock | Not built. fuser has no call for it |
| Use direct I/O for every writable descriptor | Not built. Their reads would lose the page cache |
| Drop them if another thread has loaded one, reply after 20 ms, and ignore those bytes in write-backs until the drop | 150 seeds passed. With that timeout scaled to 2.5 ms, a seed lost a store that followed the reply |
| The same, but wait without a limit except for a partial last page, and ignore nothing after the reply | Chosen |

A READ that is still running at the WRITE is repeated, which needs no timeout. A stale page can outlast the reply only if
it is a partial last page, its READ has ended before the WRITE, and the notifying thread gets no CPU for 100 ms.

The model's first deadlock was its own. It started each request's task with `poll_then_spawn`, and a dead process dropped
that task inside the waker of a future that the task shared.

## Mutants

| Mutant | Caught by |
|---|---|
| `store-last-byte` | 3 of the first 20 seeds of `kernel-files` |
| `keep-reloaded-page` | 2 of the first 5 seeds of `kernel-files` |
| `publish-after-lost-change` | Both tests in `paused_jobs.rs` |

Random pauses rarely start within the few milliseconds in which a job has unsaved changes. Two short searches of
`kernel-jobs` missed the undone change before it was fixed, so those tests time the pause themselves.
