//! Repacking compresses cold data, and every kind of reader gets its bytes.

use std::collections::BTreeMap;
use std::time::Duration;

use stripefold_erasure::{Decoder, FragmentBlocks};
use stripefold_protocol::storage::{
    DecodeStripeRange, ReadFragment, ReadOrRedirect, ReadStripeRange,
};
use stripefold_protocol::*;
use stripefold_sim::checks::{audit_fragments, check_references, check_usage};
use stripefold_sim::{SimulatedMount, create_location};
use stripefold_stripes::{FragmentState, PackStore, StripeChecker, StripeHealth};

use crate::fixture::*;
use crate::packs::{FILE_LENGTH, Files, TIMEOUT};
use crate::repacking::{REPACK_DELAY, run_repack_test};
use crate::space::{fill_cluster, limit_capacity};

impl Fixture {
    /// Each byte has 2 random bits, so it compresses to about a third.
    async fn write_text(
        &self,
        mount: &SimulatedMount,
        (directory, name): (InodeId, &str),
        length: usize,
    ) -> (InodeId, Vec<u8>) {
        let data = Vec::from_iter(self.generate_data(length).iter().map(|byte| b'a' + byte % 4));
        (mount.write_file(&create_location(directory, name), &data).await.unwrap(), data)
    }

    async fn wait_until_compressed(&self, inode: InodeId) -> Stripe {
        let check_stripes = async || {
            let stripes = self.get_stripes(inode).await;
            anyhow::ensure!(stripes.iter().all(Stripe::is_compressed), "{stripes:?}");
            Ok(())
        };
        self.cluster.wait_until_ok("compression", TIMEOUT, check_stripes).await;
        self.get_stripes(inode).await[0]
    }

    async fn write_compressed_files(&self, mount: &SimulatedMount, count: usize) -> Files {
        let mut files = Vec::new();
        for index in 0..count {
            let location = (InodeId::ROOT, &*index.to_string());
            files.push(self.write_text(mount, location, FILE_LENGTH).await);
            // A small cluster has no room for all of them uncompressed.
            if files.len() % 200 == 0 {
                self.world.sleep(2 * REPACK_DELAY).await;
            }
        }
        for (inode, _) in &files {
            self.wait_until_compressed(*inode).await;
        }
        files
    }

    pub fn get_holder_address(&self, stripe: &Stripe, fragment_index: u8) -> Address {
        let holder = &self.get_holders(stripe)[usize::from(fragment_index)];
        let id = self.cluster.find_node_id(holder).unwrap();
        self.cluster.get_admin().get_map().nodes[&id].address.clone()
    }
}

#[test]
fn text_is_compressed_once_and_random_bytes_are_not_moved() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let mut files = vec![fixture.write_text(&mount, (InodeId::ROOT, "log"), 5 * MIB).await];
            for index in 0..64 {
                let location = (InodeId::ROOT, &*index.to_string());
                files.push(fixture.write_text(&mount, location, FILE_LENGTH).await);
            }
            let random_file = fixture.write_file(2 * MIB).await;
            let random_stripes = fixture.get_stripes(random_file.0).await;
            fixture.wait_for_stored_bytes(5 * MIB..=3 * MIB + 6 * MIB * 6 / 10).await;
            fixture.world.sleep(REPACK_DELAY).await;
            assert_eq!(fixture.take_moved_bytes(), 6 * MIB);
            assert_eq!(fixture.get_stripes(random_file.0).await, random_stripes);
            check_references(&fixture.cluster).await.unwrap();
            check_usage(&fixture.cluster, &mount).await.unwrap();
            let audit = audit_fragments(&fixture.cluster).await.unwrap();
            assert_eq!((audit.damaged_fragments.len(), audit.unverified_count), (0, 0));

            let stripe = fixture.wait_until_compressed(files[0].0).await;
            fixture.get_holders(&stripe)[..2].iter().for_each(|node| node.machine.kill());
            let handle = open_file(&fixture.reader, files[0].0).await;
            for offset in [0, 64 * KIB - 1, MIB - 1, 4 * MIB - 1, 5 * MIB - 100] {
                let bytes = fixture.reader.read(handle, offset as u64, 100).await.unwrap();
                assert!(bytes == files[0].1[offset..][..100], "offset {offset}");
            }
            files.push(random_file);
            fixture.assert_contents(&files).await;
        },
    );
}

/// The frames of uniform text are at their estimated offsets, and those of mixed data far from them.
#[test]
fn first_short_read_of_a_stripe_is_right_wherever_its_frames_are() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let uniform = fixture.write_text(&mount, (InodeId::ROOT, "uniform"), 2 * MIB).await;
            // Both halves compress, because repacking decides by a sample from one of them.
            let data = [&vec![0; MIB], &uniform.1[..MIB]].concat();
            let location = create_location(InodeId::ROOT, "mixed");
            let mixed = (mount.write_file(&location, &data).await.unwrap(), data);
            for (inode, data) in [uniform, mixed] {
                let stripe = fixture.wait_until_compressed(inode).await;
                assert_eq!(stripe.length as usize, data.len());
                for offset in (0..data.len() - 100).step_by(100_003).chain([data.len() - 100]) {
                    // A new store has no cached index.
                    let store = PackStore::new(fixture.cluster.get_admin().clone());
                    let bytes = store.read_range(stripe, offset as u32, 100).await.unwrap();
                    assert!(bytes == data[offset..][..100], "offset {offset}");
                }
            }
        },
    );
}

#[test]
fn compressed_pack_shrinks_after_deletions_and_overwrites() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let mut files = Vec::new();
            for index in 0..64 {
                let location = (InodeId::ROOT, &*index.to_string());
                files.push(fixture.write_text(&mount, location, FILE_LENGTH).await);
            }
            fixture.wait_for_stored_bytes(1..=MIB * 6 / 10).await;
            for index in 16..64 {
                mount.unlink(&create_location(InodeId::ROOT, index.to_string())).await.unwrap();
            }
            files.truncate(16);
            let handle = open_file(&fixture.writer, files[3].0).await;
            fixture.writer.write(handle, 5000, b"new").await.unwrap();
            close_file(&fixture.writer, handle).await.unwrap();
            files[3].1[5000..5003].copy_from_slice(b"new");
            fixture.assert_contents(&files).await;
            fixture.wait_for_stored_bytes(1..=MIB * 6 / 40).await;
            fixture.assert_contents(&files).await;
        },
    );
}

/// Sends the requests of a mount of 0.4.0, which ignores the compressed length in the stripe's id.
#[test]
fn previous_release_reads_and_decodes_a_compressed_stripe_as_an_ordinary_one() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let (inode, mut data) =
                fixture.write_text(&mount, (InodeId::ROOT, "log"), MIB + 1).await;
            let stripe = fixture.wait_until_compressed(inode).await;
            let (fragment_length, block_count) =
                (stripe.get_fragment_length() as usize, stripe.get_block_count());
            data.resize(4 * fragment_length, 0);
            fixture.get_holders(&stripe)[3].machine.kill();
            let rpc = fixture.cluster.get_admin().get_rpc();
            for blocks in [0..block_count, 15..17, block_count - 1..block_count] {
                let start = (blocks.start * BLOCK_SIZE) as usize;
                let end = fragment_length.min((blocks.end * BLOCK_SIZE) as usize);
                let mut decoder = Decoder::new(&stripe, blocks.clone());
                for index in [0, 1, 2, 5] {
                    let request = ReadOrRedirect(ReadFragment::new(stripe, index, blocks.clone()));
                    let address = fixture.get_holder_address(&stripe, index);
                    let response = rpc.call_with_payload(&address, &request, Vec::new(), TIMEOUT);
                    let payload = response.await.unwrap().1;
                    let fragment =
                        FragmentBlocks::parse(&stripe, index, blocks.clone(), payload).unwrap();
                    fragment.verify().unwrap();
                    decoder.add_source(fragment).unwrap();
                }
                for (index, expected) in (0..).zip(data.chunks(fragment_length)) {
                    assert!(decoder.decode_data(index).unwrap() == expected[start..end]);
                }
            }
        },
    );
}

#[test]
fn restricted_client_gets_no_compressed_bytes_of_other_files() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            // This file's range of the pack is longer than the compressed pack.
            let (inode, data) = fixture.write_text(&mount, (InodeId::ROOT, "own"), 60 * KIB).await;
            let (other, _) = fixture.write_text(&mount, (InodeId::ROOT, "other"), 2 * KIB).await;
            let (large, large_data) =
                fixture.write_text(&mount, (InodeId::ROOT, "large"), MIB).await;
            let root = mount.make_directory(InodeId::ROOT, "tenant").await.unwrap();
            mount.link(inode, &create_location(root, "own")).await.unwrap();
            mount.link(large, &create_location(root, "large")).await.unwrap();
            // The next leader finds all files cold at once.
            fixture.cluster.find_leader(ShardId(0)).unwrap().start();
            let stripe = fixture.wait_until_compressed(inode).await;
            assert_eq!(fixture.wait_until_compressed(other).await, stripe);
            fixture.wait_until_compressed(large).await;

            let (machine, scope) =
                (fixture.cluster.add_machine("tenant"), Scope { root, ..Scope::UNRESTRICTED });
            let tenant = fixture.cluster.start_restricted_mount(&machine, scope).await.unwrap();
            for (name, expected, is_decoded) in [("own", data, true), ("large", large_data, false)]
            {
                let inode = tenant.lookup(&create_location(root, name)).await.unwrap().unwrap();
                fixture.take_count("DecodeStripeRange");
                assert!(tenant.read_file(inode).await.unwrap() == expected);
                assert_eq!(fixture.take_count("DecodeStripeRange") > 0, is_decoded);
            }

            let (cluster, address) =
                (tenant.client.get_cluster(), fixture.get_holder_address(&stripe, 0));
            let (rpc, stripe) = (cluster.get_rpc(), stripe.get_stored_stripe());
            let denied = Err(Errno::AccessDenied.into());
            assert_eq!(
                rpc.call(&address, &ReadFragment::new(stripe, 0, 0..1), TIMEOUT).await,
                denied
            );
            let request = ReadStripeRange { stripe, range: 0..1 };
            assert_eq!(rpc.call(&address, &request, TIMEOUT).await, denied);
            let (request, deadline) =
                (DecodeStripeRange { stripe, range: 0..1 }, cluster.get_runtime().now() + TIMEOUT);
            assert_eq!(cluster.call_leader(ShardId(0), &request, deadline).await.map(drop), denied);
        },
    );
}

#[test]
fn restricted_client_reads_a_compressed_pack_whose_leader_reaches_no_storage_node() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let root = mount.make_directory(InodeId::ROOT, "tenant").await.unwrap();
            let mut files = Vec::new();
            for name in (0..8).map(|index| index.to_string()) {
                files.push(fixture.write_text(&mount, (root, &name), 20 * KIB).await);
            }
            // The next leader finds all files cold at once.
            fixture.cluster.find_leader(root.get_shard()).unwrap().start();
            for (inode, _) in &files {
                fixture.wait_until_compressed(*inode).await;
            }
            let (machine, scope) =
                (fixture.cluster.add_machine("tenant"), Scope { root, ..Scope::UNRESTRICTED });
            let tenant = fixture.cluster.start_restricted_mount(&machine, scope).await.unwrap();
            // The leaders are balanced again.
            fixture.world.sleep(Duration::from_secs(60)).await;
            fixture.get_stripes(files[0].0).await;
            let leader = fixture.cluster.find_leader(root.get_shard()).unwrap();
            let machines =
                Vec::from_iter(fixture.storage_nodes.iter().map(|node| node.machine.clone()));
            fixture.world.get_network().partition_machines(&[leader.machine], &machines);

            let start = fixture.world.now();
            for (index, (inode, data)) in files.iter().enumerate() {
                tenant.lookup(&create_location(root, index.to_string())).await.unwrap();
                assert!(tenant.read_file(*inode).await.unwrap() == *data);
            }
            assert!(fixture.take_count("DecodeStripeRange") > 0);
            let duration = fixture.world.now() - start;
            assert!(duration < Duration::from_secs(3), "the reads took {duration:?}");
        },
    );
}

#[test]
fn checker_finds_the_readable_ranges_of_a_compressed_stripe() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let (inode, _) = fixture.write_text(&mount, (InodeId::ROOT, "log"), 2 * MIB).await;
            let stripe = fixture.wait_until_compressed(inode).await;
            let checker = StripeChecker::new(fixture.cluster.get_admin(), false);
            assert_eq!(
                checker.check_stripe(&stripe).await.unwrap().get_health(),
                StripeHealth::Intact
            );
            fixture.get_holders(&stripe)[3..].iter().for_each(|node| node.machine.kill());
            fixture.world.sleep(Duration::from_secs(1)).await;
            assert_eq!(checker.check_range(&stripe, 0..1).await, Ok(StripeHealth::Degraded));
            let last_byte = stripe.length - 1..stripe.length;
            assert_eq!(
                checker.check_range(&stripe, last_byte).await,
                Ok(StripeHealth::Unavailable)
            );
        },
    );
}

/// Repacking can be paused, and finds no space on a full cluster.
#[test]
fn deleted_compressed_files_return_their_space_on_a_full_cluster() {
    run_repack_test(
        |options| limit_capacity(&mut options.settings),
        async |fixture, mount| {
            let files = fixture.write_compressed_files(&mount, 1000).await;
            let mut packs = BTreeMap::new();
            for (inode, _) in &files {
                packs.extend(fixture.get_stripes(*inode).await.iter().map(|pack| (pack.id, *pack)));
            }
            fill_cluster(&mount, "filler").await;
            let files = remove_most_files(&mount, files).await;
            // This waits for the compaction.
            fixture.write_file(256 * KIB).await;
            let moved_bytes = fixture.take_count("stripefold_metadata_repacked_bytes_total");
            assert!(moved_bytes > 0, "no pack is compacted");
            let checker =
                StripeChecker::new(fixture.cluster.get_admin(), true).without_damage_reports();
            let check_deletion = async || {
                for pack in packs.values() {
                    let report = checker.check_stripe(pack).await?;
                    let missing_count = report.count_fragments(FragmentState::Missing);
                    anyhow::ensure!(missing_count == pack.get_fragment_count(), "{pack:?} is kept");
                }
                Ok(())
            };
            fixture.cluster.wait_until_ok("deletion", TIMEOUT, check_deletion).await;
            let mut new_packs = BTreeMap::new();
            for (inode, _) in &files {
                let stripes = fixture.get_stripes(*inode).await;
                new_packs.extend(stripes.iter().map(|pack| (pack.id, *pack)));
            }
            let [previous_bytes, new_bytes] = [packs, new_packs].map(|packs| {
                packs.values().map(|pack| pack.get_stored_stripe().length).sum::<u32>()
            });
            assert!(new_bytes < previous_bytes / 4, "{new_bytes} of {previous_bytes} bytes remain");
            fixture.assert_contents(&files).await;
            check_references(&fixture.cluster).await.unwrap();
        },
    );
}

#[test]
fn sparse_compressed_pack_is_compacted_into_a_narrow_compressed_stripe() {
    run_repack_test(
        |options| options.storage_node_count = 6,
        async |fixture, mount| {
            let files = fixture.write_compressed_files(&mount, 200).await;
            fixture.storage_nodes[..2].iter().for_each(|node| node.machine.kill());
            let files = remove_most_files(&mount, files).await;
            fixture.world.sleep(REPACK_DELAY).await;
            let mut narrow_count = 0;
            for (inode, _) in &files {
                let stripe = fixture.get_stripes(*inode).await[0];
                assert!(stripe.is_compressed(), "{stripe:?}");
                narrow_count += usize::from(stripe.data_count == 2);
            }
            assert!(narrow_count > files.len() / 2, "{narrow_count} files have moved");
            fixture.storage_nodes[2..4].iter().for_each(|node| node.machine.kill());
            fixture.storage_nodes[..2].iter().for_each(|node| node.start());
            fixture.assert_contents(&files).await;
            check_references(&fixture.cluster).await.unwrap();
        },
    );
}

/// Returns each fifth of `files`, whose names are their indexes.
async fn remove_most_files(mount: &SimulatedMount, files: Files) -> Files {
    for index in (0..files.len()).filter(|index| index % 5 > 0) {
        mount.unlink(&create_location(InodeId::ROOT, index.to_string())).await.unwrap();
    }
    files.into_iter().step_by(5).collect()
}
