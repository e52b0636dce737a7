# A store to bytes that another mount had appended was lost

Found by an independent test of the clients, run by a model. Another mount appended within the last page of a mapping and closed.
The mapping showed the record, but a store to it was not saved although `msync` returned 0, in 20 of 20 rounds.

**Cause.** A mapping without loaded pages has no lease, and a page fault asks for no size. The READ loaded the record beyond the kernel's
size, where a write-back ends.

**Fix.** That READ first raises the size. The notification sets it and then waits for the READ's page, so a helper reads the size back,
and the READ is answered after that. The script then lost 0 of 20.

| Option | Result |
|---|---|
| Take the lease at each `O_RDWR` open | Not built. It costs a log entry, and the first revocation ends it |
| Fail the READ, so that the kernel repeats it | Not built. Only readahead is repeated; otherwise the process gets `SIGBUS` |

**What remains.** The READ leaves the size alone while the file is being truncated or a [smaller size](store-after-remote-truncation-was-lost.md) is pending, since the kernel can still zero
the page. It waits only 250 ms for the [caller of a SETATTR](late-setattr-undid-growth.md), which can be waiting for that page.

**Cost.** Such a READ sends two notifications, starts at least one helper and reads its bytes twice.

**Test.** `store_to_the_closed_append_of_another_mount_is_saved`.
