//! Moves of extents beside the commits of clients.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stripefold_protocol::metadata::*;
use stripefold_protocol::*;

use crate::tests::cluster::{SESSIONS, TestCluster};
use crate::tests::files::{SHARD, build_data, commit, create_file};
use crate::{Command, ExtentMove, FileRanges, PackSource, RepackCriteria};

/// A stripe and an offset in it.
type ByteAddress = (StripeId, u32);

fn list_addresses(extent: &Extent) -> impl Iterator<Item = ByteAddress> + use<> {
    let ExtentData::Stripe { stripe, offset, length } = extent.data else { unreachable!() };
    (offset..offset + length).map(move |offset| (stripe.id, offset))
}

/// The address and the version of each byte, by its offset in the file.
fn read_bytes(cluster: &TestCluster, inode: InodeId) -> BTreeMap<u64, (ByteAddress, u64)> {
    let (reader, mut bytes) = (cluster.get_reader(SHARD), BTreeMap::new());
    let add_row = |row: crate::data::extents::VersionedExtent| {
        let values = list_addresses(&row.extent).map(|address| (address, row.version));
        bytes.extend((row.extent.offset..).zip(values));
        true
    };
    reader.scan_extents(&reader.get_inode(inode).unwrap(), 0, u64::MAX, add_row).unwrap();
    bytes
}

/// A higher version would fail the conditional write of a client whose range is unchanged.
#[test]
fn move_keeps_the_bytes_their_versions_and_the_attributes() {
    let (mut moved_count, mut skipped_count) = (0, 0);
    for seed in 0..40 {
        let (mut random, (mut cluster, inode)) = (ChaCha8Rng::seed_from_u64(seed), create_file());
        let max_offset = random.random_range(20..400);
        let mut selection = Vec::<Extent>::new();
        for sequence in 0..40 {
            let (offset, length) = (random.random_range(0..max_offset), random.random_range(1..40));
            let change = match random.random_range(0..8) {
                0 => FileChange::SetSize { size: offset },
                _ => FileChange::Write { offset, data: build_data(sequence, length) },
            };
            commit(&mut cluster, inode, change).unwrap();
            let session =
                SessionId(cluster.apply(SHARD, Command::BeginPacking(PackSource::ColdFiles)).index);
            // The extents are from before the commit, which can have overwritten them.
            let file = FileRanges { extents: selection, ..FileRanges::new(inode, session.0) };
            let data = Extent { offset: 0, data: build_data(sequence, file.count_bytes() as u32) };
            let stripe = data.find_stripe().unwrap();
            let stripe = Stripe { id: StripeId { session, ..stripe.id }, ..stripe };
            let sources = Vec::from_iter(file.extents.iter().flat_map(list_addresses));
            let (previous_inode, previous_bytes) =
                (cluster.get_inode(inode).unwrap(), read_bytes(&cluster, inode));
            cluster.apply(
                SHARD,
                Command::MoveExtents(ExtentMove { stripe, files: vec![file], records: Vec::new() }),
            );

            let (mut bytes, mut referenced_bytes) = (read_bytes(&cluster, inode), 0);
            for (address, _) in bytes.values_mut().filter(|((id, _), _)| *id == stripe.id) {
                (*address, referenced_bytes) = (sources[address.1 as usize], referenced_bytes + 1);
            }
            assert_eq!(bytes, previous_bytes, "seed {seed}");
            let reader = cluster.get_reader(SHARD);
            assert!(
                sources.is_empty()
                    || reader.read_reference_count(stripe.id) == Ok(referenced_bytes)
            );
            assert_eq!(reader.count_miscounted_stripes(), 0);
            moved_count += referenced_bytes;
            skipped_count += sources.len() as u64 - referenced_bytes;
            let page = reader.read_extents(inode, 0, u64::MAX).unwrap();
            assert_eq!(page.inode.extent_count, page.extents.len() as u64);
            let Inode { version, extent_count, ref extents, .. } = page.inode;
            assert_eq!(
                page.inode,
                Inode { version, extent_count, extents: extents.clone(), ..previous_inode }
            );

            // Parts of rows make an embedded map too long for its inode.
            let parts = page.extents.iter().filter_map(|extent| match random.random_range(0..4) {
                0 => None,
                1 => extent.intersect(extent.offset + 1, extent.get_end() - 1),
                _ => Some(extent.clone()),
            });
            selection = parts.collect();
        }
    }
    assert!(moved_count > 10_000 && skipped_count > 1000, "{moved_count} and {skipped_count}");
}

/// A mount that maps the file needs the previous stripe to merge a store.
#[test]
fn file_moves_only_after_the_release_of_its_data_lease() {
    let (mut cluster, inode) = create_file();
    let extent = Extent { offset: 0, data: build_data(0, 10) };
    commit(&mut cluster, inode, FileChange::Write { offset: 0, data: extent.data.clone() })
        .unwrap();
    let previous_bytes = read_bytes(&cluster, inode);
    let move_file = |cluster: &mut TestCluster| {
        let index = cluster.apply(SHARD, Command::BeginPacking(PackSource::ColdFiles)).index;
        let stripe = extent.find_stripe().unwrap();
        let stripe = Stripe { id: StripeId { session: SessionId(index), ..stripe.id }, ..stripe };
        let file = FileRanges { extents: vec![extent.clone()], ..FileRanges::new(inode, index) };
        cluster.apply(
            SHARD,
            Command::MoveExtents(ExtentMove { stripe, files: vec![file], records: Vec::new() }),
        );
    };
    let (session, key) = (SESSIONS[1], LeaseKey::Contents(inode));
    let grant = Command::GrantLeases { session, cache: CacheId(2), keys: vec![key] };
    let index = cluster.apply(SHARD, grant).index;
    move_file(&mut cluster);
    assert_eq!(read_bytes(&cluster, inode), previous_bytes);

    cluster.apply(SHARD, Command::ReleaseLeases { session, leases: vec![(key, index)] });
    move_file(&mut cluster);
    assert_ne!(read_bytes(&cluster, inode), previous_bytes);
}

#[test]
fn page_of_a_cold_scan_does_not_list_the_members_of_its_packs() {
    const EXTENT_COUNT: u64 = 1500;
    let (mut cluster, inode) = create_file();
    for index in 0..EXTENT_COUNT {
        let change = FileChange::Write { offset: 2 * index, data: build_data(index, 1) };
        commit(&mut cluster, inode, change).unwrap();
    }
    let session =
        SessionId(cluster.apply(SHARD, Command::BeginPacking(PackSource::ColdFiles)).index);
    let create_extent = |index| Extent { offset: 2 * index, data: build_data(index, 1) };
    let extents = (0..EXTENT_COUNT).map(create_extent).collect();
    let file = FileRanges { extents, ..FileRanges::new(inode, session.0) };
    let data = Extent { offset: 0, data: build_data(0, EXTENT_COUNT as u32) };
    let id = StripeId { shard: SHARD, session, sequence: StripeId::PACK_BIT };
    let stripe = Stripe { id, ..data.find_stripe().unwrap() };
    cluster.apply(
        SHARD,
        Command::MoveExtents(ExtentMove { stripe, files: vec![file], records: Vec::new() }),
    );

    let (reader, code) = (cluster.get_reader(SHARD), "8+3".parse().unwrap());
    let criteria = RepackCriteria { cold_index: u64::MAX, sampled_index: 0, scan_number: 0, code };
    let page = reader.read_cold_page((inode, 0), criteria).unwrap();
    let count_extents =
        |files: &[FileRanges]| files.iter().map(|file| file.extents.len() as u64).sum::<u64>();
    assert_eq!(page.stripes.len(), 1);
    assert!(count_extents(&page.stripes[0].files) <= page.read_count);
    let (files, is_freed) = reader.list_cold_pack(id).unwrap();
    assert_eq!((count_extents(&files), is_freed), (EXTENT_COUNT, true));
}
