//! Waiters wake at once, cost nothing while they are idle, and delay no writer.

use stripefold_client::{LookupReply, PathWaitResult};
use stripefold_protocol::metadata::{RenameMode, WATCH_POLL_DURATION};
use stripefold_protocol::{Errno, Scope, UserCredentials};

use stripefold_sim::counters::CounterTotals;

use crate::*;

const USER: &UserCredentials = &UserCredentials::ROOT;

#[test]
fn idle_waiters_share_their_polls_and_wake_within_50_ms_of_the_rename() {
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let directory = a.make_directory(ROOT, "out").await.unwrap();
        let source = create_location(ROOT, "temporary");
        a.write_file(&source, b"data").await.unwrap();
        let count_requests = || -> u64 {
            let get_count = |method| {
                counters.get_total(&format!("stripefold_rpc_client_requests_total {method}"))
            };
            ["PollChanges", "LookupCommitted", "GetCommittedInodes"].map(get_count).iter().sum()
        };
        let paths = Vec::from_iter((0..1000).map(|index| format!("out/{index}")));
        let waiters = paths
            .iter()
            .map(|path| b.client.get_watches().wait_for_path(ROOT, path.as_bytes(), USER));
        let publish_file = async {
            scenario.sleep(Duration::from_secs(5)).await;
            let start_count = count_requests();
            scenario.sleep(WATCH_POLL_DURATION).await;
            // The path has names in up to two shards.
            let count = count_requests() - start_count;
            assert!((1..=2).contains(&count), "{count} requests");
            let target = create_location(directory, "7");
            a.rename(&source, &target, RenameMode::Replace).await.unwrap();
            scenario.now()
        };
        let wake_waiter = async {
            let mut waiters = futures::stream::FuturesUnordered::from_iter(waiters);
            let result = futures::StreamExt::next(&mut waiters).await;
            assert_eq!(result, Some(Ok(PathWaitResult::Exists)));
            scenario.now()
        };
        let (rename_time, wake_time) = futures::join!(publish_file, wake_waiter);
        let delay = wake_time.abs_diff(rename_time);
        assert!(delay < Duration::from_millis(50), "{delay:?}");
    });
}

#[test]
fn unreachable_watcher_delays_no_writer_and_catches_up_after_a_silent_failover() {
    run_default_scenario(async |scenario @ Scenario { a, cluster, .. }| {
        let root = a.make_directory(ROOT, "tenant").await.unwrap();
        let (machine, network) = (cluster.add_machine("tenant"), cluster.get_world().get_network());
        let scope = Scope { root, ..Scope::UNRESTRICTED };
        let client = cluster.start_restricted_mount(&machine, scope).await.unwrap().client;
        let result = client.get_watches().wait_for_path(ROOT, b"absent", USER).await;
        assert_eq!(result, Err(Errno::AccessDenied.into()));
        let mut watcher = client.get_watches().watch_tree(root).unwrap();
        let watch_files = async {
            let mut file_count = 0;
            while file_count < 4 {
                file_count = watcher.read_batch(USER).await.unwrap().listings[0].1.len();
            }
        };
        let write_files = async {
            create_files(a, root, "first", 1).await;
            scenario.sleep(Duration::from_secs(1)).await;
            network.isolate_machine(&machine);
            let (_, duration) = scenario.measure_duration(create_files(a, root, "second", 2)).await;
            assert!(duration < Duration::from_millis(100), "{duration:?}");
            network.heal_partitions();
            scenario.sleep(Duration::from_secs(5)).await;
            network.isolate_machine(&cluster.find_leader(root.get_shard()).unwrap().machine);
            create_files(a, root, "third", 1).await;
            scenario.now()
        };
        let waiter = client.get_watches().wait_for_path(root, b"third-0", USER);
        let ((), write_time, result) = futures::join!(watch_files, write_files, waiter);
        assert_eq!(result, Ok(PathWaitResult::Exists));
        assert!(scenario.now() - write_time < Duration::from_secs(3));
    });
}

#[test]
fn watcher_of_many_directories_sends_no_poll_for_each_and_misses_no_change() {
    const DIRECTORY_COUNT: usize = 3000;
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    run_default_scenario(async |Scenario { a, b, .. }| {
        let root = a.make_directory(ROOT, "tree").await.unwrap();
        let mut directories = Vec::new();
        for index in 0..DIRECTORY_COUNT {
            directories.push(a.make_directory(root, &format!("{index:04}")).await.unwrap());
        }
        let mut watcher = b.client.get_watches().watch_tree(root).unwrap();
        while !watcher.read_batch(USER).await.unwrap().is_complete {}
        let count = counters.get_total("stripefold_rpc_client_requests_total PollChanges");
        assert!((1..DIRECTORY_COUNT as u64 / 3).contains(&count), "{count} polls");

        // No poll has the key of the last directory yet.
        create_files(a, directories[DIRECTORY_COUNT - 1], "file", 1).await;
        let has_file = |(path, entries): &(Vec<_>, std::collections::BTreeMap<_, _>)| {
            path.len() == 1 && entries.len() == 1
        };
        while !watcher.read_batch(USER).await.unwrap().listings.iter().any(has_file) {}
    });
}

#[test]
fn reported_name_exists_while_an_own_rename_waits_for_a_silent_mount() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let root = a.make_directory(ROOT, "out").await.unwrap();
        let [source, target] = ["temporary", "done"].map(|name| create_location(root, name));
        a.write_file(&source, b"data").await.unwrap();
        scenario.sleep(Duration::from_secs(10)).await;
        for mount in [a, b] {
            mount.list_directory(root).await.unwrap();
            assert_eq!(mount.lookup(&target).await, Ok(None));
        }
        let mut watcher = a.client.get_watches().watch_tree(root).unwrap();
        b.machine.pause();
        let look_up_reported_name = async {
            while !watcher.read_batch(USER).await.unwrap().listings[0].1.contains_key(&target.1) {}
            matches!(a.client.lookup(root, &target.1).await, Ok(LookupReply::Found(_)))
        };
        let rename = scenario.measure_duration(a.rename(&source, &target, RenameMode::Replace));
        let ((result, duration), is_found) = futures::join!(rename, look_up_reported_name);
        assert!(result.is_ok() && duration > Duration::from_millis(100), "{result:?} {duration:?}");
        assert!(is_found, "the mount denies the name that it has reported");
        b.machine.resume();
    });
}

#[test]
fn running_watchers_continue_after_other_users_have_taken_all_subscriptions() {
    run_default_scenario(async |scenario @ Scenario { a, b, .. }| {
        let empty_directory = a.make_directory(ROOT, "empty").await.unwrap();
        let mut directories = vec![a.make_directory(ROOT, "tree").await.unwrap()];
        for index in 0..8 {
            directories.push(a.make_directory(directories[index], "d").await.unwrap());
        }
        let (watches, runtime) = (b.client.get_watches(), b.client.get_runtime());
        let mut watcher = watches.watch_tree(directories[0]).unwrap();
        while !watcher.read_batch(USER).await.unwrap().is_complete {}
        let mut waiter = Box::pin(watches.wait_for_path(directories[7], b"d/file-0", USER));
        runtime.run_with_timeout(PROPAGATION_DELAY, &mut waiter).await.unwrap_err();
        let mut other_watchers = Vec::new();
        for uid in 1..=8 {
            let user = UserCredentials { uid, ..USER.clone() };
            loop {
                let mut others =
                    Vec::from_iter((0..1024).map(|_| watches.watch_tree(empty_directory).unwrap()));
                let results =
                    join_all(others.iter_mut().map(|other| other.read_batch(&user))).await;
                other_watchers.extend(others);
                if results.iter().any(Result::is_err) {
                    break;
                }
            }
        }
        let mut late_watcher = watches.watch_tree(empty_directory).unwrap();
        assert_eq!(late_watcher.read_batch(USER).await.unwrap_err(), Errno::NoSpace.into());
        create_files(a, directories[8], "file", 1).await;
        scenario.sleep(LEASE_TERM).await;
        let listings = watcher.read_batch(USER).await.expect("the watch has ended").listings;
        assert!(listings.iter().any(|(path, entries)| path.len() == 8 && entries.len() == 1));
        assert_eq!(waiter.await, Ok(PathWaitResult::Exists));
    });
}
