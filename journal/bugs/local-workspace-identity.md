# A local workspace was identified by its path

An independent test, run by a model, removed a running job's workspace and retried under the same name. The first job then published
an empty directory and deleted the retry's workspace. The next job also deleted a workspace that the user had renamed.

The checks only tested that the path exists, and the lock file named only the inode.

The supervisor now keeps the directory open and compares its inode. The lock file also has the name, and a renamed workspace loses it.

Cost: a workspace that release 0.3.0 has left after a power loss has to be removed by hand.

Test: `cleanup_spares_renamed_workspaces_and_successors`.
