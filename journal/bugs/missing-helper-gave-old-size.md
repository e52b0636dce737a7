# A mount without a helper thread aborted, or gave an old size

**Found by** an independent test by a model, at the `pids.max` of the mount's cgroup and with a filter that refuses `close_range`. A mount that had left its mountpoint
had the same fault.

**Cause.** Tokio panics if its blocking pool is empty and cannot grow. If a helper failed, the mount assumed that the kernel would take the size from the next reply,
which the mount's own invalidation makes it discard.

**Fix.** The pool has a thread from the start, and keeps its threads. Each other thread of the runtime, and each helper, waits until it can start. A mount tries the
helpers' system calls first, and refuses to start without them. If no helper reaches a file that has shrunk while it was open, the calls that need its size fail.

Helpers that last were not built: the end of a helper's thread is the evidence that the kernel has applied its reply.

**Cost.** Up to 64 idle threads stay. A mount that has left its mountpoint gives `EIO` for such a file until it is closed.

**What remains.** That mount trusts a reply from before the `open`, since otherwise it could never open a file that has shrunk. If the kernel has discarded that reply, and another
commit overtakes the first read, that read has the old size.

**Tests.** `helper_threads`.
