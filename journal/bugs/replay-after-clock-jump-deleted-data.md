# After a clock jump, a replay deleted another mount's saved data

**Found by** an independent test by a model. The clocks of all metadata nodes were an hour ahead, and were corrected. An owner then logged a
`chmod` and an `unlink`, and was paused. Another mount appended to the file. The replay removed it, and no mount got an error.

**Cause.** The precondition of the `unlink` was the ctime that the owner had predicted for the `chmod`. The shard had stored an earlier one,
and took only a *later* ctime for a conflict.

**Fix.** Any other ctime is a conflict, so the order of times decides nothing. A wrong prediction now fences the owner needlessly. That
lasts only for the seconds in which the mount has not yet [followed the correction](clock-jump-froze-times.md).

The inode's version was rejected as the precondition: packing raises it, and the client cannot predict that of a logged change.

**Test.** `replayed_unlink_keeps_a_commit_of_another_mount_after_a_clock_jump`.
