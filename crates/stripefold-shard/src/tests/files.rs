//! Commits, garbage and leases of one shard.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stripefold_protocol::metadata::*;
use stripefold_protocol::*;

use crate::records::keys::{Prefix, build_prefix_end};
use crate::tests::cluster::{SESSIONS, TestCluster};
use crate::{Command, GarbageQueue};

pub(crate) const SHARD: ShardId = ShardId(0);

pub(crate) fn build_stripe_id(sequence: u64) -> StripeId {
    StripeId { shard: SHARD, session: SESSIONS[0], sequence }
}

pub(crate) fn build_data(sequence: u64, length: u32) -> ExtentData {
    let stripe = Stripe {
        id: build_stripe_id(sequence),
        group: PlacementGroupId(0),
        codec: Codec::CauchyReedSolomon,
        data_count: 1,
        parity_count: 2,
        slot_mask: 0b111,
        rotation: 0,
        length,
    };
    ExtentData::Stripe { stripe, offset: 0, length }
}

pub(crate) fn create_file() -> (TestCluster, InodeId) {
    let mut cluster = TestCluster::new(2, 100);
    let inode = cluster.create(InodeId::ROOT, "file", FileKind::Regular);
    (cluster, inode)
}

pub(crate) fn commit(
    cluster: &mut TestCluster,
    inode: InodeId,
    change: FileChange,
) -> Result<Effects> {
    cluster.mutate(
        SHARD,
        0,
        Operation::Commit { inode, changes: vec![change], attributes: AttributeChanges::default() },
    )
}

pub(crate) fn unlink_file(cluster: &mut TestCluster) {
    let operation =
        Operation::Unlink { directory: InodeId::ROOT, name: Name::new(b"file").unwrap() };
    cluster.mutate(SHARD, 0, operation).unwrap();
}

#[test]
fn extent_map_and_stripe_references_match_a_model() {
    for seed in 0..50 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, inode) = create_file();
        // For each byte, its stripe and its offset in that stripe.
        let mut model: Vec<Option<(u64, u32)>> = Vec::new();
        for sequence in 0..200 {
            let (mut offset, length) = (random.random_range(0..400), random.random_range(1..40));
            let data = build_data(sequence, length);
            let change = match random.random_range(0..12) {
                0 => FileChange::SetSize { size: offset },
                1 => FileChange::PunchHole { offset, length: length.into() },
                2 => FileChange::Append { data },
                _ => FileChange::Write { offset, data },
            };
            match change {
                FileChange::SetSize { size } => model.resize(size as usize, None),
                FileChange::PunchHole { .. } => model
                    .iter_mut()
                    .skip(offset as usize)
                    .take(length as usize)
                    .for_each(|byte| *byte = None),
                _ => {
                    if matches!(change, FileChange::Append { .. }) {
                        offset = model.len() as u64;
                    }
                    model.resize(model.len().max(offset as usize + length as usize), None);
                    (0..length).for_each(|index| {
                        model[offset as usize + index as usize] = Some((sequence, index))
                    });
                }
            }
            commit(&mut cluster, inode, change).unwrap();

            let page = cluster.get_reader(SHARD).read_extents(inode, 0, u64::MAX).unwrap();
            let mut actual = vec![None; page.inode.size as usize];
            for extent in &page.extents {
                let ExtentData::Stripe { stripe, offset, length } = extent.data else {
                    unreachable!()
                };
                for index in 0..length {
                    let byte = &mut actual[extent.offset as usize + index as usize];
                    assert_eq!(byte.replace((stripe.id.sequence, offset + index)), None);
                }
            }
            assert_eq!(actual, model, "seed {seed}");
            assert_eq!(page.inode.extent_count, page.extents.len() as u64);
            assert_eq!(page.inode.allocated_bytes, model.iter().flatten().count() as u64);
        }
        cluster.collect_garbage();
        for sequence in 0..200 {
            let is_referenced = model.iter().flatten().any(|(stripe, _)| *stripe == sequence);
            let state = cluster.get_reader(SHARD).get_stripe_state(build_stripe_id(sequence));
            assert_eq!(state == Ok(StripeState::Committed), is_referenced, "seed {seed}");
        }
        unlink_file(&mut cluster);
        cluster.collect_garbage();
        let statistics = cluster.get_reader(SHARD).get_statistics();
        assert_eq!((statistics.inode_count, statistics.stripe_count), (1, 0));
    }
}

#[test]
fn dead_stripe_cannot_be_committed() {
    let (mut cluster, inode) = create_file();
    let get_state = |cluster: &TestCluster, sequence| {
        cluster.get_reader(SHARD).get_stripe_state(build_stripe_id(sequence)).unwrap()
    };
    assert_eq!(get_state(&cluster, 0), StripeState::Pending);
    let request = Mutate {
        stripe_watermark: 1,
        ..cluster.build_request(SHARD, 0, Operation::AdvanceWatermarks)
    };
    cluster.submit(&request);
    assert_eq!(
        [0, 1].map(|sequence| get_state(&cluster, sequence)),
        [StripeState::Dead, StripeState::Pending]
    );
    assert!(matches!(
        commit(&mut cluster, inode, FileChange::Append { data: build_data(0, 9) }),
        Err(Error::Invalid(_))
    ));

    for is_first_commit in [true, false] {
        let result = commit(&mut cluster, inode, FileChange::Append { data: build_data(2, 5) });
        assert_eq!(result.is_ok(), is_first_commit);
    }

    cluster.apply(SHARD, Command::CloseSession { session: SESSIONS[0] });
    assert_eq!(get_state(&cluster, 1), StripeState::Dead);
    assert_eq!(
        commit(&mut cluster, inode, FileChange::Append { data: build_data(1, 9) }).err(),
        Some(Error::SessionExpired)
    );
    assert_eq!(cluster.get_inode(inode).unwrap().size, 5);
}

#[test]
fn compaction_conflicts_only_with_changes_of_its_range() {
    let (mut cluster, inode) = create_file();
    for sequence in 0..20 {
        commit(&mut cluster, inode, FileChange::Append { data: build_data(sequence, 10) }).unwrap();
    }
    let data_version = cluster.get_inode(inode).unwrap().data_version;
    commit(&mut cluster, inode, FileChange::Write { offset: 155, data: build_data(20, 1) })
        .unwrap();
    let before = cluster.get_inode(inode).unwrap();
    let compact = |cluster: &mut TestCluster, offset, sequence| {
        let changes = vec![FileChange::Write { offset, data: build_data(sequence, 100) }];
        let records = Default::default();
        cluster
            .mutate(SHARD, 0, Operation::Compact { inode, data_version, changes, records })
            .map(drop)
    };
    assert_eq!(compact(&mut cluster, 100, 21), Err(Error::Conflict));
    assert_eq!(compact(&mut cluster, 0, 22), Ok(()));
    let after = cluster.get_inode(inode).unwrap();
    assert_eq!(
        (after.mtime, after.ctime, after.extent_count),
        (before.mtime, before.ctime, before.extent_count - 9)
    );
    commit(&mut cluster, inode, FileChange::PunchHole { offset: 0, length: 100 }).unwrap();
    assert_eq!(compact(&mut cluster, 0, 23), Err(Error::Conflict));
}

#[test]
fn pin_keeps_an_unlinked_inode_until_the_session_ends() {
    let (mut cluster, inode) = create_file();
    cluster
        .mutate(SHARD, 1, Operation::SetPinned { inodes: vec![inode], is_pinned: true })
        .unwrap();
    unlink_file(&mut cluster);
    cluster.collect_garbage();
    assert_eq!(cluster.get_inode(inode).map(|inode| inode.link_count), Some(0));
    cluster.apply(SHARD, Command::CloseSession { session: SESSIONS[1] });
    cluster.collect_garbage();
    assert_eq!(cluster.get_inode(inode), None);
}

#[test]
fn file_being_written_revokes_its_directory_once() {
    let (mut cluster, inode) = create_file();
    let key = LeaseKey::Contents(InodeId::ROOT);
    for sequence in 0..3 {
        cluster.apply(
            SHARD,
            Command::GrantLeases { session: SESSIONS[1], cache: CacheId(2), keys: vec![key] },
        );
        let effects =
            commit(&mut cluster, inode, FileChange::Append { data: build_data(sequence, 9) })
                .unwrap();
        assert_eq!(effects.inodes[0].get_lease_key(), None);
        cluster.restart();
        assert_eq!(
            cluster.get_reader(SHARD).state.leases.list_session_revocations(SESSIONS[1]).count(),
            1
        );
    }
}

/// Writes one extent of 3 bytes with `value` at each of `offsets`.
pub(crate) fn write_extents(cluster: &mut TestCluster, inode: InodeId, offsets: &[u64], value: u8) {
    let data = ExtentData::Inline(vec![value; 3].into());
    let changes = offsets.iter().map(|&offset| FileChange::Write { offset, data: data.clone() });
    let (changes, attributes) = (changes.collect(), AttributeChanges::default());
    cluster.mutate(SHARD, 0, Operation::Commit { inode, changes, attributes }).unwrap();
}

/// The content of a file with inline extents, and the number of those.
fn read_content(cluster: &TestCluster, inode: InodeId) -> (Vec<u8>, u64) {
    let mut content = vec![0; cluster.get_inode(inode).unwrap().size as usize];
    let (mut start, mut extent_count) = (0, 0);
    while start < u64::MAX {
        let page = cluster.get_reader(SHARD).read_extents(inode, start, u64::MAX).unwrap();
        for Extent { offset, data } in page.extents {
            let ExtentData::Inline(bytes) = data else { unreachable!() };
            content[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
            extent_count += 1;
        }
        start = page.covered_end;
    }
    (content, extent_count)
}

#[test]
fn long_ranges_vanish_in_one_entry_and_are_purged_in_bounded_steps() {
    let mut deferred_removal_count = 0;
    for seed in 0..4 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut cluster, inode) = create_file();
        let mut model = Vec::new();
        let count_keys = |cluster: &TestCluster| cluster.get_inode(inode).unwrap().extent_count;
        for value in 1..=40 {
            let offsets: Vec<u64> =
                (random.random_range(0..9000)..).step_by(3).take(3000).collect();
            write_extents(&mut cluster, inode, &offsets, value);
            let start = offsets[0] as usize;
            model.resize(model.len().max(start + 9000), 0);
            model[start..start + 9000].fill(value);

            let (offset, length) = (random.random_range(0..12_000), random.random_range(1..9000));
            let previous_key_count = count_keys(&cluster);
            if random.random_ratio(1, 3) {
                commit(&mut cluster, inode, FileChange::SetSize { size: offset }).unwrap();
                model.resize(offset as usize, 0);
            } else {
                commit(&mut cluster, inode, FileChange::PunchHole { offset, length }).unwrap();
                model.iter_mut().skip(offset as usize).take(length as usize).for_each(|b| *b = 0);
            }
            assert!(count_keys(&cluster) + 1024 >= previous_key_count, "seed {seed}");
            assert!(read_content(&cluster, inode).0 == model, "seed {seed}");

            let reader = cluster.get_reader(SHARD);
            let items = reader.list_garbage(GarbageQueue::HiddenExtents, 0, u64::MAX, 9).unwrap();
            deferred_removal_count += items.len();
            // A command can be repeated after a failover.
            for _ in 0..random.random_range(0..3) {
                let previous_key_count = count_keys(&cluster);
                cluster.apply(SHARD, Command::PurgeExtents(items.clone()));
                assert!(count_keys(&cluster) + 1024 >= previous_key_count, "seed {seed}");
            }
        }
        cluster.collect_garbage();
        assert!(read_content(&cluster, inode) == (model.clone(), count_keys(&cluster)));
        let allocated_bytes = model.iter().filter(|byte| **byte != 0).count() as u64;
        assert_eq!(cluster.get_inode(inode).unwrap().allocated_bytes, allocated_bytes);

        write_extents(&mut cluster, inode, &Vec::from_iter((0..9000).step_by(3)), 1);
        commit(&mut cluster, inode, FileChange::SetSize { size: 100 }).unwrap();
        unlink_file(&mut cluster);
        cluster.collect_garbage();
        let (start, end) = ([Prefix::Extent as u8], build_prefix_end(Prefix::Extent));
        let store = cluster.get_reader(SHARD).store;
        store.store.scan(&start, &end, &mut |key, _| panic!("extent key {key:?} remains")).unwrap();
    }
    assert!(deferred_removal_count > 20, "{deferred_removal_count}");
}

#[test]
fn one_commit_overwrites_more_extents_than_a_log_entry_can_delete() {
    let (mut cluster, inode) = create_file();
    let offsets = Vec::from_iter((0..1_600_000).step_by(3));
    for offsets in offsets.chunks(MAX_BATCH_LENGTH) {
        write_extents(&mut cluster, inode, offsets, 1);
    }
    let create_extent = |index| Extent { offset: 1 + index * 2000, data: build_data(index, 2000) };
    let expected: Vec<_> = (0..800).map(create_extent).collect();
    let changes =
        expected.iter().cloned().map(|Extent { offset, data }| FileChange::Write { offset, data });
    let (changes, attributes) = (changes.collect(), AttributeChanges::default());
    cluster.mutate(SHARD, 0, Operation::Commit { inode, changes, attributes }).unwrap();

    let extents = cluster.get_reader(SHARD).read_extents(inode, 0, u64::MAX).unwrap().extents;
    let create_remainder = |offset| Extent { offset, data: ExtentData::Inline(vec![1].into()) };
    assert!(
        extents
            == [vec![create_remainder(0)], expected, vec![create_remainder(1_600_001)]].concat()
    );
}

#[test]
fn commit_of_a_write_that_precedes_a_chmod_raises_the_ctime() {
    let mut cluster = TestCluster::new(1, 8192);
    let inode = cluster.create(InodeId::ROOT, "file", FileKind::Regular);
    let write_time = Timestamp(cluster.get_inode(inode).unwrap().mtime.0 + 1);
    let mut commit = |changes, attributes| {
        cluster.mutate(SHARD, 0, Operation::Commit { inode, changes, attributes }).unwrap();
        cluster.get_inode(inode).unwrap()
    };
    let mode_change = AttributeChanges { mode: Some(0o600), ..Default::default() };
    commit(Vec::new(), mode_change);
    let previous = commit(Vec::new(), mode_change);
    let attributes = AttributeChanges::default().with_time(write_time, true);
    let written = commit(vec![FileChange::SetSize { size: 1 }], attributes);
    assert!(write_time < previous.ctime && previous.ctime < written.ctime, "{written:?}");
    assert_eq!(written.mtime, write_time);
}

#[test]
fn barrier_stops_the_sessions_of_its_client_that_are_not_exempt() {
    let mut cluster = TestCluster::new(1, 100);
    cluster.apply(SHARD, Command::RaiseChangeBarriers(vec![ClientId(0)], [SESSIONS[0]].into()));
    let results = [0, 1].map(|client| {
        let name = Name::new(format!("file-{client}").as_bytes()).unwrap();
        let create = crate::tests::cluster::build_create(InodeId::ROOT, name, FileKind::Regular);
        cluster.mutate(SHARD, client, create).map(drop)
    });
    assert_eq!(results, [Ok(()), Err(Error::SessionExpired)]);
}

#[test]
fn marked_file_that_a_user_removes_has_not_expired() {
    let (mut cluster, inode) = create_file();
    cluster.apply(SHARD, Command::ChangeUses(crate::UseChange::StartTracking(Timestamp(0))));
    cluster.apply(SHARD, Command::ChangeUses(crate::UseChange::MarkFiles(vec![inode])));
    assert!(cluster.get_inode(inode).unwrap().is_expiring());
    unlink_file(&mut cluster);
    assert!(!cluster.get_inode(inode).unwrap().is_expired());
}
