# Appends through the page cache tore

**Found by** an independent test by a model, and by reading. Another mount's append came between the parts of one write.

| Cause | Fix |
|---|---|
| A hidden caller's length is unknown | A part that ends at a page boundary waits for the next. The append ends when another request holds the inode lock, for which a helper queues at once |
| During a restart, a first part was saved alone | It waits, which makes the restart try again later |
| A vector's length was read only if the part ended at a page boundary | It is always read |

The inode lock also ends an append that a bad address has cut short, after at most 100 ms instead of 2 s. A direct read and `copy_file_range` now wait for its parts.

**What remains.** A hidden caller's write tears if the kernel ends a part within a page, after a fault in its buffer. Holding back every part would end that, but each
of its appends would then need a helper, and report `EDQUOT` only at `close`. A writer that gets no CPU for 2 s between two parts also tears.

**Tests.** `split_append_of_a_hidden_caller_is_atomic_*`, `split_append_is_atomic_during_restarts_*`.
