# A read-only descriptor that had created its file missed saved data

**Found by** an independent test by a model. After `O_RDONLY | O_CREAT`, each first `read` after another mount's append returned 0.

**Cause.** The client takes a handle from CREATE for a writer, since its `close` saves the create. Only OPEN recorded a reader.

**Fix.** OPEN, CREATE and TMPFILE share `prepare_handle`, which goes by the access mode.

**Test.** `read_only_descriptor_that_creates_or_truncates_its_file_reads_remote_appends`.
