//! The rate of a rebuild while every node has clients, relative to `min_rebuild_rate`.
//!
//! Only the lost node's groups hold data, which saves most of the memory.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use stripefold_erasure::EncodedStripe;
use stripefold_protocol::storage::WriteFragment;
use stripefold_protocol::{NodeId, PlacementGroup, Stripe};

use crate::requests::{call_node, create_stripe, create_write, delay_sweep};
use crate::{Fixture, TIMEOUT, run_scenario_on_cluster};

const NODE_COUNT: usize = 24;
const MIN_RATE: u64 = 1 << 20;
const FRAGMENT_LENGTH: u32 = 64 << 10;

/// Returns a stripe of `group` that includes the slot `first_slot`.
fn create_stripe_at(
    group: &PlacementGroup,
    first_slot: usize,
    sequence: u64,
    data_count: u8,
    fragment_length: u32,
) -> Stripe {
    let parity_count = group.code.parity_count;
    let slots = (first_slot..).take((data_count + parity_count).into());
    let slot_mask = slots.fold(0, |mask, slot| mask | 1 << (slot % group.slots.len()));
    let stripe = create_stripe(sequence, fragment_length * u32::from(data_count));
    Stripe { group: group.id, data_count, parity_count, slot_mask, ..stripe }
}

/// Repeats a write without a latency sample on each node, which keeps it at its minimum rate.
async fn send_client_requests(fixture: &Fixture) {
    for sequence in 1 << 32.. {
        let map = fixture.cluster.get_admin().get_map();
        let mut slots = BTreeMap::<NodeId, _>::new();
        for group in map.placement_groups.iter().filter(|group| group.epoch == 1) {
            for (index, slot) in group.slots.iter().enumerate() {
                slots.entry(slot.holder).or_insert((group, index));
            }
        }
        let writes = slots.into_values().map(async |(group, slot)| {
            let stripe = create_stripe_at(group, slot, sequence, 1, 64);
            let index = stripe.find_fragment_index(slot).unwrap();
            let (request, payload) = create_write(group, stripe, index as u8);
            call_node(fixture, request.node, &request, payload).await
        });
        futures::join!(
            join_all(writes),
            fixture.cluster.get_world().sleep(Duration::from_millis(200))
        );
    }
}

async fn write_stripe(fixture: &Fixture, group: &PlacementGroup, stripe: Stripe) {
    let encoded = EncodedStripe::encode(&stripe, vec![7; stripe.length as usize].into()).unwrap();
    let (template, _) = create_write(group, Stripe { length: 64, ..stripe }, 0);
    let writes = (0..).zip(stripe.iterate_slots()).map(async |(fragment_index, slot)| {
        let node = group.slots[slot].holder;
        let request = WriteFragment { node, stripe, fragment_index, ..template };
        call_node(fixture, node, &request, encoded.get_payload(fragment_index)).await.unwrap();
    });
    join_all(writes).await;
}

/// One slot holds half of the lost bytes, as after the growth of a cluster.
fn check_rate_with_one_large_slot(data_count: u8) {
    run_scenario_on_cluster(
        |options| {
            options.storage_node_count = NODE_COUNT;
            options.settings.erasure_code = Some("8+3".parse().unwrap());
            options.settings.min_rebuild_rate.0 = MIN_RATE;
            delay_sweep(&mut options.settings);
        },
        async |fixture| {
            let (world, admin) = (fixture.cluster.get_world(), fixture.cluster.get_admin());
            let lost_id = fixture.cluster.find_node_id(&fixture.nodes[0]).unwrap();
            let mut stripe_count = 0;
            for group in &admin.get_map().placement_groups {
                let Some(slot) = group.slots.iter().position(|slot| slot.holder == lost_id) else {
                    continue;
                };
                for _ in 0..if stripe_count == 0 { 512 } else { 24 } {
                    stripe_count += 1;
                    let stripe =
                        create_stripe_at(group, slot, stripe_count, data_count, FRAGMENT_LENGTH);
                    write_stripe(fixture, group, stripe).await;
                }
            }
            fixture.nodes[0].machine.kill();
            let measure_duration = async {
                fixture.wait_for_incomplete_slots().await;
                let start = world.now();
                let is_complete = || {
                    let groups = &admin.get_map().placement_groups;
                    groups.iter().flat_map(|group| &group.slots).all(|slot| slot.is_complete)
                };
                assert!(world.wait_until(TIMEOUT, is_complete).await);
                world.now() - start
            };
            let duration = tokio::select! {
                biased;
                duration = measure_duration => duration,
                () = send_client_requests(fixture) => unreachable!(),
            };
            let lost_bytes = stripe_count * u64::from(FRAGMENT_LENGTH);
            let expected_seconds = lost_bytes as f64 / (MIN_RATE * (NODE_COUNT as u64 - 1)) as f64;
            println!("{duration:?} instead of {expected_seconds:.1} s");
            // The shares take effect with the second heartbeat.
            assert!((0.0..2.5).contains(&(duration.as_secs_f64() - expected_seconds)));
        },
    );
}

#[test]
fn a_large_slot_of_wide_stripes_does_not_limit_a_rebuild() {
    check_rate_with_one_large_slot(8);
}

#[test]
fn a_large_slot_of_narrow_stripes_does_not_limit_a_rebuild() {
    check_rate_with_one_large_slot(1);
}
