//! Settings that differ between the nodes' files.

use stripefold_protocol::RaftGroupId;
use stripefold_protocol::controller::ClusterStatus;

use crate::harness::*;

#[test]
fn a_setting_takes_effect_only_when_all_metadata_nodes_have_it() {
    run_scenario(3, 6, async |mut cluster| {
        let groups = cluster.fetch_map().await.placement_groups.clone();
        let settings = &mut cluster.config.settings;
        settings.metadata_replica_count = Some(1);
        settings.erasure_code = Some("3+3".parse().unwrap());
        cluster.metadata[..2].iter().for_each(|machine| cluster.start_metadata(machine));
        while cluster.find_controller_leader().await.get_name() == "metadata-2" {
            cluster.metadata[2].pause();
            cluster.world.sleep(SECOND).await;
            cluster.metadata[2].resume();
        }
        cluster.world.sleep(20 * SECOND).await;
        let map = cluster.fetch_map().await;
        assert!(map.raft_groups.iter().all(|replicas| replicas.len() == 3));
        assert_eq!(map.placement_groups, groups);
        let warnings = cluster.get_status().await.unwrap().warnings;
        let expected = "erasure_code = 3+3 instead of default, metadata_replica_count = 1 instead";
        assert_eq!(
            warnings.iter().filter(|text| text.contains(expected)).count(),
            2,
            "{warnings:?}"
        );

        cluster.start_metadata(&cluster.metadata[2]);
        let is_applied = |status: &ClusterStatus| {
            status.warnings
                == ["Raft groups with fewer than 3 replicas, which tolerate no failure: 7"]
        };
        cluster.wait_for_status(30 * SECOND, is_applied).await;
        assert_eq!(
            cluster.fetch_map().await.list_target_replicas(RaftGroupId::CONTROLLER).len(),
            1
        );
        assert_eq!(cluster.admin.get_settings().metadata_replica_count, Some(1));
    });
}
