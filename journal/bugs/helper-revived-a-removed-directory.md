# A helper revived the name of a removed directory

**Found by** the simulator: `missing_knowledge_of_calls_gives_no_stale_answer` failed at 1 of 40 seed offsets. An earlier, untraced failure of
`kernel_without_expiry_gives_no_stale_answer` had the same requests.

**Symptom.** After another mount had moved, replaced or removed a directory, path walks still found it under its name, without a LOOKUP.
It needs a mount whose helpers walk paths, as in a container, and a thread that is starved before it applies a revalidation of that name.

**Cause.** The mount removes the dentry of such a name, because a late reply cannot affect an unhashed dentry. But it kept its record of the directory's location,
from which it answers a helper's LOOKUP. A directory has one dentry, so `d_splice_alias` hashed the old one again, and the late reply then gave it a timeout.

**Fix.** The mount clears that record when it sends the removal, and when a helper's revalidation removes the dentry.

**Cost.** While the removal waits for the parent's lock, no helper reaches a directory below that name by its path.

**Test.** `late_revalidation_does_not_restore_a_directory_that_a_helper_has_opened`.
