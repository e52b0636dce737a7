# `msync` starved behind another mount's commits

Found by an independent test of the mount, run by a model. While another mount fsynced 8 bytes every 5 ms, `msync` of 2 MiB in other
pages failed with `EIO` after 20 s and lost the stores.

**Cause.** A write-back with over 1,024 stored runs stayed conditional after each merge. The extents of a file that has
few share one version, so every commit of the other mount outdated the merge during its upload.

**Fix.** From the second refusal on, the client commits the first 1,024 runs as plain writes and removes them from the
batch, and each further refusal doubles the number of such commits. A version per embedded extent was not built: it
changes a stored format, and a page that both mounts use would still starve.

**Cost.** Under such contention the file gets more extents, until the writer merges them.

**Test.** `write_back_of_many_runs_completes_while_another_client_keeps_committing`.
