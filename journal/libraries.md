# Library choices

**Problem.** Formats and interfaces depend on a few libraries, so they had to be chosen before the first line of code.

The figures come from a survey made before the project started, on 12 cores of a shared AMD EPYC VM with other load present. Some varied 2x between runs. They were not measured again unless another journal entry says so.

| Need | Chosen | Figures | Rejected |
|---|---|---|---|
| FUSE | `fuser` 0.23, [since replaced](fuse-codec.md) | Has threads, replies from any thread, a notifier and INTERRUPT | `fuse-backend-rs` ignores INTERRUPT |
| Consensus | `raft` 0.7 (raft-rs) | 256 groups on one core: 127k to 166k commits/s, 0.4% CPU when idle | `openraft` 0.10: 4k/s and 21%, in a less favourable harness |
| Reed-Solomon | `rusty_erasure` 0.4, Cauchy matrix | 4+2: 47 to 90 GB/s from cache, about 1 us to set up a decode | `reed-solomon-simd`: over 150 us per decode, and ranges must be aligned to 64 bytes |
| Checksum | `crc-fast` | 48 GB/s | `crc32c` 22 GB/s, xxh3 26 to 39 GB/s |
| Key-value store | `lsm-tree` 3 | See [key-value-store.md](key-value-store.md) | fjall; RocksDB; `redb` at 60k puts/s |
| RPC | Own frames on tokio, `postcard` | 320k round trips/s per core | `tonic`: 36k to 46k |

**Consequences.**

- raft-rs has no I/O of its own, which the shared log and the simulator both need. It draws election timeouts from `thread_rng`, which we override. Its protobuf version has a recursion advisory (RUSTSEC-2024-0437), so Raft messages cross the network in our own postcard types.
- `rusty_erasure` is young and its parity is our disk format, so a test pins known-answer vectors.

**Simulation: no `turmoil`.** It was the expected choice, and was dropped on reading, without a measurement. It steps every host's runtime in fixed ticks, and the faults that matter most here (torn writes, a key-value store that keeps a prefix, rolled-back disks, paused processes, clock drift) needed our own disk and clock interfaces in any case. With those in place an executor is a small addition, and it can pick the next task from the seed, which also explores schedules. The price is a rule for all role code: no direct use of tokio's timers, sockets or spawning.
