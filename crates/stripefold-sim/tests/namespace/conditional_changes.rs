//! Changes of permissions and renames that race with another mount's change of the inode.

use stripefold_protocol::metadata::{
    AttributeChanges, ExpectedState, Owners, RenameMode, XattrCondition,
};
use stripefold_protocol::{Errno, NodeKind};
use stripefold_sim::SimulatedNode;
use stripefold_sim::checks::check_namespace;

use crate::replays::{AFTER_SESSION_TIMEOUT, create_directory_outside_shard};
use crate::write_back::{create_leased_directory, create_mode_change, run_write_back_scenario};
use crate::*;

/// Too long to be inline.
const STRIPE_CONTENT: &[u8] = &[1; 200_000];

async fn change_owner(mount: &SimulatedMount, inode: InodeId) {
    let changes = AttributeChanges { uid: Some(7), should_clear_setid: true, ..Default::default() };
    mount.client.set_attributes(inode, None, changes).await.unwrap();
}

async fn change_mode(mount: &SimulatedMount, inode: InodeId, mode: u16) {
    mount.client.set_attributes(inode, None, create_mode_change(mode)).await.unwrap();
}

async fn get_owners(mount: &SimulatedMount, inode: InodeId) -> Owners {
    Owners::from_inode(&mount.get_attributes(inode).await.unwrap())
}

#[test]
fn chmod_of_unsaved_data_shares_its_commit_and_replaces_no_later_chmod() {
    run_default_scenario(async |Scenario { a, b, .. }| {
        let file = a.create_exclusively(&create_location(ROOT, "file")).await.unwrap();
        a.client.write(file.handle, 0, STRIPE_CONTENT).await.unwrap();
        change_mode(a, file.inode, 0o666).await;
        let saved = b.get_attributes(file.inode).await.unwrap();
        assert_eq!((saved.mode, saved.size), (0o666, 200_000));
        assert_eq!(saved.version, saved.data_version, "the chmod has its own log entry");
        change_mode(b, file.inode, 0o755).await;
        a.client.fsync(file.handle).await.unwrap();
        assert_eq!(b.get_attributes(file.inode).await.unwrap().mode, 0o755);
    });
}

#[test]
fn chown_during_the_upload_of_data_refuses_its_chmod_and_keeps_the_data() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let file = a.create_exclusively(&create_location(ROOT, "file")).await.unwrap();
        let storage_nodes = cluster.get_nodes(NodeKind::Storage);
        let owners = Some(get_owners(a, file.inode).await);
        a.client.write(file.handle, 0, STRIPE_CONTENT).await.unwrap();
        storage_nodes.iter().for_each(|node| node.machine.pause());
        let chmod = a.client.set_permissions(file.inode, create_mode_change(0o4777), owners);
        let chown = async {
            scenario.sleep(Duration::from_millis(100)).await;
            change_owner(b, file.inode).await;
            storage_nodes.iter().for_each(|node| node.machine.resume());
        };
        assert_eq!(futures::future::join(chmod, chown).await.0.err(), Some(Errno::Stale.into()));
        a.client.fsync(file.handle).await.unwrap();
        let saved = b.get_attributes(file.inode).await.unwrap();
        assert_eq!((saved.mode, saved.uid), (0o755, 7));
        assert!(b.read_file(file.inode).await.unwrap() == STRIPE_CONTENT);
    });
}

#[test]
fn former_owner_changes_no_permissions() {
    // The entries are those of the owner, the group, the mask and the others.
    let acl =
        [(1, 7), (4, 7), (16, 7), (32, 7)].map(|(tag, bits)| [tag, 0, bits, 0, 255, 255, 255, 255]);
    let acl = [&[2, 0, 0, 0], acl.as_flattened()].concat();
    run_write_back_scenario(async |Scenario { a, b, .. }| {
        let (directory, files) = create_leased_directory(a, "tree").await;
        let file = a.lookup(&files[0]).await.unwrap().unwrap();
        // The first round runs under the write lease.
        for (inode, author) in [(file, a), (directory, b)] {
            let owners = get_owners(a, inode).await;
            change_owner(author, inode).await;
            let mode = a.get_attributes(inode).await.unwrap().mode;
            let change_permissions = async |owners| {
                let chmod =
                    a.client.set_permissions(inode, create_mode_change(0o700), Some(owners));
                let chmod_result = chmod.await.map(drop);
                let condition = XattrCondition::OwnedBy(owners);
                let name = b"system.posix_acl_access";
                [chmod_result, a.client.set_xattr(inode, name, Some(&acl), condition).await]
            };
            assert_eq!(
                change_permissions(owners).await,
                [(); 2].map(|()| Err(Errno::Stale.into()))
            );
            assert_eq!(b.get_attributes(inode).await.unwrap().mode, mode);
            assert_eq!(change_permissions(Owners { uid: 7, ..owners }).await, [Ok(()), Ok(())]);
            assert_eq!(b.get_attributes(inode).await.unwrap().mode, 0o777);
        }
    });
}

#[test]
fn chmod_reports_the_failure_of_its_data_and_can_be_repeated() {
    run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let file = a.create_exclusively(&create_location(ROOT, "file")).await.unwrap();
        let storage_nodes = cluster.get_nodes(NodeKind::Storage);
        a.client.write(file.handle, 0, STRIPE_CONTENT).await.unwrap();
        storage_nodes.iter().for_each(|node| node.machine.kill());
        assert!(
            a.client.set_attributes(file.inode, None, create_mode_change(0o4755)).await.is_err()
        );
        assert_eq!(b.get_attributes(file.inode).await.unwrap().mode, 0o755);
        change_mode(a, file.inode, 0o600).await;
        a.client.fsync(file.handle).await.unwrap_err();
        storage_nodes.iter().for_each(SimulatedNode::start);
        scenario.sleep(LEASE_TERM).await;
        let saved = b.get_attributes(file.inode).await.unwrap();
        assert_eq!((saved.mode, saved.size), (0o600, 0));
        a.write_file(&create_location(ROOT, "other"), STRIPE_CONTENT).await.unwrap();
    });
}

#[test]
fn chmod_succeeds_without_its_data_unless_it_would_disclose_the_previous_bytes() {
    let cases = [("", 0o777, true), ("secret", 0o600, true), ("secret", 0o777, false)];
    for (saved_content, mode, is_applied) in cases {
        run_default_scenario(async |scenario @ Scenario { cluster, a, b }| {
            let location = create_location(ROOT, "file");
            let inode = a.write_file(&location, saved_content.as_bytes()).await.unwrap();
            let file = a.open_for_writing(inode).await.unwrap();
            a.client.write(file.handle, 0, STRIPE_CONTENT).await.unwrap();
            cluster.get_nodes(NodeKind::Storage).iter().for_each(|node| node.machine.kill());
            let result = a.client.set_attributes(inode, None, create_mode_change(mode)).await;
            assert_eq!(result.is_ok(), is_applied, "mode {mode:o}: {:?}", result.err());
            file.close().await.unwrap_err();
            scenario.sleep(LEASE_TERM).await;
            let saved = b.get_attributes(inode).await.unwrap();
            assert_eq!((saved.mode == mode, saved.size), (is_applied, saved_content.len() as u64));
        });
    }
}

#[test]
#[should_panic(expected = "a chmod has failed with its data")]
fn known_issue_chmod_of_each_of_several_files_succeeds_without_its_data() {
    run_default_scenario(async |Scenario { cluster, a, b }| {
        let mut files = Vec::new();
        for index in 0..12 {
            let location = create_location(ROOT, index.to_string());
            let inode = a.write_file(&location, b"secret").await.unwrap();
            files.push(a.open_for_writing(inode).await.unwrap());
        }
        cluster.get_nodes(NodeKind::Storage).iter().for_each(|node| node.machine.pause());
        let changes = files.iter().map(async |file| {
            a.client.write(file.handle, 0, STRIPE_CONTENT).await.unwrap();
            let result = a.client.set_attributes(file.inode, None, create_mode_change(0o600)).await;
            result.expect("a chmod has failed with its data");
            assert_eq!(b.get_attributes(file.inode).await.unwrap().mode, 0o600);
        });
        join_all(changes).await;
    });
}

#[test]
fn chmod_of_an_isolated_mount_fails_and_replaces_no_later_one() {
    run_write_back_scenario(async |scenario @ Scenario { cluster, a, b }| {
        let file = a.create_exclusively(&create_location(ROOT, "file")).await.unwrap();
        a.client.write(file.handle, 0, b"data").await.unwrap();
        cluster.get_world().get_network().isolate_machine(&a.machine);
        let chmod = a.client.set_attributes(file.inode, None, create_mode_change(0o600));
        let (result, duration) = scenario.measure_duration(chmod).await;
        assert!(result.is_err());
        // The simulator's timers fire a few milliseconds late.
        let timeout = Settings::default().request_timeout + Duration::from_millis(100);
        assert!(duration < timeout, "chmod took {duration:?}");
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        change_mode(b, file.inode, 0o400).await;
        cluster.get_world().get_network().heal_partitions();
        scenario.sleep(AFTER_SESSION_TIMEOUT).await;
        assert_eq!(b.get_attributes(file.inode).await.unwrap().mode, 0o400);
        assert_eq!(a.client.flush(file.handle, 0).await.unwrap_err().to_errno(), Errno::Io);
        a.write_file(&create_location(ROOT, "other"), b"saved").await.unwrap();
    });
}

#[test]
fn conditional_rename_replaces_only_an_unchanged_target() {
    run_default_scenario(async |Scenario { cluster, a, b }| {
        let remote_directory = create_directory_outside_shard(a, ROOT.get_shard()).await;
        // The directories of the source, of the target, and of the creation of the target's inode.
        for bits in 0..8 {
            let [source, target, origin] =
                [(1, "source"), (2, "target"), (4, "origin")].map(|(bit, name)| {
                    let directory = if bits & bit == 0 { ROOT } else { remote_directory };
                    create_location(directory, format!("{name}-{bits}"))
                });
            let new_file = a.write_file(&source, b"new").await.unwrap();
            let rename =
                async |state| a.rename(&source, &target, RenameMode::ReplaceUnchanged(state)).await;
            let mut state = ExpectedState { mode: 0o755, data_version: Some(0) };
            assert_eq!(rename(state).await, Err(Errno::NotFound.into()));

            let old_file = b.write_file(&origin, b"old").await.unwrap();
            b.rename(&origin, &target, RenameMode::Replace).await.unwrap();
            state.data_version = Some(a.get_attributes(old_file).await.unwrap().data_version);
            let file = b.open_for_writing(old_file).await.unwrap();
            b.client.write(file.handle, 0, b"changed").await.unwrap();
            file.close().await.unwrap();
            assert_eq!(rename(state).await, Err(Errno::WouldBlock.into()));
            state.data_version = Some(a.get_attributes(old_file).await.unwrap().data_version);
            change_mode(b, old_file, 0o600).await;
            assert_eq!(rename(state).await, Err(Errno::WouldBlock.into()));
            assert_eq!(b.lookup(&target).await, Ok(Some(old_file)));

            rename(ExpectedState { mode: 0o600, ..state }).await.unwrap();
            assert_eq!(b.lookup(&target).await, Ok(Some(new_file)));
            assert_eq!(b.lookup(&source).await, Ok(None));
        }
        check_namespace(cluster, b).await.unwrap();
    });
}
