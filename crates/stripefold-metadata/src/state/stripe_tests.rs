//! Reference counts and queues that are wrong.

use stripefold_protocol::metadata::*;
use stripefold_protocol::*;

use super::file_tests::{SHARD, build_data, build_stripe_id, commit, create_file, unlink_file};
use super::keys::{Prefix, build_key, build_stripe_key};
use super::stripes::encode_count;
use super::{Command, GarbageQueue};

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
