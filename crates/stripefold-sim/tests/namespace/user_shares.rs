//! One user cannot take all of a resource that the others need too.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stripefold_client::PathWaitResult;
use stripefold_protocol::metadata::{MAX_WATCH_KEY_COUNT, SchedulePolicy, SnapshotKey};
use stripefold_protocol::{Errno, UserCredentials};

use crate::*;

const USER: &UserCredentials =
    &UserCredentials { uid: 1000, gid: 1000, groups: Some(Vec::new()), capabilities: 0 };

#[test]
fn schedules_of_one_user_do_not_delay_those_of_root() {
    const INTERVAL_COUNT: u32 = 8;
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        a.make_directory(ROOT, "source").await.unwrap();
        let (trees, interval) = (a.client.get_trees(), Duration::from_secs(3));
        let set_schedule = async |name: &str, user, keep_count| {
            let [source, name] = ["source", name].map(|text| create_location(ROOT, text).1);
            let key = SnapshotKey { source: vec![source], name };
            let policy = SchedulePolicy { interval, keep_count };
            trees.set_snapshot_schedule(key, user, Some(policy)).await.unwrap();
        };
        let root = UserCredentials::ROOT;
        set_schedule("backup", &root, 100).await;
        for index in 0..100 {
            set_schedule(&format!("user{index}"), USER, 1).await;
        }
        // The latency stands for the duration of a large tree's capture.
        let latency = Duration::from_millis(20);
        a.world.get_network().set_latency(latency..=latency);
        let count_snapshots = async || {
            let snapshots = trees.list_snapshots().await.unwrap();
            snapshots.iter().filter(|snapshot| snapshot.creator_uid == 0).count() as u32
        };
        let previous_count = count_snapshots().await;
        scenario.sleep(INTERVAL_COUNT * interval).await;
        let count = count_snapshots().await - previous_count;
        assert!(count >= INTERVAL_COUNT / 2, "root's schedule has made only {count} snapshots");
    });
}

#[test]
fn waiters_of_one_user_leave_watches_for_root() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        a.write_file(&create_location(ROOT, "present"), b"").await.unwrap();
        let (watches, mut waiters) = (a.client.get_watches(), FuturesUnordered::new());
        // A refused waiter frees its watches, so ever shorter batches take the rest.
        let mut batch_length = 4096;
        while batch_length > 0 && waiters.len() <= MAX_WATCH_KEY_COUNT {
            waiters.extend((0..batch_length).map(|_| watches.wait_for_path(ROOT, b"absent", USER)));
            let timeout = scenario.sleep(Duration::from_secs(1));
            if waiters.by_ref().take_until(timeout).count().await > 0 {
                batch_length /= 8;
            }
        }
        let result = watches.wait_for_path(ROOT, b"present", &UserCredentials::ROOT).await;
        assert_ne!(result, Err(Errno::NoSpace.into()), "one user has taken all watches");
        assert_eq!(result, Ok(PathWaitResult::Exists));
    });
}
