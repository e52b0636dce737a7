//! Reference counts and queues that are wrong.

use stripefold_protocol::metadata::*;
use stripefold_protocol::*;
use stripefold_raft::{GroupStore, StateMachine};

use crate::data::stripes::{ReferenceChanges, apply_references, encode_count};
use crate::records::keys::{Prefix, build_key, build_stripe_key};
use crate::tests::files::{SHARD, build_data, build_stripe_id, commit, create_file, unlink_file};
use crate::{Applier, Command, GarbageQueue, Reader, RecordStore, ShardState};

#[test]
fn a_follower_keeps_a_stripe_whose_leader_has_lost_an_increase() {
    let ExtentData::Stripe { stripe, .. } = build_data(0, 100) else { unreachable!() };
    // The leader's store loses the whole entry at `lost_position`.
    for (byte_counts, lost_position, expected) in [
        (&[100, 30, 30, -60, -100][..], None, StripeState::Unreferenced),
        (&[100, 30, -100], Some(1), StripeState::Committed),
        (&[100, 30, 30, 30, -160], Some(2), StripeState::Committed),
    ] {
        let [mut leader, mut follower] = [(); 2].map(|()| GroupStore::new_in_memory());
        let mut state = ShardState::load(SHARD.into(), 0, &leader).unwrap();
        for (byte_count, position) in byte_counts.iter().zip(0..) {
            let mut references = ReferenceChanges::default();
            if position == 0 {
                references.declare_stripe(stripe);
            }
            references.add_bytes(stripe, *byte_count);
            let previous_store = leader.copy_for_execution();
            let ((), write_set) = leader.record_write_set(|store| {
                let mut applier = Applier::new(&mut state, store, position + 10);
                apply_references(&mut applier, references, GarbageQueue::RetainedStripes).unwrap();
            });
            follower.apply_write_set(&write_set, |_, _| Ok(())).unwrap();
            if lost_position == Some(position) {
                leader = previous_store;
            }
        }
        let [leader, follower] = [&leader, &follower].map(|store| Reader {
            state: &state,
            store: RecordStore::new(store),
            index: 20,
        });
        assert_eq!(leader.check_stripe_referenced(stripe.id), Err(Errno::Stale.into()));
        assert_eq!(follower.get_stripe_state(stripe.id), Ok(expected), "{byte_counts:?}");
    }
}

#[test]
fn a_stripe_with_a_wrong_reference_count_is_kept_and_reported() {
    let key = build_stripe_key(build_stripe_id(0));
    // Without its checksum, the last value would reach 0 while half of the stripe is in use.
    let values = [encode_count(&key, 0), encode_count(&key, 10), encode_count(b"other", 50)];
    for value in values.map(Some).into_iter().chain([None]) {
        let (mut cluster, inode) = create_file();
        commit(&mut cluster, inode, FileChange::Append { data: build_data(0, 100) }).unwrap();
        let (stripe, store) = (build_stripe_id(0), cluster.get_store(SHARD));
        match value {
            Some(value) => store.put(key.clone(), value),
            None => store.delete(key.clone()),
        }
        cluster.restart();
        commit(&mut cluster, inode, FileChange::SetSize { size: 50 }).unwrap();
        assert!(!cluster.get_reader(SHARD).has_garbage());
        unlink_file(&mut cluster);
        cluster.collect_garbage();
        cluster.restart();
        let reader = cluster.get_reader(SHARD);
        assert_eq!(reader.get_stripe_state(stripe), Ok(StripeState::Committed));
        assert_eq!(reader.get_statistics().miscounted_stripe_count, 1);
    }
}

#[test]
fn a_linked_inode_in_the_queue_is_not_purged() {
    let (mut cluster, unlinked) = create_file();
    let linked = cluster.create(InodeId::ROOT, "linked", FileKind::Regular);
    unlink_file(&mut cluster);
    let queue = GarbageQueue::UnlinkedInodes;
    let items = cluster.get_reader(SHARD).list_garbage::<InodeId>(queue, 0, u64::MAX, 1).unwrap();
    let key = build_key(Prefix::UnlinkedInodes, &[items[0].index, unlinked.0], &[]);
    cluster.get_store(SHARD).put(key, encode(&linked));
    let items = cluster.get_reader(SHARD).list_garbage(queue, 0, u64::MAX, 1).unwrap();
    cluster.apply(SHARD, Command::PurgeInodes(items));
    assert!(cluster.get_inode(linked).is_some());
}
