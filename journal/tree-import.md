# Importing a tree

The CLI parses the source, so it reads with the caller's permissions and a bad archive cannot harm the mount. The mount receives paths, attributes and bytes, never extents.

Linux's source (1.37 GB), alternating with `tar x` and `sync` on the ext4 disk that also holds all 11 nodes. Other work kept the load at 15 to 36, and `tar` slowed down as the disk was reused, so the ratio is rough.

| Source | Import | `tar` |
|---|---|---|
| Archive | 4.0, 3.7, 5.1 s | 6.0, 5.3, 8.1 s |
| Archive, 1 ms round trip | 5.7, 5.0, 4.7 s | 9.1, 10.6, 12.2 s |
| Directory | 4.9 s | 19.4 s |

The mount's peak memory was 284 MB, and 540 MB for ten times the names with one byte each.

- Files below 1 KiB go into packs too, because each clone would log its own copy of inline bytes.
- `tar-core` parses all sparse formats within limits. It skips a single zero block, which would hide a damaged header. It also refuses pax times before 1970, and a sparse map of version 1.0 whose size is only in the pax header, so the CLI parses those two itself.
- GNU tar accepts an archive without its end marker. An import does not, since a writer that dies between two members leaves the same bytes.
- The decoders of `flate2` and `zstd` for several frames take trailing zeros for a damaged frame, so the CLI opens each frame itself.
- Wrong guess: rustix's `flistxattr` with an empty buffer returns the size. It returns 0, which dropped every attribute until the comparison test ran.
