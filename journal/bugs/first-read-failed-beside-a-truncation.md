# A first read failed beside an extending write and a remote truncation

**Found by** an independent test by a model. The read of a page that an extending `write` was waiting for got `EIO` after 1.5 s.

**Cause.** That READ needs the [version from before the truncation](../write-back-rule.md#what-remains). The reply to a commit lacks the extents of a fragmented file,
and the mount fetches them only once it has loaded a page of it.

**Fix.** The version is derived from an earlier one and the recorded own commits, if those are all commits in between. Fetching the extents after each commit would cost every `O_RDWR` writer a request.

**What remains.** The record keeps 1,024 changes and 1 MiB. A read beside `ZERO_RANGE` or a copy is unchanged.

**Tests.** `first_read_beside_an_extending_write_…` and `known_issue_first_read_after_a_thousand_commits_…`.
