# A pass removed files whose `open` or `utimensat` had succeeded

**Found by** an independent test by a model. Of 2,974 files that a program refreshed during a pass, 27 were gone afterwards.

**Cause.** The caller had the name from a cache, and the shard accepts changes of an unlinked inode. An open sent no request at all.

**Fix.** A pass marks its files before it asks for pins. An open of a marked file pins it first, and both calls fail if it is marked and unlinked.
If the file has another link, a racing `utimensat` of the removed name still succeeds. See [the design decision](../expiry.md#evidence-of-use).

**Test.** `open_or_change_of_times_during_a_pass_fails_or_keeps_the_file`.
