# Baseline: git's source on the first complete cluster

Commit `7573d55cb4218435dd0d37cd6a614de5952b09d3`, release build. Later versions are compared with it.

`stripefold local up` with its defaults (3 metadata nodes, 8 storage nodes, 2 mounts, code 4+2, TLS). Mount 0
untars git 2.39.5. Mount 1 builds it, and `storage-3` gets SIGKILL 5 s into the build:

    make -j16 NO_CURL=1 NO_EXPAT=1 NO_GETTEXT=1 NO_TCLTK=1 NO_OPENSSL=1 NO_PERL=1 NO_PYTHON=1 CFLAGS=-O2

This is one run on a 32-core VM with one disk, **at load average 60 to 74 from other work**. Every thread
wake-up waited for a core, so the figures are far worse than on an idle machine, and they are comparable only
with a run of this commit under the same conditions.

| | Local disk | Stripefold | Ratio |
|---|---|---|---|
| untar | 0.47 s | 48.2 s | 102 |
| `make -j16`, with the node killed | 22.4 s | 51.7 s | 2.3 |
| `make` with nothing to do | 0.65 s | 1.58 s | 2.4 |

`diff -r` of the 5,536 files, read through mount 0, against the local build found only the ten files that
embed the build directory or the date (`bin-wrappers/*`, `templates/boilerplates.made`). All objects and
programs were identical. `admin fsck` took 3.1 s for 8,791 stripes and found no error; 1,072 stripes had a
fragment on the dead node and were not rebuilt yet.

Mount 0 made 9,535 mutations with a mean of 3.0 ms and 8,046 fragment writes with a mean of 2.6 ms. tar is
sequential, so the two mutations per file (create, then commit at close) account for 29 of its 48 s.
