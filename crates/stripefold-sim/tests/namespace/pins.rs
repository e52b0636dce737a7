//! An unlinked file is purged only after every session has confirmed that it is not open.

use stripefold_client::OpenOptions;
use stripefold_protocol::metadata::GetInodes;
use stripefold_protocol::{Errno, NodeKind};

use crate::*;

const RETENTION: Duration = Duration::from_secs(16);

fn run_pin_scenario(test: impl AsyncFnOnce(&Scenario)) {
    run_scenario(1, |settings| settings.garbage_retention = RETENTION, test);
}

#[test]
fn open_unlinked_file_outlasts_a_pause_that_its_session_survives() {
    run_pin_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let nodes = cluster.get_nodes(NodeKind::Metadata).into_iter().map(|node| node.machine);
        for machines in [vec![a.machine.clone()], nodes.take(2).collect()] {
            let (location, content) = (create_location(ROOT, "file"), vec![7; 100_000]);
            let inode = b.write_file(&location, &content).await.unwrap();
            let file = a.open_file(inode, OpenOptions::default()).await.unwrap();
            b.unlink(&location).await.unwrap();
            // The pin request has arrived by then, and the pin is not due yet.
            scenario.sleep(RETENTION * 7 / 16).await;
            machines.iter().for_each(|machine| machine.pause());
            scenario.sleep(cluster.get_settings().session_timeout - LEASE_TERM).await;
            machines.iter().for_each(|machine| machine.resume());
            scenario.sleep(2 * RETENTION).await;
            assert_eq!(a.read_to_end(&file).await.unwrap(), content);
            file.close().await.unwrap();
            scenario.sleep(2 * RETENTION).await;
            assert_eq!(b.client.get_attributes(inode).await.unwrap_err(), Errno::Stale.into());
        }
    });
}

#[test]
fn file_that_is_opened_after_the_confirmation_of_its_unlink_is_kept() {
    run_pin_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (location, content) = (create_location(ROOT, "file"), vec![7; 100_000]);
        let inode = b.write_file(&location, &content).await.unwrap();
        scenario.warm_name(&a.client, &location).await;
        b.unlink(&location).await.unwrap();
        scenario.sleep(RETENTION * 7 / 8).await;
        let file = a.open_file(inode, OpenOptions::default()).await.unwrap();
        scenario.sleep(2 * RETENTION).await;
        assert_eq!(a.read_to_end(&file).await.unwrap(), content);
    });
}

#[test]
fn purge_logs_no_pins_for_short_opens_of_other_files() {
    run_pin_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let kept_inode = b.write_file(&create_location(ROOT, "kept"), b"").await.unwrap();
        let other_inode = b.write_file(&create_location(ROOT, "other"), b"").await.unwrap();
        let count_purge_entries = async |open_inodes: &[InodeId]| {
            let location = create_location(ROOT, "removed");
            let inode = a.write_file(&location, b"").await.unwrap();
            a.unlink(&location).await.unwrap();
            let shard = inode.get_shard();
            let request = GetInodes { shard, inodes: vec![inode], cache: Default::default() };
            let start_index = cluster.call_leader(shard, &request).await.unwrap().index;
            let mut _file = None;
            for round in 0..6 {
                if let Some(inode) = open_inodes.get(round % 2) {
                    _file = Some(a.open_file(*inode, OpenOptions::default()).await.unwrap());
                }
                scenario.sleep(RETENTION / 4).await;
            }
            let reply = cluster.call_leader(shard, &request).await.unwrap();
            assert_eq!(reply.value, [None]);
            reply.index - start_index
        };
        count_purge_entries(&[kept_inode, other_inode]).await;
        let idle_count = count_purge_entries(&[]).await;
        assert!(count_purge_entries(&[kept_inode, other_inode]).await <= idle_count);
    });
}
