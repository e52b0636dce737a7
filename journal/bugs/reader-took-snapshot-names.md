# A reader took the owner's snapshot names

**Found by** an independent test by a model. A user who could only read a tree created its next snapshot and schedule. The owner could neither use nor free those names.

**Cause.** A source and a name were unique among all users, although `SOURCE@NAME` ignores the snapshots of other readers.

**Fix.** A name is taken only by the users whom that lookup trusts: root, the caller and the source's owner. A deletion that could select several snapshots is refused, so a mount of 0.5.0
deletes no wrong one. Letting the owner delete a reader's snapshot would have given whoever recreates a removed path the right to delete its only copies.
The failure of a schedule is still listed by its source and name, and so beside each schedule that has those.

**Test.** `reader_takes_no_snapshot_name_of_the_owner_needs_root`.
