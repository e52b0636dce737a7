//! One of three metadata nodes is down, so each commit needs both other disks.

use stripefold_protocol::NodeKind;
use stripefold_sim::counters::CounterTotals;

use crate::*;

#[test]
fn slow_disk_in_the_only_quorum_changes_no_leader() {
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    let count_elections = || counters.get_total("stripefold_raft_elections_won_total");
    const SYNC_LATENCY: Duration = Duration::from_secs(4);
    for dead_index in 0..3 {
        run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
            let directories = join_all(
                (0..8).map(async |index| a.make_directory(ROOT, index.to_string()).await.unwrap()),
            )
            .await;
            let nodes = cluster.get_nodes(NodeKind::Metadata);
            nodes[dead_index].machine.kill();
            scenario.sleep(Duration::from_secs(8)).await;
            let slow_node = &nodes[(dead_index + 1) % nodes.len()];
            slow_node.machine.get_disk().set_sync_latency(SYNC_LATENCY..=SYNC_LATENCY);
            let (election_count, success_count) = (count_elections(), std::cell::Cell::new(0));
            let end = scenario.now() + Duration::from_secs(70);
            join_all(directories.iter().map(async |directory| {
                for index in (0..).take_while(|_| scenario.now() < end) {
                    let location = create_location(*directory, index.to_string());
                    let start = scenario.now();
                    let result = a.create_file(&location).await.map(drop);
                    assert!(
                        result.is_ok(),
                        "the create of {location:?} at {start:?} has failed: {result:?}"
                    );
                    success_count.update(|count| count + 1);
                }
            }))
            .await;
            assert_eq!(count_elections(), election_count, "the slow disk has changed a leader");
            assert!(
                success_count.get() >= directories.len(),
                "{success_count:?} creates have succeeded"
            );
        });
    }
}

/// Eight jobs make and remove inodes of `kind`. A directory takes commits in two shards. The node with
/// the fast disk restarts `restart_count` times.
fn check_changes(kind: FileKind, sync_latency: Duration, restart_count: u32) {
    const RESTART_INTERVAL: Duration = Duration::from_secs(40);
    for dead_index in 0..3 {
        run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
            let mut nodes = cluster.get_nodes(NodeKind::Metadata);
            nodes.remove(dead_index).machine.kill();
            scenario.sleep(Duration::from_secs(8)).await;
            nodes[0].machine.get_disk().set_sync_latency(sync_latency..=sync_latency);
            let end = scenario.now() + RESTART_INTERVAL * (restart_count + 1).max(3);
            let restart_node = async {
                for _ in 0..restart_count {
                    scenario.sleep(RESTART_INTERVAL).await;
                    nodes[1].start();
                }
            };
            let run_job = async |index: u32| {
                let location = create_location(ROOT, index.to_string());
                while scenario.now() < end {
                    let result = async {
                        a.make_node(&location, kind).await?;
                        a.remove_without_sync(&location, kind).await
                    };
                    assert_eq!(result.await, Ok(()), "a call has failed");
                }
            };
            futures::join!(restart_node, join_all((0..8).map(run_job)));
        });
    }
}

#[test]
#[should_panic(expected = "a call has failed")]
fn known_issue_calls_of_several_commits_succeed_with_a_slow_disk_in_the_only_quorum() {
    check_changes(FileKind::Directory, Duration::from_secs(4), 0);
}

/// Without the restarts, these calls rarely fail.
#[test]
#[should_panic(expected = "a call has failed")]
fn known_issue_calls_outlast_a_restart_beside_a_slow_disk_in_the_only_quorum() {
    check_changes(FileKind::Regular, Duration::from_millis(2500), 25);
}
