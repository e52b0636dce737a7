# `fstat` gave a wrong size during the commit of an append

**Found by** an independent test of the core, run by a model. Another mount resized a file, and a mount then appended through an open
descriptor. An `fstat` during that commit lacked the append, or had the size from before the truncation, in about half of the tries.
No fault was needed, and 0.3.0 does the same.

**Cause.** A commit fixes the expected end of its appends from the last known size, because a newer inode may or may not include them.
The reported size was the larger of that end and the newer inode's size, which is right only if no other mount has changed the size.

**Fix.** If the data version differs from the one that gave the expected end, a request for attributes waits for that commit.
The first version covered only `stat`. A `read`, which the kernel ends at the size, still missed the append in 651 of 1,029 tries.

**Cost.** Such a `stat` or `read` takes as long as the rest of the commit.

**Tests.** `size_during_the_commit_of_an_append_includes_it_and_the_resize_of_another_mount` gets 5000 instead of 5100 without the fix.
On real mounts with the fix, 0 of 1,660 sizes were wrong after growth, and 0 of 965 after a truncation; 0 of 496 reads were short.
