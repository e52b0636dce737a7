# A store to another mount's append is lost after a local truncation

Found by an independent test of the mount, run by a model.
A mount shortens a mapped file and calls `fsync`. Another appends and closes. A store to that record is lost although `msync` returns 0:
in 20 of 20 rounds, and in 0 of 4 with a pause of 1.2 s after the truncation. It is no regression.

**Cause, from the source.** A local truncation does not lower `KernelSize::max_size`, so `can_size_fall` stays true until the next poll,
and the READ does not [raise the size first](store-to-remote-append-was-lost.md).

**Fix.** The READ first waits until a helper has read the kernel's size, which corrects the bound. It does not wait if that size is really
too large, because lowering it can need the READ's page. The script then lost 0 of 20 stores.

| Option | Result |
|---|---|
| Evaluate `can_size_fall` again after `lower_size` | Not built. It covers only short READs, not an append that fills the page |
| Lower the bound at the reply to the truncation | Not built. The caller applies that reply later, and a notification can be running |

**What remains.** The READ waits only 250 ms, formerly 50 ms, for the proof that the caller of a SETATTR has applied its reply.

**Cost.** One more helper for such a READ, and those 250 ms if that caller waits for the READ's page.

**Test.** `store_to_a_remote_append_is_saved_after_a_local_truncation`.

**Later.** [The write-back rule](../write-back-rule.md) replaced the timeout of 250 ms, and lists what remains.
