# After an upgrade, an open file kept its size from before a truncation

Found by an independent test of the operator's tools, run by a model. After `restart-mount` from 0.3.0, `SEEK_END` gave the size
from before another mount's truncation. An `msync` of an older mapping failed with `EIO` after any write of another mount.

**Cause.** That release saves neither a bound of the kernel's size nor copies of its pages. A missing bound counted as 0.

**Fix.** The new process treats the size of each open file as unknown, and drops the pages of those that can be mapped writably.

**What remains.** A page that is dirty during that restart still gets `EIO` if another mount has changed the file.

**Test.** None is left. It was deleted with the code for programs before 0.4.0.
