# `open` got `ESTALE` beside moves of directories

**Found by** an independent test by a model, in about 1 of 1,500 opens on mounts that also moved directories themselves.

**Cause.** The kernel repeats a call once after a failed move of a dentry. The mount noticed that failure only in a LOOKUP of the same directory.
The repeated walk could meet another moved directory first, such as an ancestor, and the mount let the kernel try that move too.
A thread also forgot its failed attempt when another thread's attempt had succeeded.

**Fix.** Any unconfirmed attempt of a thread counts as its repetition, and only its own success ends that. The next moved directory gets an alias.

**Test.** `path_walks_outlast_moves_of_their_directories_by_all_mounts`. Without the fix, each of 38 seeds had 14 to 115 failures in 30 s.
