# 2,000 writers of one file stalled its shard

Found by an independent test by a model. Each of 2,000 mounts opened one file with `O_RDWR`, wrote its own 47,001 bytes and closed it. That took 17 s, and the leader's replicas fell behind.

**Cause.** Such an `open` fetches the file's last extents, and a page of extents held up to 1 MiB of staged data. In the simulator those replies filled the leader's link until it lost its
leadership. That cause was not confirmed on real machines.

**Fix.** Beyond 16 MiB per second, a node ends each page after 32 KiB of staged data. See [the measurements](../simultaneous-mounts.md).

**Cost.** During such a load, reading a staged file takes more requests, and an `open` can keep fewer extents of the version that another mount later truncates.

**Test.** `many_readers_of_staged_extents_get_short_pages_and_all_bytes`.
