# Who writes to the socket

A build waits for one request at a time, so a thread wake-up per request is on its critical path. A storm
has many requests outstanding, so a system call per request limits it. The two want opposite designs.

Measured with `examples/loopback.rs` of `stripefold-rpc`: one TLS connection, 4 threads per end, a 32-core
EPYC VM at load average 60 to 85 from other work, `stripefold-rpc` and its dependencies at opt-level 3 in
the dev profile. Throughput varied threefold with that load, so the table gives median latency and CPU time
(both ends, per call) of three alternating runs.

| Client writes | 1 caller outside the runtime, median | 1 caller inside, median | 64 callers, CPU |
|---|---|---|---|
| Always in the connection's task | 50, 74, 90 us | 41, 41, 46 us | 6.4, 6.7, 7.3 us |
| Always in the calling thread | 36, 42, 44 us | 27, 34, 40 us | 11.5, 12.7, 14.2 us |
| Calling thread up to 4 outstanding calls, else the task at once | 36, 43, 44 us | 27, 32, 34 us | 9.6, 10.0, 13.4 us |
| **The same, but the task yields once before it writes** | 38, 40, 41 us | 29, 31, 32 us | 6.3, 6.4, 8.6 us |

The last row has the best of both. The yield matters because Tokio runs a woken task next, ahead of the
other callers that are ready, so without it each batch holds about one frame.

The server polls handlers on the connection's task, so it needs no such choice. The cost is that a handler
that blocks delays its whole connection, which is why Raft uses connections of its own.

## A wrong guess: a read buffer below TLS

rustls reads about 4 KiB per system call, so the first version put a 128 KiB buffer under it that was
released whenever the socket was empty. CPU per 1 MiB call, four alternating runs: 1.3, 1.3, 1.3, 1.4 ms
with the buffer and 1.3, 1.4, 1.4, 1.5 ms without; no difference at 16 KiB. The extra copy costs about what
the system calls do, so those 70 lines were removed. A second version was added later and stays, although its
gain is also within the noise: see [streams.md](streams.md).

A profile of 1 MiB calls shows 30% AES-GCM, 10% user-space copies and most of the rest in the kernel's TCP
path. One connection reached 0.9 GB/s on that loaded machine; a client spreads a stripe over k+m of them.
Not tried: aws-lc-rs, which has AVX-512 AES-GCM, and kernel TLS.

## Memory per connection

An idle connection takes 26 KiB for both ends together (`examples/loopback.rs`, 2,000 connections).

## Reasons for smaller rules

- Nodes are exempt from a server's request limits, so clients cannot block the traffic that their own requests wait for.
- A request can take seconds, so silence is measured with pings on the connection instead of per request.
