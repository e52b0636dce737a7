# Changes that carry what was checked

**Problem.** A mount or a gateway checked an inode, and the shard applied the change later without a condition.

- A former owner's `chmod` or change of an ACL committed after another mount's `chown`, and after the new owner's `chmod`.
- A `chmod` of a file with unsaved writes returned at once and committed with the data, so it replaced a later one.
- An upload with `If-Match` replaced a file that a mount had just written, and any upload could undo a `chmod 600`.

## Permissions

| Option | Result |
|---|---|
| Keep deferring the `chmod`, and drop it if the owners or the mode have changed | Wrong. A `chmod 600` is lost to a later `chgrp`, and a later `chmod` to the mode that the shard has is not noticed |
| Keep deferring it, with a version of the permissions in each inode | A new field in each inode, and another mount's `chmod g+w` still starts from the old mode |
| Commit the data, and then the change | Right, but each file of `cp -p` and `tar` takes a second commit. That is why an [earlier fix](bugs/failed-commit-reapplied-old-chmod.md) rejected it |
| The call commits the data and the change in one entry, with the checked owners | Chosen. The `close` that follows has nothing to commit, so the number of commits stays |

If the shard finds other owners, it refuses the whole commit. The client stores the data again and commits it alone. The change is then sent
by itself, so its result is always that of one log entry. The mount repeats the owner check with the new owners. This replaced the
requeued permissions of failed commits, and both rules for setid bits.

**Cost.** A program that changes both the owner and the mode before `close`, as `tar` does as root, needs two commits outside an owned
tree. In a storage outage, the `chmod` of unsaved data [can fail](bugs/chmod-failed-with-unsaved-data.md) with that data, and only a second one succeeds.
Sending the change alone after that failure took 20.8 s on an isolated mount, which exceeds `request_timeout`.

**Unchanged.** `utimensat` still joins unsaved data without a condition, since the mtime of an open file follows close-to-open.
A hidden caller still gets `ESTALE` once after a remote `chown`, because the mount cannot repeat the check without its capabilities.

## Renames

The name and the inode of a target can be in different shards. `ReplaceUnchanged` locks both names, and then compares the mode and
`data_version` in the inode's shard. Reads of the names wait, so the rename takes effect at that comparison.

| Option | Result |
|---|---|
| Compare `version` | Packing raises it without a change of the file |
| Compare `data_version` for every upload | An upload without conditions would never replace a busy log. It compares only the mode |
| Exchange the names, compare, and exchange them back | Readers would see an upload that then fails |

It also replaced the exchange and the removal that made `If-Match` fail for a deleted target, which saves one mutation.
