# Bugs of the repeated permission checks and moves

Found by independent tests of two mounts and by checks of the known limits, all run by models. They had one cause: the
mount used `ESTALE` to make the kernel repeat a call, which it does only once, and only for some calls.
[Helper threads](../helper-threads.md) replace that; the entry has the options, costs and wrong guesses.

| Symptom | Test |
|---|---|
| A check used the old mode after another mount's `chmod`, and `write` stalled for 5 s meanwhile | `first_check_uses_the_new_mode_of_a_file_that_is_being_written_needs_root` |
| A copy-up of overlayfs failed with `ESTALE` | `overlayfs_copies_up_a_directory_with_an_acl_and_an_attribute_needs_root` |
| `getcwd` failed after a remote move that closely followed an own change | `working_directory_follows_remote_moves_right_after_own_changes` |
| A hidden caller's racing rename got `ESTALE` | `rename_has_one_winner_and_no_exchange_is_lost` |
| A change waited for `lease_term` with the directory lock | `changed_names_are_invalidated_while_the_directory_stays_locked` |
| A hidden caller's `stat` missed mapped stores after a `chmod` | `permissions_and_blocks_of_a_mapped_file_follow_the_other_mount_needs_root`, in the isolation profiles |

With the processes of release 0.3.0, the test of the copy-up fails with `ESTALE`.
