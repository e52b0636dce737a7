//! Calls in a working shard while another shard has no majority.

use stripefold_protocol::RaftGroupId;

use crate::*;

#[test]
#[should_panic(expected = "a later mkdir has waited for request_timeout")]
fn known_issue_only_the_first_mkdir_waits_for_an_unavailable_shard() {
    let configure = |settings: &mut Settings| settings.metadata_replica_count = Some(1);
    run_scenario(1, configure, async |scenario @ Scenario { cluster, a, .. }| {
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
        cluster.find_leader(lost_shard.unwrap()).unwrap().machine.kill();
        let mut durations = Vec::new();
        for name in &names[..3] {
            durations.push(scenario.measure_duration(a.make_directory(ROOT, name)).await.1);
        }
        let has_waited = durations[2] > cluster.get_settings().request_timeout / 2;
        assert!(!has_waited, "a later mkdir has waited for request_timeout: {durations:?}");
        a.list_directory(ROOT).await.unwrap();
    });
}
