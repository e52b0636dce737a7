//! A loss of acknowledged writes fails the next call that declares the file complete.

use stripefold_client::{Client, FileHandle};
use stripefold_protocol::metadata::{NewInode, OwnershipChange, RenameMode};
use stripefold_protocol::{Errno, FileKind, InodeId, Result, UserCredentials};
use stripefold_sim::create_location;

use crate::fixture::*;

/// The file `tree/job/output` in an owned tree, beside the directory `other`.
struct LostFile {
    tree: InodeId,
    job: InodeId,
    other_directory: InodeId,
    inode: InodeId,
    handle: FileHandle,
}

/// Loses a write in an outage, which has ended at the return.
async fn lose_write(fixture: &Fixture) -> LostFile {
    let client = &fixture.writer;
    let create_directory = async |parent, name: &str| {
        let inode = NewInode::new(FileKind::Directory, 0o755, 0, 0);
        let entry = client.make_node(parent, &create_location(parent, name).1, inode).await;
        entry.unwrap().attributes.inode.id
    };
    let tree = create_directory(InodeId::ROOT, "tree").await;
    let other_directory = create_directory(InodeId::ROOT, "other").await;
    client.change_ownership(tree, OwnershipChange::Own).await.unwrap();
    let (job, name) = create_location(create_directory(tree, "job").await, "output");
    let new_inode = NewInode::new(FileKind::Regular, 0o644, 0, 0);
    let (entry, open) = client.create(job, &name, new_inode).await.unwrap();
    let (inode, handle) = (entry.attributes.inode.id, open.handle);
    client.write(handle, 0, &fixture.generate_data(MIB)).await.unwrap();
    fixture.storage_nodes[2..].iter().for_each(|node| node.machine.kill());
    let timeout = fixture.cluster.get_settings().request_timeout;
    fixture.world.sleep(3 * timeout).await;
    fixture.storage_nodes[2..].iter().for_each(|node| node.start());
    fixture.world.sleep(timeout).await;
    assert_eq!(fixture.get_committed_inode(inode).await.size, 0);
    LostFile { tree, job, other_directory, inode, handle }
}

/// Like [`lose_write`], for a process that has exited. The kernel discards the error of its `close`.
async fn lose_write_and_exit(fixture: &Fixture) -> LostFile {
    let file = lose_write(fixture).await;
    close_file(&fixture.writer, file.handle).await.unwrap_err();
    file
}

async fn assert_fails_once(call_name: &str, call: impl AsyncFn() -> Result<()>) {
    assert_eq!(call().await, Err(Errno::Io.into()), "{call_name} has hidden the loss");
    call().await.unwrap();
}

async fn sync_file(client: &Client, inode: InodeId) -> Result<()> {
    let handle = open_file(client, inode).await;
    let result = client.fsync(handle).await;
    result.and(close_file(client, handle).await)
}

async fn rename_to_root(client: &Client, directory: InodeId, name: &str) -> Result<()> {
    let (_, name) = create_location(directory, name);
    client.rename(directory, &name, InodeId::ROOT, &name, RenameMode::Replace).await
}

fn run_loss_test(test: impl AsyncFn(&Fixture, &Client)) {
    run_test(1, |_| {}, async |fixture| test(fixture, &fixture.writer).await);
}

#[test]
fn loss_fails_the_fsync_of_a_later_descriptor_and_still_that_of_the_writer() {
    run_loss_test(async |fixture, client| {
        let LostFile { inode, handle, .. } = lose_write(fixture).await;
        assert_fails_once("fsync", async || sync_file(client, inode).await).await;
        client.fsync(handle).await.unwrap_err();
    });
}

#[test]
fn loss_fails_the_fsync_after_the_exit_of_the_writer() {
    run_loss_test(async |fixture, client| {
        let LostFile { inode, .. } = lose_write_and_exit(fixture).await;
        assert_fails_once("fsync", async || sync_file(client, inode).await).await;
    });
}

#[test]
fn loss_fails_the_sync_release_and_rename_of_each_directory_above_it_once() {
    run_loss_test(async |fixture, client| {
        let LostFile { tree, job, other_directory, inode, .. } = lose_write_and_exit(fixture).await;
        client.sync_directory(other_directory).await.unwrap();
        for directory in [job, tree] {
            assert_fails_once("sync", async || client.sync_directory(directory).await).await;
        }
        let release_tree = async || client.change_ownership(tree, OwnershipChange::Release).await;
        assert_fails_once("release", release_tree).await;
        assert_fails_once("rename", async || rename_to_root(client, tree, "job").await).await;
        assert_fails_once("rename", async || rename_to_root(client, job, "output").await).await;
        assert_fails_once("fsync", async || sync_file(client, inode).await).await;
    });
}

#[test]
fn loss_ends_with_its_report_by_fsync_and_with_the_truncation_or_removal_of_the_file() {
    for call_name in ["fsync", "truncate", "unlink"] {
        run_loss_test(async |fixture, client| {
            let LostFile { tree, job, inode, .. } = lose_write_and_exit(fixture).await;
            assert_fails_once("sync", async || client.sync_directory(job).await).await;
            match call_name {
                "fsync" => _ = sync_file(client, inode).await.unwrap_err(),
                "truncate" => {
                    client.set_attributes(inode, Some(0), Default::default()).await.unwrap();
                }
                _ => client.unlink(job, &create_location(job, "output").1).await.unwrap(),
            }
            client.sync_directory(tree).await.unwrap();
        });
    }
}

#[test]
fn loss_elsewhere_needs_no_request_in_a_sync() {
    run_loss_test(async |fixture, client| {
        let LostFile { other_directory, .. } = lose_write_and_exit(fixture).await;
        client.sync_directory(other_directory).await.unwrap();
        fixture.world.get_network().isolate_machine(&fixture.writer_machine);
        fixture.world.sleep(2 * fixture.cluster.get_settings().lease_term).await;
        client.sync_directory(other_directory).await.unwrap();
    });
}

#[test]
fn loss_ends_with_the_removal_of_its_tree() {
    for is_remote in [false, true] {
        run_loss_test(async |fixture, client| {
            let LostFile { tree, job, .. } = lose_write_and_exit(fixture).await;
            // The deletion in the background takes several log entries.
            for index in 0..1000 {
                let inode = NewInode::new(FileKind::Fifo, 0o644, 0, 0);
                let (_, name) = create_location(job, format!("other{index}"));
                client.make_node(job, &name, inode).await.unwrap();
            }
            let trees = if is_remote { &fixture.reader } else { client }.get_trees();
            let (_, name) = create_location(tree, "job");
            trees.remove_tree(tree, &name, &UserCredentials::ROOT).await.unwrap();
            client.sync_directory(tree).await.unwrap();
        });
    }
}

/// `mover` moves `job`, or links its file, into the other directory after a sync has located the loss.
async fn check_loss_in_new_ancestor(fixture: &Fixture, mover: &Client, is_link: bool) {
    let LostFile { tree, job, other_directory, inode, .. } = lose_write_and_exit(fixture).await;
    let (client, (_, name)) = (&fixture.writer, create_location(tree, "job"));
    assert_fails_once("sync", async || client.sync_directory(job).await).await;
    let rename = || mover.rename(tree, &name, other_directory, &name, RenameMode::Replace);
    if is_link {
        mover.link(inode, other_directory, &name).await.unwrap();
    } else if rename().await.is_err() {
        rename().await.unwrap();
    }
    assert_fails_once("sync", async || client.sync_directory(other_directory).await).await;
}

#[test]
fn loss_follows_a_move_or_link_into_another_directory() {
    for is_link in [false, true] {
        run_loss_test(async |fixture, client| {
            check_loss_in_new_ancestor(fixture, client, is_link).await
        });
    }
}

#[test]
#[should_panic(expected = "sync has hidden the loss")]
fn known_issue_loss_follows_a_move_by_another_client() {
    run_loss_test(async |fixture, _| {
        check_loss_in_new_ancestor(fixture, &fixture.reader, false).await
    });
}

#[test]
#[should_panic(expected = "the loss has outlasted the truncation")]
fn known_issue_loss_ends_with_a_truncation_by_another_client() {
    run_loss_test(async |fixture, client| {
        let LostFile { inode, .. } = lose_write_and_exit(fixture).await;
        fixture.reader.set_attributes(inode, Some(0), Default::default()).await.unwrap();
        assert_eq!(sync_file(client, inode).await, Ok(()), "the loss has outlasted the truncation");
    });
}

#[test]
#[should_panic(expected = "the former directory has reported the loss")]
fn known_issue_loss_is_not_reported_in_a_former_directory() {
    run_loss_test(async |fixture, client| {
        let LostFile { job, .. } = lose_write_and_exit(fixture).await;
        assert_fails_once("rename", async || rename_to_root(client, job, "output").await).await;
        let result = client.sync_directory(job).await;
        assert_eq!(result, Ok(()), "the former directory has reported the loss");
    });
}
