//! Cold data that takes too much space moves into stripes of the full code.

use std::collections::BTreeSet;
use std::time::Duration;

use bytesize::ByteSize;
use stripefold_client::RevalidationCause;
use stripefold_metadata::recovery::{create_backup, list_backups, release_backup};
use stripefold_protocol::metadata::{AcquireLeases, LeaseKey};
use stripefold_protocol::storage::{ReadFragment, ReadStripeRange};
use stripefold_protocol::*;
use stripefold_sim::checks::{check_overhead, check_references};
use stripefold_sim::{ClusterOptions, SimulatedMount, create_location};

use crate::fixture::*;
use crate::packs::{FILE_LENGTH, TIMEOUT};

const INODE_KEY_PREFIX: u8 = 2;
const AGE: Duration = Duration::from_secs(5);
/// Two scans and the retention.
pub const REPACK_DELAY: Duration = Duration::from_secs(15);

pub fn run_repack_test(
    configure: impl Fn(&mut ClusterOptions),
    test: impl AsyncFn(&Fixture, SimulatedMount),
) {
    let configure = |options: &mut ClusterOptions| {
        (options.settings.repack_age, options.settings.garbage_retention) =
            (AGE, Duration::from_secs(2));
        configure(options);
    };
    run_test_on_cluster(1, configure, async |fixture| {
        test(fixture, fixture.cluster.add_mount("mount").await).await
    });
}

impl Fixture {
    async fn wait_until_repacked(&self) {
        self.cluster.wait_until_ok("overhead", TIMEOUT, || check_overhead(&self.cluster)).await;
    }

    /// Waits until the stored bytes are at most 3% above `factor` times `length`.
    async fn wait_for_overhead(&self, length: usize, factor: f64) {
        self.wait_until_repacked().await;
        let [min, max] = [1.0, 1.03].map(|margin| (length as f64 * factor * margin) as usize);
        self.wait_for_stored_bytes(min..=max).await;
    }

    pub fn take_moved_bytes(&self) -> usize {
        self.take_count("stripefold_metadata_cold_repacked_bytes_total") as usize
    }
}

#[test]
fn cold_small_files_reach_the_overhead_of_the_code() {
    for (code, storage_node_count, factor) in [("4+2", 8, 1.5), ("8+3", 11, 1.375)] {
        let configure = |options: &mut ClusterOptions| {
            options.settings.erasure_code = Some(code.parse().unwrap());
            options.storage_node_count = storage_node_count;
        };
        run_repack_test(configure, async |fixture, _| {
            let mut files = Vec::new();
            for index in 0..120 {
                files.push(
                    fixture.write_file(1025 + (index * 7919) % ((4 * KIB) << (index % 6))).await,
                );
            }
            // The reader now caches extents that refer to the old stripes.
            fixture.assert_contents(&files).await;
            let previous = fixture.get_committed_inode(files[0].0).await;
            fixture.wait_for_overhead(files.iter().map(|(_, data)| data.len()).sum(), factor).await;
            let inode = fixture.get_committed_inode(files[0].0).await;
            let (version, extents) = (inode.version, inode.extents.clone());
            assert_ne!(extents, previous.extents);
            assert_eq!(
                *inode,
                Inode { version, extents, atime: inode.atime, ..Inode::clone(&previous) }
            );

            fixture.take_moved_bytes();
            fixture.world.sleep(REPACK_DELAY).await;
            assert_eq!(fixture.take_moved_bytes(), 0);
            check_references(&fixture.cluster).await.unwrap();
            let holders = fixture.get_holders(&fixture.get_stripes(files[0].0).await[0]);
            holders[..2].iter().for_each(|node| node.machine.kill());
            fixture.assert_contents(&files).await;
        });
    }
}

#[test]
fn files_that_are_deleted_or_changed_within_the_age_are_not_moved() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let (_, log) = fixture.create_file().await;
            for _ in 0..6 {
                fixture.writer.append(log, &fixture.generate_data(FILE_LENGTH)).await.unwrap();
                fixture.write_small_files(&mount, 1).await;
                fixture.world.sleep(AGE * 4 / 5).await;
                mount.unlink(&create_location(InodeId::ROOT, "0")).await.unwrap();
            }
            assert!(fixture.take_count("stripefold_metadata_repack_scans_total") > 0);
            assert_eq!(fixture.take_moved_bytes(), 0);
            fixture.wait_for_overhead(6 * FILE_LENGTH, 1.5).await;
        },
    );
}

#[test]
fn data_written_during_an_outage_is_encoded_again_after_it_under_an_open_reader() {
    run_repack_test(
        |options| options.storage_node_count = 6,
        async |fixture, _| {
            fixture.storage_nodes[..2].iter().for_each(|node| node.machine.kill());
            let (inode, data) = fixture.write_file(40 * MIB).await;
            let handle = open_file(&fixture.reader, inode).await;
            assert!(fixture.reader.read(handle, 0, 100).await.unwrap() == data[..100]);
            fixture.world.sleep(REPACK_DELAY).await;
            assert_eq!(fixture.take_moved_bytes(), 0);
            fixture.storage_nodes[..2].iter().for_each(|node| node.start());
            fixture.wait_for_overhead(data.len(), 1.5).await;
            // Only stripes that are no packs can be shared by copies.
            let stripes = fixture.get_stripes(inode).await;
            assert!(stripes.iter().all(|stripe| stripe.data_count == 4 && !stripe.id.is_pack()));
            assert!(fixture.reader.read(handle, 0, 1 << 30).await.unwrap() == data);
        },
    );
}

#[test]
fn data_of_a_small_cluster_gets_the_wider_code_and_a_paused_node_delays_no_open_reader() {
    run_repack_test(
        |options| options.storage_node_count = 4,
        async |fixture, _| {
            // The holes keep the extent count unchanged.
            let ((inode, handle), data) =
                (fixture.create_file().await, fixture.generate_data(256 * KIB));
            for index in 0..12 {
                fixture.writer.write(handle, index << 30, &data).await.unwrap();
                fixture.writer.fsync(handle).await.unwrap();
            }
            let handle = open_file(&fixture.reader, inode).await;
            assert!(fixture.reader.read(handle, 0, 100).await.unwrap() == data[..100]);
            fixture.wait_for_overhead(12 * data.len(), 2.0).await;
            for _ in 0..2 {
                fixture.cluster.add_node(NodeKind::Storage).start();
            }
            fixture.wait_for_overhead(12 * data.len(), 1.5).await;
            fixture.storage_nodes[0].machine.pause();
            for index in 1..12 {
                let (bytes, duration) =
                    fixture.measure_duration(fixture.reader.read(handle, index << 30, 100)).await;
                assert!(bytes.unwrap() == data[..100]);
                assert!(duration < Duration::from_millis(100), "{duration:?}");
            }
        },
    );
}

#[test]
fn stripes_that_a_move_would_not_free_stay_until_it_does() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let files = fixture.write_small_files(&mount, 20).await;
            let image = mount.client.get_trees().begin_image(ShardId(0)).await.unwrap();
            mount
                .client
                .get_trees()
                .capture_tree(InodeId::ROOT, &UserCredentials::ROOT, &image, &drop)
                .await
                .unwrap();
            fixture.world.sleep(REPACK_DELAY).await;
            assert_eq!(fixture.take_moved_bytes(), 0);
            drop(image);
            fixture.wait_for_overhead(20 * FILE_LENGTH, 1.5).await;
            fixture.assert_contents(&files).await;
        },
    );
}

#[test]
fn removed_file_that_stays_open_keeps_no_sparse_pack() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let files = fixture.write_small_files(&mount, 20).await;
            fixture.wait_for_overhead(20 * FILE_LENGTH, 1.5).await;
            let handle = open_file(&fixture.reader, files[0].0).await;
            // Too few files are removed for a compaction.
            for index in 0..6 {
                mount.unlink(&create_location(InodeId::ROOT, index.to_string())).await.unwrap();
            }
            fixture.wait_for_overhead(15 * FILE_LENGTH, 1.5).await;
            assert!(fixture.reader.read(handle, 0, MIB).await.unwrap() == files[0].1);
            close_file(&fixture.reader, handle).await.unwrap();
            fixture.assert_contents(&files[6..]).await;
            check_references(&fixture.cluster).await.unwrap();
        },
    );
}

/// The periodic check of an open file leases its data while the directory has no lease.
#[test]
fn open_file_is_repacked_after_its_directory_was_busy() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let (inode, data) = fixture.write_small_files(&mount, 1).await.remove(0);
            let handle = open_file(&fixture.reader, inode).await;
            let (reader, world) = (fixture.reader.clone(), fixture.world.clone());
            let _poll_task = fixture.world.get_runtime().spawn_scoped(async move {
                loop {
                    let open_files = reader.get_open_files();
                    open_files.revalidate_data(inode, RevalidationCause::Timer).await.unwrap();
                    world.sleep(Duration::from_millis(500)).await;
                }
            });
            for index in 0..30 {
                let location = create_location(InodeId::ROOT, format!("empty-{index}"));
                mount.write_file(&location, b"").await.unwrap();
                fixture.reader.lookup(InodeId::ROOT, &location.1).await.unwrap();
                fixture.sleep_milliseconds(100).await;
            }
            fixture.wait_until_repacked().await;
            assert_eq!(fixture.take_moved_bytes(), data.len());
            assert!(fixture.reader.read(handle, 0, MIB).await.unwrap() == data);
        },
    );
}

#[test]
fn file_is_repacked_despite_a_data_lease_that_its_mount_does_not_know() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            mount.client.keep_sessions_open();
            let files = fixture.write_small_files(&mount, 1).await;
            let (inode, shard) = (files[0].0, files[0].0.get_shard());
            // As a late copy of a request does, after the mount has released its lease.
            let (session, keys) =
                (mount.client.find_session(shard).unwrap(), vec![LeaseKey::Contents(inode)]);
            let request =
                AcquireLeases { session, cache: CacheId(1), urgent_keys: keys.clone(), keys };
            let deadline = mount.client.get_runtime().now() + TIMEOUT;
            let grants = mount.client.get_cluster().call_leader(shard, &request, deadline).await;
            assert!(grants.unwrap()[0].is_some());
            fixture.wait_for_overhead(FILE_LENGTH, 1.5).await;
            assert_eq!(mount.client.find_session(shard), Some(session));
            fixture.assert_contents(&files).await;
        },
    );
}

#[test]
fn hold_or_overwrite_during_the_write_of_a_pack_keeps_the_file_out_of_it() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let directory = mount.make_directory(InodeId::ROOT, "held").await.unwrap();
            let (location, data) =
                (create_location(directory, "file"), fixture.generate_data(FILE_LENGTH));
            let inode = mount.write_file(&location, &data).await.unwrap();
            let other =
                mount.write_file(&create_location(directory, "other"), &data).await.unwrap();
            let stripes = fixture.get_stripes(inode).await;
            let image = mount.client.get_trees().begin_image(ShardId(0)).await.unwrap();
            let sync_latency = Duration::from_millis(500);
            for node in &fixture.storage_nodes {
                node.machine.get_disk().set_sync_latency(sync_latency..=sync_latency);
            }
            fixture.take_count("WriteFragment");
            while fixture.take_count("WriteFragment") == 0 {
                fixture.sleep_milliseconds(10).await;
            }
            let handle = open_file(&fixture.writer, other).await;
            fixture.writer.write(handle, 0, b"new").await.unwrap();
            close_file(&fixture.writer, handle).await.unwrap();
            mount
                .rename(
                    &create_location(directory, "other"),
                    &create_location(InodeId::ROOT, "other"),
                    metadata::RenameMode::Replace,
                )
                .await
                .unwrap();
            mount
                .client
                .get_trees()
                .capture_tree(directory, &UserCredentials::ROOT, &image, &drop)
                .await
                .unwrap();
            fixture.world.sleep(REPACK_DELAY).await;
            assert_eq!(fixture.get_stripes(inode).await, stripes, "[overhead] a held file moved");
            fixture.assert_content(other, &[b"new", &data[3..]].concat()).await;
        },
    );
}

#[test]
fn unreadable_stripe_keeps_no_other_file_from_being_repacked() {
    run_repack_test(
        |options| options.storage_node_count = 24,
        async |fixture, mount| {
            let files = fixture.write_small_files(&mount, 20).await;
            let stripes = fixture.get_stripes(files[10].0).await;
            let holders = fixture.get_holders(&stripes[0]);
            holders.iter().for_each(|node| node.machine.kill());
            fixture.world.sleep(2 * REPACK_DELAY).await;
            assert!(fixture.take_moved_bytes() >= 18 * FILE_LENGTH);
            assert!(fixture.take_count("stripefold_metadata_repack_failures_total") > 0);
            assert_eq!(fixture.get_stripes(files[10].0).await, stripes);
            holders.iter().for_each(|node| node.start());
            fixture.wait_until_repacked().await;
            fixture.assert_contents(&files).await;
        },
    );
}

#[test]
fn repacking_keeps_its_rate_and_waits_for_an_absent_replica() {
    run_repack_test(
        |options| options.settings.repack_rate = ByteSize::kib(256),
        async |fixture, mount| {
            let leader = fixture.cluster.find_leader(ShardId(0)).unwrap();
            leader.machine.kill();
            fixture.write_small_files(&mount, 400).await;
            fixture.world.sleep(REPACK_DELAY).await;
            assert_eq!(fixture.take_moved_bytes(), 0);
            leader.start();
            while fixture.take_moved_bytes() == 0 {
                fixture.sleep_milliseconds(100).await;
            }
            // A new leader, such as the returned replica, first waits for `repack_age`.
            fixture.sleep_milliseconds(15_000).await;
            let moved_bytes = fixture.take_moved_bytes();
            assert!((MIB..=15 * 256 * KIB).contains(&moved_bytes), "{moved_bytes}");
        },
    );
}

#[test]
fn nearly_full_cluster_is_repacked_only_without_a_backup() {
    run_repack_test(
        |options| options.settings.storage_capacity = Some(ByteSize::mib(16)),
        async |fixture, _| {
            let (admin, mut files) = (fixture.cluster.get_admin(), Vec::new());
            let follower = fixture.cluster.find_leader(ShardId(1)).unwrap();
            follower.machine.kill();
            while admin.get_map().nodes.values().all(|node| node.used_percent < 80) {
                files.push(fixture.write_file(FILE_LENGTH).await);
                fixture.sleep_milliseconds(30).await;
            }
            create_backup(admin, &mut Vec::new()).await.unwrap();
            follower.start();
            fixture.world.sleep(2 * REPACK_DELAY).await;
            assert_eq!(fixture.take_moved_bytes(), 0);
            for id in list_backups(admin).await.unwrap().into_keys() {
                release_backup(admin, id).await.unwrap();
            }
            fixture.wait_for_overhead(files.len() * FILE_LENGTH, 1.5).await;
            fixture.assert_contents(&files).await;
        },
    );
}

#[test]
fn restricted_client_reads_only_its_own_range_of_a_pack() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let files = fixture.write_small_files(&mount, 3).await;
            let root = mount.make_directory(InodeId::ROOT, "tenant").await.unwrap();
            let (inode, location) = (files[1].0, create_location(root, "file"));
            mount.link(inode, &location).await.unwrap();
            let (machine, scope) =
                (fixture.cluster.add_machine("tenant"), Scope { root, ..Scope::UNRESTRICTED });
            let tenant = fixture.cluster.start_restricted_mount(&machine, scope).await.unwrap();
            assert_eq!(tenant.lookup(&location).await, Ok(Some(inode)));
            let file = tenant.open_file(inode, Default::default()).await.unwrap();
            fixture.wait_for_overhead(3 * FILE_LENGTH, 1.5).await;
            assert!(tenant.read_to_end(&file).await.unwrap() == files[1].1);

            let (stripe, cluster) =
                (fixture.get_stripes(inode).await[0], tenant.client.get_cluster());
            assert_eq!(stripe.length as usize, 3 * FILE_LENGTH);
            let holder = fixture.cluster.find_node_id(&fixture.get_holders(&stripe)[1]).unwrap();
            let (address, start) =
                (cluster.get_map().nodes[&holder].address.clone(), FILE_LENGTH as u32);
            let read_range = async |range| {
                cluster.get_rpc().call(&address, &ReadStripeRange { stripe, range }, TIMEOUT).await
            };
            let denied = Err(Errno::AccessDenied.into());
            assert_eq!(read_range(start..start + 1).await, Ok(()));
            assert_eq!(read_range(start - 1..start + 1).await, denied);
            assert_eq!(
                cluster
                    .get_rpc()
                    .call(&address, &ReadFragment::new(stripe, 1, 0..2), TIMEOUT)
                    .await,
                denied
            );
        },
    );
}

#[test]
fn files_of_one_directory_share_packs() {
    run_repack_test(
        |_| {},
        async |fixture, mount| {
            let parent = mount.make_directory(InodeId::ROOT, "parent").await.unwrap();
            let (child, mut files) =
                (mount.make_directory(parent, "child").await.unwrap(), Vec::new());
            assert_eq!(parent.get_shard(), child.get_shard());
            for (index, directory) in [parent, child].repeat(64).into_iter().enumerate() {
                let (location, data) = (
                    create_location(directory, index.to_string()),
                    fixture.generate_data(FILE_LENGTH),
                );
                files.push((mount.write_file(&location, &data).await.unwrap(), directory));
            }
            // The next leader finds all files cold at once.
            fixture.cluster.find_leader(parent.get_shard()).unwrap().start();
            fixture.wait_until_repacked().await;
            let mut packs = BTreeSet::new();
            for (inode, directory) in files {
                packs.insert((fixture.get_stripes(inode).await[0].id, directory));
            }
            assert_eq!(packs.len(), 2, "{packs:?}");
        },
    );
}

#[test]
fn outdated_inode_in_the_store_of_the_leader_reaches_no_other_replica() {
    run_repack_test(
        |options| options.settings.repack_age = 4 * AGE,
        async |fixture, _| {
            let (inode, handle) = fixture.create_file().await;
            let (data, mut old_rows) = (fixture.generate_data(2 * FILE_LENGTH), Vec::new());
            let leader = fixture.cluster.find_leader(ShardId(0)).unwrap();
            let key_suffix = [&[INODE_KEY_PREFIX][..], &inode.0.to_be_bytes()].concat();
            for part in data.chunks(FILE_LENGTH) {
                fixture.writer.append(handle, part).await.unwrap();
                fixture.writer.fsync(handle).await.unwrap();
                // A checkpoint moves the record into the store.
                fixture.world.sleep(AGE).await;
                leader.machine.get_disk().edit_stores(|entries| {
                    let rows = entries.iter().filter(|(key, _)| key.ends_with(&key_suffix));
                    old_rows.extend(rows.map(|(key, value)| (key.clone(), value.clone())));
                    entries.extend(old_rows.first().cloned());
                });
            }
            assert_eq!(fixture.get_stripes(inode).await.len(), 1);
            fixture.world.sleep(4 * REPACK_DELAY).await;
            leader.machine.kill();
            let mount = fixture.cluster.add_mount("verifier").await;
            assert!(
                mount.read_file(inode).await.unwrap() == data,
                "[durability] the append is lost"
            );
            assert!(
                fixture.take_count("stripefold_metadata_unconfirmed_deletions_total") > 0,
                "[majority] the followers have confirmed an outdated inode"
            );
        },
    );
}

#[test]
fn uncommitted_stripe_of_an_earlier_leader_is_swept_although_nothing_is_left_to_move() {
    run_repack_test(
        |options| options.settings.scrub_interval = Duration::from_secs(10),
        async |fixture, mount| {
            fixture.write_small_files(&mount, 1).await;
            let sync_latency = Duration::from_millis(500);
            for node in &fixture.storage_nodes {
                node.machine.get_disk().set_sync_latency(sync_latency..=sync_latency);
            }
            fixture.take_count("WriteFragment");
            while fixture.take_count("WriteFragment") == 0 {
                fixture.sleep_milliseconds(10).await;
            }
            fixture.sleep_milliseconds(50).await;
            fixture.cluster.find_leader(ShardId(0)).unwrap().start();
            mount.unlink(&create_location(InodeId::ROOT, "0")).await.unwrap();
            fixture.world.sleep(10 * REPACK_DELAY).await;
            assert_eq!(fixture.take_moved_bytes(), 0);
            fixture.wait_for_stored_bytes(0..=0).await;
        },
    );
}
