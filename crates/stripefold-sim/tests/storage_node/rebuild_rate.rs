//! The rate of a rebuild while every node has clients, relative to `min_rebuild_rate`.
//!
//! Only the lost node's groups hold data, which saves most of the memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use stripefold_erasure::EncodedStripe;
use stripefold_protocol::storage::{LatencySample, WriteFragment};
use stripefold_protocol::{NodeId, PlacementGroup, RaftGroupId, Stripe};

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

/// Repeats a write on each node. Without latency samples, that keeps it at its minimum rate.
async fn send_client_requests(fixture: &Fixture, has_samples: bool) {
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
            let (mut request, payload) = create_write(group, stripe, index as u8);
            // The p99 is ten times the median, with or without a rebuild.
            let microseconds = if sequence % 4 == 0 { 10_000 } else { 1000 };
            request.latency_sample =
                has_samples.then_some(LatencySample { class: 0, microseconds });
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

struct Scenario {
    data_count: u8,
    /// The stripes in the lost node's first slot, and in each other one.
    stripe_counts: [u32; 2],
    has_latency_samples: bool,
    /// The controller's leader is killed when the rebuild starts.
    has_election: bool,
    /// The duration of the rebuild minus that at `min_rebuild_rate`.
    expected_extra_seconds: Range<f64>,
}

/// One slot holds half of the lost bytes, as after the growth of a cluster.
const ONE_LARGE_SLOT: Scenario = Scenario {
    data_count: 8,
    stripe_counts: [512, 24],
    has_latency_samples: false,
    has_election: false,
    // The shares take effect with the second heartbeat.
    expected_extra_seconds: 0.0..2.5,
};

fn check_rate(scenario: Scenario) {
    let Scenario { data_count, stripe_counts, has_latency_samples, .. } = scenario;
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
                for _ in 0..stripe_counts[usize::from(stripe_count > 0)] {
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
                if scenario.has_election {
                    fixture.cluster.get_status().await.unwrap();
                    fixture.cluster.find_leader(RaftGroupId::CONTROLLER).unwrap().machine.kill();
                }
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
                () = send_client_requests(fixture, has_latency_samples) => unreachable!(),
            };
            let lost_bytes = stripe_count * u64::from(FRAGMENT_LENGTH);
            let expected_seconds = lost_bytes as f64 / (MIN_RATE * (NODE_COUNT as u64 - 1)) as f64;
            println!("{duration:?} instead of {expected_seconds:.1} s");
            let extra_seconds = duration.as_secs_f64() - expected_seconds;
            assert!(scenario.expected_extra_seconds.contains(&extra_seconds));
        },
    );
}

#[test]
fn a_large_slot_of_wide_stripes_does_not_limit_a_rebuild() {
    check_rate(ONE_LARGE_SLOT);
}

#[test]
fn a_large_slot_of_narrow_stripes_does_not_limit_a_rebuild() {
    check_rate(Scenario { data_count: 1, ..ONE_LARGE_SLOT });
}

#[test]
fn a_rebuild_exceeds_its_minimum_rate_while_client_latencies_are_normal() {
    // It takes 13 s at the minimum rate.
    check_rate(Scenario {
        data_count: 1,
        stripe_counts: [200; 2],
        has_latency_samples: true,
        has_election: false,
        expected_extra_seconds: -9.0..-3.0,
    });
}

#[test]
fn a_rebuild_exceeds_its_minimum_rate_after_an_election_of_the_controller() {
    // It takes 20 s at the minimum rate.
    check_rate(Scenario {
        data_count: 1,
        stripe_counts: [300; 2],
        has_latency_samples: true,
        has_election: true,
        expected_extra_seconds: -16.0..-4.0,
    });
}
