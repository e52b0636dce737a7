//! Requests that bypass the client. Their stripes belong to no session, and the sweep is delayed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use stripefold_erasure::{EncodedStripe, FragmentBlocks};
use stripefold_protocol::storage::{ReadFragment, WriteFragment};
use stripefold_protocol::*;
use stripefold_sim::{SimulatedNode, generate_content};

use crate::{Fixture, TIMEOUT, run_scenario};

pub fn delay_sweep(settings: &mut Settings) {
    settings.garbage_retention = Duration::from_secs(3600);
}

fn get_group(fixture: &Fixture) -> Arc<PlacementGroup> {
    fixture.cluster.get_admin().get_map().placement_groups[0].clone()
}

pub fn create_stripe(sequence: u64, length: u32) -> Stripe {
    Stripe {
        id: StripeId { shard: ShardId(0), session: SessionId(1), sequence },
        group: PlacementGroupId(0),
        codec: Codec::CauchyReedSolomon,
        data_count: 1,
        parity_count: 2,
        slot_mask: if sequence.is_multiple_of(7) { 0b1101 } else { 0b0111 },
        rotation: 0,
        length,
    }
}

/// The request and payload for one fragment in `group`.
pub fn create_write(
    group: &PlacementGroup,
    stripe: Stripe,
    fragment_index: u8,
) -> (WriteFragment, Vec<Bytes>) {
    let data = generate_content(stripe.id.sequence, stripe.length as usize);
    let payload = EncodedStripe::encode(&stripe, data.into()).unwrap().get_payload(fragment_index);
    let node = group.slots[stripe.iterate_slots().nth(fragment_index.into()).unwrap()].holder;
    (
        WriteFragment {
            may_use_reserve: false,
            node,
            stripe,
            fragment_index,
            group_epoch: group.epoch,
            latency_sample: None,
        },
        payload,
    )
}

pub async fn call_node<R: Request>(
    fixture: &Fixture,
    node: NodeId,
    request: &R,
    payload: Vec<Bytes>,
) -> Result<Bytes> {
    let admin = fixture.cluster.get_admin();
    let address = admin.get_map().nodes[&node].address.clone();
    Ok(admin.get_rpc().call_with_payload(&address, request, payload, TIMEOUT).await?.1)
}

async fn verify_first_fragment(
    fixture: &Fixture,
    stripe: Stripe,
    blocks: std::ops::Range<u32>,
) -> Result<()> {
    let request = ReadFragment::new(stripe, 0, blocks.clone());
    let payload =
        call_node(fixture, get_group(fixture).slots[0].holder, &request, Vec::new()).await?;
    FragmentBlocks::parse(&stripe, 0, blocks, payload)?.verify()
}

#[test]
fn invalid_requests_are_refused_and_change_nothing() {
    run_scenario(delay_sweep, async |fixture| {
        let (group, stripe) = (get_group(fixture), create_stripe(1, 100_000));
        let (request, payload) = create_write(&group, stripe, 0);
        let send_write = async |write: WriteFragment, payload: &[Bytes]| {
            call_node(fixture, request.node, &write, payload.to_vec()).await.map(drop)
        };
        let mut flipped = payload.concat();
        flipped[50_000] ^= 1;
        for damaged in [&[flipped.into()], &payload[..1]] {
            assert!(matches!(send_write(request.clone(), damaged).await, Err(Error::Corrupt(_))));
        }
        let other_node = WriteFragment { node: NodeId(1), ..request.clone() };
        assert_eq!(send_write(other_node, &payload).await, Err(Error::WrongNode));
        let future_epoch = WriteFragment { group_epoch: u64::MAX, ..request.clone() };
        assert_eq!(send_write(future_epoch, &payload).await, Err(Error::Busy));
        let (other_slot, other_payload) = create_write(&group, stripe, 1);
        let other_slot = WriteFragment { node: request.node, ..other_slot };
        assert!(matches!(send_write(other_slot, &other_payload).await, Err(Error::Invalid(_))));
        assert_eq!(
            verify_first_fragment(fixture, stripe, 0..1).await,
            Err(Error::FragmentNotFound)
        );

        for _ in 0..2 {
            send_write(request.clone(), &payload).await.unwrap();
        }
        let (reused_id, other_payload) = create_write(&group, create_stripe(1, 500), 0);
        assert!(matches!(send_write(reused_id, &other_payload).await, Err(Error::Invalid(_))));
        for blocks in [0..25, 0..1, 1..2, 24..25] {
            verify_first_fragment(fixture, stripe, blocks).await.unwrap();
        }
        assert!(matches!(
            verify_first_fragment(fixture, stripe, 24..26).await,
            Err(Error::Invalid(_))
        ));
        assert_eq!(fixture.get_stored_bytes().await, 100_000);
    });
}

#[test]
fn rebuild_spans_listing_pages_and_fences_the_old_epoch() {
    run_scenario(delay_sweep, async |fixture| {
        let group = get_group(fixture);
        let stripes: Vec<_> = (0..5000).map(|sequence| create_stripe(sequence, 100)).collect();
        for chunk in stripes.chunks(100) {
            let writes = chunk
                .iter()
                .flat_map(|stripe| (0..3).map(|index| create_write(&group, *stripe, index)));
            let send_write = async |(request, payload): (WriteFragment, _)| {
                call_node(fixture, request.node, &request, payload).await.unwrap()
            };
            join_all(writes.map(send_write)).await;
        }
        let is_holder =
            |node: &&_| fixture.cluster.find_node_id(node) == Some(group.slots[0].holder);
        fixture.nodes.iter().find(is_holder).unwrap().machine.kill();
        fixture.sleep_seconds(10).await;
        fixture.cluster.wait_until_healthy(TIMEOUT).await;
        for stripe in stripes {
            verify_first_fragment(fixture, stripe, 0..1).await.unwrap();
        }
        let (late_write, payload) = create_write(&group, create_stripe(5000, 100), 1);
        let result = call_node(fixture, late_write.node, &late_write, payload).await;
        assert!(matches!(result, Err(Error::StaleEpoch(current)) if current.epoch > group.epoch));
    });
}

#[test]
fn stripe_that_only_a_late_source_lists_is_rebuilt() {
    run_scenario(delay_sweep, async |fixture| {
        let (group, stripe) = (get_group(fixture), create_stripe(1, 1000));
        // Slot 1 lacks its fragment, so after the loss of slot 0 only slot 2 has one.
        let (request, payload) = create_write(&group, stripe, 2);
        call_node(fixture, request.node, &request, payload).await.unwrap();
        let find_machine = |slot: usize| {
            let is_holder = |node: &&SimulatedNode| {
                fixture.cluster.find_node_id(node) == Some(group.slots[slot].holder)
            };
            &fixture.nodes.iter().find(is_holder).unwrap().machine
        };
        let latency = Duration::from_secs(1);
        find_machine(2).get_disk().set_sync_latency(latency..=latency);
        find_machine(0).kill();
        fixture
            .cluster
            .wait_until_ok("the fragment", TIMEOUT, async || {
                Ok(verify_first_fragment(fixture, stripe, 0..1).await?)
            })
            .await;
    });
}
