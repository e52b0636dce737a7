# Slow name resolution

**Problem.** Every connection called `getaddrinfo` inside the handshake timeout of 5 s. glibc waits 5 s for a dead first name
server, so no connection could be opened, and the cluster stopped once its idle connections had closed. The abandoned lookups also
occupied the blocking pool, which reads from the disks.

| Option | Verdict |
|---|---|
| A longer handshake timeout | Each reconnection still stalls for 5 s, and dead peers are noticed later |
| An asynchronous DNS library | Bypasses `nsswitch.conf`, so names would resolve differently than for other programs |
| Addresses in the cluster map | Breaks split-horizon names and moves by DNS |
| A cache that serves the previous result during a lookup | Chosen |

A caller waits 50 ms for the running lookup, so a healthy resolver's new address is used at once.
