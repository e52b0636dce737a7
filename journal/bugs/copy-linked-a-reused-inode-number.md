# A copy gave a new file the bytes of a removed one

**Found by** an independent test by a model.

**Symptom.** A source file with two names was copied and removed, and ext4 gave its number to a new file with two names. An update or import linked that to the old copy.

**Cause.** Hard links were recognized by device and inode number, although the first name was closed.

**Fix.** The key has the file's handle, which includes its generation. Without handles it has the size, the mtime and the birth time or ctime, and a file that changes between
two of its names gets two copies. The first fix did that everywhere, and its tester found that imports split the links of growing files (`import_keeps_the_links_of_a_growing_file`).

**Test.** `file_with_a_reused_inode_number_gets_its_own_bytes_needs_root`.
