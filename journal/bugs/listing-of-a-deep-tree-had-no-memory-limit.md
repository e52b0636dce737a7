# A gateway's listing of a deep tree had no memory limit

Found by an independent test by a model. One listing of 3,000 nested directories took 1.3 GiB.

**Cause.** Each frame of the walk has its whole path, and the walk had no limit of depth. A page of such keys would have had 765 MB too.

**Fix.** A listing omits keys above 4,096 bytes. S3 cannot address a key above 1,024 bytes, and a shorter limit would hide files that a program on a mount reaches by their paths.
An error instead would let any user of a mount fail all listings of a bucket.

**Test.** `listing_omits_keys_above_4096_bytes`.
