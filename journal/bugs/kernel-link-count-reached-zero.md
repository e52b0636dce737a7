# `link` failed with `ENOENT` for a file that had a name

**Found by** an independent test of the mount, run by a model: 136 of 1,086 calls in a loop of `link` and `unlink`, while other
processes appended and called `stat`. Release 0.3.0 has it too.

**Cause.** After an `unlink`, or a `rename` over a name, the kernel decrements its own link count, and at 0 it refuses `link`.
A concurrent reply had already given it the new count. The same happened without concurrency if the kernel had ignored the reply
with another mount's new link. After `rmdir`, 0 is right.

**Fix.** The mount keeps a lower bound of the kernel's count. If that would reach 0, a helper
[raises the count](../../docs/design/kernel-coherence.md#link-counts) before the removal is answered, and the kernel ignores other
replies until its decrement. The finder's script then failed in 0 of 1,967 calls, and in 279 of 3,569 without the fix.

**Failed attempt.** The helper first fetched the attributes. Beside another mount's appends, the notification of each new size
overtook its reply, and one `unlink` took 931 ms. With the open file's attributes, the longest in such loads took 223 ms.

**Cost.** Only for a file that keeps a name: at most 1 s for the helper, and uncached attributes for at most 1 s more.
Each removal of a link that another mount made runs a helper. On a loaded machine, the finder's 500 such calls took 1.8 s instead of 0.5 s.
The helper also causes `IN_OPEN` and `IN_CLOSE_NOWRITE` events on the mount's root.

**Regression of the fix,** found by a second such test. A mount that has left its first mountpoint has no helpers, so for that second the
kernel also ignored another mount's `chmod` (8 of 8 checks). Now a reply with permissions that no helper can apply ends the wait.
`SEEK_END` on such a mount can still miss another mount's truncation during that second.

**Remainder**, known only by reading: the count can still reach 0 until the next `stat` if no helper can run, or if the
removal's thread gets no CPU for 1 s after the reply.

**Tests.** `moved_mount_applies_a_remote_chmod_after_the_removal_of_a_second_name_needs_root`,
`link_succeeds_after_the_removal_of_a_second_name_during_stat` and
`link_succeeds_after_the_removal_of_a_link_of_another_mount`.
