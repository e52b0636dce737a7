# mimalloc without huge pages

The binary uses mimalloc, because clients allocate stripe buffers of several MiB that glibc maps and unmaps
each time (not measured here). After untarring git's source, a mount had an RSS of 416 MB, of which 311 MB
were transparent huge pages: mimalloc asks for them, so each thread's heap grows in steps of 2 MiB.

Three alternating runs of a release build, on a 32-core VM at load average 75 to 85:

| | Huge pages | Disabled |
|---|---|---|
| Peak RSS of a mount after about 130 small files, MiB | 194, 222, 204 | 41, 42, 42 |
| The same for a storage node / a metadata node | 47-50 / 59-67 | 16-17 / 18-19 |
| Peak RSS of a mount after writing 512 MiB | 289, 319, 306 | 149, 163, 171 |
| CPU of that mount, ms | 2170, 1240, 1490 | 1530, 1390, 1260 |
| CPU of the mount that reads the file, ms | 1080, 700, 720 | 900, 850, 800 |

The CPU difference is within the noise and the memory difference is not, so nodes and mounts disable huge
pages with `prctl`. Unlike mimalloc's `no_thp` feature, that also works where the kernel's setting is
`always`. The table's right column used `MIMALLOC_ALLOW_THP=0`, which makes the same call.

Metadata nodes have since [enabled them again](commit-cpu.md#second-attempt): on an idle machine they save 5 to 11% of the CPU time of a storm.

Short commands disable them too. In the [unlanded tree](unlanded-work.md), zeroing huge pages for each `tree clone` was 7% of the client machines' CPU time in the [farm job](farm-runs.md).
