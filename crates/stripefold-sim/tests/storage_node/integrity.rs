//! One node's wrong state destroys nothing (I10), and ids survive a rollback (I1).

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use stripefold_metadata::recovery::{create_backup, repair_shards, restore_backup};
use stripefold_protocol::metadata::{GetInodes, GetShardStatistics, GetStripeStates, StripeState};
use stripefold_protocol::storage::DeleteStripes;
use stripefold_protocol::{ExtentData, InodeId, NodeKind, Role, ShardId, Stripe, encode};
use stripefold_rpc::RpcClient;
use stripefold_sim::checks::audit_fragments;
use stripefold_sim::{SimulatedNode, create_location, generate_content};

use crate::{Fixture, TIMEOUT, run_scenario};

/// The shard of the root directory, and so of all files of a fixture.
const SHARD: ShardId = ShardId(0);
const STRIPE_PREFIX: u8 = 7;
const RETAINED_STRIPES_PREFIX: u8 = 10;
/// Gives stripes with k = 1.
const SMALL_FILE_LENGTH: usize = 3000;

pub async fn list_stripes(fixture: &Fixture) -> Vec<Stripe> {
    let inodes = fixture.files.iter().map(|(inode, _)| *inode).collect();
    let response = fixture
        .cluster
        .call_leader(SHARD, &GetInodes { shard: SHARD, inodes, cache: Default::default() })
        .await;
    let inodes = response.unwrap().value.into_iter().map(Option::unwrap);
    let get_stripe = |data| match data {
        ExtentData::Stripe { stripe, .. } => stripe,
        ExtentData::Inline(_) => panic!("the files are longer than inline_limit"),
    };
    inodes.flat_map(|inode| inode.extents.unwrap()).map(|extent| get_stripe(extent.data)).collect()
}

/// Returns the shard's leader once its store holds the files.
async fn find_idle_leader(fixture: &Fixture) -> SimulatedNode {
    fixture.sleep_seconds(10).await;
    list_stripes(fixture).await;
    fixture.cluster.find_leader(SHARD).unwrap()
}

async fn wait_for_replacement(fixture: &Fixture, node: &SimulatedNode) {
    let expected = format!("{:?} differed from the majority", node.machine.get_name());
    let check_status = async || {
        let warnings = fixture.cluster.wait_until_healthy(TIMEOUT).await.warnings;
        ensure!(warnings.iter().any(|text| text.contains(&expected)), "{warnings:?}");
        Ok(())
    };
    fixture.cluster.wait_until_ok("replacement", TIMEOUT, check_status).await;
}

#[test]
fn a_leader_that_lost_its_reference_counts_deletes_nothing() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(40).await;
            let leader = find_idle_leader(fixture).await;
            let stripes = list_stripes(fixture).await.iter().map(|stripe| stripe.id).collect();
            leader.drop_shard_keys(|prefix| prefix == STRIPE_PREFIX);
            let request = GetStripeStates { shard: SHARD, stripes };
            let states = fixture.cluster.call_leader(SHARD, &request).await.unwrap();
            assert!(states.iter().all(|state| *state == StripeState::Pending), "{states:?}");
            // A start begins a scrub.
            fixture.nodes.iter().for_each(SimulatedNode::start);
            wait_for_replacement(fixture, &leader).await;
            fixture.wait_for_redundancy().await;
            fixture.verify_files().await;
        },
    );
}

#[test]
fn a_leader_with_a_changed_reference_count_deletes_nothing() {
    run_scenario(
        |_| {},
        async |fixture| {
            const REMOVED_LENGTH: u8 = 100;
            fixture.write_file(SMALL_FILE_LENGTH).await.unwrap();
            // Later commands make the executor drop its own copy of the count.
            for name in ["a", "b", "c"] {
                fixture.sleep_seconds(3).await;
                let location = create_location(InodeId::ROOT, name);
                fixture.mount.link(fixture.files[0].0, &location).await.unwrap();
            }
            let leader = find_idle_leader(fixture).await;
            leader.change_reference_counts(REMOVED_LENGTH, || true);
            let (inode, length) =
                (fixture.files[0].0, SMALL_FILE_LENGTH - usize::from(REMOVED_LENGTH));
            let changes = Default::default();
            fixture.mount.client.set_attributes(inode, Some(length as u64), changes).await.unwrap();
            fixture.sleep_seconds(10).await;
            let request = GetShardStatistics { shard: SHARD };
            let statistics = fixture.cluster.call_leader(SHARD, &request).await.unwrap();
            assert_eq!(statistics.miscounted_stripe_count, 1);
            let content = fixture.cluster.add_mount("reader").await.read_file(inode).await.unwrap();
            assert!(content == generate_content(0, SMALL_FILE_LENGTH)[..length]);
        },
    );
}

#[test]
fn a_stripe_in_the_queue_of_the_leader_alone_is_not_deleted() {
    run_scenario(
        |settings| settings.garbage_retention = Duration::from_secs(20),
        async |fixture| {
            fixture.write_files(2).await;
            let live_stripe = list_stripes(fixture).await[0];
            let ((inode, _), changes) = (fixture.files.pop().unwrap(), Default::default());
            fixture.mount.client.set_attributes(inode, Some(0), changes).await.unwrap();
            let leader = find_idle_leader(fixture).await;
            leader.machine.get_disk().edit_stores(|entries| {
                let mut items = entries
                    .iter_mut()
                    .filter(|(key, _)| key.get(8) == Some(&RETAINED_STRIPES_PREFIX));
                *items.next().unwrap().1 = encode(&live_stripe).into();
            });
            wait_for_replacement(fixture, &leader).await;
            fixture.verify_files().await;
        },
    );
}

/// Every disk is restored, so no node can notice the rollback.
#[test]
fn stripe_and_inode_ids_are_not_reused_after_a_rollback() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(1).await;
            let nodes =
                [fixture.cluster.get_nodes(NodeKind::Metadata), fixture.nodes.clone()].concat();
            let get_disks = || nodes.iter().map(|node| node.machine.get_disk());
            nodes.iter().for_each(|node| node.machine.cut_power());
            let snapshots: Vec<_> = get_disks().map(|disk| disk.create_snapshot()).collect();
            let (mut sequences, mut inodes) = (BTreeSet::new(), BTreeSet::<InodeId>::new());
            for name in ["before", "after"] {
                nodes.iter().for_each(SimulatedNode::start);
                fixture.sleep_seconds(10).await;
                fixture.mount = fixture.cluster.add_mount(name).await;
                fixture.files.truncate(1);
                fixture.write_files(8).await;
                let stripes = list_stripes(fixture).await;
                assert!(stripes[1..].iter().all(|stripe| sequences.insert(stripe.id.sequence)));
                assert!(fixture.files[1..].iter().all(|(inode, _)| inodes.insert(*inode)));
                fixture.mount.machine.kill();
                nodes.iter().for_each(|node| node.machine.cut_power());
                get_disks()
                    .zip(&snapshots)
                    .for_each(|(disk, snapshot)| disk.restore_snapshot(snapshot));
            }
        },
    );
}

/// Node 0 dies, node 1 has lost its fragments unnoticed, and node 2 is unreachable for the rebuild.
/// Only node 2 can list the stripes that were on these three.
#[test]
fn a_source_that_a_rebuild_missed_is_listed_later() {
    for should_restart in [false, true] {
        run_scenario(
            |_| {},
            async |fixture| {
                for _ in 0..200 {
                    fixture.write_file(SMALL_FILE_LENGTH).await.unwrap();
                }
                let (cluster, nodes) = (&fixture.cluster, &fixture.nodes);
                let stripes = list_stripes(fixture).await;
                let stripes = stripes.iter().map(|stripe| (stripe.group, stripe.id)).collect();
                let platform = cluster.add_machine("eraser").start(Role::Node);
                let cluster_id = cluster.get_admin().get_config().cluster_id;
                let rpc = RpcClient::new(platform.runtime, platform.network, cluster_id);
                let map = cluster.get_admin().get_map();
                let address = &map.nodes[&cluster.find_node_id(&nodes[1]).unwrap()].address;
                rpc.call(address, &DeleteStripes { stripes }, Duration::from_secs(5))
                    .await
                    .unwrap();

                let network = cluster.get_world().get_network();
                let others: Vec<_> = [&nodes[..2], &nodes[3..]].concat();
                others.iter().for_each(|node| network.block_link(&node.machine, &nodes[2].machine));
                nodes[0].machine.kill();
                fixture.sleep_seconds(40).await;
                if should_restart {
                    nodes[3..].iter().for_each(SimulatedNode::start);
                    fixture.sleep_seconds(40).await;
                }
                others
                    .iter()
                    .for_each(|node| network.unblock_link(&node.machine, &nodes[2].machine));
                let check_fragments = async || {
                    let mut audit = audit_fragments(cluster).await?;
                    audit
                        .damaged_fragments
                        .retain(|text| !text.contains(nodes[1].machine.get_name()));
                    ensure!(
                        audit.damaged_fragments.is_empty() && audit.unverified_count == 0,
                        "{audit:?}"
                    );
                    Ok(())
                };
                cluster.wait_until_ok("second pass", 2 * TIMEOUT, check_fragments).await;
            },
        );
    }
}

#[test]
fn data_that_a_restore_discards_returns_its_space() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(8).await;
            let (stored_bytes, mut backup) = (fixture.get_stored_bytes().await, Vec::new());
            create_backup(fixture.cluster.get_admin(), &mut backup).await.unwrap();
            fixture.write_files(20).await;
            // The sweep confirms all fragments.
            fixture.sleep_seconds(15).await;
            fixture.mount.machine.kill();
            let (admin, backup) = (fixture.cluster.get_admin(), std::io::Cursor::new(backup));
            restore_backup(admin, &Default::default(), backup, Default::default()).await.unwrap();
            repair_shards(admin, &Default::default(), |finding| panic!("{finding}")).await.unwrap();
            fixture.wait_for_stored_bytes(stored_bytes).await;
            fixture.files.truncate(8);
            fixture.verify_files().await;
        },
    );
}
