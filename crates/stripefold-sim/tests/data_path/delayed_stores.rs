//! Stores to a mapping after the last `close`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use bytesize::ByteSize;
use futures::future::join;
use stripefold_client::{Client, FileHandle};
use stripefold_protocol::metadata::{
    AttributeChanges, FileLock, LockMode, NewInode, OwnershipChange, RenameMode,
};
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{Errno, FileKind, InodeId, NodeKind, Settings};
use stripefold_sim::{ClusterOptions, create_location};

use crate::fixture::*;
use crate::space::{fill_cluster, limit_capacity};

/// Longer than every timeout of a call and a session.
const OUTAGE_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
enum Outage {
    Storage,
    Network,
}

impl Outage {
    fn begin_fault(self, fixture: &Fixture) {
        match self {
            Self::Storage => fixture.storage_nodes[2..].iter().for_each(|node| node.machine.kill()),
            Self::Network => fixture.world.get_network().isolate_machine(&fixture.writer_machine),
        }
    }

    fn end_fault(self, fixture: &Fixture) {
        match self {
            Self::Storage => fixture.storage_nodes[2..].iter().for_each(|node| node.start()),
            Self::Network => fixture.world.get_network().heal_partitions(),
        }
    }
}

/// Returns a sparse file whose first `length` bytes are loaded, and whose descriptor is closed.
async fn map_and_close_file(fixture: &Fixture, length: usize) -> (InodeId, FileHandle) {
    let (client, (inode, handle)) = (&fixture.writer, fixture.create_file().await);
    load_and_close_file(client, inode, handle, length).await;
    (inode, handle)
}

async fn load_and_close_file(client: &Client, inode: InodeId, handle: FileHandle, length: usize) {
    client.get_open_files().allow_mapping(handle).unwrap();
    client.set_attributes(inode, Some(length as u64), Default::default()).await.unwrap();
    client.flush(handle, 0).await.unwrap();
    client.get_open_files().load_pages(0, handle, 0, length).await.unwrap();
}

#[test]
fn outage_fails_calls_and_delays_stores() {
    // The short stores travel in their commit.
    for (outage, length) in [(Outage::Storage, 200 * KIB), (Outage::Network, 100)] {
        run_test(
            1,
            |_| {},
            async |fixture| {
                let (client, (inode, handle)) =
                    (&fixture.writer, map_and_close_file(fixture, length).await);
                let data = fixture.generate_data(length);
                outage.begin_fault(fixture);
                client.get_open_files().write_back_pages(handle, 0, &data).await.unwrap();
                assert_eq!(client.fsync(handle).await.unwrap_err().to_errno(), Errno::Io);
                // Unlike the stores, a change whose call has failed must not take effect later.
                client.set_attributes(inode, Some(0), Default::default()).await.unwrap_err();
                client.release(handle).await.unwrap_err();
                fixture.world.sleep(OUTAGE_DURATION).await;
                outage.end_fault(fixture);
                fixture.world.sleep(2 * fixture.cluster.get_settings().request_timeout).await;
                fixture.assert_content(inode, &data).await;
                assert!(!client.get_open_files().is_open_for_writing(inode));
                client.fsync(open_file(client, inode).await).await.unwrap();
            },
        );
    }
}

#[test]
fn sync_release_and_rename_of_a_directory_wait_for_the_stores_below_it() {
    for call_name in ["sync", "release", "rename", "exchange"] {
        run_test(
            1,
            |_| {},
            async |fixture| {
                let (client, data) = (&fixture.writer, fixture.generate_data(MIB));
                let create_directory = async |parent, name: &str| {
                    let (_, name) = create_location(parent, name);
                    let inode = NewInode::new(FileKind::Directory, 0o755, 0, 0);
                    client.make_node(parent, &name, inode).await.unwrap().attributes.inode.id
                };
                let tree = create_directory(InodeId::ROOT, "tree").await;
                let other_directory = create_directory(InodeId::ROOT, "other").await;
                client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
                let (job, name) = create_location(create_directory(tree, "job").await, "output");
                let new_inode = NewInode::new(FileKind::Regular, 0o644, 0, 0);
                let (entry, open) = client.create(job, &name, new_inode).await.unwrap();
                let (inode, handle) = (entry.attributes.inode.id, open.handle);
                load_and_close_file(client, inode, handle, MIB).await;
                Outage::Storage.begin_fault(fixture);
                client.get_open_files().write_back_pages(handle, 0, &data).await.unwrap();
                let (_, name) = create_location(tree, "job");
                let end_job = async || match call_name {
                    "sync" => client.sync_directory(tree).await,
                    "release" => client.change_ownership(tree, OwnershipChange::Release).await,
                    "exchange" => {
                        let (root, other_name) = create_location(InodeId::ROOT, "other");
                        client.rename(root, &other_name, tree, &name, RenameMode::Exchange).await
                    }
                    _ => {
                        client.rename(tree, &name, InodeId::ROOT, &name, RenameMode::Replace).await
                    }
                };
                assert_eq!(end_job().await.map_err(|error| error.to_errno()), Err(Errno::Io));
                client.sync_directory(other_directory).await.unwrap();
                Outage::Storage.end_fault(fixture);
                fixture.world.sleep(fixture.cluster.get_settings().request_timeout).await;
                end_job().await.unwrap();
                fixture.assert_content(inode, &data).await;
            },
        );
    }
}

#[test]
fn stores_outlast_a_failed_append_and_save_none_of_it() {
    const LENGTH: usize = 200 * KIB + 100;
    for (outage, is_after_outage) in
        [(Outage::Storage, false), (Outage::Network, false), (Outage::Storage, true)]
    {
        run_test(
            1,
            |_| {},
            async |fixture| {
                let (client, (inode, handle)) =
                    (&fixture.writer, map_and_close_file(fixture, LENGTH).await);
                let (data, appender) =
                    (fixture.generate_data(2 * LENGTH), open_file(client, inode).await);
                client.append(appender, &data[LENGTH..]).await.unwrap();
                // It fails with the append, and must not fail the stores.
                let changes = AttributeChanges {
                    mtime: Some(stripefold_protocol::metadata::TimeChange::Now),
                    ..Default::default()
                };
                client.set_attributes(inode, None, changes).await.unwrap();
                outage.begin_fault(fixture);
                // The kernel's size includes the append.
                let pages = &data[..LENGTH.next_multiple_of(4 * KIB)];
                if !is_after_outage {
                    client.get_open_files().write_back_pages(handle, 0, pages).await.unwrap();
                }
                close_file(client, appender).await.unwrap_err();
                outage.end_fault(fixture);
                fixture.world.sleep(fixture.cluster.get_settings().request_timeout).await;
                if is_after_outage {
                    client.get_open_files().write_back_pages(handle, 0, pages).await.unwrap();
                }
                client.release(handle).await.unwrap_err();
                fixture.assert_content(inode, &data[..LENGTH]).await;
            },
        );
    }
}

#[test]
fn lost_append_fails_the_next_fsync_although_the_stores_are_saved() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, handle)) =
                (&fixture.writer, map_and_close_file(fixture, MIB).await);
            let (data, appender) = (fixture.generate_data(MIB), open_file(client, inode).await);
            client.append(appender, &data).await.unwrap();
            Outage::Storage.begin_fault(fixture);
            client.get_open_files().write_back_pages(handle, 0, &data).await.unwrap();
            fixture.world.sleep(OUTAGE_DURATION).await;
            Outage::Storage.end_fault(fixture);
            fixture.world.sleep(fixture.cluster.get_settings().request_timeout).await;
            drop(client.release(handle).await);
            fixture.assert_content(inode, &data).await;
            let new_handle = open_file(client, inode).await;
            assert_eq!(client.fsync(new_handle).await, Err(Errno::Io.into()));
            assert_eq!(client.fsync(new_handle).await, Ok(()), "the loss is reported twice");
        },
    );
}

#[test]
fn stores_outlast_an_outage_in_which_their_merge_cannot_read() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, other) = (&fixture.reader, &fixture.writer);
            let (inode, mut expected) = fixture.write_file(MIB).await;
            let (handle, other_handle) =
                (open_file(client, inode).await, open_file(other, inode).await);
            let (files, offset) = (client.get_open_files(), MIB / 2);
            files.allow_mapping(handle).unwrap();
            client.flush(handle, 0).await.unwrap();
            files.load_pages(0, handle, offset as u64, 4 * KIB).await.unwrap();
            fixture.storage_nodes.iter().for_each(|node| node.machine.kill());
            expected[offset + 1] = !expected[offset + 1];
            let page = expected[offset..][..4 * KIB].to_vec();
            expected[offset] = !expected[offset];
            other.write(other_handle, offset as u64, &expected[offset..][..1]).await.unwrap();
            other.fsync(other_handle).await.unwrap();
            files.write_back_pages(handle, offset as u64, &page).await.unwrap();
            client.release(handle).await.unwrap_err();
            fixture.world.sleep(OUTAGE_DURATION).await;
            fixture.storage_nodes.iter().for_each(|node| node.start());
            fixture.world.sleep(2 * fixture.cluster.get_settings().request_timeout).await;
            fixture.assert_content(inode, &expected).await;
        },
    );
}

#[test]
fn stores_under_a_range_lock_outlast_an_outage_that_fails_their_claim() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, handle)) =
                (&fixture.writer, map_and_close_file(fixture, 100).await);
            let lock = FileLock::for_range(LockMode::Shared, 9999, 9999);
            client.set_lock(handle, lock).await.unwrap();
            let (data, nodes) =
                (fixture.generate_data(100), fixture.cluster.get_nodes(NodeKind::Metadata));
            nodes.iter().for_each(|node| node.machine.kill());
            client.get_open_files().write_back_pages(handle, 0, &data).await.unwrap();
            fixture.world.sleep(OUTAGE_DURATION).await;
            nodes.iter().for_each(|node| node.start());
            fixture.world.sleep(2 * fixture.cluster.get_settings().request_timeout).await;
            fixture.assert_content(inode, &data).await;
        },
    );
}

#[test]
fn delayed_stores_do_not_undo_a_later_rewrite_of_another_client() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, handle)) =
                (&fixture.writer, map_and_close_file(fixture, MIB).await);
            Outage::Storage.begin_fault(fixture);
            client
                .get_open_files()
                .write_back_pages(handle, 0, &fixture.generate_data(MIB))
                .await
                .unwrap();
            client.release(handle).await.unwrap_err();
            fixture.reader.set_attributes(inode, Some(0), Default::default()).await.unwrap();
            let other_handle = open_file(&fixture.reader, inode).await;
            fixture.reader.write(other_handle, 0, b"rewritten").await.unwrap();
            close_file(&fixture.reader, other_handle).await.unwrap();
            Outage::Storage.end_fault(fixture);
            fixture.world.sleep(fixture.cluster.get_settings().request_timeout).await;
            assert!(
                !client.get_open_files().is_open_for_writing(inode),
                "the stores are still delayed"
            );
            fixture.assert_content(inode, b"rewritten").await;
        },
    );
}

#[test]
fn full_write_buffer_blocks_stores_and_fails_writes() {
    let configure = |settings: &mut Settings| settings.write_buffer_size = ByteSize::mib(1);
    for outage in [Outage::Storage, Outage::Network] {
        run_test(1, configure, async |fixture| {
            let (client, runtime) = (&fixture.writer, fixture.world.get_runtime());
            let (inode, handle) = map_and_close_file(fixture, MIB).await;
            let (data, other_handle) = (fixture.generate_data(MIB), open_file(client, inode).await);
            outage.begin_fault(fixture);
            let mut write_back = pin!(client.get_open_files().write_back_pages(handle, 0, &data));
            assert!(runtime.run_with_timeout(OUTAGE_DURATION, &mut write_back).await.is_err());
            let error = client.write(other_handle, 0, &data).await.unwrap_err();
            assert_eq!(error.to_errno(), Errno::Io);
            outage.end_fault(fixture);
            write_back.await.unwrap();
            client.release(handle).await.unwrap();
            fixture.assert_content(inode, &data).await;
        });
    }
}

#[test]
fn lock_passes_on_only_after_the_delayed_stores() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, handle)) =
                (&fixture.writer, map_and_close_file(fixture, MIB).await);
            let ((lock_inode, holder), data) =
                (fixture.create_file().await, fixture.generate_data(MIB));
            let lock = FileLock::for_range(LockMode::Exclusive, 0, u64::MAX);
            client.set_lock(holder, lock).await.unwrap();
            Outage::Storage.begin_fault(fixture);
            client.get_open_files().write_back_pages(handle, 0, &data).await.unwrap();
            client.set_lock(holder, lock.with_mode(LockMode::Unlocked)).await.unwrap();
            let read_under_lock = async {
                let successor = open_file(&fixture.reader, lock_inode).await;
                fixture.reader.wait_for_lock(successor, lock).await.unwrap();
                fixture.assert_content(inode, &data).await;
            };
            let end_outage = async {
                fixture.world.sleep(OUTAGE_DURATION).await;
                Outage::Storage.end_fault(fixture);
            };
            join(read_under_lock, end_outage).await;
        },
    );
}

#[test]
#[should_panic(expected = "the lock waits for the delayed stores")]
fn known_issue_lock_of_another_file_passes_on_beside_delayed_stores() {
    run_test(1, limit_capacity, async |fixture| {
        let (client, (_, handle)) = (&fixture.writer, map_and_close_file(fixture, MIB).await);
        let (lock_inode, holder) = fixture.create_file().await;
        let successor = open_file(&fixture.reader, lock_inode).await;
        fill_cluster(&fixture.cluster.add_mount("mount").await, "other").await;
        let data = fixture.generate_data(MIB);
        client.get_open_files().write_back_pages(handle, 0, &data).await.unwrap();
        assert_eq!(client.fsync(handle).await, Err(Errno::NoSpace.into()));
        let lock = FileLock::for_range(LockMode::Exclusive, 0, u64::MAX);
        client.set_lock(holder, lock).await.unwrap();
        client.set_lock(holder, lock.with_mode(LockMode::Unlocked)).await.unwrap();
        let request = fixture.reader.wait_for_lock(successor, lock);
        let result = fixture.world.get_runtime().run_with_timeout(3 * OUTAGE_DURATION, request);
        assert_eq!(result.await, Ok(Ok(())), "the lock waits for the delayed stores");
    });
}

#[test]
fn exceeded_quota_keeps_the_stores_and_refuses_further_holes() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, limit) = (&fixture.writer, Usage { bytes: 65_536, ..Usage::UNLIMITED });
            client.set_quota(InodeId::ROOT, limit).await.unwrap();
            let (inode, handle) = map_and_close_file(fixture, MIB).await;
            let mut data = fixture.generate_data(MIB / 2);
            client.get_open_files().write_back_pages(handle, 0, &data).await.unwrap();
            client.fsync(handle).await.unwrap();
            fixture.world.sleep(fixture.cluster.get_settings().request_timeout).await;
            let result =
                client.get_open_files().load_pages(0, handle, MIB as u64 / 2, 4 * KIB).await;
            assert_eq!(result, Err(Errno::QuotaExceeded.into()));
            assert_eq!(
                client.get_open_files().load_pages(0, handle, 0, MIB / 2).await.unwrap(),
                data
            );
            data.resize(MIB, 0);
            let other_handle = open_file(client, inode).await;
            assert_eq!(
                client.get_open_files().load_pages(0, other_handle, 0, MIB).await.unwrap(),
                data
            );
            fixture.assert_content(inode, &data).await;
        },
    );
}

#[test]
fn shutdown_in_an_outage_ends_the_wait_for_the_write_buffer() {
    let configure = |settings: &mut Settings| settings.write_buffer_size = ByteSize::mib(1);
    run_test(1, configure, async |fixture| {
        let (client, (_, handle)) = (&fixture.writer, map_and_close_file(fixture, MIB).await);
        let (data, runtime) = (fixture.generate_data(MIB), fixture.world.get_runtime());
        Outage::Storage.begin_fault(fixture);
        let mut write_back = pin!(client.get_open_files().write_back_pages(handle, 0, &data));
        assert!(runtime.run_with_timeout(OUTAGE_DURATION / 2, &mut write_back).await.is_err());
        client.stop_delaying_stores();
        runtime.run_with_timeout(OUTAGE_DURATION, write_back).await.unwrap().unwrap();
        assert!(client.take_loss().is_some());
        Outage::Storage.end_fault(fixture);
        client.shut_down().await.unwrap_err();
    });
}

#[test]
#[should_panic(expected = "the old bytes are read without an error")]
fn known_issue_other_mounts_learn_of_the_stores_that_a_killed_mount_has_lost() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let ((inode, handle), data) =
                (map_and_close_file(fixture, MIB).await, fixture.generate_data(MIB));
            Outage::Storage.begin_fault(fixture);
            fixture.writer.get_open_files().write_back_pages(handle, 0, &data).await.unwrap();
            fixture.writer_machine.kill();
            Outage::Storage.end_fault(fixture);
            fixture.world.sleep(OUTAGE_DURATION).await;
            let content = read_file(&fixture.reader, inode).await.ok();
            let is_reported = content.is_none_or(|content| content == data);
            assert!(is_reported, "the old bytes are read without an error");
        },
    );
}

fn enable_spill(client: &Client) {
    client.set_spill_storage(Arc::new(|parts: &[Bytes]| Ok(parts.concat().into())));
}

/// Stores to every second page of `expected`, and writes each page back by itself.
async fn write_back_scattered_pages(fixture: &Fixture, handle: FileHandle, expected: &mut [u8]) {
    let write_backs = async {
        for (index, page) in expected.chunks_mut(4 * KIB).enumerate().step_by(2) {
            page[..100].copy_from_slice(&fixture.generate_data(100));
            let (files, offset) = (fixture.writer.get_open_files(), (index * 4 * KIB) as u64);
            files.write_back_pages(handle, offset, page).await.unwrap();
        }
    };
    let result = fixture.world.get_runtime().run_with_timeout(3 * OUTAGE_DURATION, write_backs);
    assert!(result.await.is_ok(), "the write-backs wait for the write buffer");
}

#[test]
fn spilled_stores_end_their_write_back_in_an_outage_and_are_merged_after_it() {
    let configure = |settings: &mut Settings| settings.write_buffer_size = ByteSize::mib(1);
    for outage in [Outage::Storage, Outage::Network] {
        run_test(1, configure, async |fixture| {
            let (client, (inode, mut expected)) = (&fixture.writer, fixture.write_file(MIB).await);
            let handle = open_file(client, inode).await;
            enable_spill(client);
            load_and_close_file(client, inode, handle, MIB).await;
            outage.begin_fault(fixture);
            write_back_scattered_pages(fixture, handle, &mut expected).await;
            // The merge of this page needs its spilled base.
            let (other, offset) = (&fixture.reader, MIB / 2 + 200);
            let other_handle = open_file(other, inode).await;
            expected[offset] = !expected[offset];
            other.write(other_handle, offset as u64, &expected[offset..][..1]).await.unwrap();
            close_file(other, other_handle).await.unwrap();
            assert_eq!(client.fsync(handle).await.unwrap_err().to_errno(), Errno::Io);
            outage.end_fault(fixture);
            client.wait_for_stores().await;
            fixture.assert_content(inode, &expected).await;
        });
    }
}

#[test]
fn spilled_stores_end_their_write_back_on_a_full_cluster() {
    let configure = |settings: &mut Settings| {
        limit_capacity(settings);
        settings.write_buffer_size = ByteSize::mib(1);
    };
    run_test(1, configure, async |fixture| {
        let (client, (inode, handle)) = (&fixture.writer, map_and_close_file(fixture, MIB).await);
        let (mount, mut expected) = (fixture.cluster.add_mount("mount").await, vec![0; MIB]);
        enable_spill(client);
        let file_count = fill_cluster(&mount, "other").await.len();
        write_back_scattered_pages(fixture, handle, &mut expected).await;
        assert_eq!(client.fsync(handle).await, Err(Errno::NoSpace.into()));
        assert_eq!(client.read(handle, 0, MIB).await.unwrap(), expected);
        for index in 0..file_count {
            mount.unlink(&create_location(InodeId::ROOT, format!("other-{index}"))).await.unwrap();
        }
        client.wait_for_stores().await;
        fixture.assert_content(inode, &expected).await;
        client.fsync(handle).await.unwrap();
    });
}

/// The client has no spill storage, like a mount whose local disk is full.
#[test]
#[should_panic(expected = "the write-back has no bound")]
fn known_issue_write_back_beyond_the_buffer_ends_in_an_outage() {
    let configure = |settings: &mut Settings| settings.write_buffer_size = ByteSize::mib(1);
    run_test(1, configure, async |fixture| {
        let (client, (_, handle)) = (&fixture.writer, map_and_close_file(fixture, MIB).await);
        let (data, runtime) = (fixture.generate_data(MIB), fixture.world.get_runtime());
        Outage::Storage.begin_fault(fixture);
        let write_back = client.get_open_files().write_back_pages(handle, 0, &data);
        let result = runtime.run_with_timeout(3 * OUTAGE_DURATION, write_back).await;
        assert!(result.is_ok(), "the write-back has no bound");
    });
}

/// Stripes of 4+2 would fit. Narrow ones fill the other nodes first, and two nodes can hold no stripe.
#[test]
#[should_panic(expected = "the stores stay unsaved")]
fn known_issue_delayed_stores_are_saved_although_space_returns_later_to_two_nodes() {
    run_test(4, limit_capacity, async |fixture| {
        let (client, data) = (&fixture.writer, fixture.generate_data(24 * MIB));
        let (inode, handle) = map_and_close_file(fixture, data.len()).await;
        assert!(client.get_statistics().await.unwrap().available_bytes > 26 * MIB as u64);
        let set_capacity = |capacity: usize| {
            for node in &fixture.storage_nodes[..2] {
                node.machine.get_disk().set_capacity(capacity as u64);
            }
        };
        set_capacity(MIB / 2);
        // Concurrent uploads could refuse each other before the nodes are full.
        let mut result = Ok(());
        for (offset, part) in (0..).step_by(MIB).zip(data.chunks(MIB)) {
            client.get_open_files().write_back_pages(handle, offset, part).await.unwrap();
            if result.is_ok() {
                result = client.fsync(handle).await;
            }
        }
        assert_eq!(result, Err(Errno::NoSpace.into()));
        set_capacity(1024 * MIB);
        let wait = client.wait_for_stores();
        let result = fixture.world.get_runtime().run_with_timeout(OUTAGE_DURATION, wait).await;
        assert!(result.is_ok(), "the stores stay unsaved");
        fixture.assert_content(inode, &data).await;
    });
}

#[test]
fn full_storage_nodes_delay_stores_until_space_returns() {
    run_test(1, limit_capacity, async |fixture| {
        let (client, (inode, handle)) = (&fixture.writer, map_and_close_file(fixture, MIB).await);
        let mount = fixture.cluster.add_mount("mount").await;
        let file_count = fill_cluster(&mount, "other").await.len();
        let (data, watch) =
            (fixture.generate_data(MIB), client.get_trees().watch_writes(InodeId::ROOT, None));
        fixture.take_count("stripefold_client_reserve_writes_total");
        client.get_open_files().write_back_pages(handle, 0, &data).await.unwrap();
        let no_space = Err(Errno::NoSpace.into());
        assert_eq!(client.fsync(handle).await, no_space);
        assert_eq!(client.release(handle).await, no_space);
        assert_eq!(client.get_trees().commit_tree(&watch, async |_| Ok(())).await, no_space);
        let runtime = fixture.world.get_runtime();
        let mut wait = pin!(client.wait_for_stores());
        assert!(runtime.run_with_timeout(OUTAGE_DURATION, &mut wait).await.is_err());
        assert_eq!(fixture.take_count("stripefold_client_reserve_writes_total"), 0);
        for index in 0..file_count {
            mount.unlink(&create_location(InodeId::ROOT, format!("other-{index}"))).await.unwrap();
        }
        runtime.run_with_timeout(OUTAGE_DURATION, wait).await.unwrap();
        fixture.assert_content(inode, &data).await;
        client.get_trees().commit_tree(&watch, async |_| Ok(())).await.unwrap();
        client.shut_down().await.unwrap();
    });
}

#[test]
fn full_metadata_disks_delay_stores_until_space_returns() {
    run_test(
        1,
        |_| {},
        async |fixture| {
            let (client, (inode, handle)) =
                (&fixture.writer, map_and_close_file(fixture, 200).await);
            let (data, runtime) = (fixture.generate_data(200), fixture.world.get_runtime());
            let set_capacity = |capacity| {
                for node in fixture.cluster.get_nodes(NodeKind::Metadata) {
                    node.machine.get_disk().set_capacity(capacity);
                }
            };
            // The outage ends the session's grant. The reserve of the Raft log exceeds this capacity.
            Outage::Network.begin_fault(fixture);
            client.get_open_files().write_back_pages(handle, 0, &data[..100]).await.unwrap();
            set_capacity(256 * MIB as u64);
            fixture.world.sleep(OUTAGE_DURATION).await;
            Outage::Network.end_fault(fixture);
            fixture.world.sleep(2 * fixture.cluster.get_settings().request_timeout).await;
            client.get_open_files().write_back_pages(handle, 100, &data[100..]).await.unwrap();
            assert_eq!(client.fsync(handle).await, Err(Errno::NoSpace.into()));
            set_capacity(1 << 40);
            runtime.run_with_timeout(OUTAGE_DURATION, client.wait_for_stores()).await.unwrap();
            fixture.assert_content(inode, &data).await;
        },
    );
}

#[test]
fn removal_of_a_file_that_fills_the_cluster_ends_its_write_back() {
    const LENGTH: usize = 9 * MIB;
    let configure = |options: &mut ClusterOptions| {
        options.storage_node_count = 4;
        options.settings.storage_capacity = Some(ByteSize::mib(4));
        options.settings.write_buffer_size = ByteSize::mib(1);
    };
    run_test_on_cluster(1, configure, async |fixture| {
        let mount = fixture.cluster.add_mount("mount").await;
        let (client, location) = (&mount.client, create_location(InodeId::ROOT, "mapped"));
        let file = mount.create_file(&location).await.unwrap();
        let (inode, runtime) = (file.inode, fixture.world.get_runtime());
        file.close().await.unwrap();
        let handle = open_file(client, inode).await;
        load_and_close_file(client, inode, handle, LENGTH).await;
        let data = fixture.generate_data(LENGTH);
        let mut write_back = pin!(client.get_open_files().write_back_pages(handle, 0, &data));
        assert!(runtime.run_with_timeout(OUTAGE_DURATION, &mut write_back).await.is_err());
        let other_handle = open_file(client, inode).await;
        assert_eq!(client.write(other_handle, 0, &data).await, Err(Errno::NoSpace.into()));
        let other_mount = fixture.cluster.add_mount("other").await;
        other_mount.unlink(&location).await.unwrap();
        runtime.run_with_timeout(10 * OUTAGE_DURATION, write_back).await.unwrap().unwrap();
        assert_eq!(client.fsync(handle).await, Err(Errno::NoSpace.into()));
        for handle in [handle, other_handle] {
            drop(client.release(handle).await);
        }
        fixture.write_file(MIB).await;
    });
}
