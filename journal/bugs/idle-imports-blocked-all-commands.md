# 256 imports that waited for input blocked all commands of a mount

**Found by** an independent test by a model.

**Symptom.** 260 pipelines of `workspace run` and `tree import -` deadlocked, and `restart-mount` hung too.

**Cause.** An import held one of the 256 permits while it waited for a producer that needed one.

**Fix.** A command gives up its permit while it waits for input. A separate pool for imports was rejected: a producer can publish by an import, and a refusal would fail jobs that only had to wait.

**Test.** `imports_that_wait_for_input_block_no_command`.
