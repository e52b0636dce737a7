# The cost of a handshake

2,000 new mounts connect to 400 storage nodes. That kept the storage tier 48% busy for 25 s: 1.8 ms in the node per handshake, where we expected 0.3 ms of
cryptography. With 40 mounts and 60 nodes on one loaded machine it was 2.5 ms.

A profile of the nodes' workers had 65% of its samples in cryptography, and 53% in P-384. No certificate uses that curve: the `ring` provider of rustls 0.23.49
offers it as the first key exchange, and we had taken the default.

| Key exchange, one side's CPU time, three alternating runs | Time |
|---|---|
| P-384 | 783, 759, 778 us |
| X25519 (chosen) | 64, 64, 67 us |

The certificates are P-256 and the cipher is AES-128, so the larger curve added no strength. Nodes still accept it, because 0.4.0 would otherwise need a further round trip.

Not built:

- **Session resumption.** A mount meets each node once, so the nodes would have to share a ticket key, and any node could then forge any identity to the others.
- **A cache of verified certificates.** It saves one of the two P-256 verifications, which together are under a tenth of the former cost.
- **Slower standby connections under load.** A job then makes those handshakes itself, and waits four round trips for each. [Cache groups](cache-groups.md) later made that affordable.
