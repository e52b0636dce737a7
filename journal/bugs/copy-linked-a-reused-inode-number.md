# A copy gave a new file the bytes of a removed one

**Found by** an independent test by a model.

**Symptom.** A source file with two names was copied and removed, and ext4 gave its number to a new file with two names. An update or import linked that to the old copy.

**Cause.** Hard links were recognized by device and inode number, although the first name was closed.

**Fix.** The key also has the size, the mtime and the birth time, or the ctime where there is none. A file that changes between two of its names gets two copies until the next update.

**Test.** `file_with_a_reused_inode_number_gets_its_own_bytes_needs_root`.
