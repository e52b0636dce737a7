# `npm pack` took different files for hard links

**Found by** an independent test by a model. In a clone, an overlay or a shard from 32 on, 19 of 20 packed files had another file's bytes, and the status was 0.

**Cause.** Node.js holds `st_ino` in a double, and these numbers were above 2^53.

**Fix.** [Each number differs from all others by more than that rounding](../inode-numbers.md#doubles).

**Tests.** `posix::inode_numbers` and `number_prefixes`.
