# Restarting a mount with open files

An upgrade of a mount needed `umount`, so it had to wait until a machine had no job.

| Question | Options | Choice |
|---|---|---|
| Process | A second process that receives the descriptor survives a crash of the new binary, but changes the pid that supervisors, pid files and parent-death signals know, and competes for the metrics port and the disk cache's lock. `execve` keeps all of those | `execve`, after a check in a child process, and with a return to the previous binary after an error. A crash of the new binary after the check ends the mount |
| Locks, pins, trees | Taking them again in new sessions leaves a gap, or needs a transfer operation in each shard | Continue the sessions. The servers are unchanged |
| Unanswered requests | Draining them all never ends with a lock waiter. fuser cannot answer a request that it has not read, and cannot stop its readers | `FUSE_NOTIFY_RESEND`, which needs Linux 6.9 |
| Cached names | Waiting for their timeouts takes a lease term. Invalidating each needs the directory locks that paused requests hold | Pass them on as hazards |
| INIT | fuser 0.23 always reads one, even in `from_fd` | Replay it through a socket, then `dup3` the device over that descriptor |

One gate for all requests does not work: a running `open` invalidates pages, which waits for a READ or a write-back that the gate holds.
Even ordered gates can block, as when a paused truncation suspends the write-back that an `lseek` waits for, so an attempt has a timeout.

The first version passed its check and then ended the mount: fuser hides `FUSE_INIT_EXT`, so the replayed INIT lacked the upper flags.
The check now replays INIT too, and an error in that step returns to the previous binary.

Three of eight tests then got an `EIO` that the mount had not sent, on idle mounts only. `execve` kills the readers, and the kernel fails a request
whose copy into a reader's untouched buffer meets that signal. The readers now wait in a signal handler first.

One write once stalled for 4.1 s, which 150 further restarts under load did not repeat. One possible cause is closed: a read could open a session
and take a lease after the state was saved, and nobody would acknowledge its revocation.

A FORGET that is read between saving the state and `execve` is lost, since the kernel does not resend it. That keeps the record of one directory.

The new process first took a new cache id. The shards then saw the mount's own recent changes as contention and refused the write lease:
500 symlinks in an owned tree took 0.8 s instead of 0.06 s, for about 3 s. It now keeps the id unless a mutation is in flight.

The longest `open` during a restart, with a debug build, three runs each, at a load of 46 to 66 on 32 cores: 57 to 68 ms on an empty mount,
and 555 to 762 ms with 10,000 open and 78,644 recently listed files.

## Reasons for smaller rules

- The gate of name invalidations closes first. They wait for directory locks, which calls hold, and `execve` would wait
  forever for such a thread.
- Calls follow, then the returns of lock grants, which write mapped pages back, and then page invalidations, which wait
  for locked pages.
- Reads, cached writes and RELEASE are last, because they depend on no other request. GETATTR and blocking lock requests
  are repeatable, so only their replies pass a gate.
