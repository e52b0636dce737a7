# A job's end hung up its caller, and its processes outlived a killed supervisor

A model found the first through the flaky test `faults_leave_whole_targets_and_no_workspace`. The job ran in the caller's process group,
with a parent in another group. If the caller's group was orphaned and had a stopped member, the job's exit made the kernel send
`SIGHUP` to all of it. The supervisor now leaves the caller's session once it has forked the job, and the kernel ignores a
parent in another session.

The first fix gave a job without a terminal its own group, and caused two regressions, which an independent test by a model found.
`COMMAND` was a group leader, so `setsid COMMAND` forked, exited with 0 and published the old output. A signal for the caller's group
reached only `COMMAND`, so an interrupted bash job ran on and published.

Independent tests by a model showed the second. After `SIGKILL` of the supervisor, only its direct child died. The caller's process is
now a subreaper too, and kills the rest. If both were killed at once, as by name, the children of `COMMAND` survived. A shell now waits for the
end of a pipe from the supervisor, and then kills each process in the job's mount namespace. That costs one process per job.

| Rejected option | Why |
|---|---|
| A pipe with `F_SETSIG` | It needs the job's own group |
| A PID namespace | Jobs would have equal process ids, which tools use for unique names in shared directories |
| The mount kills the job when its channel closes | A kill by name ends the mount too, and it would send signals with root's rights for any user |

**Open:** a process survives such a kill if it has left the job's mount namespace, or if the shell is killed too.

Such a survivor, or any process with a descriptor of a finished `--local-writes` job, read the next snapshot's bytes once the mount had
updated the view. The mount now counts a view's overlays, and `workspace run` releases one only after inotify has reported its end.

Tests: `command_keeps_its_contract_for_root_and_another_user_needs_root`, `open_directory_of_a_finished_job_shows_no_later_snapshot_needs_root`,
`job_is_a_member_of_the_process_group_of_its_caller`, the three `kill_of_both_processes_ends_…`, and for the open part
`known_issue_daemon_in_its_own_mount_namespace_survives_a_kill_of_both_processes_needs_root`.
