//! Calls in a working shard while another shard has no majority.

use futures::future::{join_all, try_join_all};
use stripefold_metadata::recovery::ReadKeys;
use stripefold_protocol::RaftGroupId;
use stripefold_protocol::metadata::GetInodes;
use stripefold_sim::SimulatedNode;
use stripefold_sim::counters::CounterTotals;

use crate::*;

fn run_with_single_replicas(scenario: impl AsyncFn(&Scenario)) {
    run_scenario(2, |settings| settings.metadata_replica_count = Some(1), scenario);
}

/// Returns names in the root that select one shard, that shard, and its node, which the root does not need.
async fn choose_lost_shard(
    Scenario { cluster, a, .. }: &Scenario,
) -> (Vec<String>, ShardId, SimulatedNode) {
    let required_nodes = [RaftGroupId::CONTROLLER, ROOT.get_shard().into()]
        .map(|group| cluster.find_node_id(&cluster.find_leader(group).unwrap()));
    // A name selects the same shard each time.
    let (mut names, mut lost_shard) = (Vec::new(), None);
    for name in (0..200).map(|index| index.to_string()) {
        let shard = a.make_directory(ROOT, &name).await.unwrap().get_shard();
        a.remove_directory(&create_location(ROOT, &name)).await.unwrap();
        let node = cluster.find_node_id(&cluster.find_leader(shard).unwrap());
        if !required_nodes.contains(&node) && shard == *lost_shard.get_or_insert(shard) {
            names.push(name);
        }
    }
    (names, lost_shard.unwrap(), cluster.find_leader(lost_shard.unwrap()).unwrap())
}

async fn wait_for_collection(cluster: &SimulatedCluster) {
    cluster.get_world().sleep(3 * cluster.get_settings().garbage_retention).await;
}

async fn count_inodes(cluster: &SimulatedCluster, shard: ShardId) -> u64 {
    cluster.call_leader(shard, &GetShardStatistics { shard }).await.unwrap().inode_count
}

#[test]
fn only_the_first_mkdir_waits_for_an_unavailable_shard() {
    [1, 2].into_iter().for_each(check_mkdirs_beside_an_unavailable_shard);
}

fn check_mkdirs_beside_an_unavailable_shard(seed: u64) {
    let configure = |settings: &mut Settings| settings.metadata_replica_count = Some(1);
    run_scenario(seed, configure, async |scenario @ Scenario { cluster, a, b, .. }| {
        let (names, lost_shard, node) = choose_lost_shard(scenario).await;
        node.machine.kill();
        let mut durations = Vec::new();
        for name in &names[..6] {
            let (directory, duration) =
                scenario.measure_duration(a.make_directory(ROOT, name)).await;
            b.write_file(&create_location(directory.unwrap(), "file"), b"data").await.unwrap();
            durations.push(duration);
        }
        let max_duration = cluster.get_settings().request_timeout / 2;
        assert!(durations.iter().all(|duration| *duration < max_duration), "{durations:?}");
        // The node has one more shard.
        let slow_durations = durations.iter().filter(|duration| duration.as_secs() > 0);
        assert!(slow_durations.count() <= 2, "{durations:?}");
        assert_eq!(b.list_directory(ROOT).await.unwrap().len(), 6);

        node.start();
        wait_for_collection(cluster).await;
        assert_eq!(count_inodes(cluster, lost_shard).await, 0);
        assert_eq!(a.make_directory(ROOT, &names[6]).await.unwrap().get_shard(), lost_shard);
    });
}

#[test]
fn directory_that_a_silent_shard_has_created_is_removed_after_its_return() {
    run_with_single_replicas(async |scenario @ Scenario { cluster, a, .. }| {
        let (names, lost_shard, node) = choose_lost_shard(scenario).await;
        wait_for_collection(cluster).await;
        let (world, coordinator) = (cluster.get_world(), cluster.find_leader(ROOT.get_shard()));
        world.get_network().block_link(&node.machine, &coordinator.as_ref().unwrap().machine);
        let lose_shard = async {
            while count_inodes(cluster, lost_shard).await == 0 {
                world.sleep(Duration::from_millis(1)).await;
            }
            world.get_network().isolate_machine(&node.machine);
        };
        let (directory, ()) = futures::join!(a.make_directory(ROOT, &names[0]), lose_shard);
        assert_eq!(directory.unwrap().get_shard(), ROOT.get_shard());

        // The next leader continues the removal.
        coordinator.unwrap().start();
        world.get_network().heal_partitions();
        wait_for_collection(cluster).await;
        assert_eq!(count_inodes(cluster, lost_shard).await, 0);
        stripefold_sim::checks::check_usage(cluster, a).await.unwrap();
    });
}

#[test]
fn controller_keeps_new_trees_out_of_a_shard_whose_nodes_are_down() {
    run_with_single_replicas(async |scenario @ Scenario { cluster, a, .. }| {
        let (names, _, node) = choose_lost_shard(scenario).await;
        node.machine.kill();
        cluster.get_world().sleep(Duration::from_secs(20)).await;
        let (directory, duration) =
            scenario.measure_duration(a.make_directory(ROOT, &names[0])).await;
        assert!(directory.is_ok() && duration < Duration::from_secs(1), "{duration:?}");
    });
}

async fn count_step_results(cluster: &SimulatedCluster, shard: ShardId) -> usize {
    /// `Prefix::StepResults` of the disk format.
    const KEY_PREFIX: &[u8] = &[38];
    let (mut result_count, mut next_key) = (0, Some(KEY_PREFIX.into()));
    while let Some(start) = next_key {
        let page = cluster.call_leader(shard, &ReadKeys { shard, start }).await.unwrap();
        result_count += page.pairs.iter().filter(|(key, _)| key.starts_with(KEY_PREFIX)).count();
        next_key = page.next_key.filter(|key| key.starts_with(KEY_PREFIX));
    }
    result_count
}

#[test]
fn other_shards_forget_step_results_behind_a_waiting_transaction() {
    /// The coordinator sends its list after every 4,096 transactions, but for the first time after twice as many.
    const MAX_RESULT_COUNT: usize = 2 * 4096;
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    run_with_single_replicas(async |scenario @ Scenario { cluster, a, .. }| {
        let (names, _, node) = choose_lost_shard(scenario).await;
        let live_shards = (0..cluster.get_admin().get_map().shard_count).map(ShardId);
        let live_shards = Vec::from_iter(live_shards.filter(|shard| {
            cluster.find_leader(*shard).unwrap().machine.get_name() != node.machine.get_name()
        }));
        node.machine.kill();
        a.make_directory(ROOT, &names[0]).await.unwrap();
        let mut result_counts = Vec::new();
        for batch in 0..280 {
            let names = (0..64).map(|index| format!("{batch}-{index}"));
            try_join_all(names.map(|name| a.make_directory(ROOT, name))).await.unwrap();
            if batch % 10 == 9 {
                let counts = live_shards.iter().map(|shard| count_step_results(cluster, *shard));
                result_counts.push(join_all(counts).await.into_iter().sum::<usize>());
            }
        }
        let max_count = *result_counts.iter().max().unwrap();
        assert!((1..=MAX_RESULT_COUNT).contains(&max_count), "results: {result_counts:?}");
        assert!(counters.get_total("stripefold_metadata_step_result_collections_total") > 0);
    });
}

#[test]
fn directory_splits_only_after_an_unavailable_shard_has_returned() {
    let configure = |settings: &mut Settings| {
        (settings.metadata_replica_count, settings.directory_split_entries) = (Some(1), 50);
    };
    run_scenario(2, configure, async |scenario @ Scenario { cluster, a, b }| {
        let (_, _, node) = choose_lost_shard(scenario).await;
        node.machine.kill();
        scenario.sleep(Duration::from_secs(5)).await;
        for index in 0..100 {
            a.write_file(&create_location(ROOT, format!("file-{index}")), b"").await.unwrap();
        }
        assert_eq!(b.list_directory(ROOT).await.unwrap().len(), 100);

        node.start();
        scenario.sleep(Duration::from_secs(10)).await;
        a.write_file(&create_location(ROOT, "last"), b"").await.unwrap();
        scenario.sleep(Duration::from_secs(2)).await;
        let request =
            GetInodes { shard: ROOT.get_shard(), inodes: vec![ROOT], cache: Default::default() };
        let inodes = cluster.call_leader(ROOT.get_shard(), &request).await.unwrap().value;
        assert!(!inodes[0].as_ref().unwrap().partitions.is_empty());
    });
}

#[test]
#[should_panic(expected = "the listing has failed")]
fn known_issue_parent_is_listed_after_an_rmdir_has_met_an_unavailable_shard() {
    run_with_single_replicas(async |scenario @ Scenario { a, b, .. }| {
        let (names, _, node) = choose_lost_shard(scenario).await;
        a.make_directory(ROOT, &names[0]).await.unwrap();
        node.machine.kill();
        a.remove_directory(&create_location(ROOT, &names[0])).await.unwrap_err();
        b.list_directory(ROOT).await.expect("the listing has failed");
    });
}
