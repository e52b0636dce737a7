# A job's end hung up its caller, and its processes outlived a killed supervisor

A model found the first through the flaky test `faults_leave_whole_targets_and_no_workspace`. The job ran in the caller's process group,
with a parent in another group. If the caller's group was orphaned and had a stopped member, the job's exit made the kernel send
`SIGHUP` to all of it. The supervisor now leaves the caller's session once it has forked the job, and the kernel ignores a
parent in another session.

The first fix gave a job without a terminal its own group, and caused two regressions, which an independent test by a model found.
`COMMAND` was a group leader, so `setsid COMMAND` forked, exited with 0 and published the old output. A signal for the caller's group
reached only `COMMAND`, so an interrupted bash job ran on and published.

Independent tests by a model showed the second. After `SIGKILL` of the supervisor, only its direct child died. The caller's process is
now a subreaper too, and kills the rest. If both are killed at once, the children of `COMMAND` survive, as in 0.3.0. A pipe with
`F_SETSIG` ended them for a while, but it needed the job's own group. A PID namespace would end
those too, but jobs would then have equal process ids, which tools use for unique names in shared directories.

A watchdog was built and reverted: a shell that waited for the end of a pipe from the supervisor, and then killed each process in the job's
mount namespace. An independent test, run by a model, showed that it killed an unrelated process that had used `nsenter --mount`, and missed
a process whose main thread had exited. Waiting for the end of both processes would only make the first rarer, since a namespace does not
identify a job's processes. The mount cannot kill the job either: a kill by name ends it too, and it would send signals with root's rights for any user.

The usual cause is a kill by name, so the supervisor now has the name `job-supervisor`. It also overwrites its arguments, so no pattern for the command line matches both processes.
A kill of both by their ids remains, and a third subreaper would only move that limit. A cgroup would identify the processes, but still needs a survivor to kill them.

Only a PID namespace needs none. Tried as `unshare --pid --fork --kill-child --mount-proc` inside the job, it ended a daemon after the kill of both, for root and for an ordinary user.
But the job's first process then had id 1 and process group 0, and no process outside could use an id that the job had written. So it is left to the user.

Such a survivor, or any process with a descriptor of a finished `--local-writes` job, read the next snapshot's bytes once the mount had
updated the view. The mount now counts a view's overlays, and `workspace run` releases one only after inotify has reported its end.

Tests: `command_keeps_its_contract_for_root_and_another_user_needs_root`, `open_directory_of_a_finished_job_shows_no_later_snapshot_needs_root`,
`killed_supervisor_spares_an_unrelated_process_in_the_namespace_of_its_job_needs_root`,
`job_is_a_member_of_the_process_group_of_its_caller`, `job_ends_after_a_kill_by_the_name_of_the_program`, `job_ends_after_a_kill_by_the_arguments_of_the_command`,
 and for the open part `known_issue_daemon_survives_a_kill_of_both_processes` and
`known_issue_child_of_a_job_survives_a_kill_of_both_processes`.
