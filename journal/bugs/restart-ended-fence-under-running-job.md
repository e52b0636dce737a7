# `restart-mount` ended a fence under a running job

**Found by** an independent test of the client, run by a model. A job's rename was lost with the eviction of its mount. A routine
`restart-mount` ended the fence, and the job published its snapshot's old file and exited with 0.

**Cause.** The next process always started without a fence. Only open descriptors kept an error.

**Fix.** The next process stays fenced while a process holds a lock, or a `stripefold` command such as `workspace run` has a channel
open. The restart then reports that. Refusing it in the old process would miss a fence that begins during the restart. A flag for
ending a fence would break the documented procedure.

A plain script holds nothing between its commands but its working directory. So the fence also stays while any process has that on the
mount, which would make `umount` fail too. The message lists those processes. The cost is that the operator's own shell must leave the mount.
The scan reads each thread's working directory: an independent test, run by a model, showed that it missed a process whose main thread had exited.

**Open:** a script whose working directory is elsewhere, or that `/proc` hides from the mount. It would outlast a remount too, so the operator
has to stop it. The same test showed this for a working directory in an overlay over the mount, which has its own device number.
A process of 0.3.0 does not pass its fence on. Refusing the processes that predate the restart would refuse the operator's shell and each daemon, and still admit the
script's next command, which is a new process.

**Tests.** `restart_ends_no_fence_under_a_running_job_needs_linux_6_9`, `fence_outlasts_a_restart_while_the_lost_lock_is_held`,
`restart_ends_no_fence_under_a_plain_script_needs_linux_6_9`,
`restart_ends_no_fence_under_a_process_whose_main_thread_has_exited_needs_linux_6_9`, and for the open part
`known_issue_restart_ends_no_fence_under_a_script_in_an_overlay_needs_root_needs_linux_6_9` and
`known_issue_restart_ends_no_fence_under_a_script_outside_the_mount_needs_linux_6_9`.
