//! A pause of a mount that exceeds `request_timeout`, but not `session_timeout`, fails no call.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use stripefold_protocol::Result;
use stripefold_protocol::metadata::OwnershipChange;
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
        let writer = a.client.begin_image(ShardId(0)).await.unwrap();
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
