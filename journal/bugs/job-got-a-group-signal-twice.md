# A job got a signal for its process group twice

**Found by** an independent test by a model.

**Symptom.** A `SIGTERM` to the group reached the job directly and again through `workspace run`, and ended its cleanup.

**Cause.** A process cannot tell a signal for its group from one for itself. Only the terminal's signals were recognized.

**Fix.** A helper process beside the job blocks those signals. The supervisor forwards one only if the helper lacks it or the job has left the group. The caller's process relays
signals through a pipe, so that none merges with a signal for the supervisor, as from `pkill`.

**Test.** `job_gets_each_signal_once`.
