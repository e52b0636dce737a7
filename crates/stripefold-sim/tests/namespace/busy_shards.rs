//! New trees avoid the shards of a busy node.

use std::collections::BTreeSet;

use stripefold_protocol::metadata::GetInodes;

use crate::*;

/// Makes 48 trees, and returns their shards.
async fn make_trees(mount: &SimulatedMount, prefix: &str) -> BTreeSet<ShardId> {
    let mut shards = BTreeSet::new();
    for index in 0..48 {
        let tree = mount.make_directory(ROOT, &format!("{prefix}-{index}")).await.unwrap();
        shards.insert(tree.get_shard());
    }
    shards
}

#[test]
fn new_trees_avoid_a_busy_node_until_its_load_ends() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, .. }| {
        let (map, shard) = (cluster.get_admin().get_map(), ROOT.get_shard());
        let all_shards = BTreeSet::from_iter((0..map.shard_count).map(ShardId));
        assert_eq!(make_trees(a, "before").await, all_shards);

        let request = GetInodes { shard, inodes: Vec::new(), cache: Default::default() };
        for _ in 0..25 {
            let reads = join_all((0..8500).map(|_| cluster.call_leader(shard, &request)));
            futures::join!(reads, scenario.sleep(Duration::from_secs(1)));
        }
        let get_leader = |shard: ShardId| map.get_replicas(shard.into())[0];
        let mut idle_shards = all_shards.clone();
        idle_shards.retain(|other| get_leader(*other) != get_leader(shard));
        assert_eq!(make_trees(a, "during").await, idle_shards);

        scenario.sleep(Duration::from_secs(15)).await;
        assert_eq!(make_trees(a, "after").await, all_shards);
    });
}
