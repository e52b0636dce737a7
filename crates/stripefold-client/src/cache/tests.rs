//! Orders of replies that a network produces too rarely for a random search.

use std::sync::Arc;
use std::time::Duration;

use stripefold_protocol::metadata::EntryChange;
use stripefold_protocol::{Entry, FileKind, Inode, Timestamp};
use stripefold_sim_platform::Simulation;

use super::*;

const DIRECTORY: InodeId = InodeId::ROOT;
const KEY: LeaseKey = LeaseKey::Contents(DIRECTORY);
const PARTITION: Partition = Partition { directory: DIRECTORY, shard: ShardId(0), is_split: false };
const SESSION: SessionId = SessionId(1);
const ENTRY: Entry = Entry { inode: InodeId(2), kind: FileKind::Regular };

fn at_second(second: u64) -> Instant {
    Instant(Duration::from_secs(second))
}

/// Runs `test` at second 1 of a term that ends at second 5, with a request for `KEY` in flight.
fn run_test(test: impl FnOnce(&mut ShardCache, &Name)) {
    Simulation::new(0).run(|world| async move {
        let mut cache = ShardCache::new(
            Arc::new(CacheContext::new(world.get_runtime().clone())),
            InodeId::ROOT.get_shard(),
        );
        cache.now = at_second(1);
        cache.set_session(Some(SESSION), at_second(5));
        cache.request_lease(KEY);
        test(&mut cache, &Name::new(b"name").unwrap());
    });
}

fn install_grant(cache: &mut ShardCache, index: u64, unchanged_since: u64) {
    cache.install_grant(
        KEY,
        Some(Grant { index, unchanged_since, ..Grant::default() }),
        cache.get_generation(SESSION),
    );
}

fn apply_own_create(cache: &mut ShardCache, name: &Name, index: u64) {
    let (shard, time, name) = (PARTITION.shard, Timestamp(0), name.clone());
    cache.apply_entry_change(&EntryChange {
        shard,
        index,
        time,
        directory: DIRECTORY,
        name,
        entry: Some(ENTRY),
        was_directory: false,
    });
}

fn create_inode(version: u64) -> Inode {
    Inode {
        id: ENTRY.inode,
        kind: ENTRY.kind,
        version,
        data_version: version,
        mode: 0o644,
        uid: 0,
        gid: 0,
        link_count: 1,
        size: 0,
        allocated_bytes: 0,
        extent_count: 0,
        device: 0,
        atime: Timestamp(0),
        mtime: Timestamp(0),
        ctime: Timestamp(0),
        mtime_set_time: None,
        has_xattrs: false,
        security: Default::default(),
        parent: DIRECTORY,
        is_volatile: false,
        is_read_only: false,
        is_from_image: false,
        is_relinked: false,
        quota: None,
        partitions: Vec::new(),
        symlink_target: Default::default(),
        extents: None,
    }
}

#[test]
fn grant_validates_only_replies_from_its_unchanged_index_on() {
    for (unchanged_since, is_valid) in [(10, true), (11, false)] {
        run_test(|cache, name| {
            let other_name = Name::new(b"other").unwrap();
            cache.insert_listing(PARTITION, &[(name.clone(), ENTRY)], 10);
            cache.insert_inode(create_inode(3), 10);
            assert_eq!(cache.find_name(PARTITION, name), None);
            install_grant(cache, 12, unchanged_since);
            assert_eq!(cache.find_name(PARTITION, name), is_valid.then_some(Some(ENTRY)));
            assert_eq!(cache.find_name(PARTITION, &other_name), is_valid.then_some(None));
            assert_eq!(cache.find_inode(ENTRY.inode).is_some(), is_valid);
        });
    }
}

#[test]
fn revocation_ends_only_older_grants_in_either_order() {
    for (revocation_index, is_valid) in [(13, false), (11, true)] {
        for does_overtake in [true, false] {
            run_test(|cache, name| {
                cache.insert_name(DIRECTORY, name, None, 12);
                let revocations = [Revocation { index: revocation_index, key: KEY }];
                if does_overtake {
                    cache.apply_revocations(SESSION, &revocations);
                    install_grant(cache, 12, 11);
                } else {
                    install_grant(cache, 12, 11);
                    cache.apply_revocations(SESSION, &revocations);
                }
                assert_eq!(cache.find_name(PARTITION, name), is_valid.then_some(None));
            });
        }
    }
}

#[test]
fn older_reply_does_not_replace_an_own_mutation() {
    for is_grant_late in [true, false] {
        run_test(|cache, name| {
            if !is_grant_late {
                install_grant(cache, 10, 0);
            }
            apply_own_create(cache, name, 12);
            cache.apply_inode_change(&create_inode(12));
            cache.insert_name(DIRECTORY, name, None, 11);
            cache.insert_listing(PARTITION, &[], 11);
            cache.insert_inode(create_inode(3), 11);
            if is_grant_late {
                install_grant(cache, 10, 0);
            }
            assert_eq!(cache.find_name(PARTITION, name), Some(Some(ENTRY)));
            assert_eq!(cache.find_inode(ENTRY.inode).unwrap().version, 12);
        });
    }
}

#[test]
fn older_reply_is_not_cached_after_an_own_mutation_was_evicted() {
    run_test(|cache, name| {
        apply_own_create(cache, name, 12);
        cache.apply_inode_change(&create_inode(12));
        cache.evict_scope(KEY);
        install_grant(cache, 10, 0);
        cache.insert_name(DIRECTORY, name, None, 11);
        cache.insert_listing(PARTITION, &[], 11);
        cache.insert_inode(create_inode(3), 11);
        assert_eq!(cache.find_name(PARTITION, name), None);
        assert_eq!(cache.find_inode(ENTRY.inode), None);
    });
}

#[test]
fn renewal_revives_no_lease_after_a_lapse() {
    for (reply_second, is_valid) in [(4, true), (5, false)] {
        run_test(|cache, name| {
            install_grant(cache, 10, 0);
            cache.insert_name(DIRECTORY, name, None, 10);
            cache.now = at_second(reply_second);
            assert_eq!(cache.find_name(PARTITION, name).is_some(), is_valid);
            cache.extend_term(SESSION, at_second(9), None);
            cache.now = at_second(8);
            assert_eq!(cache.find_name(PARTITION, name).is_some(), is_valid);
        });
    }
}

#[test]
fn grant_in_flight_is_void_after_all_leases_were_dropped() {
    run_test(|cache, name| {
        let generation = cache.get_generation(SESSION);
        cache.abandon_all_leases();
        cache.install_grant(KEY, Some(Grant { index: 10, ..Grant::default() }), generation);
        cache.insert_name(DIRECTORY, name, None, 10);
        assert_eq!(cache.find_name(PARTITION, name), None);
    });
}

#[test]
fn lease_that_is_evicted_during_its_request_is_released_unless_a_call_uses_it() {
    for (has_earlier_revocation, is_used) in [(false, false), (true, false), (false, true)] {
        run_test(|cache, _| {
            cache.take_lease_batch().unwrap();
            cache.evict_scope(KEY);
            if has_earlier_revocation {
                cache.apply_revocations(SESSION, &[Revocation { index: 9, key: KEY }]);
            }
            if is_used {
                cache.request_urgent_grant(KEY);
            }
            install_grant(cache, 10, 0);
            cache.sweep();
            let released = cache.take_lease_batch().map(|batch| batch.leases_to_release);
            assert_eq!(released, (!is_used).then(|| vec![(KEY, 10)]));
            assert_eq!(cache.has_lease(KEY), is_used);
        });
    }
}

#[test]
fn volatile_or_unlinked_inode_is_not_answered() {
    let changed_inodes = [
        Inode { is_volatile: true, ..create_inode(12) },
        Inode { link_count: 0, ..create_inode(12) },
    ];
    for inode in changed_inodes {
        run_test(|cache, _| {
            install_grant(cache, 10, 0);
            cache.insert_inode(create_inode(3), 10);
            cache.apply_inode_change(&inode);
            assert_eq!(cache.find_inode(inode.id), None);
        });
    }
}

#[test]
fn eviction_returns_the_memory_and_releases_the_lease() {
    run_test(|cache, name| {
        cache.take_lease_batch().unwrap();
        install_grant(cache, 10, 0);
        cache.insert_listing(PARTITION, &[(name.clone(), ENTRY)], 10);
        cache.insert_inode(create_inode(3), 10);
        assert!(cache.context.get_byte_count() > UNIT_BYTES);
        cache.evict_scope(KEY);
        assert_eq!(cache.context.get_byte_count(), 0);
        assert_eq!(cache.take_lease_batch().unwrap().leases_to_release, [(KEY, 10)]);
    });
}

#[test]
fn redirect_to_a_partition_survives_eviction() {
    run_test(|cache, _| {
        let partitions = [ShardId(0), ShardId(1)];
        cache.set_partitions(DIRECTORY, &partitions);
        cache.evict_scope(LeaseKey::Attributes(DIRECTORY));
        assert_eq!(cache.get_partitions(DIRECTORY).as_deref(), Some(&partitions[..]));
    });
}

#[test]
fn eviction_frees_the_slots_of_its_inodes() {
    run_test(|cache, _| {
        for number in 2..10_000 {
            cache.insert_inode(Inode { id: InodeId(number), ..create_inode(1) }, 1);
        }
        assert_eq!(cache.inodes.len(), 9998);
        cache.evict_scope(KEY);
        assert_eq!(cache.inodes.capacity(), 0);
    });
}
