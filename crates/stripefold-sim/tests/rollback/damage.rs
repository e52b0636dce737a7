//! Damage is no reason to give up the last copy.

use stripefold_protocol::controller::TrustReplica;
use stripefold_protocol::metadata::{AttributeChanges, GetShardStatistics};
use stripefold_sim::{Location, erase_metadata_disks};
use stripefold_sim_platform::SimulatedDisk;

use crate::*;

#[test]
fn damaged_majority_keeps_its_identities_and_serves_after_the_repair() {
    for damaged_count in [2, 3] {
        run_scenario(async |fixture| {
            let (node_ids, nodes) = (fixture.list_node_ids(), &fixture.metadata[..damaged_count]);
            kill_nodes(&fixture.metadata);
            nodes.iter().for_each(|node| node.machine.get_disk().corrupt_stores());
            start_nodes(&fixture.metadata);
            fixture.check_refusal("cannot use its data directory").await;

            // No process is restarted.
            nodes.iter().for_each(|node| node.machine.get_disk().repair_stores());
            fixture.check_recovery(0..10).await;
            // A node can be replaced once the others have a majority again.
            let kept_ids = fixture.list_node_ids().into_iter().filter(|id| node_ids.contains(id));
            assert!(kept_ids.count() >= 2);
        });
    }
}

#[test]
fn damaged_node_keeps_its_data_while_another_node_is_down() {
    run_scenario(async |fixture| {
        fixture.metadata[2].machine.kill();
        fixture.write_files(&fixture.writer, 10..20).await;
        kill_nodes(&fixture.metadata);
        fixture.metadata[1].machine.get_disk().corrupt_stores();
        start_nodes(&fixture.metadata[1..]);
        fixture.check_refusal("cannot use its data directory").await;

        // Node 1 has the only copy of the new files.
        fixture.metadata[1].machine.get_disk().repair_stores();
        fixture.metadata[0].machine.get_disk().wipe();
        fixture.metadata[0].start();
        fixture.check_recovery(0..20).await;
    });
}

#[test]
fn read_errors_on_all_running_nodes_lose_nothing() {
    run_scenario(async |fixture| {
        let set_failing = |is_failing| {
            fixture
                .metadata
                .iter()
                .for_each(|node| node.machine.get_disk().set_failing(is_failing));
        };
        set_failing(true);
        assert!(fixture.writer.make_directory(InodeId::ROOT, "new").await.is_err());
        fixture.check_refusal("disk error").await;
        set_failing(false);
        fixture.check_recovery(0..10).await;
    });
}

#[test]
fn identity_and_map_files_are_recovered_on_all_nodes_at_once() {
    const FILE_NAMES: [&str; 2] = ["metadata-identity", "cluster-map"];
    let damages: [fn(&SimulatedDisk); 2] = [
        |disk| disk.remove_files(|name| FILE_NAMES.contains(&name)),
        |disk| FILE_NAMES.iter().for_each(|name| disk.flip_bit(name, 6)),
    ];
    for damage in damages {
        run_scenario(async |fixture| {
            let node_ids = fixture.list_node_ids();
            kill_nodes(&fixture.metadata);
            fixture.metadata.iter().for_each(|node| damage(node.machine.get_disk()));
            start_nodes(&fixture.metadata);
            fixture.check_recovery(0..10).await;
            assert_eq!(fixture.list_node_ids(), node_ids);
        });
    }
}

#[test]
fn one_damaged_node_heals_without_an_operator() {
    let damages: [fn(&SimulatedNode); 3] = [
        |node| node.machine.get_disk().fail_next_sync(),
        |node| node.machine.get_disk().corrupt_stores(),
        |node| {
            node.machine.kill();
            node.machine.get_disk().remove_files(|name| name.contains("raft-log"));
            node.start();
        },
    ];
    for damage in damages {
        run_scenario(async |fixture| {
            damage(&fixture.metadata[0]);
            fixture.write_files(&fixture.writer, 10..20).await;
            fixture.world.sleep(5 * SECOND).await;
            fixture.cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
            fixture.metadata[1].machine.kill();
            fixture.write_files(&fixture.writer, 20..30).await;
            fixture.metadata[1].start();
            fixture.check_recovery(0..30).await;
        });
    }
}

const CONTENT: &[u8] = b"the balance is 0";
const ENTRY_PREFIX: u8 = 4;

/// Returns files with `CONTENT` in directories of their own, and the leader of the first one.
async fn write_small_files(fixture: &Fixture) -> (Vec<(Location, InodeId)>, SimulatedNode) {
    let (writer, mut files) = (&fixture.writer, Vec::new());
    for index in 0..12 {
        let directory = writer.make_directory(InodeId::ROOT, format!("small-{index}")).await;
        let location = create_location(directory.unwrap(), "file");
        let inode = writer.write_file(&location, CONTENT).await.unwrap();
        files.push((location, inode));
    }
    fixture.world.sleep(REFUSAL_DURATION).await;
    let shard = files[0].1.get_shard();
    fixture.cluster.call_leader(shard, &GetShardStatistics { shard }).await.unwrap();
    (files, fixture.cluster.find_leader(shard).unwrap())
}

fn flip_bit_of_contents(node: &SimulatedNode) {
    node.machine.get_disk().edit_stores(|entries| {
        for value in entries.values_mut() {
            let mut bytes = value.to_vec();
            if let Some(offset) = bytes.windows(CONTENT.len()).position(|part| part == CONTENT) {
                bytes[offset] ^= 1;
                *value = bytes.into();
            }
        }
    });
}

async fn check_contents(fixture: &Fixture, files: &[(Location, InodeId)], message: &str) {
    let reader = fixture.start_mount().await.unwrap();
    for (location, inode) in files {
        assert_eq!(reader.lookup(location).await, Ok(Some(*inode)), "{message}");
        assert!(reader.read_file(*inode).await.unwrap() == CONTENT, "{message}");
    }
}

#[test]
fn leader_does_not_replicate_a_damaged_record() {
    run_scenario(async |fixture| {
        let (writer, (files, node)) = (&fixture.writer, write_small_files(&fixture).await);
        flip_bit_of_contents(&node);
        let changes = AttributeChanges { mode: Some(0o600), ..Default::default() };
        for (_, inode) in &files {
            writer.client.set_attributes(*inode, None, changes).await.unwrap();
        }
        writer.client.shut_down().await.unwrap();
        node.machine.kill();
        check_contents(&fixture, &files, "the damage has reached the other replicas").await;
    });
}

#[test]
fn leader_does_not_answer_from_a_damaged_record() {
    for is_from_snapshot in [false, true] {
        run_scenario(async |fixture| {
            let (files, _) = write_small_files(&fixture).await;
            for node in fixture.metadata.iter().filter(|_| is_from_snapshot) {
                erase_metadata_disks(std::slice::from_ref(node));
                fixture.world.sleep(REFUSAL_DURATION).await;
                fixture.cluster.wait_until_healthy(RECOVERY_TIMEOUT).await;
            }
            flip_bit_of_contents(&fixture.cluster.find_leader(files[0].1.get_shard()).unwrap());
            check_contents(&fixture, &files, "the leader has answered from the damage").await;
            fixture.world.sleep(REFUSAL_DURATION).await;
            fixture.check_recovery(0..10).await;
        });
    }
}

#[test]
fn equal_damage_of_two_replicas_does_not_outvote_the_intact_one() {
    run_scenario(async |fixture| {
        let (files, _) = write_small_files(&fixture).await;
        kill_nodes(&fixture.metadata);
        fixture.metadata[..2].iter().for_each(flip_bit_of_contents);
        start_nodes(&fixture.metadata);
        fixture.world.sleep(REFUSAL_DURATION).await;
        let trusted_node = fixture.cluster.find_node_id(&fixture.metadata[2]).unwrap();
        for shard in BTreeSet::from_iter(files.iter().map(|(_, inode)| inode.get_shard())) {
            let request = TrustReplica { group: shard.into(), node: trusted_node };
            fixture.cluster.call_leader(shard, &request).await.unwrap();
        }
        fixture.world.sleep(REFUSAL_DURATION).await;
        check_contents(&fixture, &files, "the intact replica was replaced").await;
    });
}

#[test]
#[should_panic(expected = "the leader has replaced a name that it had lost")]
fn known_issue_leader_does_not_replicate_the_loss_of_a_record() {
    run_scenario(async |fixture| {
        let (files, node) = write_small_files(&fixture).await;
        fixture.writer.client.shut_down().await.unwrap();
        node.drop_shard_keys(|prefix| prefix == ENTRY_PREFIX);
        let mount = fixture.start_mount().await.unwrap();
        for ((directory, _), _) in &files {
            assert!(
                mount.make_directory(*directory, "file").await.is_err(),
                "the leader has replaced a name that it had lost"
            );
        }
    });
}

#[test]
fn damaged_replica_beside_a_lagging_one_heals_without_an_operator() {
    run_scenario(async |fixture| {
        let (files, _) = write_small_files(&fixture).await;
        fixture.metadata[2].machine.kill();
        fixture.write_files(&fixture.writer, 10..20).await;
        fixture.metadata[1].machine.kill();
        fixture.metadata[1].drop_shard_keys(|prefix| prefix == ENTRY_PREFIX);
        start_nodes(&fixture.metadata[1..]);
        fixture.world.sleep(REFUSAL_DURATION).await;
        fixture.check_recovery(0..20).await;
        check_contents(&fixture, &files, "the damage has reached the other replicas").await;
    });
}
