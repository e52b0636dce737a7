# A failure can leave some targets published, or a clone incomplete

**Found by** a model that read the manual. It breaks no promise, so it has no fix and no expected-failure test.

- `--publish` promises that each target is whole, durable and replaced atomically, and that the targets appear in order. It does not promise
  them together. The command exits with 125 after a failure between two. One directory as the target, or a last target that readers wait
  for, makes several outputs appear at once. A transaction over all targets would not help a reader that opens them one after another.
- Only a new `TARGET` of `tree clone` is promised to appear whole. An existing one has `.stripefold-clone` until it is complete, and the command
  fails otherwise. Replacing that directory would lose its quota and cut off the processes and bind mounts that use it.

`faults_leave_whole_targets_and_no_workspace` checks the targets of a publication under faults.
