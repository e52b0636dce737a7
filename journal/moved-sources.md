# A rename with two winners

[helper-threads.md](helper-threads.md) has replaced the proof of a rename, and most uses of `ESTALE`, with an alias.

## Problem

The kernel resolves the source of a rename and then its target. If another mount makes the same rename in between, both names
seem to be links of one inode, and `vfs_rename` returns 0 without a request. Two workers then claim one job, and an exchange is lost.
The simulator had no kernel then; `tests/coherence/renames.rs` now covers it.

Two mounts, each call delayed by 0 to 10 ms, on a machine with a load of about 180. Wrong rounds:

| Calls | Before | After |
|---|---|---|
| `rename(a/N, b/N)` onto an existing file, 8 threads | 15 of 147 | 0 of 181 |
| Onto an existing file in the same directory | 18 of 144 | 0 of 158 |
| A directory within its parent | 29 of 158 | 0 of 173 |
| 4 exchanges of two files | 159 of 439 | 0 of 234 |
| The kernel has cached the source | 5 of 150 | 0 of 750 |

## Options

| Option | Result |
|---|---|
| Answer "absent" if the target is the source of the same call | Built first, for one directory. The kernel repeats a failed revalidation, which then found the file. An exchange needs a target |
| **Answer with what the source's name refers to now** | That is the state before the other mount's call, for a rename and an exchange. It needs proof that both LOOKUPs are of one call |
| **Without that proof, answer `ESTALE`** | It is right for a source and a target, and the repeated call looks up both. It needs the last leased name of each inode |
| `ESTALE` for every recently renamed inode | Not built: each write-then-rename onto one name would repeat |
| A second kernel id for the file | Not built: only directories have aliases, and a file would get two page caches |

## Without `/proc`, and with hard links

The first version acted only if `/proc` showed a rename, knew one name per inode, and forgot names by time. Now:

- The mount records each name under which the kernel can have resolved an inode. It forgets one only after that name's
  directory lock has been free, which an invalidation of an unused name proves.
- If a LOOKUP finds an inode with such a name, the mount reads that name from the shard. Its own cache would not do, since the
  revocation can still be on its way. A name that has moved gives `ESTALE`. `/proc` only exempts other calls than renames.
- The repeated call's directories get no attribute timeout. Two adjacent LOOKUPs without a GETATTR then prove a rename, and only
  that one gets the source's present inode as its target.

In 12 simulated runs of 192 renames for each kind of caller, no round was wrong. Callers with thread ids got no `ESTALE`.
Those outside the PID namespace got it in 12 of 2,304 calls, because their second race has no proof. A hidden caller also pays one
round trip per other cached name when it looks up a hard link.

## Wrong guesses of the first version

At first the cached source still had two winners in 28 of 300 rounds. A repeated call that fails with `ENOENT` sends no request that ends it,
so the loser's next rename counted as a repetition, and got no `ESTALE`. A LOOKUP of another name after an absent one now ends it.

An exchange does not revalidate its target, so either name can be the cached one. In new directories, 8 exchanges still went wrong in 36 of 320 rounds:
an own exchange had moved dentries whose lease had ended, and their inodes' last leased names were outdated. Those now count as unknown, which gave 0 of 196.

With one mount stopped for 6 s of every 7.7 s, exchanges still went wrong in 7 of 649 rounds. The sweep after the pause probably forgot
names that a waiting call had already resolved. A request that waited through a pause or a whole sweep period now treats all locations as
unknown, which gave 0 of 1,317. One pause at a fixed point of a plain rename did not reproduce the fault, so it has no regression test.
