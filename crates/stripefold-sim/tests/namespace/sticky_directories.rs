//! The sticky rule while another mount replaces the name.

use stripefold_client::Remover;
use stripefold_protocol::metadata::{NewInode, RenameMode};
use stripefold_protocol::{Errno, Error, UserCredentials};
use stripefold_sim::checks::check_namespace;

use crate::*;

const UID: u32 = 2002;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Unlink,
    RemoveDirectory,
    RemoveTree,
    MoveAway,
    ReplaceExisting,
    ReplaceAbsent,
    Exchange,
}

async fn make_owned_node(
    mount: &SimulatedMount,
    location: &Location,
    kind: FileKind,
    uid: u32,
) -> InodeId {
    let inode = NewInode::new(kind, 0o700, uid, uid);
    let reply = mount.client.make_node(location.0, &location.1, inode).await.unwrap();
    reply.attributes.inode.id
}

/// Returns true if `change` has succeeded.
async fn apply_change(client: &Client, change: Change, names: [&Location; 2]) -> bool {
    let [contested, other] = names.map(|(directory, name)| (*directory, name));
    let remover =
        Remover { uid: Some(UID), has_privilege: &|_, _| false, expected_directory: None };
    let rename = async |names, mode| client.rename_as(names, mode, &remover).await.map(drop);
    let result = match change {
        Change::Unlink => client.remove_name_as(contested, false, &remover).await.map(drop),
        Change::RemoveDirectory => client.remove_name_as(contested, true, &remover).await.map(drop),
        Change::RemoveTree => {
            let user = UserCredentials { uid: UID, gid: UID, groups: None, capabilities: 0 };
            client.get_trees().remove_tree(contested.0, contested.1, &user).await
        }
        Change::MoveAway => rename([contested, other], RenameMode::Replace).await,
        Change::Exchange => rename([other, contested], RenameMode::Exchange).await,
        _ => rename([other, contested], RenameMode::Replace).await,
    };
    match result {
        Err(Error::Posix(Errno::NotPermitted)) => false,
        Err(Error::Posix(Errno::Stale)) if change == Change::RemoveTree => false,
        result => result.map(|()| true).unwrap(),
    }
}

#[test]
fn user_never_removes_the_inode_that_another_user_has_just_given_the_name() {
    use Change::*;
    for split_entry_count in [8192, 16] {
        let configure =
            |settings: &mut Settings| settings.directory_split_entries = split_entry_count;
        run_scenario(1, configure, async |scenario @ Scenario { cluster, a, b }| {
            let inode = NewInode::new(FileKind::Directory, 0o1777, 0, 0);
            let name = create_location(ROOT, "sticky").1;
            let directory =
                a.client.make_node(ROOT, &name, inode).await.unwrap().attributes.inode.id;
            create_files(a, directory, "file", 32).await;
            for change in [
                Unlink,
                RemoveDirectory,
                RemoveTree,
                MoveAway,
                ReplaceExisting,
                ReplaceAbsent,
                Exchange,
            ] {
                let kind =
                    if change == RemoveDirectory { FileKind::Directory } else { FileKind::Regular };
                let mut outcomes = Vec::new();
                for step in 0..40u64 {
                    let [contested, other, staged] = ["contested", "other", "staged"].map(|name| {
                        create_location(directory, format!("{name}-{change:?}-{step}"))
                    });
                    make_owned_node(b, &other, kind, UID).await;
                    if change != ReplaceAbsent {
                        make_owned_node(b, &contested, kind, UID).await;
                    }
                    let protected = make_owned_node(a, &staged, kind, 2001).await;
                    let wait_for_steps =
                        |count: u64| scenario.sleep(Duration::from_micros(count.pow(3) * 4));
                    let take_name = async {
                        wait_for_steps(step.saturating_sub(20)).await;
                        a.rename(&staged, &contested, RenameMode::Replace).await.unwrap();
                    };
                    let make_change = async {
                        wait_for_steps(20u64.saturating_sub(step)).await;
                        apply_change(&b.client, change, [&contested, &other]).await
                    };
                    outcomes.push(futures::join!(take_name, make_change).1);
                    assert_eq!(
                        a.lookup(&contested).await,
                        Ok(Some(protected)),
                        "{change:?} {step}"
                    );
                }
                assert!(outcomes.contains(&true) && outcomes.contains(&false), "{change:?}");
            }
            scenario.sleep(LEASE_TERM).await;
            check_namespace(cluster, a).await.unwrap();
        });
    }
}
