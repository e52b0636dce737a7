# The report of a loss outlasts its file, and misses new ancestors

**Open. Found by** an independent test by a model. Each case follows a write that was lost in an outage. The causes are from reading.

| Case | Effect | Remedy |
|---|---|---|
| `tree remove` of the file's directory | One `EIO` from the parent's `fsync`, which 0.5.0 did not give | `locate_linked_file` should treat a file below an unlinked ancestor as unlinked |
| Another mount rewrites the file with `O_TRUNC` | The same | Only own truncations call `remove_loss` |
| This mount moves the file's directory | `fsync` and renames of the new ancestors succeed | Reset `Loss::ancestors` after an own rename between directories |

**Test.** None yet.
