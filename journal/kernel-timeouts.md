# Kernel timeouts across rename and blocked invalidations

[kernel-coherence.md](kernel-coherence.md) has replaced the mechanisms chosen here.

## Problem

An entry invalidation needs the directory lock, which the kernel holds during a create or a rename. And a
rename moves an entry with its timeout, possibly into a directory on which the mount has no lease (I7).

## Rename into an unleased directory

| Option | Result |
|---|---|
| Invalidate before the reply | Blocks on the rename's own lock, so it waits out the timeout: up to 4.6 s. Kept for a lease that is lost during the call |
| Invalidate right after the reply | Not built. Until that thread runs, the kernel can resolve a name that another mount has already replaced |
| Never give a timeout to a file that this mount created | Not built. It costs a request per path walk, and does not help an older file |
| Answer `ESTALE` once | Chosen. The kernel revalidates the name, gets a timeout of 0 and repeats the rename. The source directory's names get no timeout for 10 s, so later renames need no second attempt. Ten such renames into a create storm took 27 to 77 ms each (debug build, loaded machine) |

## Two mounts create in one leased directory

Each revocation blocks behind the other mount's pending create, so both wait out kernel timeouts. A name's
timeout is therefore limited to the time since the directory last changed, with 200 ms as the minimum.

The first version still stalled for 3.3 s on real mounts. It waited for the latest deadline of everything
under the lease, and the directory's own attributes have a whole term. Attributes are invalidated without
the lock, so names and inodes now each wait for their own deadline.
The stall is now 309 to 316 ms, and 37 to 40 ms with epoch invalidation (debug build, loaded machine).
