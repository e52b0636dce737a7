# How the known losses of 0.4.0 ended

Each loss or wrong answer in the README of 0.4.0 had to end in one of four ways: the **right** result, a reported **error** with nothing saved lost, the same race
on **ext4**, or a **proof** from the kernel's source that a FUSE server can neither prevent nor refuse it. Rows are counted from the top of that table.
Parts that ended otherwise are **open**, and are in the [known issues](../docs/known-issues.md).

| Row | Trigger | End | Evidence |
|---|---|---|---|
| 1 | A page fault beside a local extension or overwrite, after a remote append | Right, or an error for the store | `…_beside_a_page_fault_keeps_a_remote_append`; [the rule](write-back-rule.md) |
| 2 | A record vanishes from a leader's memory | Error for keys, filters, indexes and blocks: the node exits. **Open** for pointers, lengths and decoded tables | `leader_with_a_damaged_key_…`; [report](bugs/leader-replicated-damaged-record.md) |
| 4 | A direct read fills a mapping whose pages are dropped | Proof | [`invalidate_inode_pages2` ignores pinned pages](write-back-rule.md#what-remains) |
| 5 | A store to a remote append beside a local extension | Right, or an error for the store | `write_that_waits_for_the_page_of_a_store_…` |
| 6 | A mapping up to the size that `fstat` shows | Right | `mapping_reaches_the_size_…`, `store_below_the_size_that_fstat_shows_…` |
| 7 | A restricted mount maps an unlinked file | Right | `store_is_saved_in_an_unlinked_file_…` |
| 8 | `RWF_APPEND` of a hidden caller | Proof | [`fuse_write_flags`](fuse-limits.md) |
| 9 | A cached append is read at a wrong offset | Right, with [one exception](write-back-rule.md#timeouts-and-proc) that is known only by reading | `read_returns_a_cached_append_only_at_its_offset` |
| 11 | Stores after the last `close` meet a quota or an outage | Right: they are delayed | `stores_after_the_last_close_…`; [design](stores-after-close.md) |
| 12 | A job's path is replaced | ext4 on a local disk, where no mount takes part. Proof for a hidden job, whose requests equal those of other processes | [Report](bugs/detached-workspace.md) |
| 13 | A former owner keeps its rights | Right, or `ESTALE` without an effect | `former_owner_loses_its_rights_…`; [design](names-and-owners.md) |
| 15 | A tree's owner is silent beyond `session_timeout` | ext4: the owner counts as crashed, and its unsaved changes end as after a power failure. Error: it is fenced | `former_owner_replays_more_entries_…`; [report](bugs/silent-mount-hid-completed-changes.md) |
| 16 | `restart-mount` ends a fence under a script | Error: the fence stays without `--end-fence` | `restart_ends_no_fence_under_…` |
| 17 | Two mounts write the same bytes of a mapped page; an evicted copy | Error beside a `write`, and for the copy. ext4 for [two mappings](write-back-rule.md#two-mappings) | `store_to_a_rewritten_byte_is_refused_…`, `racing_records_of_two_mappings_…` |
| 18 | A file grows during a hidden or starved `read` | Right for a visible caller. ext4 and proof for a hidden one | [Report](bugs/cached-read-returns-padding.md) |
| 19 | A remote truncation and append during a `read` | ext4, with 2 wrong reads in 6.6 million | [Report](bugs/read-during-remote-truncation-returns-zeros.md) |
| 20 | Seed 466 | Right in 192 timings of its scenario. The cause was never traced | `slow_read_restores_no_bytes_…`; [report](bugs/untraced-seeds.md) |
| 21 | A read after a pause with a lock | Error: the mount is fenced first | `read_after_a_pause_shows_no_write_…` |
| 22 | A starved `chmod` restores the old size | Right. A hidden `read` can be short, [by proof](write-back-rule.md#what-remains) | `late_reply_to_a_setattr_…`, `read_beside_utimensat_…` |
| 23 | A read mixes the versions around a truncation | Right beside an append. Otherwise right, or an error | `read_that_blocks_…` |
| 25 | Half of a rename | Right | `target_is_visible_after_…`, `source_is_absent_once_…` |
| 27 | A moved directory appears empty; a move into a former child | Right, or `ESTALE` without an effect; an error without an effect | `moved_directory_outlasts_…`; [design](names-and-owners.md) |
| 34 | `--squash-root` | Error for `exec`. For `stat`, proof that only refusing cached names to all users prevents it, which is not done | [Reasons](names-and-owners.md#not-changed) |

## The black-box checker

Each of its 14 tests ran for 60 s on two mounts, three to seven at a time, in a release build with the data in tmpfs. The machine's load average was above 100.
`splice` returns stale bytes in each setting, as the manual allows, and is left out here.

| Setting | Checks | Wrong | Refused in `same_bytes`, `store_beside_extension` | In the other tests |
|---|---|---|---|---|
| 8 reserved cores | 767,477 | 0 | 1,939 of 1,939; 332 of 386 | 0 |
| 4 shared cores | 337,981 | 0 | 520 of 520; 203 of 231 | 1, in `random_race_two_mounts` |
| The constants of the adapter, the coherence crate and the client divided by 100 | 433,803 | 0 | 284 of 284; 173 of 220 | 0 |

Earlier runs found [a wrong size](bugs/late-observation-restored-a-size.md) and a [false error](write-back-rule.md#what-failed), which are fixed. With the divided constants,
`random_model_two_mounts` also had one refusal in 2,736 rounds that the mount did not log. It was not traced. A store beyond the kernel's size within a second of another mount's
extension gives such a `SIGBUS`.

## The scripts of the earlier bugs

Of 106 scripts, 96 give the right result. Five fail with 0.4.0 too, and three need the binary of 0.2.0. Two no longer reach their check, and give the right result once they
allow for that: a store under a lost lock now gets `SIGBUS`, since the mount is fenced, and a leader with damaged memory now exits and has to be restarted.
