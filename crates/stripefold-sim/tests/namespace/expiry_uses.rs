//! A pass keeps each file that was read, has arrived or is being opened, and evicts only the excess.

use std::collections::BTreeSet;

use stripefold_client::OpenOptions;
use stripefold_protocol::metadata::{
    AttributeChanges, LOST_READ_EVICTION_DELAY, ListSuspendedPolicies, PolicyRule, RenameMode,
    TimeChange,
};
use stripefold_protocol::{Errno, NodeKind, Scope, Timestamp};

use crate::expiry::{RULES, USER, YEAR_MILLISECONDS, create_old_files, list_files, set_mtime};
use crate::images::{RETENTION, attach_clone, create_model, run_image_scenario};
use crate::*;

const AGE: Duration = Duration::from_secs(60);
const FILE_BYTES: u64 = 1000;

async fn run_pass(mount: &SimulatedMount, root: InodeId, rule: PolicyRule) -> BTreeSet<InodeId> {
    let trees = mount.client.get_trees();
    trees.change_policy(root, USER, &[rule]).await.unwrap();
    trees.run_policy(root, None, |_| {}).await.unwrap();
    list_files(mount, root).await
}

async fn find_suspension_reason(scenario: &Scenario, root: InodeId) -> Option<String> {
    let request = ListSuspendedPolicies { shard: root.get_shard() };
    let mut reasons = scenario.cluster.call_leader(request.shard, &request).await.unwrap();
    reasons.pop().map(|(_, reason)| reason)
}

async fn write_file(mount: &SimulatedMount, directory: InodeId, name: &str) -> InodeId {
    mount.write_file(&create_location(directory, name), &[1; FILE_BYTES as usize]).await.unwrap()
}

/// Returns a directory, and one of its two files, which are unused for longer than `AGE`.
async fn create_unused_files(scenario: &Scenario) -> (InodeId, InodeId) {
    let root = scenario.a.make_directory(ROOT, "cache").await.unwrap();
    write_file(&scenario.a, root, "unused").await;
    let file = write_file(&scenario.a, root, "used").await;
    scenario.sleep(2 * AGE).await;
    (root, file)
}

#[test]
fn read_that_keeps_the_atime_counts_as_a_use() {
    for is_read_only in [false, true] {
        run_default_scenario(async |scenario @ Scenario { a, cluster, .. }| {
            let (root, file) = create_unused_files(scenario).await;
            let (machine, scope) = (cluster.add_machine("reader"), Scope::UNRESTRICTED);
            let scope = Scope { is_read_only, ..scope };
            let reader = cluster.start_restricted_mount(&machine, scope).await.unwrap();
            let atime = a.get_attributes(file).await.unwrap().atime;
            reader.lookup(&create_location(root, "used")).await.unwrap();
            reader.open_file(file, OpenOptions::default()).await.unwrap().close().await.unwrap();
            assert_eq!(run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await, [file].into());
            assert_eq!(a.client.probe_inode(file).await.unwrap().atime, atime);
        });
    }
}

#[test]
fn file_is_in_use_until_its_reader_closes_it_or_dies() {
    for has_crash in [false, true] {
        let configure = |settings: &mut Settings| {
            // A file is pinned once it has been open for half of this.
            settings.garbage_retention = if has_crash { AGE } else { 100 * AGE }
        };
        run_scenario(1, configure, async |scenario @ Scenario { a, b, .. }| {
            let (root, file) = create_unused_files(scenario).await;
            let reader = b.open_file(file, OpenOptions::default()).await.unwrap();
            b.client.record_access(reader.handle).unwrap();
            scenario.sleep(3 * LEASE_TERM).await;
            set_mtime(a, file, TimeChange::Now).await.unwrap();
            scenario.sleep(LEASE_TERM).await;
            write_file(a, root, "newer").await;
            scenario.sleep(2 * AGE).await;
            b.read_to_end(&reader).await.unwrap();
            let rule = if has_crash {
                b.machine.cut_power();
                assert!(run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await.contains(&file));
                a.client.get_trees().change_policy(root, USER, &[]).await.unwrap();
                scenario.sleep(LOST_READ_EVICTION_DELAY).await;
                // The crash delays the removal of all files by their age, but keeps their order.
                PolicyRule::MaxBytes(FILE_BYTES)
            } else {
                reader.close().await.unwrap();
                PolicyRule::ExpireUnused(AGE)
            };
            assert_eq!(run_pass(a, root, rule).await, [file].into());
        });
    }
}

#[test]
fn read_on_full_metadata_disks_counts_as_a_use() {
    run_default_scenario(async |scenario @ Scenario { a, b, cluster }| {
        let (root, file) = create_unused_files(scenario).await;
        let set_capacity = async |capacity| {
            for node in cluster.get_nodes(NodeKind::Metadata) {
                node.machine.get_disk().set_capacity(capacity);
            }
            scenario.sleep(3 * LEASE_TERM).await;
        };
        // The reserve of the Raft log exceeds this capacity.
        set_capacity(256 << 20).await;
        assert_eq!(a.make_directory(ROOT, "new").await, Err(Errno::NoSpace.into()));
        b.read_file(file).await.unwrap();
        scenario.sleep(3 * LEASE_TERM).await;
        set_capacity(1 << 40).await;
        assert_eq!(run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await, [file].into());
    });
}

#[test]
fn first_read_of_a_clone_counts_as_a_use_at_once() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let model = create_model(&[("/unused", 1), ("/used", 2)], 100);
        let root =
            attach_clone(a, "clone", &model.write_image(&writer, 1 << 20).await.unwrap()).await;
        scenario.sleep(2 * AGE).await;
        let file = b.lookup(&create_location(root, "used")).await.unwrap().unwrap();
        assert!(b.get_attributes(file).await.unwrap().is_unstored());
        b.read_file(file).await.unwrap();
        assert_eq!(run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await, [file].into());
    });
}

#[test]
fn files_of_a_new_clone_count_as_unused_from_its_creation_after_its_root_is_purged() {
    run_image_scenario(async |scenario @ Scenario { a, .. }| {
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let model = create_model(&[("/objects/file", 1)], 100);
        let tree = model.write_image(&writer, 1 << 20).await.unwrap();
        scenario.sleep(2 * AGE).await;
        let source = create_location(attach_clone(a, "clone", &tree).await, "objects");
        // The move of the policy's own directory is no arrival.
        let target = create_location(ROOT, "cache");
        a.rename(&source, &target, RenameMode::Replace).await.unwrap();
        a.remove_directory(&create_location(ROOT, "clone")).await.unwrap();
        scenario.sleep(10 * RETENTION).await;
        let root = a.lookup(&target).await.unwrap().unwrap();
        assert_eq!(run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await.len(), 1);
        scenario.sleep(AGE).await;
        assert_eq!(run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await.len(), 0);
    });
}

#[test]
fn read_just_before_the_death_of_its_mount_counts_as_a_use() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (root, file) = create_unused_files(scenario).await;
        b.read_file(file).await.unwrap();
        b.machine.cut_power();
        let files = run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await;
        assert!(files.contains(&file), "the file that was read is removed");
        let reason = find_suspension_reason(scenario, root).await.unwrap();
        assert!(reason.contains("without reporting its last reads"), "{reason}");
        scenario.sleep(2 * AGE).await;
        assert_eq!(list_files(a, root).await, [].into());
    });
}

#[test]
fn size_limit_keeps_a_file_that_was_read_just_before_the_death_of_its_mount() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (root, file) = create_unused_files(scenario).await;
        write_file(a, root, "newer").await;
        scenario.sleep(AGE).await;
        b.read_file(file).await.unwrap();
        b.machine.cut_power();
        let files = run_pass(a, root, PolicyRule::MaxBytes(FILE_BYTES)).await;
        assert!(files.contains(&file), "the file that was read is evicted");
    });
}

#[test]
fn repeated_deaths_of_mounts_only_delay_expiry_and_hide_no_read_of_a_delayed_file() {
    run_default_scenario(async |scenario @ Scenario { a, cluster, .. }| {
        let (root, file) = create_unused_files(scenario).await;
        let rules = [PolicyRule::ExpireUnused(2 * AGE)];
        for index in 0..24 {
            let reader = cluster.add_mount(&format!("reader-{index}")).await;
            reader.lookup(&create_location(root, "used")).await.unwrap();
            if index % 4 == 0 {
                reader.read_file(file).await.unwrap();
            }
            reader.machine.cut_power();
            if index == 0 {
                a.client.get_trees().change_policy(root, USER, &rules).await.unwrap();
            }
            scenario.sleep(AGE / 3).await;
        }
        assert_eq!(list_files(a, root).await, [file].into());
    });
}

#[test]
fn size_limit_holds_while_lost_reads_delay_an_age() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let ((root, file), age) =
            (create_unused_files(scenario).await, 2 * LOST_READ_EVICTION_DELAY);
        scenario.sleep(age).await;
        b.read_file(file).await.unwrap();
        b.machine.cut_power();
        let trees = a.client.get_trees();
        let rules = [PolicyRule::ExpireUnused(age), PolicyRule::MaxBytes(FILE_BYTES)];
        trees.change_policy(root, USER, &rules).await.unwrap();
        trees.run_policy(root, None, |_| {}).await.unwrap();
        assert_eq!(list_files(a, root).await.len(), 2);
        let reason = find_suspension_reason(scenario, root).await.unwrap();
        assert!(reason.contains("--max-bytes keeps some files for 10 minutes"), "{reason}");
        scenario.sleep(LOST_READ_EVICTION_DELAY + AGE).await;
        assert_eq!(list_files(a, root).await.len(), 1);
        let reason = find_suspension_reason(scenario, root).await.unwrap();
        assert!(reason.starts_with("--expire-unused keeps") && !reason.contains("--max-bytes"));
    });
}

#[test]
#[should_panic(expected = "the tree exceeds its limit")]
fn known_issue_size_limit_holds_just_after_the_death_of_a_mount() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (root, file) = create_unused_files(scenario).await;
        b.read_file(file).await.unwrap();
        b.machine.cut_power();
        let trees = a.client.get_trees();
        let rules = [PolicyRule::ExpireUnused(AGE), PolicyRule::MaxBytes(FILE_BYTES)];
        trees.change_policy(root, USER, &rules).await.unwrap();
        trees.run_policy(root, None, |_| {}).await.unwrap();
        assert_eq!(list_files(a, root).await.len(), 1, "the tree exceeds its limit");
    });
}

#[test]
fn repeated_deaths_of_mounts_only_delay_the_size_limit_and_a_repeated_read_counts() {
    run_default_scenario(async |scenario @ Scenario { a, b, cluster }| {
        let (root, file) = create_unused_files(scenario).await;
        write_file(a, root, "newer").await;
        scenario.sleep(AGE).await;
        let rules = [PolicyRule::MaxBytes(FILE_BYTES)];
        for index in 0..6 {
            let reader = cluster.add_mount(&format!("reader-{index}")).await;
            // The lease proves that it has a session.
            scenario.warm_name(&reader.client, &create_location(root, "used")).await;
            reader.machine.cut_power();
            if index == 0 {
                a.client.get_trees().change_policy(root, USER, &rules).await.unwrap();
            } else if index == 1 {
                assert_eq!(list_files(a, root).await.len(), 3);
                b.read_file(file).await.unwrap();
            }
            scenario.sleep(LOST_READ_EVICTION_DELAY / 3).await;
        }
        assert_eq!(list_files(a, root).await, [file].into());
        assert_eq!(find_suspension_reason(scenario, root).await, None);
    });
}

#[test]
#[should_panic(expected = "the file that was read is evicted")]
fn known_issue_size_limit_ranks_a_file_by_a_lost_read_after_the_delay() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (root, file) = create_unused_files(scenario).await;
        write_file(a, root, "newer").await;
        scenario.sleep(AGE).await;
        b.read_file(file).await.unwrap();
        b.machine.cut_power();
        scenario.sleep(LOST_READ_EVICTION_DELAY + 2 * AGE).await;
        let files = run_pass(a, root, PolicyRule::MaxBytes(FILE_BYTES)).await;
        assert!(files.contains(&file), "the file that was read is evicted");
    });
}

#[test]
fn read_counts_although_its_mount_stops_in_an_outage() {
    run_default_scenario(async |scenario @ Scenario { a, b, cluster }| {
        let (root, file) = create_unused_files(scenario).await;
        b.read_file(file).await.unwrap();
        let nodes = cluster.get_nodes(NodeKind::Metadata);
        nodes.iter().for_each(|node| node.machine.pause());
        let end_outage = async {
            scenario.sleep(Duration::from_secs(3)).await;
            // A resumed node would still receive the accesses.
            nodes.iter().for_each(|node| node.start());
        };
        futures::join!(b.client.shut_down(), end_outage).0.unwrap();
        assert!(run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await.contains(&file));
    });
}

#[test]
fn next_process_of_a_mount_reports_the_reads_of_the_previous_one() {
    run_default_scenario(async |scenario @ Scenario { a, b, cluster }| {
        let (root, file) = create_unused_files(scenario).await;
        b.read_file(file).await.unwrap();
        let state = b.client.save_state(false);
        let successor = cluster.start_mount(&b.machine).await.unwrap();
        successor.client.restore_state(state);
        assert_eq!(run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await, [file].into());
    });
}

#[test]
fn arrival_in_the_tree_counts_as_a_use_and_the_expiry_of_another_link_does_not() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let root = a.make_directory(ROOT, "cache").await.unwrap();
        let outside = b.make_directory(ROOT, "outside").await.unwrap();
        let directory = b.make_directory(outside, "directory").await.unwrap();
        let inner = b.make_directory(directory, "inner").await.unwrap();
        let mut expected = BTreeSet::from([write_file(b, inner, "file").await]);
        let linked_file = write_file(b, outside, "linked").await;
        expected.extend([linked_file, write_file(b, outside, "moved").await]);
        let unused_file = write_file(a, root, "unused").await;
        for index in 0..3 {
            a.link(unused_file, &create_location(root, index.to_string())).await.unwrap();
        }
        scenario.sleep(2 * AGE).await;

        for name in ["directory", "moved"] {
            let [source, target] = [outside, root].map(|parent| create_location(parent, name));
            b.rename(&source, &target, RenameMode::Replace).await.unwrap();
        }
        b.link(linked_file, &create_location(root, "linked")).await.unwrap();
        let (copy, time) = (write_file(b, root, "copy").await, Some(TimeChange::At(Timestamp(0))));
        let changes = AttributeChanges { atime: time, mtime: time, ..Default::default() };
        b.client.set_attributes(copy, None, changes).await.unwrap();
        b.client.sync_all().await.unwrap();
        expected.insert(copy);
        assert_eq!(run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await, expected);
        scenario.sleep(AGE).await;
        assert_eq!(run_pass(a, root, PolicyRule::ExpireUnused(AGE)).await, [].into());
    });
}

#[test]
fn open_or_change_of_times_during_a_pass_fails_or_keeps_the_file() {
    let (mut kept_count, mut missed_count) = (0, 0);
    for seed in 0..4 {
        run_scenario(
            seed,
            |_| {},
            async |scenario @ Scenario { a, b, cluster }| {
                let root = a.make_directory(ROOT, "cache").await.unwrap();
                let files = create_old_files(a, root, "file", 200).await;
                for node in cluster.get_nodes(NodeKind::Metadata) {
                    let latency = Duration::from_millis(5)..=Duration::from_millis(40);
                    node.machine.get_disk().set_sync_latency(latency);
                }
                a.client.get_trees().change_policy(root, USER, RULES).await.unwrap();
                // Each caller has resolved its name before the pass.
                let use_file = async |(index, (_, file)): (usize, &(Location, InodeId))| {
                    scenario.sleep(index as u32 * Duration::from_millis(60)).await;
                    let result = match index % 2 {
                        0 => b.open_for_writing(*file).await.map(Some),
                        _ => set_mtime(b, *file, TimeChange::Now).await.map(|_| None),
                    };
                    let is_absent = |errno| matches!(errno, Errno::NotFound | Errno::Stale);
                    let result =
                        result.inspect_err(|error| assert!(is_absent(error.to_errno()), "{error}"));
                    Some((*file, result.ok()?))
                };
                let results = join_all(files.iter().enumerate().map(use_file)).await;
                a.client.get_trees().run_policy(root, None, |_| {}).await.unwrap();
                let expected = BTreeSet::from_iter(results.iter().flatten().map(|(file, _)| *file));
                assert_eq!(list_files(a, root).await, expected, "seed {seed}");
                kept_count += expected.len();
                missed_count += files.len() - expected.len();
            },
        );
    }
    assert!(kept_count > 0 && missed_count > 0, "{kept_count} and {missed_count}: no race");
}

#[test]
#[should_panic(expected = "the name is removed although its times have changed")]
fn known_issue_change_of_times_during_a_pass_fails_or_keeps_one_of_several_names() {
    run_default_scenario(async |Scenario { a, b, .. }| {
        let root = a.make_directory(ROOT, "cache").await.unwrap();
        let (location, file) = create_old_files(a, root, "file", 1).await.remove(0);
        a.link(file, &create_location(ROOT, "link")).await.unwrap();
        // The kernel resolves the name before the pass, and sends its request after it.
        assert_eq!(b.lookup(&location).await, Ok(Some(file)));
        let files = run_pass(a, root, RULES[0]).await;
        let is_changed = set_mtime(b, file, TimeChange::Now).await.is_ok();
        assert!(
            !is_changed || files.contains(&file),
            "the name is removed although its times have changed"
        );
    });
}

#[test]
fn size_limit_holds_while_an_age_is_suspended() {
    run_default_scenario(async |scenario @ Scenario { a, cluster, .. }| {
        let root = a.make_directory(ROOT, "cache").await.unwrap();
        let rules = [PolicyRule::ExpireUnused(AGE), PolicyRule::MaxBytes(FILE_BYTES)];
        a.client.get_trees().change_policy(root, USER, &rules).await.unwrap();
        write_file(a, root, "older").await;
        for node in cluster.get_nodes(NodeKind::Metadata) {
            node.machine.shift_wall_clock(YEAR_MILLISECONDS);
        }
        scenario.sleep(2 * LEASE_TERM).await;
        let newer_file = write_file(a, root, "newer").await;
        scenario.sleep(AGE).await;
        assert_eq!(list_files(a, root).await, [newer_file].into());
    });
}

/// Runs `change_tree` with the deepest directory, `delay` after a limit of 40.5 files is set for 41
/// files, of which `result` has the newest 20. Returns the number of remaining files.
fn count_files_after_eviction(
    delay: Duration,
    change_tree: impl AsyncFnOnce(&SimulatedMount, [InodeId; 2]),
) -> usize {
    let mut file_count = 0;
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let root = a.make_directory(ROOT, "cache").await.unwrap();
        let result = a.make_directory(root, "result").await.unwrap();
        for index in 0..41 {
            write_file(a, if index < 21 { root } else { result }, &index.to_string()).await;
        }
        // These only prolong each walk.
        let mut deepest = root;
        for _ in 0..300 {
            deepest = a.make_directory(deepest, "level").await.unwrap();
        }
        scenario.sleep(2 * LEASE_TERM).await;
        let rules = [PolicyRule::MaxBytes(FILE_BYTES * 81 / 2)];
        a.client.get_trees().change_policy(root, USER, &rules).await.unwrap();
        scenario.sleep(delay).await;
        change_tree(b, [root, deepest]).await;
        scenario.sleep(2 * AGE).await;
        file_count = list_files(a, root).await.len();
    });
    file_count
}

#[test]
fn directory_that_moves_during_an_eviction_counts_once() {
    for milliseconds in [500, 700, 1000] {
        let move_directory = async |mount: &SimulatedMount, parents: [InodeId; 2]| {
            let [source, target] = parents.map(|parent| create_location(parent, "result"));
            mount.rename(&source, &target, RenameMode::Replace).await.unwrap();
        };
        let delay = Duration::from_millis(milliseconds);
        assert_eq!(count_files_after_eviction(delay, move_directory), 40, "delay {delay:?}");
    }
}

#[test]
fn eviction_ends_once_others_have_lowered_the_usage() {
    let remove_file = async |mount: &SimulatedMount, [root, _]: [InodeId; 2]| {
        mount.unlink(&create_location(root, "20")).await.unwrap()
    };
    assert_eq!(count_files_after_eviction(Duration::from_millis(700), remove_file), 40);
}
