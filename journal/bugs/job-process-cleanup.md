# A job's end hung up its caller, and its processes outlived a killed supervisor

A model found the first through the flaky test `faults_leave_whole_targets_and_no_workspace`. The job ran in the caller's process group,
with a parent in another group. If the caller's group was orphaned and had a stopped member, the job's exit made the kernel send
`SIGHUP` to all of it. A job without a terminal now has its own group.

An independent review by a model suspected the second. After `SIGKILL` of the supervisor, only its direct child died. The others kept
using a view that the mount could then update to a later snapshot. The caller's process is now a subreaper too, and kills them.
Nothing can do that if both are killed at once; a PID namespace could, but would change the job's process ids.

Test: `command_keeps_its_contract_for_root_and_another_user_needs_root`.
