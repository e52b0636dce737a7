# `init` reported success before its files were durable

**Found by** an independent test of power losses, run by a model. Only `cluster.toml.tmp` was left, and a second `init` failed.

**Cause.** No directory was synced after a rename or a create.

**Fix.** `init` syncs the parent of each new directory, and each written configuration or credential file syncs its
directory. That also covers `issue-certificate` and `local.json`.

**Test.** `init_syncs_the_names_of_its_files_and_directories` reads the system calls, since the tests cannot cut a real disk's power.
