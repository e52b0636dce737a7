# A squashed root saw into private directories

Found by an independent test of the clients, run by a model. Below another user's directory with mode 700, root could
`stat` a file and list the names of its extended attributes. By the code, the kernel would also have given it a symlink's
target that the owner had read.

LISTXATTR now has the check of the ancestors, and a squashed mount lets the kernel cache no symlink targets, which costs a
request per use. The second takes effect at a new mount, and has no test.

**Open:** `stat`, which the manual allows. The kernel answers it for root from the names that other users have cached.
Refusing it needs a request per path component in private directories, and would fail root's bind mounts of such paths. A check in LOOKUP alone was
tried. It refused root on a cold mount, and so made the expected failure pass, but root's `stat` succeeded once the owner had used the path.
An answer that depends on the cache is worse than the documented one, so it was not kept.

Test: `a_squashed_certificate_lacks_the_rights_of_root`.
