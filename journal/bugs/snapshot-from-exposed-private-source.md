# `snapshot create --from` published a private tree to all users

**Found by** an independent test by a model. Both trees were below mode 700, and any user could read the snapshot.

**Cause.** The snapshot had the root of the content below the ancestors of the source. That dropped the source's own mode and the content's ancestors.

**Fix.** The root admits only those whom both directories admit, and the command is refused where one mode cannot express that. The first fix
replaced the rules with those of the source, and its tester found that this published a job of mode 750. The content's ancestors still do not count: the command publishes a private job as the next base.

**Test.** `snapshot_from_another_directory_is_as_private_as_its_source_needs_root`.
