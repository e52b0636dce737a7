# `restart-mount` ended a fence under a running job

**Found by** an independent test of the client, run by a model. A job's rename was lost with the eviction of its mount. A routine
`restart-mount` ended the fence, and the job published its snapshot's old file and exited with 0.

**Cause.** The next process always started without a fence. Only open descriptors kept an error.

**First fix.** The next process stayed fenced while a process held a lock, a `stripefold` command had a channel open, or `/proc` showed a working
directory on the mount. Independent tests, run by models, then found three scripts that the scan missed: one whose main thread had exited, one
in an overlay over the mount, and one that works elsewhere and uses absolute paths. The last holds nothing on the mount, so no scan can find it.

**Fix.** A restart keeps the fence unless the operator passes `--end-fence`, which states that the jobs are stopped. It ends only a fence that had
begun before the command. A held lock, another command's channel or a working directory that the scan finds still keeps the fence, since each disproves that statement.

**Rejected.** Refusing the processes that predate the restart would refuse the operator's shell and each daemon, and still admit the script's next
command, which is a new process. Keeping only the lost names fenced misses a lost lock, which can protect any file.

**Cost.** The procedure of 0.4.0 now fails with a message that names the flag. A routine restart and one that ends a fence had the same command
line, so one of them had to change.

**Tests.** `restart_ends_no_fence_under_a_script_outside_the_mount_needs_linux_6_9`, `restart_ends_no_fence_under_a_running_job_needs_linux_6_9`,
`fence_outlasts_a_restart_while_the_lost_lock_is_held`, `conflicting_change_fences_the_mount_until_a_restart`.
