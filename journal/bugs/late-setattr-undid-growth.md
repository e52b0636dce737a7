# A late reply to `touch`, `chmod` or `truncate` undid a larger size

Found by an independent test of the clients, run by a model. Another mount appended and closed during such a call. With a dirty
mapped page, the records were saved as zeros in 20 of 20 rounds. Without a mapping, a new open still read the short file 7 s later, and
a write after `SEEK_END` overwrote the record.

**Cause.** The caller applies the size in the reply to SETATTR, LINK or CREATE when it next runs, even after a notification has raised it,
and zeroes the last page from there. The mount believed that the kernel had the larger size. Only a helper's SETATTR was guarded.

**Fix.** Such a reply includes the size of each earlier notification. A later notification waits until the caller sleeps, another request
holds the inode lock, or a helper has taken that lock. The finder's scripts then lost nothing.

| Option | Result |
|---|---|
| Raise the size at once, and again later | Only after a wait of 1 s. Until the caller has run, a read can be short and a store to the new bytes can be lost |
| Wait only for `/proc` to show the caller asleep | Not built. It may be hidden, or never sleep |

**What remains.** That timeout. CREATE holds no inode lock, so for an existing file the mount only waits until its caller has run.
A mount without helpers does not wait.

**Cost.** The first growth by another mount after such a call reads `/proc` and can start a helper. It waits up to 1 s for a starved caller,
or during a hidden caller's `SEEK_END`.

**Tests.** `change_of_attributes_keeps_the_appends_of_another_mount`, and `late_reply_to_a_setattr_keeps_the_append_of_another_mount`
in the kernel model.
