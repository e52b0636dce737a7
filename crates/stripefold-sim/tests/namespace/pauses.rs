//! A pause of a mount that exceeds `request_timeout`, but not `session_timeout`, fails no call.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use stripefold_protocol::metadata::{OwnershipChange, SnapshotKey};
use stripefold_protocol::{Result, UserCredentials};
use stripefold_sim::resolve_path;

use crate::images::{attach_clone, create_model};
use crate::*;

async fn pause_mount(scenario: &Scenario, mount: &SimulatedMount) {
    mount.machine.pause();
    scenario.sleep(scenario.cluster.get_settings().request_timeout + Duration::from_secs(3)).await;
    mount.machine.resume();
}

#[test]
fn pause_fails_no_change_that_waits_for_the_log_of_an_owned_tree() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let (is_done, mut writers) = (Arc::new(AtomicBool::new(false)), Vec::new());
        for index in 0..6 {
            let directory = b.make_directory(ROOT, index.to_string()).await.unwrap();
            if index == 0 {
                a.client.change_ownership(directory, OwnershipChange::Own).await.unwrap();
            }
            let (mount, is_done) = (a.clone(), is_done.clone());
            writers.push(a.client.get_runtime().spawn_scoped(async move {
                while !is_done.load(SeqCst) {
                    let location = create_location(directory, "file");
                    mount.create_exclusively(&location).await?.close().await?;
                    mount.client.unlink(directory, &location.1).await?;
                    mount.client.get_runtime().sleep(Duration::from_millis(1)).await;
                }
                Result::<()>::Ok(())
            }));
        }
        for _ in 0..6 {
            scenario.sleep(PROPAGATION_DELAY).await;
            pause_mount(scenario, a).await;
        }
        is_done.store(true, SeqCst);
        assert_eq!(join_all(writers).await, vec![Ok(()); 6]);
    });
}

#[test]
fn pause_fails_no_lookup_in_a_clone() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let writer = a.client.get_trees().begin_image(ShardId(0)).await.unwrap();
        let model = create_model(&[("/x/file".to_owned(), 1)], 100);
        let tree = model.write_image(&writer, 1 << 20).await.unwrap();
        for index in 0..20 {
            let (root, mount) = (attach_clone(a, &index.to_string(), &tree).await, b.clone());
            scenario.sleep(PROPAGATION_DELAY).await;
            let lookup = async move { resolve_path(&mount, root, "/x/file").await.map(drop) };
            let lookup = b.client.get_runtime().spawn_scoped(lookup);
            scenario.sleep(Duration::from_micros(200) * index).await;
            pause_mount(scenario, b).await;
            assert_eq!(lookup.await, Ok(()), "round {index}");
        }
    });
}

#[test]
fn pause_fails_no_removal_of_a_tree_with_a_hard_link() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let file = a.make_node(&create_location(ROOT, "kept"), FileKind::Regular).await.unwrap();
        for index in 0..20 {
            let (tree, mount) = (a.make_directory(ROOT, "tree").await.unwrap(), a.clone());
            a.link(file, &create_location(tree, "link")).await.unwrap();
            let removal = a.client.get_runtime().spawn_scoped(async move {
                mount.remove_tree(&create_location(ROOT, "tree"), &UserCredentials::ROOT).await
            });
            scenario.sleep(Duration::from_micros(100) * index * index).await;
            pause_mount(scenario, a).await;
            assert_eq!(removal.await, Ok(()), "round {index}");
            assert_eq!(b.get_attributes(file).await.unwrap().link_count, 1);
        }
    });
}

#[test]
fn pause_fails_no_snapshot_of_a_tree_that_changes_meanwhile() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let location = create_location(a.make_directory(ROOT, "source").await.unwrap(), "file");
        let file = a.make_node(&location, FileKind::Regular).await.unwrap();
        // Most rounds of a capture then find a change.
        a.world.get_network().set_send_delay(&b.machine, 1.0, Duration::from_millis(5));
        for index in 0..20 {
            let [source, name] =
                ["source", &index.to_string()].map(|name| create_location(ROOT, name).1);
            let (key, client) = (SnapshotKey { source: vec![source], name }, b.client.clone());
            let snapshot = b.client.get_runtime().spawn_scoped(async move {
                let prepared = client
                    .get_trees()
                    .prepare_snapshot(key, None, &UserCredentials::ROOT, &drop)
                    .await?;
                client.get_trees().publish_snapshot(prepared).await.map(drop)
            });
            for size in 0..2 * index {
                a.client.set_attributes(file, Some(size), Default::default()).await.unwrap();
            }
            pause_mount(scenario, b).await;
            assert_eq!(snapshot.await, Ok(()), "round {index}");
        }
    });
}
