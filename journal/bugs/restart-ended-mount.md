# `restart-mount` ended the mount

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** The new process exited after both checks had passed, and open files got `ENOTCONN`: when the machine had
lost the address of `--metrics-listen`, and when the new binary crashed at its start.

**Cause.** The check leaves out the metrics address, which the running process has, and the previous binary repeated the
failed bind. After a crash, no process serves the FUSE descriptor.

**Fix.** A resumed mount only warns if it cannot serve metrics. The crash is still open. A child process with the
previous binary was built, which kept the descriptors until the new process was about to use the state. It did not take
over: the connection was aborted, by reading through the watchdog that does so when the mount's process dies. The two
would have to cooperate, and systemd would end the child with its unit. The child also cannot tell a crash from an operator's SIGKILL,
after which it would keep serving as a process that nothing supervises.

**Test.** `restart_continues_without_metrics_if_their_address_cannot_be_bound` and
`known_issue_previous_binary_keeps_serving_if_the_installed_one_crashes_after_its_check` with real processes.
