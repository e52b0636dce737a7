# `statfs` overstated the space of unequal disks

Found by an independent test of the storage tier, run by a model. With three large and three small nodes it reported 373 MiB, and `ENOSPC` came at 258 MiB. The sum counted all bytes that three copies can fill,
and then converted them at 4+2.

It now fills the failure domains with the widest stripes first, and counts the rest at each smaller k. `status` and `fallocate` use the same sum.

Test: `usable_bytes_count_narrow_stripes_at_their_own_overhead`. With the earlier sum, it gets 640 bytes instead of 448.
