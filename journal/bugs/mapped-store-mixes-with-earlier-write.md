# A confirmed store was mixed with an earlier write of another mount

Found by independent tests of the mount, run by models. One mount had `AAAAAAAA` mapped, another wrote `BBBBBBBB` and
closed, and a store of `AAAACCCC` with `msync` then gave `BBBBCCCC`, in 40 of 40 rounds.

**Cause.** The page stayed stale for up to 500 ms, and the comparison with its copy cannot see a store of an old value.

**Fix.** Before it loads a page of a file that can be mapped writably, the mount takes the lease of that file's data. It
acknowledges the revocation only after the kernel has written its pages back and dropped them. So when another mount's
`close` or `fsync` returns, each later store goes to a current page. The shard grants this lease despite contention.

| Option | Result |
|---|---|
| `EIO` if a stored run touches bytes that the other mount has changed | Not built. It misses a store of only old values, and refuses two mounts that fill adjacent ranges |
| An exclusive lease, without any comparison | Not built. Mounts that fill different parts of one file would take turns |

**What remains.** The comparison still merges stores that precede or overlap the other mount's commit, and those of a mount
that was silent for `lease_term`. If both changed the same bytes, the result can take some from each.
The kernel reports no store (`fuse_page_mkwrite` sends no request), so a stored old value equals an untouched byte. Letting
the other mount win such bytes only moves the mixture to the old values that it wrote. The shard's extents would show which bytes it
wrote, but not whether they are a whole page from a mapping. [The write-back rule](../write-back-rule.md) has the present state and its tests.

**Cost.** The first page fault in such a file waits for a log entry and a query. Another mount's commit waits for the
invalidation, or up to `lease_term` for a dead mount. It needs protocol version 4.

**Test.** `store_after_the_close_of_another_mount_replaces_its_bytes_even_with_old_values`.

The test of the fix fails with the binary of release 0.3.0.
