# A pass emptied a running kept workspace on a mount of 0.4.0

**Found by** an independent test by a model. The job exited with 0 and published 1 of 11 files.

**Cause.** That release made a plain clone, without the record that passes skip.

**Fix.** Programs of 0.4.0 are refused, and the fallback to a plain clone is gone. Mounts of 0.5.0 write the record. They report fewer reads, so
they suspend `--expire-unused` and `--max-bytes`.

**Test.** `pass_skips_a_kept_workspace_until_its_job_ends_or_dies`. The suspension was checked by hand, with a mount of 0.5.0.
