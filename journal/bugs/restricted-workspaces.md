# Documented commands failed on restricted mounts and for ordinary users

Independent tests, run by a model, tried combinations of user and mount that no test visited.

| Symptom | Cause | Fix |
|---|---|---|
| Each published directory left an endless loop of refused requests | The refused image was released, and that was retried until the session's end | A restricted client refuses the image itself, and a final error ends the loop |
| A publication failed beside other jobs | The refusal travelled with their log and became a timeout, so the fallback's text match failed | The same. Callers now decide by a typed `Refusal`, and read text only from mounts before 0.4.0 |
| `SOURCE@NAME` failed with `--squash-root` or `--read-only` alone | The nodes refused `FindSnapshot` for any restricted certificate | They permit it if the scope has the root directory |
| A user could not publish a directory with mode 555 | `rename` to another parent needs write permission on it | The mount renames it for its owner. A `chmod` around the rename would have shown a wrong mode |
| A target of the wrong type failed only after the earlier targets were replaced | Each was checked by its rename | All are checked first |

Several targets still appear one at a time, so an outage between two leaves the earlier ones. The metadata has no transaction over more
than one rename, and undoing one could overwrite another job's result.

Tests: `commands_work_for_each_user_on_each_kind_of_mount_needs_root`, `command_keeps_its_contract_for_root_and_another_user_needs_root`,
`refusal_is_found_by_its_type_and_not_by_its_text`.
