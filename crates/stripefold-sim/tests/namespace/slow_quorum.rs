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

/// Eight jobs make and remove directories, which takes commits in two shards.
#[test]
#[should_panic(expected = "a call has failed")]
fn known_issue_calls_of_several_commits_succeed_with_a_slow_disk_in_the_only_quorum() {
    const SYNC_LATENCY: Duration = Duration::from_secs(4);
    for dead_index in 0..3 {
        run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
            let mut nodes = cluster.get_nodes(NodeKind::Metadata);
            nodes.remove(dead_index).machine.kill();
            scenario.sleep(Duration::from_secs(8)).await;
            nodes[0].machine.get_disk().set_sync_latency(SYNC_LATENCY..=SYNC_LATENCY);
            let end = scenario.now() + Duration::from_secs(120);
            let run_job = async |index: u32| {
                let location = create_location(ROOT, index.to_string());
                while scenario.now() < end {
                    let result = async {
                        a.make_node(&location, FileKind::Directory).await?;
                        a.remove_without_sync(&location, FileKind::Directory).await
                    };
                    assert_eq!(result.await, Ok(()), "a call has failed");
                }
            };
            join_all((0..8).map(run_job)).await;
        });
    }
}
