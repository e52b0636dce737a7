# A refused write stayed in the kernel's pages, or truncated the file

**Found by** an independent test by a model. After `EDQUOT`, the mount read the refused bytes back, and a later store to the page saved them.

**Cause.** The kernel copies the bytes before the WRITE. Linux 6.12 marks those pages as outdated after an error, and 7.3 does not.

**Fix.** Before the error reply, the range becomes doubtful and its pages are dropped. The write-back of a dirty page omits the range. It also fails the next
`fsync`, because the kernel can have overwritten a store there. Omitting the range without an error would lose that store silently.

**Cost.** The error takes 100 ms more if the write ends in a page that is not loaded, since the writer keeps that locked.

**The same mistake elsewhere.** Reading `fuse_direct_IO` showed that the kernel answers a failed write beyond its size with a SETATTR of that size. With
`O_DIRECT` or AIO, a refused write so removed another mount's saved append. That request equals an `ftruncate`. The mount now ignores it if it is the next holder
of the inode lock, has the same handle and the kernel's size, and `/proc` shows no `ftruncate`. Raising the size before the error would only narrow the race.

**Tests.** `refused_writes`.
