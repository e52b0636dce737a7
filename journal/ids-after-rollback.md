# Ids after a rollback

## Problem

After all metadata directories were restored from a cold copy, a new session got the log index of a lost one, and so
its stripe ids. Storage nodes took the writes for repetitions, and closed files read back other files' bytes. The
checksums covered only the id, so `fsck` was clean.

## Stripe ids

| Option | Result |
|---|---|
| Random session ids | Not built: the order of session ids tells a dead stripe from one whose session can still open |
| Session ids from the clock | Not built: the shard's clock never goes back, so after one jump ahead it only counts, and repeats after a restore |
| A random first sequence per session | Chosen. It needs no clock and no record. An id grows by about 7 bytes. |

Two sessions with one id and n stripes each collide with a probability of about 2n / 2^55.

## Content

A second pass over the data for a content hash would cost the write path memory bandwidth. The digest is instead the
XXH3 of the checksum table, which is 1% of the data, cut to 32 bits and XORed into each checksum. It is part of the
stripe's description, so a storage node refuses a second content under one id, and does not return the first for it.

## Inode numbers

A mount can outlive a restore and still hold inode numbers. Deriving each number from the time was rejected: the log
entries of format 1 would get other numbers when they are replayed. A separate command at the start of each term
skips to the number of the present time. A clock that is set back to the lost period defeated that, so each
timeline also adds the numbers of 203 days.
