# A restricted mount refused a valid file handle

**Found by** an independent test of the clients, run by a model. `open_by_handle_at` gave `ESTALE` for a file in the subtree that
the mount had not looked up.

**Cause.** A file needed a capability from an earlier response, and a handle has none.

**Fix.** Without a capability, a node permits a file that has a name in the subtree now. The leniency for files without a name
still needs the capability. The cost is one more read of the inode before a refusal.

**Left.** An unchanged file of a clone has no stored inode, so its handle still needs an earlier lookup on that mount.

**Test.** `file_in_the_subtree_is_permitted_without_a_lookup`.
