# A restart from 0.5.0 changed the inode numbers of 1 in 512 clones

**Found by** an independent test by a model. A running job would take its files for replaced ones.

**Cause.** A prefix of 0.5.0 was recognized by its length, but it is a hash, which can be short.

**Fix.** The table lists the prefixes that this release has reserved, and all others keep the old layout.

**Test.** `short_prefix_of_the_previous_release_keeps_its_numbers`.
