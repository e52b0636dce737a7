//! `tree remove` returns once the link counts are exact, and waits for nothing else.

use stripefold_protocol::metadata::{OwnershipChange, RenameMode, ShardStatistics};
use stripefold_protocol::{Errno, NodeKind, UserCredentials};

use crate::write_back::create_mode_change;
use crate::*;

const USER: &UserCredentials = &UserCredentials::ROOT;

/// Creates a directory in `shard` below the root, and returns its location and inode.
async fn make_directory_in_shard(
    mount: &SimulatedMount,
    prefix: &str,
    shard: ShardId,
) -> (Location, InodeId) {
    for name in (0..200).map(|index| format!("{prefix}-{index}")) {
        let directory = mount.make_directory(ROOT, &name).await.unwrap();
        if directory.get_shard() == shard {
            return (create_location(ROOT, name), directory);
        }
    }
    panic!("no directory {prefix}-* is in shard {shard}");
}

/// Returns a file in the root that has a second name in `directory`.
async fn create_outer_link(mount: &SimulatedMount, directory: InodeId) -> InodeId {
    let file = mount.make_node(&create_location(ROOT, "kept"), FileKind::Regular).await.unwrap();
    mount.link(file, &create_location(directory, "link")).await.unwrap();
    file
}

#[test]
fn removal_with_a_hard_link_does_not_wait_for_a_newer_tree_of_its_shard() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let small = a.make_directory(ROOT, "small").await.unwrap();
        let file = create_outer_link(a, a.make_directory(small, "child").await.unwrap()).await;
        let (location, large) = make_directory_in_shard(a, "large", small.get_shard()).await;
        create_files(a, large, "file", 4000).await;
        for node in scenario.cluster.get_nodes(NodeKind::Metadata) {
            let latency = Duration::from_millis(30);
            node.machine.get_disk().set_sync_latency(latency..=latency);
        }
        a.remove_tree(&location, USER).await.unwrap();
        a.remove_tree(&create_location(ROOT, "small"), USER).await.unwrap();
        let statistics = scenario.get_shard_statistics().await;
        assert!(statistics.iter().any(|shard| shard.pending_removal_count > 0), "it has waited");
        assert_eq!(b.get_attributes(file).await.unwrap().link_count, 1);
    });
}

/// Each entry of the deletion starts a transaction, and the timeout of each `DeleteRemovedTree`
/// cancels the proposal of one.
#[test]
fn cancelled_proposal_of_a_deletion_drops_its_links() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let tree = a.make_directory(ROOT, "tree").await.unwrap();
        let file = create_outer_link(a, tree).await;
        for index in 0..3000 {
            a.link(file, &create_location(tree, index.to_string())).await.unwrap();
        }
        for node in scenario.cluster.get_nodes(NodeKind::Metadata) {
            let latency = Duration::from_millis(150);
            node.machine.get_disk().set_sync_latency(latency..=latency);
        }
        a.remove_tree(&create_location(ROOT, "tree"), USER).await.unwrap();
        assert_eq!(b.get_attributes(file).await.unwrap().link_count, 1);
    });
}

#[test]
fn removal_with_a_hard_link_reports_an_outage_during_its_deletion() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let tree = a.make_directory(ROOT, "tree").await.unwrap();
        create_outer_link(a, tree).await;
        create_files(a, tree, "file", 4000).await;
        let nodes = scenario.cluster.get_nodes(NodeKind::Metadata);
        let latency = Duration::from_millis(100);
        nodes.iter().for_each(|node| node.machine.get_disk().set_sync_latency(latency..=latency));
        let location = create_location(ROOT, "tree");
        let start_outage = async {
            let is_deleting = |shard: &ShardStatistics| shard.pending_removal_count > 0;
            while !scenario.get_shard_statistics().await.iter().any(is_deleting) {
                scenario.sleep(latency).await;
            }
            scenario.sleep(8 * latency).await;
            nodes.iter().for_each(|node| node.machine.kill());
        };
        let error = futures::join!(a.remove_tree(&location, USER), start_outage).0.unwrap_err();
        assert!(error.to_string().contains("its name is gone"), "{error}");
        nodes.iter().for_each(|node| node.start());
        assert_eq!(b.lookup(&location).await, Ok(None));
    });
}

/// The write lease of a paused mount delays the check of the other partitions, during which the home
/// shard learns of the name.
#[test]
fn link_count_is_exact_if_a_moved_name_is_counted_between_the_checks_of_two_partitions() {
    let configure = |settings: &mut Settings| settings.directory_split_entries = 16;
    run_scenario(1, configure, async |scenario @ Scenario { cluster, a, b }| {
        for round in (0..4).map(|round| round.to_string()) {
            let tree = a.make_directory(ROOT, &round).await.unwrap();
            let (location, split) = make_directory_in_shard(a, "split", tree.get_shard()).await;
            a.rename(&location, &create_location(tree, "split"), RenameMode::NoReplace)
                .await
                .unwrap();
            create_files(a, split, "file", 32).await;
            // Only a lease in the home shard delays the round of the other partitions.
            let prefix = format!("leased-{round}");
            let (location, leased) = make_directory_in_shard(a, &prefix, tree.get_shard()).await;
            a.rename(&location, &create_location(tree, "leased"), RenameMode::NoReplace)
                .await
                .unwrap();
            let (_, outside) = make_directory_in_shard(a, &round, tree.get_shard()).await;
            let [kept, moved] = ["kept", "moved"].map(|name| create_location(outside, name));
            let file = a.make_node(&kept, FileKind::Regular).await.unwrap();
            a.link(file, &moved).await.unwrap();
            scenario.sleep(Duration::from_secs(2)).await;
            let holder = cluster.add_mount(&format!("holder-{round}")).await;
            holder.client.change_ownership(leased, OwnershipChange::Own).await.unwrap();
            scenario.sleep(PROPAGATION_DELAY).await;
            holder.make_node(&create_location(leased, "file"), FileKind::Regular).await.unwrap();
            a.rename(&moved, &create_location(split, &round), RenameMode::NoReplace).await.unwrap();
            holder.machine.pause();
            let resumption = async {
                // After 1 s the step is repeated, and would find the home shard's mark.
                scenario.sleep(Duration::from_millis(950)).await;
                holder.machine.resume();
            };
            let location = create_location(ROOT, &round);
            futures::join!(a.remove_tree(&location, USER), resumption).0.unwrap();
            assert_eq!(b.get_attributes(file).await.unwrap().link_count, 1, "round {round}");
            for index in 0..200 {
                _ = a.remove_directory(&create_location(ROOT, format!("split-{index}"))).await;
            }
        }
    });
}

#[test]
fn removal_without_a_hard_link_does_not_wait_for_the_deletion() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        create_files(a, a.make_directory(ROOT, "tree").await.unwrap(), "file", 1000).await;
        a.remove_tree(&create_location(ROOT, "tree"), USER).await.unwrap();
        let statistics = scenario.get_shard_statistics().await;
        assert!(statistics.iter().any(|shard| shard.pending_removal_count > 0));
    });
}

/// Runs `test` with the location of an owned tree of `a`, a directory near its root and its deepest one.
fn run_job_removals(test: impl AsyncFn(&Scenario, Location, [InodeId; 2])) {
    for seed in 0..12 {
        // Each level of the removal's walk then takes a round trip.
        let configure = |settings: &mut Settings| settings.leader_lease_reads = false;
        run_scenario(seed, configure, async |scenario @ Scenario { a, b, .. }| {
            let jobs = make_public_directory(b, ROOT, "jobs").await;
            b.own_children(jobs).await.unwrap();
            let job = make_public_directory(a, jobs, "job").await;
            let work = make_public_directory(a, job, "work").await;
            let mut deep = work;
            for _ in 0..28 {
                deep = make_public_directory(a, deep, "level").await;
            }
            test(scenario, create_location(jobs, "job"), [work, deep]).await;
        });
    }
}

async fn make_public_directory(mount: &SimulatedMount, parent: InodeId, name: &str) -> InodeId {
    let directory = mount.make_directory(parent, name).await.unwrap();
    mount.client.set_attributes(directory, None, create_mode_change(0o777)).await.unwrap();
    directory
}

#[test]
fn removal_finds_a_protected_directory_that_logged_renames_move() {
    run_job_removals(async |scenario @ Scenario { a, b, .. }, location, [work, deep]| {
        let user =
            UserCredentials { uid: 1000, gid: 1000, groups: Some(Vec::new()), capabilities: 0 };
        let [mut source, mut target] = [deep, work].map(|id| create_location(id, "protected"));
        let protected = a.make_directory(deep, "protected").await.unwrap();
        a.client.set_attributes(protected, None, create_mode_change(0o755)).await.unwrap();
        let file = a.write_file(&create_location(protected, "file"), b"saved").await.unwrap();
        let move_directory = async {
            while a.rename(&source, &target, RenameMode::NoReplace).await.is_ok() {
                std::mem::swap(&mut source, &mut target);
                scenario.sleep(Duration::from_millis(3)).await;
                drop(a.client.sync_all().await);
            }
        };
        let remove_tree = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            b.remove_tree(&location, &user).await
        };
        tokio::select! {
            biased;
            result = remove_tree => assert_eq!(result, Err(Errno::AccessDenied.into())),
            () = move_directory => panic!("a rename has failed"),
        }
        assert_eq!(b.read_file(file).await.unwrap(), b"saved"[..]);
    });
}

#[test]
fn removal_of_a_running_job_ends_its_calls_and_fences_no_mount() {
    run_job_removals(async |scenario @ Scenario { a, b, .. }, location, [work, _]| {
        let mut directories = Vec::new();
        let run_job = async {
            while let Ok(id) = a.make_directory(work, directories.len().to_string()).await {
                directories.push(id);
                scenario.sleep(Duration::from_millis(1)).await;
                drop(a.client.sync_all().await);
            }
            std::future::pending::<()>().await
        };
        let remove_tree = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            b.remove_tree(&location, USER).await
        };
        tokio::select! {
            biased;
            result = remove_tree => result.unwrap(),
            () = run_job => {}
        }
        let links = Vec::from_iter(directories.iter().map(|id| create_location(*id, "late")));
        for result in join_all(links.iter().map(|link| a.make_node(link, FileKind::Symlink))).await
        {
            assert_eq!(result, Err(Errno::NotFound.into()));
        }
        a.write_file(&create_location(ROOT, "other"), b"saved").await.unwrap();
    });
}
