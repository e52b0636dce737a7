//! Small files travel in their commit, and the shard's leader packs them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytesize::ByteSize;
use stripefold_capture::CaptureContext;
use stripefold_protocol::metadata::{FileChange, Operation};
use stripefold_protocol::{Errno, InodeId, NodeKind, Settings, ShardId};
use stripefold_sim::checks::{check_packs, check_staging};
use stripefold_sim::{SimulatedMount, SimulatedNode, create_location};

use crate::fixture::*;

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const FILE_LENGTH: usize = 16 * KIB;

pub type Files = Vec<(InodeId, Vec<u8>)>;

fn run_staging_test(seed_count: u64, configure: fn(&mut Settings), test: impl AsyncFn(&Fixture)) {
    let configure = |settings: &mut Settings| {
        settings.inline_limit = Settings::default().inline_limit;
        settings.garbage_retention = Duration::from_secs(2);
        configure(settings);
    };
    run_test(seed_count, configure, test);
}

impl Fixture {
    /// Their names in the root directory are their indexes.
    pub async fn write_small_files(&self, mount: &SimulatedMount, count: usize) -> Files {
        let mut files = Vec::new();
        for index in 0..count {
            let location = create_location(InodeId::ROOT, index.to_string());
            let data = self.generate_data(FILE_LENGTH);
            files.push((mount.write_file(&location, &data).await.unwrap(), data));
        }
        files
    }

    pub async fn assert_contents(&self, files: &[(InodeId, Vec<u8>)]) {
        for (inode, data) in files {
            self.assert_content(*inode, data).await;
        }
    }

    pub async fn wait_until_packed(&self) {
        self.cluster.wait_until_ok("packing", TIMEOUT, || check_staging(&self.cluster)).await;
    }

    pub async fn wait_for_stored_bytes(&self, expected: std::ops::RangeInclusive<usize>) {
        let check_bytes = async || {
            let status = self.cluster.get_status().await?;
            let bytes: u64 = status.nodes.iter().map(|node| node.usage.stored_bytes).sum();
            anyhow::ensure!(expected.contains(&(bytes as usize)), "{bytes} is not in {expected:?}");
            Ok(())
        };
        self.cluster.wait_until_ok("stored bytes", TIMEOUT, check_bytes).await;
    }

    /// Writes `file_count` files, and returns how many of them got no stripe of their own.
    async fn count_staged_writes(&self, file_count: usize) -> usize {
        let mut staged_count = 0;
        for _ in 0..file_count {
            let (inode, data) = self.write_file(FILE_LENGTH).await;
            let stripes = self.get_stripes(inode).await;
            staged_count += usize::from(stripes.iter().all(|stripe| stripe.id.is_pack()));
            self.assert_content(inode, &data).await;
        }
        staged_count
    }
}

#[test]
fn files_of_a_killed_mount_are_packed_in_order_and_survive_two_failures() {
    run_staging_test(
        3,
        |_| {},
        async |fixture| {
            let mount = fixture.cluster.add_mount("killed").await;
            let files = fixture.write_small_files(&mount, 100).await;
            mount.machine.kill();
            fixture.sleep_milliseconds(1000).await;
            check_staging(&fixture.cluster).await.unwrap();
            let mut packs = Vec::new();
            for (inode, _) in &files {
                assert!(fixture.get_committed_inode(*inode).await.extents.is_some());
                packs.extend(fixture.get_stripes(*inode).await.iter().map(|stripe| stripe.id));
            }
            assert!(packs.len() == files.len() && packs.is_sorted(), "{packs:?}");
            let pack_count = BTreeSet::from_iter(packs).len() as u64;
            assert!(pack_count <= 3, "{pack_count}");
            assert!(fixture.take_count("WriteFragment") <= 6 * pack_count);

            let holders = fixture.get_holders(&fixture.get_stripes(files[50].0).await[0]);
            holders[..2].iter().for_each(|node| node.machine.kill());
            fixture.assert_contents(&files).await;
        },
    );
}

#[test]
fn space_returns_when_most_of_a_pack_is_deleted() {
    run_staging_test(
        3,
        |_| {},
        async |fixture| {
            let mount = fixture.cluster.add_mount("mount").await;
            let files = fixture.write_small_files(&mount, 200).await;
            let get_range = |count| count * FILE_LENGTH * 3 / 2..=count * FILE_LENGTH * 8 / 5;
            fixture.wait_for_stored_bytes(get_range(200)).await;
            // The reader now caches extents that refer to the old packs.
            fixture.assert_contents(&files).await;
            let unlink = async |index: usize| {
                mount.unlink(&create_location(InodeId::ROOT, index.to_string())).await.unwrap()
            };
            for index in (0..200).filter(|index| index % 5 != 0) {
                unlink(index).await;
            }
            fixture.wait_for_stored_bytes(get_range(40)).await;
            check_packs(&fixture.cluster).await.unwrap();
            let remaining_files: Files = files.into_iter().step_by(5).collect();
            fixture.storage_nodes[..2].iter().for_each(|node| node.machine.kill());
            fixture.assert_contents(&remaining_files).await;
            fixture.storage_nodes[..2].iter().for_each(|node| node.start());
            for index in (0..200).step_by(5) {
                unlink(index).await;
            }
            fixture.wait_for_stored_bytes(0..=0).await;
        },
    );
}

#[test]
fn packing_revokes_no_lease_and_the_writer_reads_without_requests() {
    run_staging_test(
        3,
        |settings| settings.written_cache_size = ByteSize::mib(1),
        async |fixture| {
            let (inode, data) = fixture.write_file(FILE_LENGTH).await;
            // The reply has no bytes.
            assert_eq!(fixture.writer.get_attributes(inode).await.unwrap().inode.extents, None);
            fixture.take_count("GetExtents");
            assert!(read_file(&fixture.writer, inode).await.unwrap() == data);
            assert_eq!(fixture.take_count("GetExtents"), 0);

            fixture.take_count("AcknowledgeRevocations");
            fixture.wait_until_packed().await;
            assert!(read_file(&fixture.writer, inode).await.unwrap() == data);
            for method in ["AcknowledgeRevocations", "GetExtents", "ReadFragment"] {
                assert_eq!(fixture.take_count(method), 0, "{method}");
            }
        },
    );
}

#[test]
fn overwrite_during_the_write_of_a_pack_is_kept() {
    run_staging_test(
        3,
        |_| {},
        async |fixture| {
            let sync_latency = Duration::from_millis(300);
            for node in &fixture.storage_nodes {
                node.machine.get_disk().set_sync_latency(sync_latency..=sync_latency);
            }
            let (inode, mut data) = fixture.write_file(FILE_LENGTH).await;
            let handle = open_file(&fixture.writer, inode).await;
            while fixture.take_count("WriteFragment") == 0 {
                fixture.sleep_milliseconds(10).await;
            }
            let new_data = fixture.generate_data(2 * KIB);
            data[KIB..3 * KIB].copy_from_slice(&new_data);
            fixture.writer.write(handle, KIB as u64, &new_data).await.unwrap();
            close_file(&fixture.writer, handle).await.unwrap();
            assert_eq!(fixture.get_stripes(inode).await, []);
            fixture.wait_until_packed().await;
            let stripes = fixture.get_stripes(inode).await;
            assert!(stripes.len() == 3 && stripes[0] == stripes[2], "{stripes:?}");
            fixture.assert_content(inode, &data).await;
        },
    );
}

#[test]
fn commit_that_splits_more_staged_extents_than_an_entry_holds_waits_for_their_packs() {
    run_staging_test(
        1,
        |_| {},
        async |fixture| {
            let (writer, (inode, handle)) = (&fixture.writer, fixture.create_file().await);
            let sync_latency = Duration::from_secs(1);
            for node in &fixture.storage_nodes {
                node.machine.get_disk().set_sync_latency(sync_latency..=sync_latency);
            }
            let mut data = fixture.generate_data(16 * MIB);
            for chunk in data.chunks(64 * KIB) {
                writer.append(handle, chunk).await.unwrap();
                writer.fsync(handle).await.unwrap();
            }
            assert_eq!(fixture.take_count("stripefold_metadata_packed_bytes_total"), 0);
            for offset in (KIB..data.len()).step_by(64 * KIB) {
                data[offset] ^= 1;
                writer.write(handle, offset as u64, &data[offset..=offset]).await.unwrap();
            }
            close_file(writer, handle).await.unwrap();
            fixture.assert_content(inode, &data).await;
        },
    );
}

#[test]
fn new_leader_packs_and_the_stripes_of_the_old_one_are_swept() {
    run_staging_test(
        3,
        |_| {},
        async |fixture| {
            let mount = fixture.cluster.add_mount("mount").await;
            let files = fixture.write_small_files(&mount, 20).await;
            fixture.take_count("WriteFragment");
            let leader = fixture.cluster.find_leader(ShardId(0)).unwrap();
            while fixture.take_count("WriteFragment") == 0 {
                fixture.world.sleep(Duration::from_micros(500)).await;
            }
            leader.machine.cut_power();
            fixture.wait_until_packed().await;
            leader.start();
            fixture.assert_contents(&files).await;
            fixture.wait_for_stored_bytes(20 * FILE_LENGTH * 3 / 2..=20 * FILE_LENGTH * 2).await;
        },
    );
}

#[test]
fn staging_stops_while_nothing_can_be_packed() {
    run_staging_test(
        1,
        |_| {},
        async |fixture| {
            let mut files = vec![fixture.write_file(FILE_LENGTH).await];
            fixture.storage_nodes.iter().for_each(|node| node.machine.kill());
            fixture.sleep_milliseconds(3000).await;
            let error = loop {
                let (inode, handle) = fixture.create_file().await;
                let data = fixture.generate_data(64 * KIB);
                fixture.writer.write(handle, 0, &data).await.unwrap();
                match close_file(&fixture.writer, handle).await {
                    Ok(()) => files.push((inode, data)),
                    Err(error) => break error,
                }
                assert!(files.len() <= 64, "more than the first credit of 4 MiB is staged");
            };
            assert_eq!(error.to_errno(), Errno::Io);
            fixture.assert_contents(&files).await;
            fixture.storage_nodes.iter().for_each(|node| node.start());
            fixture.wait_until_packed().await;
            fixture.assert_contents(&files).await;
            fixture.sleep_milliseconds(2000).await;
            // The first write requests the credit.
            assert!(fixture.count_staged_writes(2).await >= 1);
        },
    );
}

#[test]
fn writes_beyond_the_staging_rate_become_stripes() {
    run_staging_test(
        1,
        |settings| settings.staging_rate = ByteSize::kib(64),
        async |fixture| {
            // The free credit, and one that spends the rate for a minute.
            assert_eq!(fixture.count_staged_writes(600).await, 8 * MIB / FILE_LENGTH);
        },
    );
}

#[test]
fn staging_pauses_until_a_follower_has_caught_up() {
    run_staging_test(
        1,
        |_| {},
        async |fixture| {
            let leader = fixture.cluster.find_leader(ShardId(0)).unwrap();
            let nodes = fixture.cluster.get_nodes(NodeKind::Metadata);
            let is_follower =
                |node: &&SimulatedNode| node.machine.get_name() != leader.machine.get_name();
            let follower = nodes.iter().find(is_follower).unwrap();
            follower.machine.kill();
            fixture.sleep_milliseconds(2000).await;
            assert_eq!(fixture.count_staged_writes(10).await, 0);
            follower.start();
            fixture.cluster.wait_until_healthy(TIMEOUT).await;
            fixture.sleep_milliseconds(2000).await;
            assert!(fixture.count_staged_writes(10).await >= 9);
        },
    );
}

#[test]
fn shard_with_one_replica_stages_nothing() {
    run_staging_test(
        1,
        |settings| settings.metadata_replica_count = Some(1),
        async |fixture| {
            assert_eq!(fixture.count_staged_writes(3).await, 0);
        },
    );
}

#[test]
fn deleting_most_small_files_of_a_full_cluster_makes_room_at_once() {
    let configure = |settings: &mut Settings| {
        settings.storage_capacity = Some(ByteSize::mib(8));
        settings.garbage_retention = Duration::from_secs(600);
    };
    run_staging_test(2, configure, async |fixture| {
        let (mount, mut files) = (fixture.cluster.add_mount("mount").await, Vec::new());
        let locate_file = |index: usize| create_location(InodeId::ROOT, index.to_string());
        let error = loop {
            let file = mount.create_file(&locate_file(files.len())).await.unwrap();
            let (inode, data) = (file.inode, fixture.generate_data(FILE_LENGTH));
            let result = mount.client.write(file.handle, 0, &data).await;
            file.close().await.unwrap();
            match result {
                Ok(()) => files.push((inode, data)),
                Err(error) => break error,
            }
            // Nearly all files are packed before the cluster is full.
            fixture.sleep_milliseconds(10).await;
        };
        assert_eq!(error, Errno::NoSpace.into());
        for index in (0..files.len()).filter(|index| index % 4 != 0) {
            mount.unlink(&locate_file(index)).await.unwrap();
        }
        let new_file_count = files.len() * FILE_LENGTH / 3 / (256 * KIB);
        let mut remaining_files: Files = files.into_iter().step_by(4).collect();
        for _ in 0..new_file_count {
            remaining_files.push(fixture.write_file(256 * KIB).await);
        }
        fixture.wait_until_packed().await;
        fixture.assert_contents(&remaining_files).await;
    });
}

#[test]
fn files_are_not_staged_while_several_mounts_fill_their_directory() {
    run_staging_test(
        1,
        |_| {},
        async |fixture| {
            let write_files = async |mount_name: &str| {
                let (mount, mut last_inode) =
                    (fixture.cluster.add_mount(mount_name).await, InodeId::ROOT);
                for index in 0..60 {
                    let location = create_location(InodeId::ROOT, format!("{mount_name}-{index}"));
                    last_inode = mount
                        .write_file(&location, &fixture.generate_data(FILE_LENGTH))
                        .await
                        .unwrap();
                }
                (mount, last_inode)
            };
            let is_staged = async |inode| {
                fixture.get_stripes(inode).await.iter().all(|stripe| stripe.id.is_pack())
            };
            let results = futures::future::join_all(["w", "x", "y", "z"].map(write_files)).await;
            for (_, last_inode) in &results {
                assert!(!is_staged(*last_inode).await);
            }
            fixture.sleep_milliseconds(3000).await;
            let files = fixture.write_small_files(&results[0].0, 1).await;
            assert!(is_staged(files[0].0).await);
        },
    );
}

/// Each new pack is one log entry, whose size grows with its extents.
#[test]
fn ranges_of_a_fragmented_pack_are_split_into_bounded_entries() {
    const HOLE_COUNT: usize = 5000;
    run_staging_test(
        1,
        |_| {},
        async |fixture| {
            let ((inode, mut data), size) = (fixture.write_file(FILE_LENGTH).await, 2 * HOLE_COUNT);
            fixture.wait_until_packed().await;
            let old_pack = fixture.get_stripes(inode).await[0];
            let mut changes = Vec::new();
            for offset in (0..size).step_by(2) {
                data[offset] = 0;
                changes.push(FileChange::PunchHole { offset: offset as u64, length: 1 });
            }
            changes.push(FileChange::SetSize { size: size as u64 });
            for changes in changes.chunks(1024).map(<[_]>::to_vec) {
                let commit = Operation::Commit { inode, changes, attributes: Default::default() };
                fixture.writer.mutate_shard(inode.get_shard(), commit).await.unwrap();
            }
            fixture.sleep_milliseconds(15_000).await;
            let new_pack = fixture.get_stripes(inode).await[0];
            assert!(new_pack.id != old_pack.id && new_pack.length <= 4096, "{new_pack:?}");
            fixture.assert_content(inode, &data[..size]).await;
        },
    );
}
