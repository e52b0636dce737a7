# TCP delivered a commit of a former lock holder

**Found by** an independent test of recorded histories, run by a model. A lock's holder was cut off for 50 s, and the next holder saved
its files. When the link returned, 3 or 4 of 12 files had the first holder's bytes again, even if that had been killed.

**Cause.** The client closed its silent connections, but the kernel kept retransmitting their bytes. Only the lock's shard had expired its
session. In the other shards, a failover had restarted that timer.

**Fix.** Outgoing connections have a `TCP_USER_TIMEOUT` of 12 s, which is about when the client gives a silent peer up. Unlike `SO_LINGER` 0,
it also applies while the process is paused. A change is sent only within a term of the lock's session, so it is gone 13 s before that can
expire, with the default settings.

Not built: a deadline in each change, which would also cover a proxy that stores requests, and a `session_timeout` below 17 s. It needs new
methods, and a wrong clock would then refuse every change under a lock.

**Test.** `kernel_discards_the_bytes_that_it_cannot_deliver`.
