use std::collections::BTreeSet;

use stripefold_protocol::controller::{Administer, Health};
use stripefold_protocol::metadata::GetExtents;
use stripefold_protocol::{ExtentData, SessionId, Stripe};

use crate::requests::{call_node, create_stripe, create_write};
use crate::{Fixture, TIMEOUT, run_scenario, run_scenario_on_cluster};

const LINK_RATE: u64 = 10_000_000;
const SLOW_LINK_RATE: u64 = 1_000_000;

#[test]
fn second_failure_during_a_rebuild_loses_nothing() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(100).await;
            let stored_bytes = fixture.get_stored_bytes().await;
            fixture.set_sync_latency(200);
            fixture.nodes[0].machine.cut_power();
            fixture.wait_for_incomplete_slots().await;
            fixture.nodes[1].machine.cut_power();
            fixture.wait_for_redundancy().await;
            fixture.wait_for_stored_bytes(stored_bytes).await;
            fixture.nodes[2..4].iter().for_each(|node| node.machine.kill());
            fixture.verify_files().await;
        },
    );
}

#[test]
fn returning_node_is_a_source_and_then_releases_its_slots() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(100).await;
            let stored_bytes = fixture.get_stored_bytes().await;
            // Some stripes are unrecoverable without the third node, and the rebuild must not skip them.
            fixture.nodes[..3].iter().for_each(|node| node.machine.kill());
            fixture.sleep_seconds(30).await;
            assert_eq!(fixture.cluster.get_status().await.unwrap().health, Health::Unavailable);
            fixture.nodes[2].start();
            fixture.wait_for_redundancy().await;
            fixture.nodes[..2].iter().for_each(|node| node.start());
            fixture.sleep_seconds(5).await;
            fixture.wait_for_redundancy().await;
            fixture.wait_for_stored_bytes(stored_bytes).await;
            fixture.verify_files().await;
        },
    );
}

#[test]
fn writes_during_a_drain_are_complete_afterwards() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(40).await;
            fixture.set_sync_latency(20);
            let id = fixture.cluster.find_node_id(&fixture.nodes[0]).unwrap();
            fixture.cluster.administer(Administer::DrainNode(id)).await.unwrap();
            fixture.write_files(100).await;
            let check_drain = async || {
                let status = fixture.cluster.get_status().await?;
                let drained = status.nodes.iter().find(|status| status.node.id == id).unwrap();
                anyhow::ensure!(drained.usage.fragment_count == 0, "{drained:?}");
                Ok(())
            };
            fixture.cluster.wait_until_ok("drain", TIMEOUT, check_drain).await;
            fixture.wait_for_redundancy().await;
            fixture.nodes[..3].iter().for_each(|node| node.machine.kill());
            fixture.verify_files().await;
        },
    );
}

#[test]
fn power_loss_of_all_nodes_during_a_rebuild_loses_nothing() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(60).await;
            fixture.set_sync_latency(100);
            fixture.nodes[0].machine.kill();
            fixture.wait_for_incomplete_slots().await;
            fixture.cluster.get_world().sleep(std::time::Duration::from_millis(350)).await;
            for node in &fixture.nodes[1..] {
                node.machine.cut_power();
                node.start();
            }
            fixture.wait_for_redundancy().await;
            fixture.verify_files().await;
        },
    );
}

/// A receiver can choose a decoder that cannot reach the sources that the receiver has listed.
#[test]
fn rebuild_completes_while_pairs_of_survivors_are_partitioned() {
    run_scenario_on_cluster(
        |options| options.storage_node_count = 9,
        async |fixture| {
            fixture.write_files(100).await;
            let network = fixture.cluster.get_world().get_network();
            for pair in fixture.nodes[1..].chunks(2) {
                network.block_link(&pair[0].machine, &pair[1].machine);
            }
            fixture.nodes[0].machine.kill();
            fixture.wait_for_incomplete_slots().await;
            fixture.wait_for_redundancy().await;
            fixture.nodes[1..3].iter().for_each(|node| node.machine.kill());
            fixture.verify_files().await;
        },
    );
}

#[test]
fn rebuild_completes_if_a_decoder_is_paused() {
    run_scenario_on_cluster(
        |options| options.storage_node_count = 9,
        async |fixture| {
            for _ in 0..4 {
                fixture.write_file(16 << 20).await.unwrap();
            }
            let network = fixture.cluster.get_world().get_network();
            fixture.nodes.iter().for_each(|node| network.set_link_rate(&node.machine, LINK_RATE));
            fixture.nodes[0].machine.kill();
            fixture.wait_for_incomplete_slots().await;
            fixture.cluster.get_world().sleep(std::time::Duration::from_millis(200)).await;
            fixture.nodes[1].machine.pause();
            fixture.sleep_seconds(10).await;
            fixture.wait_for_redundancy().await;
            fixture.nodes[2..4].iter().for_each(|node| node.machine.kill());
            fixture.verify_files().await;
        },
    );
}

/// Returns the restored bytes per second and survivor while one survivor has a slow link: until the
/// slots that the other survivors first received are complete, and until all are.
async fn measure_rebuild_rates(
    fixture: &mut Fixture,
    file_count: usize,
    slow_link_rate: u64,
) -> [u64; 2] {
    for _ in 0..file_count {
        fixture.write_file(16 << 20).await.unwrap();
    }
    fixture.sleep_seconds(2).await;
    let (world, admin) = (fixture.cluster.get_world(), fixture.cluster.get_admin());
    let id = fixture.cluster.find_node_id(&fixture.nodes[0]).unwrap();
    let statuses = fixture.cluster.get_status().await.unwrap().nodes;
    let lost_bytes =
        statuses.iter().find(|status| status.node.id == id).unwrap().usage.stored_bytes;
    let network = world.get_network();
    fixture.nodes.iter().for_each(|node| network.set_link_rate(&node.machine, LINK_RATE));
    network.set_link_rate(&fixture.nodes[1].machine, slow_link_rate);
    fixture.nodes[0].machine.kill();
    fixture.wait_for_incomplete_slots().await;
    let start = world.now();
    let slow_id = fixture.cluster.find_node_id(&fixture.nodes[1]).unwrap();
    let measure_rate = async |ignored_holder: Option<_>| {
        let is_complete = || {
            let map = admin.get_map();
            let mut slots = map.placement_groups.iter().flat_map(|group| &group.slots);
            slots.all(|slot| {
                slot.is_complete || ignored_holder.is_some_and(|id| slot.has_source(id))
            })
        };
        assert!(world.wait_until(TIMEOUT, is_complete).await);
        let seconds = (world.now() - start).as_secs_f64();
        (lost_bytes as f64 / seconds) as u64 / (fixture.nodes.len() as u64 - 1)
    };
    [measure_rate(Some(slow_id)).await, measure_rate(None).await]
}

#[test]
fn slow_source_does_not_limit_a_rebuild() {
    run_scenario_on_cluster(
        |options| options.storage_node_count = 14,
        async |fixture| {
            let [rate, _] = measure_rebuild_rates(fixture, 24, SLOW_LINK_RATE).await;
            println!("{rate} bytes per second and survivor");
            // Equal shares would limit the rate to the slow link's rate divided by k = 4.
            assert!(rate > SLOW_LINK_RATE / 2);
        },
    );
}

#[test]
fn slow_receiver_does_not_limit_a_rebuild() {
    run_scenario_on_cluster(
        |options| {
            options.storage_node_count = 20;
            options.settings.erasure_code = Some("8+3".parse().unwrap());
        },
        async |fixture| {
            let [_, rate] = measure_rebuild_rates(fixture, 60, LINK_RATE / 3).await;
            println!("{rate} bytes per second and survivor");
            // A receiver that decoded for itself would need k = 8 times the restored bytes.
            assert!(rate > LINK_RATE / 3 / 7);
            fixture.wait_for_redundancy().await;
        },
    );
}

/// The first receiver has the only fragments in its slots of the files that are written meanwhile.
#[test]
fn slots_leave_a_receiver_with_a_slow_disk_and_keep_all_fragments() {
    for is_slow_node_killed in [false, true] {
        run_scenario_on_cluster(
            |options| options.storage_node_count = 12,
            async |fixture| {
                for _ in 0..12 {
                    fixture.write_file(16 << 20).await.unwrap();
                }
                let world = fixture.cluster.get_world().clone();
                let admin = fixture.cluster.get_admin().clone();
                let mut used_groups = BTreeSet::new();
                for &(inode, _) in &fixture.files {
                    let request = GetExtents { inode, start: 0, end: u64::MAX };
                    let page = fixture.cluster.call_leader(inode.get_shard(), &request).await;
                    for extent in page.unwrap().value.extents {
                        if let ExtentData::Stripe { stripe, .. } = extent.data {
                            used_groups.insert(stripe.group);
                        }
                    }
                }
                let network = world.get_network();
                fixture
                    .nodes
                    .iter()
                    .for_each(|node| network.set_link_rate(&node.machine, LINK_RATE));
                fixture.nodes[0].machine.kill();
                fixture.wait_for_incomplete_slots().await;
                let map = admin.get_map();
                let groups =
                    map.placement_groups.iter().filter(|group| used_groups.contains(&group.id));
                let slow_id = groups
                    .flat_map(|group| &group.slots)
                    .find(|slot| !slot.is_complete)
                    .unwrap()
                    .holder;
                let (slow_nodes, other_nodes): (Vec<_>, Vec<_>) =
                    (fixture.nodes[1..].iter().cloned())
                        .partition(|node| fixture.cluster.find_node_id(node) == Some(slow_id));
                let slow_machine = &slow_nodes[0].machine;
                slow_machine.get_disk().set_write_rate(SLOW_LINK_RATE / 10);
                let has_moved_slot = || {
                    let map = admin.get_map();
                    let mut slots = map.placement_groups.iter().flat_map(|group| &group.slots);
                    slots.any(|slot| {
                        slot.previous_holders.len() > 1 && slot.previous_holders[0] == slow_id
                    })
                };
                let end_slowness = async {
                    assert!(world.wait_until(TIMEOUT, has_moved_slot).await, "no slot has moved");
                    match is_slow_node_killed {
                        true => slow_machine.cut_power(),
                        false => slow_machine.get_disk().set_write_rate(LINK_RATE),
                    }
                };
                futures::join!(fixture.write_files(20), end_slowness);
                fixture.sleep_seconds(10).await;
                fixture.wait_for_redundancy().await;
                other_nodes[..2].iter().for_each(|node| node.machine.kill());
                fixture.verify_files().await;
            },
        );
    }
}

#[test]
fn partial_stripe_of_an_open_session_does_not_block_a_rebuild() {
    run_scenario(
        |_| {},
        async |fixture| {
            let map = fixture.cluster.get_admin().get_map();
            let group = &map.placement_groups[0];
            let mut stripe =
                Stripe { data_count: 4, slot_mask: 0b11_1111, ..create_stripe(1, 100_000) };
            // A session beyond the shard's log index keeps its stripes pending.
            stripe.id.session = SessionId(1 << 40);
            for fragment_index in 0..4 {
                let (request, payload) = create_write(group, stripe, fragment_index);
                call_node(fixture, request.node, &request, payload).await.unwrap();
            }
            let is_holder =
                |node: &&_| fixture.cluster.find_node_id(node) == Some(group.slots[0].holder);
            fixture.nodes.iter().find(is_holder).unwrap().machine.kill();
            fixture.wait_for_incomplete_slots().await;
            fixture.cluster.wait_until_healthy(TIMEOUT).await;
        },
    );
}

#[test]
fn rebuild_waits_for_peers_that_all_answer_late() {
    run_scenario(
        |_| {},
        async |fixture| {
            fixture.write_files(40).await;
            let (world, delay) =
                (fixture.cluster.get_world(), std::time::Duration::from_millis(700));
            fixture.nodes[0].machine.kill();
            for node in &fixture.nodes {
                world.get_network().set_send_delay(&node.machine, 1.0, delay);
            }
            fixture.wait_for_incomplete_slots().await;
            fixture.cluster.wait_until_healthy(TIMEOUT / 2).await;
        },
    );
}

#[test]
fn rebuild_replaces_a_receiver_that_cannot_reach_its_sources() {
    run_scenario_on_cluster(
        |options| options.storage_node_count = 9,
        async |fixture| {
            fixture.write_files(20).await;
            let machines = Vec::from_iter(fixture.nodes.iter().map(|node| node.machine.clone()));
            let network = fixture.cluster.get_world().get_network();
            network.partition_machines(&machines[1..2], &machines[2..]);
            machines[0].kill();
            fixture.sleep_seconds(120).await;
            let health = fixture.cluster.get_status().await.unwrap().health;
            network.heal_partitions();
            fixture.wait_for_redundancy().await;
            assert_eq!(health, Health::Ok, "the receiver has kept its slots");
        },
    );
}
