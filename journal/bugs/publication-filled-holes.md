# `--publish` filled the holes of a file

**Found by** an independent test, run by a model. A file of 64 MiB with 1 MiB of data used 64 MiB after its publication from an overlay.

**Cause.** `copy_file_range` keeps holes only where it shares extents: within one mount whose certificate is not restricted.

**Fix.** A file with fewer blocks than its size is copied range by range, with `SEEK_DATA` and `SEEK_HOLE`.

**Cost.** Its ranges below 256 KiB are copied, not shared. Not measured.

**Test.** `published_files_keep_their_holes_needs_root`.
