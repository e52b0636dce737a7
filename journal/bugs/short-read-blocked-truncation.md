# A read of a shrunken file deadlocked with a truncation or a write

Found by independent tests of the mount and of the clients, run by models. While another mount shortened a file, `ftruncate`, `write`,
`read` and page faults blocked for `request_timeout`, and reads could fail with `EIO`. It came with the
[helpers that lower the size](kernel-keeps-size-after-truncation.md).

**Cause.** A short READ keeps its pages locked until the kernel's size is lowered. After the reply to a truncation, and in an extending
write, the kernel holds the inode lock, ignores the size in each reply, and waits for such a page.

**Fix.** After 100 ms the READ is completed with the bytes from the last version that was long enough, as if the page had been cached
earlier. A truncation fetches the extents for that, and so does a `read` of a file that is open with `O_RDWR`. Without them a READ of several pages fails, and the kernel repeats it for single pages.

**Failed attempt.** Padding for every caller that `/proc` did not show in a read ended the stalls of mappings, but not those of
`read`, and another thread could have read the zeros.

**What remains.** A READ of one page still waits if the client never had the extents of that version, typically when it stems from an own write.
The finder's script with `write`, `cat` and a remote `O_TRUNC` still stalled with this fix. A [later one](page-fault-fails-beside-extending-write.md) keeps more extents.

**Cost.** Each such cycle takes 100 ms. The truncation of a file with readers and such a `read` after a commit take one more query if its extents do not fit into the inode.

**Tests.** `truncation_does_not_wait_for_a_read_that_another_mount_has_made_short` in the kernel model,
`truncation_does_not_wait_for_a_page_fault_that_another_mount_has_made_short`, and for what remained
`write_at_the_end_does_not_wait_for_a_first_read_that_another_mount_has_made_short`, which passes since [the write-back rule](../write-back-rule.md).
