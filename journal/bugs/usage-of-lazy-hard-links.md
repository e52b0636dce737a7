# Usage and quotas ignored size changes of hard links in a clone

**Found by** an independent test of clones and snapshots, run by a model. A clone reached 100 MB under a quota of 20 MB,
and one without data showed 10 MB.

**Cause.** A name that is only in the image counts the size that the file had there. The client also charged only one
name, because the file had never been linked or renamed.

**Fix.** Before the first change of such a file, and before its names are counted for a quota, the leader finds its
other names in the image and stores them. The client asks for the names of every file with several links. The first
change then reads the directories below the common ancestor of the names that any hard link leaves, and logs an entry
per name. Attachments from 0.2.0 have no ids for that, and are unchanged.

**Test.** `size_change_of_a_hard_link_in_a_clone_counts_for_its_lazy_names`.
