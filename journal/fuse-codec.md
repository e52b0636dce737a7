# One FUSE codec

## Problem

fuser sends one number as both the node id and the inode number. [Clones](inode-numbers.md) and [snapshot connections](snapshot-connections.md) need two,
so the mount had a second encoder beside it, and several workarounds:

- An entry of a clone was encoded and written twice, because fuser forgets a request only with its own reply. The log filter hid the kernel's refusal.
- A restart replayed INIT through a socket, and then replaced that descriptor with `dup3`.
- The readers were found by thread name and tracked in thread-local state. All were woken after 300 ms without a request, or fuser would not answer DESTROY.
- The simulator passed each request through a socket to a real thread, with a second request as a barrier.

## Options

| Option | Result |
|---|---|
| Only fuser, with a zero attribute timeout and the number in a GETATTR | Not built. One more request for each file of a clone, and no listing could prime the kernel |
| A fork of fuser | Not built. 22,000 lines to maintain for one field |
| **Only our codec** | Chosen. It removes all four workarounds, and adds 570 lines in all, mostly the structures of `linux/fuse.h` and the call of `fusermount3` |

fuser remains for the tests' faulty disk.

## What fuser did that had to be kept

- It retried an INTERRUPT that overtakes the registration of its request. Replying `EAGAIN` makes the kernel do that, but at once and ahead of all other
  requests, one of which a blocked handler can need. So the reply waits 10 ms.
- It refused an expiry on kernels that would take it for a removal.
- It declared protocol 7.47 and `FUSE_SETXATTR_EXT`. A restart inherits the connection, so both stay.

Its check of the caller's uid on a mount without `allow_other` was dropped, since the kernel makes that check.
