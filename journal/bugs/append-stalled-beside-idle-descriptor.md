# Appends and reads still stalled after another mount's truncation

Found by an independent test of the [previous fix](direct-append-stalled-after-truncation.md), run by a model. After `restart-mount`, or beside
any `O_RDWR` descriptor, a direct append and a read waited 20 to 60 s. The read got `EIO`, and a mapping `SIGBUS`. Release 0.3.0 has no such stall.

**Cause.** The restart did not hand over which descriptors are direct. Beside another `O_RDWR` descriptor only a SETATTR could lower
the size. It waited for the inode lock of the append, which waited for the page of a short READ before it sent any request.

**Fix.** The restart hands that over. If a READ has no other way to end and the file has a direct descriptor, a GETATTR lowers the size.
The waiting write can still be a cached one, which that reply [can zero](smaller-size-zeroed-cached-write.md). So until a helper has had the inode lock,
a cached write with a zero byte beyond the new size fails with `EIO`.

Identifying the writer through `/proc` was not built: it need not have sent a request before, and can be hidden.

**What remains.** The [stall of a cached write](short-read-blocked-truncation.md) that extends the file, or whose file has no direct descriptor.

**Cost.** That `EIO`, also for zeros that the caller wrote. Each such cycle takes 100 to 200 ms. The longest call in the finder's script took 1.0 s.

**Tests.** `appender_beside_an_idle_descriptor_does_not_wait_for_a_read_after_remote_truncations`,
`appender_of_a_restarted_mount_does_not_wait_for_a_read_needs_linux_6_9`, and
`cached_write_beside_a_direct_descriptor_is_saved_or_refused_after_a_stalled_read` in the kernel model.
