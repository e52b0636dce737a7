# A read returned zeros for another mount's append

**Found by** an independent test of the mount, run by a model: 49 of 11,220 reads. Release 0.3.0 has it too.

**Symptom.** During a read, another mount appended a record and closed the file, and the reader's mount then wrote one byte of
that record. The read returned zeros for the bytes before it. The saved file was right.

**Cause.** The read applied the buffered write to a committed size from before the append, and took the gap for a hole.

**Fix.** A read that meets such a gap first revalidates the inode. That also covers a pending `ftruncate` or `fallocate`.
The finder's script then had zeros in 0 of 7,086 reads, and in 21 of 9,470 without the fix.

**Cost.** Without a lease, a read of an uncommitted hole beyond the committed size sends one more query.

**Test.** `buffered_write_does_not_turn_an_earlier_remote_append_into_a_hole`.
