# A store after a remote truncation and append was lost

Found by an independent test of the mount, run by a model. The calls were sequential: another mount shortened a mapped file, this
mount called `stat`, and the other mount appended beyond the former size and closed. A store to that record was then not saved although
`msync` returned 0, in 10 of 20 rounds. Without the `stat`, or with 100 ms between the calls, 0 of 20 were lost.

**Cause.** The `stat` starts to lower the kernel's size in the background. Until that ended, a READ did not
[raise the size](store-to-remote-append-was-lost.md), so it loaded the record beyond the size at which a write-back ends. Nor did the
READ of a page after the one in which the truncated file had ended.

**Fix.** A READ raises the size unless a reply with a smaller one is pending, and a reply that growth has outdated is refused. A helper's
reply is sent under the lease of the file's data, whose revocation waits for that helper. So none is pending after the other mount's
`close`. The script lost 6 of 100 stores before the fix, and then 0 of 600.

| Option | Result |
|---|---|
| Let the `stat` wait for the smaller size | Not built. The periodic check of open files also lowers it |
| Let the READ wait for the helper | The helper waits for the READ's page. In the kernel model the wait timed out, and a stored zero was lost |
| Take the lease just before the reply | The helper had already recorded the smaller size, and the model lost a store through an `O_APPEND` descriptor |

**What remains, by reading.** The READ still leaves the size alone if it overlaps a local call whose reply has a smaller one: `truncate`,
`chmod`, `touch` or `link`, and [rarely](store-through-append-descriptor-was-lost.md) a `stat`. The lease needs protocol version 4, and its revocation
waits for at most half of `lease_term`.

**Cost.** Lowering the size of a mappable file without that lease takes a log entry and a query, under the inode lock. The next commit of
another mount has to revoke it.

**Tests.** `store_after_a_remote_truncation_is_saved`, and the three `file_size::store_*` tests of the kernel model.
