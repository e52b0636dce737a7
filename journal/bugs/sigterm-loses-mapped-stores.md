# SIGTERM to a mount lost the stores to open mappings

Found by independent tests of the mount, run by models. A `pwrite` to the same file was saved, and no error was logged.

**Cause.** The mount committed its own buffers, but left the kernel's dirty pages.

**Fix.** It writes the mapped files back before it unmounts.

**Test.** `sigterm_saves_the_stores_to_an_open_mapping`.

The test of the fix fails with the binary of release 0.3.0.
