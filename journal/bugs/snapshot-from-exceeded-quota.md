# `snapshot create --from` exceeded a quota without a bound

**Found by** an independent test of the clients, run by a model. An ordinary user raised the usage to 100 MiB under a limit of 1 MiB,
and nobody could write there afterwards.

**Cause.** A snapshot is refused if its source's usage exceeds a quota. That usage does not include the content of `--from`.

**Fix.** The content must fit each quota of the source by itself, and the usage is checked again after the capture. So it can raise
the usage by at most the limit, like overwrites below a snapshot. Requiring room for the usage plus the content was rejected: the
content usually shares nearly all its data with the source, and then costs nothing.

**Test.** `content_of_another_directory_must_fit_the_quota_of_the_source`.
