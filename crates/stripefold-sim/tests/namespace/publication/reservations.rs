//! Renames whose source was locked during its `close`.

use stripefold_protocol::metadata::{
    DirectoryPosition, ReadDirectory, RenameMode, RenameSource, ReserveRename,
};
use stripefold_protocol::timing::{MAX_USAGE_DELAY, RESERVATION_TIMEOUT};
use stripefold_protocol::{Errno, NodeKind, get_entry_shard};
use stripefold_sim::SimulatedNode;
use stripefold_sim::checks::{check_namespace, check_usage};
use stripefold_sim::counters::CounterTotals;

use super::count_transactions;
use crate::*;

const LATENCY: Duration = Duration::from_millis(5);

struct Names {
    source: Location,
    /// In another shard.
    target: Location,
    file: InodeId,
}

async fn write_temporary_file(mount: &SimulatedMount, location: &Location) -> InodeId {
    let file = mount.create_exclusively(location).await.unwrap();
    mount.client.write(file.handle, 0, b"data").await.unwrap();
    let inode = file.inode;
    file.close().await.map(|()| inode).unwrap()
}

/// Runs `test` right after the `close` with which mount `a` has reserved the source.
fn run_with_reservation(test: impl AsyncFnOnce(&Scenario, &Names)) {
    let configure = |settings: &mut Settings| {
        (settings.directory_split_entries, settings.early_reply_round_trip) = (16, Duration::ZERO);
    };
    run_scenario(1, configure, async |scenario @ Scenario { cluster, a, b }| {
        let directory = b.make_directory(ROOT, "out").await.unwrap();
        create_files(b, directory, "initial", 32).await;
        scenario.sleep(2 * LEASE_TERM).await;
        let partitions = b.get_attributes(directory).await.unwrap().partitions.clone();
        let get_shard = |(_, name): &Location| get_entry_shard(directory, &partitions, name);
        let source = create_location(directory, "tmpXq3z");
        let targets = (0..100).map(|index| create_location(directory, format!("{index}.o")));
        let mut targets = targets.filter(|target| get_shard(target) != get_shard(&source));
        let target = targets.next().unwrap();
        cluster.get_world().get_network().set_latency(LATENCY..=LATENCY);
        // It opens the sessions, and makes the next rename likely.
        write_temporary_file(a, &source).await;
        a.rename(&source, &target, RenameMode::Replace).await.unwrap();
        a.unlink(&target).await.unwrap();
        scenario.sleep(PROPAGATION_DELAY).await;
        let file = write_temporary_file(a, &source).await;
        test(scenario, &Names { source, target, file }).await;
        scenario.sleep(2 * RESERVATION_TIMEOUT + MAX_USAGE_DELAY).await;
        assert_eq!(count_transactions(scenario).await, 0);
        check_namespace(cluster, b).await.unwrap();
        check_usage(cluster, b).await.unwrap();
    });
}

async fn assert_names(mount: &SimulatedMount, names: &Names, is_renamed: bool) {
    let (source, target) = ((!is_renamed).then_some(names.file), is_renamed.then_some(names.file));
    assert_eq!(mount.lookup(&names.source).await, Ok(source));
    assert_eq!(mount.lookup(&names.target).await, Ok(target));
}

/// Returns once the reply to the reservation has arrived.
async fn wait_for_reservation(Scenario { a, .. }: &Scenario, names: &Names) {
    assert_eq!(a.lookup(&names.source).await, Ok(Some(names.file)));
    assert_eq!(lookup_locally(&a.client, &names.source), Some(Some(names.file)));
}

#[test]
fn rename_needs_no_lookup_of_its_source_and_one_commit() {
    run_with_reservation(async |scenario @ Scenario { a, b, .. }, names| {
        wait_for_reservation(scenario, names).await;
        let rename = a.rename(&names.source, &names.target, RenameMode::Replace);
        let (result, duration) = scenario.measure_duration(rename).await;
        result.unwrap();
        assert!(duration < 6 * LATENCY, "{duration:?}");
        assert_names(a, names, true).await;
        assert_names(b, names, true).await;
    });
}

#[test]
fn unused_reservation_ends_before_its_timeout_and_is_not_repeated() {
    run_with_reservation(async |scenario @ Scenario { a, b, .. }, names| {
        wait_for_reservation(scenario, names).await;
        let (result, duration) = scenario.measure_duration(b.unlink(&names.source)).await;
        result.unwrap();
        assert!(duration < RESERVATION_TIMEOUT * 3 / 4, "{duration:?}");
        assert_eq!(a.lookup(&names.source).await, Ok(None));
        write_temporary_file(a, &names.source).await;
        assert_eq!(count_transactions(scenario).await, 0);
    });
}

#[test]
fn target_that_another_mount_has_created_is_kept_or_replaced() {
    for mode in [RenameMode::NoReplace, RenameMode::Replace] {
        run_with_reservation(async |scenario @ Scenario { a, b, .. }, names| {
            wait_for_reservation(scenario, names).await;
            let other_file = b.make_node(&names.target, FileKind::Regular).await.unwrap();
            let result = a.rename(&names.source, &names.target, mode).await;
            if mode == RenameMode::Replace {
                result.unwrap();
                return assert_names(b, names, true).await;
            }
            assert_eq!(result, Err(Errno::Exists.into()));
            assert_eq!(b.lookup(&names.source).await, Ok(Some(names.file)));
            assert_eq!(b.lookup(&names.target).await, Ok(Some(other_file)));
        });
    }
}

#[test]
fn shards_decide_the_reservation_of_a_dead_mount_even_after_their_crash() {
    for (is_renamed, should_crash) in [(false, false), (true, false), (false, true), (true, true)] {
        run_with_reservation(async |scenario @ Scenario { cluster, a, b }, names| {
            wait_for_reservation(scenario, names).await;
            if is_renamed {
                a.rename(&names.source, &names.target, RenameMode::Replace).await.unwrap();
            }
            a.machine.kill();
            assert_eq!(count_transactions(scenario).await, 1);
            if should_crash {
                let nodes = cluster.get_nodes(NodeKind::Metadata);
                nodes.iter().for_each(|node| node.machine.kill());
                nodes.iter().for_each(SimulatedNode::start);
            }
            assert_names(b, names, is_renamed).await;
        });
    }
}

#[test]
fn cancelled_reservation_cannot_be_used() {
    run_with_reservation(async |scenario @ Scenario { cluster, a, b }, names| {
        wait_for_reservation(scenario, names).await;
        let (network, nodes) =
            (cluster.get_world().get_network(), cluster.get_nodes(NodeKind::Metadata));
        nodes.iter().for_each(|node| network.block_link(&a.machine, &node.machine));
        let remove_source = async {
            b.unlink(&names.source).await.unwrap();
            network.heal_partitions();
        };
        let rename = a.rename(&names.source, &names.target, RenameMode::Replace);
        assert_eq!(futures::join!(rename, remove_source).0, Err(Errno::NotFound.into()));
        assert_eq!(b.lookup(&names.target).await, Ok(None));
    });
}

#[test]
fn shards_learn_of_ended_reservations_without_an_ordinary_step() {
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    run_with_reservation(async |Scenario { cluster, a, .. }, names| {
        let count_steps = || counters.get_total("stripefold_rpc_server_requests_total ExecuteStep");
        let (initial_count, shard_count) =
            (count_steps(), cluster.get_admin().get_map().shard_count);
        for index in 0..40 * shard_count {
            let target = create_location(names.source.0, format!("published-{index}"));
            a.rename(&names.source, &target, RenameMode::Replace).await.unwrap();
            // Lookups would make the mount list the partition, which suspends its reservations.
            cluster.get_world().sleep(PROPAGATION_DELAY).await;
            write_temporary_file(a, &names.source).await;
        }
        assert_eq!(count_steps() - initial_count, u64::from(shard_count));
    });
}

#[test]
fn writer_that_pauses_before_its_renames_keeps_no_name_locked() {
    run_with_reservation(async |scenario @ Scenario { a, .. }, names| {
        for index in 0..8 {
            scenario.sleep(PROPAGATION_DELAY).await;
            assert_eq!(count_transactions(scenario).await, 0, "before rename {index}");
            let target = create_location(names.source.0, format!("published-{index}"));
            a.rename(&names.source, &target, RenameMode::Replace).await.unwrap();
            scenario.sleep(PROPAGATION_DELAY).await;
            write_temporary_file(a, &names.source).await;
            assert_eq!(count_transactions(scenario).await, 0, "after rename {index}");
        }
    });
}

#[test]
fn partition_refuses_reservations_after_a_listing_has_waited_for_one() {
    run_with_reservation(async |scenario @ Scenario { cluster, a, .. }, names| {
        wait_for_reservation(scenario, names).await;
        let ((directory, name), shard) = (names.source.clone(), names.file.get_shard());
        let (start, cache) =
            (DirectoryPosition::AtHash(name.compute_hash(directory)), Default::default());
        let listing = ReadDirectory {
            shard,
            directory,
            is_split: true,
            start,
            should_include_inodes: false,
            cache,
        };
        cluster.call_leader(shard, &listing).await.unwrap();
        let source = RenameSource { directory, name, inode: names.file };
        let request = ReserveRename { source, cache };
        assert!(cluster.call_leader(shard, &request).await.is_err());
        assert_eq!(a.lookup(&names.source).await, Ok(Some(names.file)));
        scenario.sleep(RESERVATION_TIMEOUT).await;
        assert!(cluster.call_leader(shard, &request).await.unwrap().value.is_some());
    });
}
