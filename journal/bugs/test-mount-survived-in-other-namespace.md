# A test's mount survived in another mount namespace

`rotating_the_authority_under_load_causes_no_error` failed in 1 of 28 runs, because the process of its extra mount had not exited 120 s
after the unmount. The first guess was a shutdown that retries with a refused certificate, but each of its steps has a deadline.

A mount namespace that any process creates copies all mounts, and with private propagation an unmount does not reach the copy. The
kernel then keeps the FUSE connection, as for any file system. Fault tests of several minutes ran in such namespaces beside that series.
With `unshare -m sleep 40` after the mount, the process stayed after `fusermount3 -uz`, and exited when the mountpoint was removed. Without
it, the process exited at once. The failed run itself left no evidence, so this is its likely cause and not a proven one.

The tests' helper now removes the mountpoint after the unmount, which detaches the copies. It still requires the process to exit.
