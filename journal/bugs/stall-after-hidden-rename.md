# A change waited for name timeouts after a rename without a thread id

Found by a model's runs of `hidden_callers_wait_for_no_timeout` with more seeds: 3 of 60 with mixed callers had a call of
0.55 to 0.58 s, so any change of timing could have failed the test.

A rename moves a dentry with its timeout. Without a thread id nothing shows when that has happened, so no helper could
invalidate the target, and the next holder of the lock waited for the timeout.

A directory now caches no names for 30 s after such a rename. That costs the visible callers there a LOOKUP per use.
It left 2 of 100 seeds; both were traced to such a rename among names that were still cached. For that case a helper now
revalidates the target with the moved inode, which succeeds only once the kernel has applied the rename.
Then no call in 100 seeds took over 0.26 s.

Test: `hidden_callers_wait_for_no_timeout`.
