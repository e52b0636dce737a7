//! Space grants and early garbage collection on full storage nodes.

use std::time::Duration;

use bytesize::ByteSize;
use futures::FutureExt;
use futures::future::join_all;
use stripefold_client::{AllocateMode, OpenOptions};
use stripefold_protocol::metadata::{
    AcquireLeases, GetStripeStates, LeaseKey, RenameMode, StripeState,
};
use stripefold_protocol::{
    CacheId, Errno, InodeId, NodeKind, RaftGroupId, Settings, ShardId, UserCredentials,
};
use stripefold_sim::{FileModel, SimulatedMount, TreeModel, create_location, generate_content};

use crate::fixture::*;
use crate::packs::TIMEOUT;

pub fn limit_capacity(settings: &mut Settings) {
    settings.storage_capacity = Some(ByteSize::mib(8));
}

/// Writes files until a `write` fails. Every `close` must succeed. Returns each file's content.
pub async fn fill_cluster(mount: &SimulatedMount, prefix: &str) -> Vec<(InodeId, Vec<u8>)> {
    let mut files = Vec::new();
    loop {
        let location = create_location(InodeId::ROOT, format!("{prefix}-{}", files.len()));
        let file = mount.create_file(&location).await.unwrap();
        let (inode, mut content, mut result) = (file.inode, Vec::new(), Ok(()));
        while result.is_ok() && content.len() < 256 * KIB {
            let length = 1 << mount.world.generate_in_range(9..=16);
            let data = generate_content(inode.0 + content.len() as u64, length);
            result = mount.client.write(file.handle, content.len() as u64, &data).await;
            content.extend(result.iter().flat_map(|()| &data));
        }
        file.close().await.unwrap();
        files.push((inode, content));
        if let Err(error) = result {
            assert_eq!(error, Errno::NoSpace.into());
            return files;
        }
    }
}

async fn fill_cluster_from_many_mounts(fixture: &Fixture) -> Vec<(InodeId, Vec<u8>)> {
    let mut mounts = Vec::new();
    for index in 0..24 {
        mounts.push(fixture.cluster.add_mount(&format!("mount-{index}")).await);
    }
    let fills = mounts.iter().map(|mount| fill_cluster(mount, mount.machine.get_name()));
    let files = join_all(fills).await.concat();
    assert!(fixture.take_count("stripefold_client_reserve_writes_total") > 0);
    files
}

#[test]
fn every_successful_write_is_committed_when_many_mounts_fill_the_cluster() {
    run_test(2, limit_capacity, async |fixture| {
        let mut files = fill_cluster_from_many_mounts(fixture).await;
        // Each new mount would use the reserve again if it started with an open window.
        for index in 0..30 {
            let mount = fixture.cluster.add_mount(&format!("late-{index}")).await;
            files.extend(fill_cluster(&mount, mount.machine.get_name()).await);
            mount.client.shut_down().await.unwrap();
        }
        for (inode, content) in &files {
            fixture.assert_content(*inode, content).await;
        }
        let full = fixture.reader.get_statistics().await.unwrap();
        assert!(full.available_bytes < full.capacity_bytes / 50, "{full:?}");
        let status = fixture.cluster.get_status().await.unwrap();
        assert!(status.warnings.concat().contains("storage is almost full"), "{status:?}");
    });
}

#[test]
fn write_is_refused_quickly_and_works_again_right_after_a_deletion() {
    run_test(2, limit_capacity, async |fixture| {
        let mount = fixture.cluster.add_mount("mount").await;
        let file_count = fill_cluster(&mount, "first").await.len();
        let (_, handle) = fixture.create_file().await;
        let data = fixture.generate_data(2 * MIB);
        let (result, duration) =
            fixture.measure_duration(fixture.writer.write(handle, 0, &data)).await;
        assert_eq!(result, Err(Errno::NoSpace.into()));
        assert!(duration < Duration::from_secs(1), "{duration:?}");
        for index in 0..file_count {
            mount.unlink(&create_location(InodeId::ROOT, format!("first-{index}"))).await.unwrap();
        }
        fixture.writer.write(handle, 0, &data).await.unwrap();
        close_file(&fixture.writer, handle).await.unwrap();
    });
}

#[test]
fn leased_file_delays_no_refusal_and_its_sparse_pack_is_compacted_after_the_lease() {
    let configure = |settings: &mut Settings| {
        limit_capacity(settings);
        settings.inline_limit = Settings::default().inline_limit;
    };
    run_test(2, configure, async |fixture| {
        let mount = fixture.cluster.add_mount("mount").await;
        mount.client.keep_sessions_open();
        let files = fixture.write_small_files(&mount, 20).await;
        fixture.wait_until_packed().await;
        let (inode, shard) = (files[0].0, files[0].0.get_shard());
        let packs = fixture.get_stripes(inode).await;
        assert_eq!(fixture.get_stripes(files[1].0).await, packs);
        let (session, keys) =
            (mount.client.find_session(shard).unwrap(), vec![LeaseKey::Contents(inode)]);
        let request = AcquireLeases { session, cache: CacheId(1), urgent_keys: keys.clone(), keys };
        let deadline = mount.client.get_runtime().now() + TIMEOUT;
        let grants = mount.client.get_cluster().call_leader(shard, &request, deadline).await;
        assert!(grants.unwrap()[0].is_some());
        for index in 1..20 {
            mount.unlink(&create_location(InodeId::ROOT, index.to_string())).await.unwrap();
        }
        let filler_count = fill_cluster(&mount, "filler").await.len();
        let (_, handle) = fixture.create_file().await;
        let data = fixture.generate_data(2 * MIB);
        let (result, duration) =
            fixture.measure_duration(fixture.writer.write(handle, 0, &data)).await;
        assert_eq!(result, Err(Errno::NoSpace.into()));
        assert!(duration < Settings::default().request_timeout, "the refusal took {duration:?}");
        assert_eq!(fixture.get_stripes(inode).await, packs);

        for index in 0..filler_count {
            mount.unlink(&create_location(InodeId::ROOT, format!("filler-{index}"))).await.unwrap();
        }
        mount.client.shut_down().await.unwrap();
        fixture.sleep_milliseconds(10_000).await;
        assert_ne!(fixture.get_stripes(inode).await, packs);
        fixture.assert_content(inode, &files[0].1).await;
    });
}

#[test]
fn space_returns_although_a_metadata_node_reaches_no_storage_node() {
    for node_index in 0..3 {
        run_test(2, limit_capacity, async |fixture| {
            let mount = fixture.cluster.add_mount("mount").await;
            let file_count = fill_cluster(&mount, "first").await.len();
            let machine = fixture.cluster.get_nodes(NodeKind::Metadata)[node_index].machine.clone();
            let storage_machines =
                Vec::from_iter(fixture.storage_nodes.iter().map(|node| node.machine.clone()));
            fixture.world.get_network().partition_machines(&[machine], &storage_machines);
            for index in 0..file_count {
                mount
                    .unlink(&create_location(InodeId::ROOT, format!("first-{index}")))
                    .await
                    .unwrap();
            }
            fixture.write_file(4 * MIB).await;
        });
    }
}

#[test]
fn imports_wait_for_the_space_of_removed_trees() {
    run_test(2, limit_capacity, async |fixture| {
        let mount = fixture.cluster.add_mount("mount").await;
        let location = create_location(InodeId::ROOT, "tree");
        // Twice the capacity, within `garbage_retention`.
        for id in 1..=10 {
            let file = FileModel { id, content: generate_content(id, 8 * MIB).into() };
            let model = TreeModel([("/file".into(), Some(file))].into());
            let writer = mount.client.get_trees().begin_image(ShardId(0)).await.unwrap();
            let tree = model.write_image(&writer, MIB as u64).await.unwrap();
            mount.attach_image(&location, tree, Default::default()).await.unwrap();
            drop(writer);
            mount.remove_tree(&location, &UserCredentials::ROOT).await.unwrap();
        }
    });
}

#[test]
fn rewrites_wait_for_reclamation_and_keep_open_files_readable() {
    run_test(2, limit_capacity, async |fixture| {
        let mount = fixture.cluster.add_mount("mount").await;
        let [target, temporary] = ["file", "new"].map(|name| create_location(InodeId::ROOT, name));
        let (rewritten_inode, _) = fixture.write_file(1).await;
        let rewritten = fixture.reader.open(rewritten_inode, OpenOptions::default()).await.unwrap();
        let mut unlinked_files = Vec::new();
        let start = fixture.world.now();
        // Four times the capacity, within `garbage_retention`.
        for round in 0..40 {
            let data = fixture.generate_data(MIB);
            let inode = mount.write_file(&temporary, &data).await.unwrap();
            if round % 10 == 0 {
                let reply = fixture.reader.open(inode, OpenOptions::default()).await.unwrap();
                unlinked_files.push((reply.handle, data.clone()));
            }
            mount.rename(&temporary, &target, RenameMode::Replace).await.unwrap();
            let handle = open_file(&fixture.writer, rewritten_inode).await;
            fixture.writer.write(handle, 0, &data).await.unwrap();
            close_file(&fixture.writer, handle).await.unwrap();
            fixture.reader.read(rewritten.handle, 0, MIB).await.unwrap();
        }
        assert!(fixture.world.now() - start < fixture.cluster.get_settings().garbage_retention / 2);
        for (handle, data) in unlinked_files {
            assert!(fixture.reader.read(handle, 0, 2 * MIB).await.unwrap() == data);
        }
    });
}

#[test]
fn early_purge_waits_for_a_paused_mount() {
    run_test(1, limit_capacity, async |fixture| {
        let (inode, data) = fixture.write_file(MIB).await;
        let holder = fixture.cluster.add_mount("holder").await;
        let file = holder.open_file(inode, OpenOptions::default()).await.unwrap();
        let mount = fixture.cluster.add_mount("mount").await;
        let name = mount.list_directory(InodeId::ROOT).await.unwrap().pop().unwrap().name;
        mount.unlink(&(InodeId::ROOT, name)).await.unwrap();
        holder.machine.pause();
        let resume = async {
            fixture.sleep_milliseconds(15_000).await;
            holder.machine.resume();
        };
        futures::join!(fill_cluster(&mount, "file"), resume);
        assert!(holder.read_to_end(&file).await.unwrap() == data);
    });
}

#[test]
fn fallocate_fails_if_the_range_cannot_fit() {
    run_test(1, limit_capacity, async |fixture| {
        // The first heartbeats precede the last nodes, so their rebuild reserve is larger.
        fixture.sleep_milliseconds(2000).await;
        let available_bytes = fixture.writer.get_statistics().await.unwrap().available_bytes;
        let (inode, handle) = fixture.create_file().await;
        for mode in [AllocateMode::Extend, AllocateMode::KeepSize, AllocateMode::ZeroRange] {
            let result = fixture.writer.allocate(handle, 0, available_bytes + 4096, mode).await;
            assert_eq!(result, Err(Errno::NoSpace.into()));
        }
        assert_eq!(fixture.get_committed_inode(inode).await.size, 0);
        let length = available_bytes as usize / 10 * 9;
        fixture.writer.allocate(handle, 0, length as u64, AllocateMode::Extend).await.unwrap();
        let data = fixture.generate_data(length);
        for (index, chunk) in data.chunks(256 * KIB).enumerate() {
            fixture.writer.write(handle, (index * 256 * KIB) as u64, chunk).await.unwrap();
        }
        close_file(&fixture.writer, handle).await.unwrap();
        fixture.assert_content(inode, &data).await;
    });
}

#[test]
fn fallocate_beyond_the_capacity_purges_no_garbage() {
    check_impossible_fallocate(0, |_| 1 << 50);
}

#[test]
#[should_panic(expected = "the garbage is purged")]
fn known_issue_impossible_fallocate_within_the_capacity_purges_no_garbage() {
    check_impossible_fallocate(2 * MIB, |capacity_bytes| capacity_bytes - MIB as u64);
}

/// A file of `used_length` bytes stays. `get_length` gets the capacity.
fn check_impossible_fallocate(used_length: usize, get_length: fn(u64) -> u64) {
    let configure = |settings: &mut Settings| {
        limit_capacity(settings);
        settings.garbage_retention = Duration::from_secs(3600);
    };
    run_test(1, configure, async |fixture| {
        fixture.write_file(used_length).await;
        let location = create_location(InodeId::ROOT, "garbage");
        let mount = fixture.cluster.add_mount("other").await;
        mount.write_file(&location, &fixture.generate_data(MIB)).await.unwrap();
        mount.unlink(&location).await.unwrap();
        let get_stored_bytes = async || {
            fixture.sleep_milliseconds(10_000).await;
            fixture.cluster.get_status().await.unwrap().usage.stored_bytes
        };
        let (stored_bytes, (_, handle)) = (get_stored_bytes().await, fixture.create_file().await);
        assert!(stored_bytes > MIB as u64);
        let length = get_length(fixture.writer.get_statistics().await.unwrap().capacity_bytes);
        let result = fixture.writer.allocate(handle, 0, length, AllocateMode::KeepSize).await;
        assert_eq!(result, Err(Errno::NoSpace.into()));
        assert_eq!(get_stored_bytes().await, stored_bytes, "the garbage is purged");
    });
}

#[test]
fn ordinary_writes_send_no_request_for_space() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            fixture.write_file(1).await;
            fixture.take_count("GetStorageSpace");
            for length in [100, 10 * KIB, MIB].repeat(20) {
                fixture.write_file(length).await;
            }
            let names =
                ["GetStorageSpace", "RenewSpaceGrant", "stripefold_client_unbuffered_writes_total"];
            assert_eq!(names.map(|name| fixture.take_count(name)), [0; 3]);
        },
    );
}

/// A mount polls a write once on the thread that has read the request, and then starts it again.
#[test]
fn unbuffered_write_that_is_cancelled_after_one_poll_sends_nothing() {
    run_test(1, limit_capacity, async |fixture| {
        let ((inode, handle), data) = (fixture.create_file().await, fixture.generate_data(2 * MIB));
        fixture.writer.write(handle, 0, &data[..KIB]).await.unwrap();
        fixture.writer.fsync(handle).await.unwrap();
        fixture.take_count("WriteFragment");
        assert!(fixture.writer.write(handle, 0, &data).now_or_never().is_none());
        assert_eq!(fixture.take_count("WriteFragment"), 0);
        fixture.writer.write(handle, 0, &data).await.unwrap();
        assert_eq!(fixture.take_count("stripefold_client_unbuffered_writes_total"), 1);
        close_file(&fixture.writer, handle).await.unwrap();
        fixture.assert_content(inode, &data).await;
    });
}

#[test]
fn grants_and_reclamation_need_no_controller() {
    let configure = |options: &mut stripefold_sim::ClusterOptions| {
        limit_capacity(&mut options.settings);
        options.metadata_node_count = 9;
        options.settings.shard_count = Some(2);
        options.settings.metadata_replica_count = Some(3);
    };
    run_test_on_cluster(1, configure, async |fixture| {
        let map = fixture.cluster.get_admin().get_map();
        for node in fixture.cluster.get_nodes(NodeKind::Metadata) {
            let id = fixture.cluster.find_node_id(&node).unwrap();
            if map.get_replicas(RaftGroupId::CONTROLLER)[..2].contains(&id) {
                node.machine.kill();
            }
        }
        fixture.cluster.get_status().await.unwrap_err();
        let mount = fixture.cluster.add_mount("mount").await;
        mount.write_file(&create_location(InodeId::ROOT, "buffered"), &[1; KIB]).await.unwrap();
        assert_eq!(fixture.take_count("stripefold_client_unbuffered_writes_total"), 0);
        let file_count = fill_cluster(&mount, "first").await.len();
        for index in 0..file_count {
            mount.unlink(&create_location(InodeId::ROOT, format!("first-{index}"))).await.unwrap();
        }
        let new_count = fill_cluster(&mount, "second").await.len();
        assert!(new_count > file_count / 4 * 3, "{new_count} files fit, and {file_count} at first");
        // Unlike a single writer, many writers need the reserve on every seed.
        for index in 0..new_count {
            mount.unlink(&create_location(InodeId::ROOT, format!("second-{index}"))).await.unwrap();
        }
        fill_cluster_from_many_mounts(fixture).await;
    });
}

#[test]
fn write_that_waits_for_a_small_grant_is_not_overtaken_by_streams() {
    run_test(
        2,
        |_| {},
        async |fixture| {
            for node in fixture.cluster.get_nodes(NodeKind::Metadata) {
                node.machine.kill();
                node.machine.get_disk().set_capacity(512 * MIB as u64);
                node.start();
            }
            fixture.sleep_milliseconds(10_000).await;
            fixture.world.get_network().set_link_rate(&fixture.writer_machine, 20_000_000);
            let (client, is_done) = (&fixture.writer, std::cell::Cell::new(false));
            let write_stream = async |_| {
                let (handle, mut offset) = (fixture.create_file().await.1, 0);
                while !is_done.get() {
                    client.write(handle, offset, &[1; 2 * KIB]).await.unwrap();
                    offset += 4 * KIB as u64;
                }
            };
            let write_small_files = async {
                for _ in 0..10 {
                    let handle = fixture.create_file().await.1;
                    let (result, duration) =
                        fixture.measure_duration(client.write(handle, 0, &[1; KIB])).await;
                    assert!(
                        result.is_ok() && duration < Duration::from_millis(500),
                        "{duration:?}"
                    );
                }
                is_done.set(true);
            };
            futures::join!(join_all((0..2).map(write_stream)), write_small_files);
        },
    );
}

#[test]
fn write_keeps_waiting_for_space_while_all_storage_nodes_restart() {
    run_test(2, limit_capacity, async |fixture| {
        let mount = fixture.cluster.add_mount("mount").await;
        // The dead mount keeps the space of its open files until its session expires.
        for (index, (inode, _)) in fill_cluster(&mount, "file").await.into_iter().enumerate() {
            open_file(&mount.client, inode).await;
            mount.unlink(&create_location(InodeId::ROOT, format!("file-{index}"))).await.unwrap();
        }
        fixture.sleep_milliseconds(1000).await;
        mount.machine.kill();
        fixture.sleep_milliseconds(8000).await;
        let restart_nodes = async {
            fixture.sleep_milliseconds(3000).await;
            fixture.storage_nodes.iter().for_each(|node| node.machine.kill());
            fixture.sleep_milliseconds(2000).await;
            fixture.storage_nodes.iter().for_each(|node| node.start());
        };
        let write = fixture.measure_duration(fixture.write_file(2 * MIB));
        let (((inode, data), duration), ()) = futures::join!(write, restart_nodes);
        assert!(duration > Duration::from_secs(5), "{duration:?}");
        fixture.assert_content(inode, &data).await;
    });
}

#[test]
fn full_cluster_refuses_a_write_in_time_with_an_unreachable_node() {
    run_test(2, limit_capacity, async |fixture| {
        let mount = fixture.cluster.add_mount("mount").await;
        fill_cluster(&mount, "first").await;
        let node = fixture.cluster.get_nodes(NodeKind::Storage).remove(0);
        fixture.world.get_network().block_link(&node.machine, &fixture.writer_machine);
        let (_, handle) = fixture.create_file().await;
        let data = fixture.generate_data(2 * MIB);
        let (result, duration) =
            fixture.measure_duration(fixture.writer.write(handle, 0, &data)).await;
        assert_eq!(result, Err(Errno::NoSpace.into()));
        assert!(duration < Settings::default().request_timeout, "the refusal took {duration:?}");
    });
}

#[test]
fn query_during_the_deletion_of_a_stripe_reports_no_divergence() {
    let configure = |settings: &mut Settings| settings.garbage_retention = Duration::from_secs(2);
    run_test(4, configure, async |fixture| {
        let (inode, _) = fixture.write_file(MIB).await;
        // The watermark of its session then stays at the stripe.
        fixture.writer_machine.kill();
        let stripe = fixture.get_stripes(inode).await[0].id;
        fixture.reader.set_attributes(inode, Some(0), Default::default()).await.unwrap();
        let latencies = Duration::from_millis(1)..=Duration::from_millis(30);
        fixture.world.get_network().set_latency(latencies);
        let (shard, stripes) = (stripe.shard, vec![stripe]);
        let request = GetStripeStates { shard, stripes };
        let query_until_deleted = async |_| {
            let mut states = vec![StripeState::Unreferenced];
            while states == [StripeState::Unreferenced] {
                states = fixture.cluster.call_leader(shard, &request).await.unwrap();
            }
            assert_eq!(states, [StripeState::Pending]);
        };
        join_all((0..32).map(query_until_deleted)).await;
        assert_eq!(fixture.take_count("stripefold_metadata_unconfirmed_deletions_total"), 0);
    });
}
