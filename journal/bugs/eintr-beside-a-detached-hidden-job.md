# Unrelated processes get `EINTR` while a hidden job is being killed

This bug is open. It is a regression of the [delay of a hidden job's calls](detached-workspace.md#a-job-outside-the-mounts-pid-namespace); 0.5.0 does not have it.

**Found by** an independent test by a model. The mount was in its own PID namespace, and the base of a running job was renamed or replaced. Until that job had ended, any signal failed
an open or a change anywhere on the mount with `EINTR`: for the job's user, or for all users if the job was root's. `SA_RESTART` did not help, and `SIGSTOP` and `SIGCONT` sufficed without a handler.

The window was 10 to 60 ms after a replacement or a local rename. It was 0.85 to 0.96 s if another mount renamed the base and this one looked up the new name. That raises no inotify event, so the
supervisor notices it only at its check, once per second. Other users waited for 0.86 s behind the kernel's lock of a shared directory, without an error.

**Cause.** `wait_for_hidden_jobs` answers each INTERRUPT with `EINTR`, because the mount cannot tell the supervisor's `SIGKILL` from another signal. The call has had no effect by then.

**Why it stays.** Neither option was built.

| Option | Why not |
|---|---|
| Remove the delay | The job then overwrote the new base in half of the rounds, which is worse than an error |
| After an INTERRUPT, keep waiting for longer than the supervisor's check, and send `EINTR` only if the guard still exists | It is the next thing to try, but there was no time to test it. The killed job keeps its guard alive, so each detachment stalls longer, and the calls of others must be answered after the job's |

**Test.** `known_issue_handled_signal_fails_no_call_beside_a_detached_hidden_job_needs_root`. It stops the supervisor, which keeps the window open.
