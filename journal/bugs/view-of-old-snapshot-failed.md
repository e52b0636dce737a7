# A view of a snapshot from 0.2.0 gave `EIO`

**Found by** an independent test of the client, run by a model. A job with `--local-writes` could not read some
snapshots that release 0.2.0 had taken.

**Cause.** The reader looks for a trailer in the 4 KiB after a directory. An old image has the first record of the next
directory there, and a longer one was reported as incomplete.

**Fix.** A record that does not fit is not a trailer.

**Test.** `long_record_after_a_directory_is_not_a_trailer`.
