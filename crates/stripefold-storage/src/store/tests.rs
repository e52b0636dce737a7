use std::collections::BTreeMap;

use parking_lot::Mutex;
use stripefold_disk::LogPosition;
use stripefold_erasure::EncodedStripe;
use stripefold_protocol::{Codec, Role, SessionId, ShardId, Stripe};
use stripefold_sim_platform::{CrashKind, Simulation};

use super::*;

const GROUP: PlacementGroupId = PlacementGroupId(3);
const SLOT: SlotId = SlotId { group: GROUP, index: 0 };

fn create_write(sequence: u64, group_epoch: u64) -> ClientWrite {
    let stripe = Stripe {
        id: StripeId { shard: ShardId(0), session: SessionId(1), sequence },
        group: GROUP,
        codec: Codec::CauchyReedSolomon,
        data_count: 1,
        parity_count: 2,
        slot_mask: 0b111,
        rotation: 0,
        length: 100 + sequence as u32 * 300,
    };
    let encoded =
        EncodedStripe::encode(&stripe, vec![sequence as u8; stripe.length as usize].into());
    let payload = encoded.unwrap().get_payload(0).concat().into();
    ClientWrite {
        may_use_reserve: false,
        fragment: Fragment { stripe, index: 0 },
        payload,
        group_epoch,
        storage_node_count: 8,
    }
}

/// Whether each sequence number is stored. One with an unacknowledged change is not listed.
type Model = Arc<Mutex<BTreeMap<u64, bool>>>;

fn check_store(store: &Store, model: &Model) -> Result<()> {
    assert!(!store.has_damage, "a crash was taken for corruption");
    for (&sequence, &is_stored) in model.lock().iter() {
        let write = create_write(sequence, 1);
        match store.get_reader().read_fragment(&write.fragment.get_key()) {
            Ok((_, payload)) => assert!(is_stored && payload == write.payload, "{sequence}"),
            Err(Error::FragmentNotFound) => assert!(!is_stored, "fragment {sequence} is lost"),
            Err(error) => return Err(error),
        }
    }
    let whole_log = LogPosition::default()..LogPosition { segment: u64::MAX, offset: 0 };
    let mut entries = store.index.list_positions(whole_log, usize::MAX, u64::MAX)?;
    entries.sort_by_key(|entry| entry.fragment.stripe.id);
    assert_eq!(entries, store.index.list_slot(SLOT, None, None, usize::MAX)?);
    let mut digests = digests::Digests::default();
    entries.iter().for_each(|entry| digests.toggle_stripe(SLOT, &entry.fragment.stripe));
    assert_eq!(store.index.list_digests(SLOT, 1), digests.list_digests(SLOT, 1));
    let summary = store.index.lock_summary();
    let lengths = entries.iter().map(|entry| u64::from(entry.fragment.stripe.length));
    assert_eq!(summary.total.stored_bytes, lengths.sum::<u64>());
    let live_bytes: u64 = summary.segments.values().map(|usage| usage.live_bytes).sum();
    assert_eq!(live_bytes, entries.iter().map(IndexEntry::get_disk_length).sum::<u64>());
    Ok(())
}

async fn start_segment(store: &Store) -> Result<()> {
    let plan = |_: &Index, batch: &mut Batch| {
        batch.should_start_segment = true;
        Ok(())
    };
    store.commit_plan(plan).await
}

async fn change_until_crash(platform: NodePlatform, model: Model) -> Result<()> {
    let store = Store::open(&platform, &Settings::default(), false).await?;
    check_store(&store, &model)?;
    loop {
        let sequence = platform.runtime.generate_index(30) as u64;
        let write = create_write(sequence, 1);
        let operation = platform.runtime.generate_index(3);
        model.lock().remove(&sequence);
        match operation {
            0 => store.delete_stripes(&[(GROUP, write.fragment.stripe.id)]).await?,
            1 => store.restore_fragments(vec![(write.fragment, vec![write.payload])]).await?,
            _ => store.write_fragment(write).await?,
        }
        model.lock().insert(sequence, operation != 0);
        match platform.runtime.generate_index(20) {
            0 => store.index.write_checkpoint().await?,
            1 => check_store(&store, &model)?,
            2 => start_segment(&store).await?,
            _ => {}
        }
    }
}

#[test]
fn acknowledged_changes_and_usage_survive_any_crash() {
    for seed in 0..100 {
        Simulation::new(seed).with_poll_limit(100_000).run(async |world| {
            let (machine, model) = (world.add_machine("node"), Model::default());
            for _ in 0..8 {
                let platform = machine.start(Role::Node);
                let kind = *world.choose_item(&[CrashKind::Kill, CrashKind::PowerLoss]);
                machine.get_disk().crash_after_operations(world.generate_in_range(0..300), kind);
                let result = machine.spawn(change_until_crash(platform, model.clone())).await;
                assert!(!machine.is_running(), "the store failed without a crash: {result:?}");
            }
            assert!(!model.lock().is_empty());
            // The summaries of the segments yield the same index.
            machine.get_disk().cancel_faults();
            machine.get_disk().edit_stores(|entries| entries.clear());
            let store = Store::open(&machine.start(Role::Node), &Settings::default(), false).await;
            check_store(&store.unwrap(), &model).unwrap();
        });
    }
}

#[test]
fn fence_survives_power_loss_and_an_index_rebuild() {
    Simulation::new(0).run(async |world| {
        let (machine, settings) = (world.add_machine("node"), Settings::default());
        let store = Store::open(&machine.start(Role::Node), &settings, false).await.unwrap();
        store.fence_group(GROUP, 5).await.unwrap();
        for is_index_corrupt in [false, true] {
            machine.cut_power();
            let platform = machine.start(Role::Node);
            let store = Store::open(&platform, &settings, is_index_corrupt).await.unwrap();
            assert_eq!(store.write_fragment(create_write(1, 4)).await, Err(Error::Busy));
            assert_eq!(store.write_fragment(create_write(2, 5)).await, Ok(()));
        }
    });
}

#[test]
fn digests_are_computed_again_after_release_0_4_0_has_used_the_index() {
    Simulation::new(0).run(async |world| {
        let (machine, settings) = (world.add_machine("node"), Settings::default());
        let open_store =
            async || Store::open(&machine.start(Role::Node), &settings, false).await.unwrap();
        let write_fragments = async |store: &Store, sequences: std::ops::Range<u64>| {
            let writes = sequences.map(|sequence| {
                let mut write = create_write(0, 1);
                write.fragment.stripe.id.sequence = sequence;
                store.write_fragment(write)
            });
            futures::future::try_join_all(writes).await.unwrap();
            store.index.write_checkpoint().await.unwrap();
        };
        let (store, mut stale_entries) = (open_store().await, BTreeMap::new());
        write_fragments(&store, 0..10).await;
        machine.get_disk().edit_stores(|entries| stale_entries = entries.clone());
        stale_entries.retain(|key, _| key[0] == digests::DIGEST_PREFIX);
        write_fragments(&store, 10..5000).await;
        machine.kill();
        machine.get_disk().edit_stores(|entries| entries.extend(stale_entries.clone()));

        let store = open_store().await;
        assert_eq!(store.index.extend_digests(), Ok(false));
        assert_eq!(store.index.list_digests(SLOT, 1), None);
        let get_id = |sequence| StripeId { sequence, ..create_write(0, 1).fragment.stripe.id };
        store.delete_stripes(&[(GROUP, get_id(3)), (GROUP, get_id(4999))]).await.unwrap();
        write_fragments(&store, 5000..5010).await;
        store.complete_digests().await;
        store.index.write_checkpoint().await.unwrap();
        check_store(&open_store().await, &Model::default()).unwrap();
    });
}

#[test]
fn a_damaged_summary_costs_no_fragment() {
    Simulation::new(0).run(async |world| {
        let (machine, settings) = (world.add_machine("node"), Settings::default());
        let store = Store::open(&machine.start(Role::Node), &settings, false).await.unwrap();
        store.write_fragment(create_write(1, 1)).await.unwrap();
        let end = store.index.lock_summary().cursors.applied;
        start_segment(&store).await.unwrap();
        let summary_offset = u64::from(end.offset + stripefold_disk::RECORD_HEADER_LENGTH);
        let summary_range = summary_offset..store.segments.get_file_length(end.segment).unwrap();
        assert!(!summary_range.is_empty());
        let disk = machine.get_disk();
        let name =
            disk.list_files().into_iter().find(|name| name.starts_with("fragments-0")).unwrap();
        machine.kill();
        disk.edit_stores(|entries| entries.clear());
        let snapshot = disk.create_snapshot();
        for offset in summary_range {
            disk.restore_snapshot(&snapshot);
            disk.flip_bit(&name, offset);
            let store = Store::open(&machine.start(Role::Node), &settings, false).await.unwrap();
            check_store(&store, &Arc::new(Mutex::new([(1, true)].into()))).unwrap();
            machine.kill();
        }
    });
}

#[test]
fn a_summary_does_not_hide_damage_that_the_replay_has_found() {
    Simulation::new(0).run(async |world| {
        let (machine, settings) = (world.add_machine("node"), Settings::default());
        let store = Store::open(&machine.start(Role::Node), &settings, false).await.unwrap();
        store.write_fragment(create_write(1, 1)).await.unwrap();
        store.index.write_checkpoint().await.unwrap();
        store.write_fragment(create_write(2, 1)).await.unwrap();
        let end = store.index.lock_summary().cursors.applied;
        start_segment(&store).await.unwrap();
        machine.kill();
        let disk = machine.get_disk();
        let name =
            disk.list_files().into_iter().find(|name| name.starts_with("fragments-0")).unwrap();
        disk.flip_bit(&name, u64::from(end.offset) - 1);
        let store = Store::open(&machine.start(Role::Node), &settings, false).await.unwrap();
        assert!(store.has_damage);
        assert_eq!(store.index.lock_summary().total.fragment_count, 1);
    });
}

#[test]
fn damaged_record_head_is_an_error_or_a_valid_record() {
    let write = create_write(1, 1);
    let head = Record::Fragment(write.fragment).encode_head();
    let bytes = [&head[..], &write.payload].concat();
    assert!((0..bytes.len()).all(|length| Record::decode(&bytes[..length]).is_err()));
    for (index, value) in
        (0..head.len()).flat_map(|index| (0..=255).map(move |value| (index, value)))
    {
        let mut damaged = bytes.clone();
        damaged[index] = value;
        if let Ok(Record::Fragment(fragment)) = Record::decode(&damaged) {
            assert_eq!(
                Fragment::find_in_slot(fragment.stripe, fragment.get_key().slot),
                Some(fragment)
            );
        }
    }
}

#[test]
fn two_index_entries_with_one_position_are_corruption() {
    Simulation::new(0).run(async |world| {
        let platform = world.add_machine("node").start(Role::Node);
        let store = Store::open(&platform, &Settings::default(), false).await.unwrap();
        for sequence in [1, 2] {
            let record = Record::Fragment(create_write(sequence, 1).fragment);
            store.index.apply_record(LogPosition::default(), 100, &record).unwrap();
        }
        assert!(matches!(store.index.flush(), Err(Error::Corrupt(_))));
    });
}

#[test]
fn damaged_usage_figures_cause_no_overflow() {
    Simulation::new(0).run(async |world| {
        let platform = world.add_machine("node").start(Role::Node);
        let store = Store::open(&platform, &Settings::default(), false).await.unwrap();
        {
            let mut summary = store.index.lock_summary();
            summary.written_bytes = u64::MAX;
            (summary.total.fragment_count, summary.total.stored_bytes) = (u64::MAX, u64::MAX);
        }
        let write = create_write(1, 1);
        store.restore_fragments(vec![(write.fragment, vec![write.payload])]).await.ok();
        store.fence_group(GROUP, 2).await.unwrap();
        let result = store.write_fragment(create_write(2, 2)).await;
        assert_eq!(result, Err(stripefold_protocol::Errno::NoSpace.into()));
    });
}
