//! Creates under an exclusive lease.

use stripefold_protocol::metadata::{AttributeChanges, OwnershipChange, TimeChange};
use stripefold_protocol::{Errno, NodeKind, Timestamp};
use stripefold_sim::OpenHandle;

use crate::*;

fn run_exclusive_scenario(test: impl AsyncFnOnce(&Scenario)) {
    run_owned_scenario(|_| {}, test);
}

/// Returns the location of a new, empty directory and a file in it whose create is still deferred.
async fn defer_create(scenario: &Scenario, name: &str) -> (Location, Location, OpenHandle) {
    let a = &scenario.a;
    let directory = a.make_directory(ROOT, name).await.unwrap();
    for location in create_files(a, directory, "first", 2).await {
        a.unlink(&location).await.unwrap();
    }
    scenario.sleep(Duration::from_millis(50)).await;
    let location = create_location(directory, "file");
    let file = a.create_file(&location).now_or_never().expect("a create without a message");
    (create_location(ROOT, name), location, file.unwrap())
}

#[test]
fn other_mount_sees_a_deferred_file() {
    run_exclusive_scenario(async |scenario| {
        let b = &scenario.b;
        let (_, location, file) = defer_create(scenario, "lookup").await;
        assert_eq!(b.lookup(&location).await.unwrap(), Some(file.inode));
        let (_, location, file) = defer_create(scenario, "listing").await;
        assert_eq!(b.list_directory(location.0).await.unwrap()[0].entry.inode, file.inode);
        let (_, location, file) = defer_create(scenario, "create").await;
        assert_eq!(b.write_file(&location, b"b").await, Err(Errno::Exists.into()));
        file.close().await.unwrap();
    });
}

#[test]
fn deferred_file_prevents_rmdir() {
    run_exclusive_scenario(async |scenario| {
        for mount in [&scenario.a, &scenario.b] {
            let (directory, _, file) = defer_create(scenario, mount.machine.get_name()).await;
            assert_eq!(mount.remove_directory(&directory).await, Err(Errno::NotEmpty.into()));
            file.close().await.unwrap();
        }
    });
}

#[test]
fn close_fails_if_another_mount_has_created_the_name() {
    run_exclusive_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (_, location, file) = defer_create(scenario, "directory").await;
        cluster.get_world().get_network().isolate_machine(&a.machine);
        let take_over_and_write = async {
            b.client.change_ownership(location.0, OwnershipChange::TakeOver).await.unwrap();
            b.write_file(&location, b"b").await
        };
        let (result, delay) = scenario.measure_duration(take_over_and_write).await;
        assert!(result.is_ok() && delay < LEASE_TERM * 11 / 10, "{result:?} after {delay:?}");
        cluster.get_world().get_network().heal_partitions();
        assert_eq!(file.close().await.unwrap_err().to_errno(), Errno::Io);
        assert_eq!(b.lookup(&location).await.unwrap(), result.ok());
    });
}

async fn check_exclusive_create_of_a_silent_mount(scenario: &Scenario, directory: InodeId) {
    let (Scenario { cluster, a, b }, location) = (scenario, create_location(directory, "lock"));
    let _file = a.create_exclusively(&location).await.unwrap();
    cluster.get_world().get_network().isolate_machine(&a.machine);
    let error = b.create_exclusively(&location).await.err().expect("the name has two creators");
    assert_eq!(error, Errno::Exists.into());
}

#[test]
fn exclusive_create_of_a_silent_mount_holds_its_name_outside_owned_trees() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let directory = a.make_directory(ROOT, "directory").await.unwrap();
        create_files(a, directory, "first", 2).await;
        let _open_file = a.create_file(&create_location(directory, "file")).await.unwrap();
        check_exclusive_create_of_a_silent_mount(scenario, directory).await;
    });
}

#[test]
#[should_panic(expected = "the name has two creators")]
fn known_issue_exclusive_create_of_an_owner_holds_its_name_after_its_session_has_ended() {
    run_exclusive_scenario(async |scenario| {
        let (_, (directory, _), _deferred_file) = defer_create(scenario, "directory").await;
        check_exclusive_create_of_a_silent_mount(scenario, directory).await;
    });
}

#[test]
fn create_survives_a_lapsed_term_without_a_recall() {
    run_exclusive_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (_, location, file) = defer_create(scenario, "directory").await;
        cluster.get_world().get_network().isolate_machine(&a.machine);
        scenario.sleep(2 * LEASE_TERM).await;
        cluster.get_world().get_network().heal_partitions();
        let inode = file.inode;
        file.close().await.unwrap();
        assert_eq!(b.lookup(&location).await.unwrap(), Some(inode));
    });
}

#[test]
fn recall_survives_a_failover() {
    run_exclusive_scenario(async |scenario| {
        let Scenario { cluster, a, b } = scenario;
        let (_, location, file) = defer_create(scenario, "directory").await;
        cluster.get_world().get_network().isolate_machine(&a.machine);
        let fail_over = async {
            scenario.sleep(PROPAGATION_DELAY).await;
            cluster.find_leader(location.0.get_shard()).unwrap().machine.cut_power();
            scenario.sleep(LEASE_TERM / 2).await;
            cluster.get_world().get_network().heal_partitions();
        };
        let (inode, ()) = futures::join!(b.lookup(&location), fail_over);
        assert_eq!(inode.unwrap(), Some(file.inode));
        file.close().await.unwrap();
    });
}

#[test]
fn logged_create_of_an_open_file_is_saved_within_200_milliseconds() {
    run_exclusive_scenario(async |scenario| {
        let Scenario { a, b, .. } = scenario;
        let (_, location, file) = defer_create(scenario, "directory").await;
        scenario.sleep(Duration::from_millis(200)).await;
        a.machine.kill();
        b.client.change_ownership(location.0, OwnershipChange::TakeOver).await.unwrap();
        assert_eq!(b.lookup(&location).await.unwrap(), Some(file.inode));
    });
}

/// Kills `a`, which has created `file`, after `idle_duration`.
async fn check_listing_after_kill(
    scenario: &Scenario,
    directory: InodeId,
    file: &OpenHandle,
    idle_duration: Duration,
) {
    scenario.sleep(idle_duration).await;
    scenario.a.machine.kill();
    let (entries, delay) = scenario.measure_duration(scenario.b.list_directory(directory)).await;
    assert_eq!(entries.unwrap()[0].entry.inode, file.inode);
    assert!(delay < PROPAGATION_DELAY, "the listing took {delay:?}");
}

fn check_idle_owner(idle_duration: Duration) {
    run_exclusive_scenario(async |scenario| {
        let (_, (directory, _), file) = defer_create(scenario, "directory").await;
        check_listing_after_kill(scenario, directory, &file, idle_duration).await;
    });
}

#[test]
fn open_file_is_saved_and_the_idle_lease_is_released() {
    check_idle_owner(crate::automatic_trees::IDLE_DURATION);
}

#[test]
#[should_panic(expected = "the listing took")]
fn known_issue_idle_lease_of_an_owner_is_released_within_one_second() {
    check_idle_owner(Duration::from_secs(1));
}

#[test]
fn mount_without_a_tree_delays_no_listing_one_second_after_its_create() {
    run_default_scenario(async |scenario @ Scenario { a, .. }| {
        let directory = a.make_directory(ROOT, "directory").await.unwrap();
        for location in create_files(a, directory, "first", 2).await {
            a.unlink(&location).await.unwrap();
        }
        let file = a.create_file(&create_location(directory, "file")).await.unwrap();
        check_listing_after_kill(scenario, directory, &file, Duration::from_secs(1)).await;
    });
}

#[test]
fn directory_times_follow_a_deferred_create() {
    run_exclusive_scenario(async |scenario| {
        let client = &scenario.a.client;
        let (_, (directory, _), file) = defer_create(scenario, "directory").await;
        let shown = scenario.a.get_attributes(directory).await.unwrap();
        let shown_file = client.get_attributes(file.inode).await.unwrap().inode;
        assert_eq!((shown.mtime, shown.ctime), (shown_file.mtime, shown_file.mtime));
        // This request ends the deferral.
        let committed = scenario.b.client.get_attributes(directory).await.unwrap().inode;
        assert_eq!((committed.mtime, committed.ctime), (shown.mtime, shown.ctime));
        let committed = scenario.b.client.get_attributes(file.inode).await.unwrap().inode;
        assert_eq!((committed.atime, committed.mtime), (shown_file.atime, shown_file.mtime));
        file.close().await.unwrap();
        assert_eq!(scenario.a.get_attributes(directory).await.unwrap().mtime, shown.mtime);

        let (_, (directory, _), file) = defer_create(scenario, "other").await;
        let validity = client.get_attributes(directory).await.unwrap().validity;
        assert!(validity.get_timeout(client.get_runtime().now()) > Duration::ZERO);
        let mtime = Some(TimeChange::At(Timestamp(7)));
        let changes = AttributeChanges { mtime, ..AttributeChanges::default() };
        client.set_attributes(directory, None, changes).await.unwrap();
        file.close().await.unwrap();
        assert_eq!(client.get_attributes(directory).await.unwrap().inode.mtime, Timestamp(7));

        let (_, (directory, _), file) = defer_create(scenario, "third").await;
        scenario.b.client.set_attributes(directory, None, changes).await.unwrap();
        file.close().await.unwrap();
        assert_eq!(client.get_attributes(directory).await.unwrap().inode.mtime, Timestamp(7));
    });
}

/// Returns the mean time for a new file of `length` bytes, with a round trip and a sync of 0.5 ms.
fn measure_file_time(exclusive_leases: bool, length: usize) -> Duration {
    const FILE_COUNT: u32 = 200;
    let mut file_time = Duration::ZERO;
    let configure = |settings: &mut Settings| settings.exclusive_leases = exclusive_leases;
    run_owned_scenario(configure, async |scenario| {
        let Scenario { cluster, a, .. } = scenario;
        let latency = Duration::from_micros(250);
        cluster.get_world().get_network().set_latency(latency..=latency);
        for node in
            [NodeKind::Metadata, NodeKind::Storage].iter().flat_map(|k| cluster.get_nodes(*k))
        {
            node.machine.get_disk().set_sync_latency(2 * latency..=2 * latency);
        }
        let directory = a.make_directory(ROOT, "directory").await.unwrap();
        let start = scenario.now();
        for index in 0..FILE_COUNT {
            let location = create_location(directory, index.to_string());
            a.write_file(&location, &vec![1; length]).await.unwrap();
        }
        file_time = (scenario.now() - start) / FILE_COUNT;
    });
    file_time
}

#[test]
fn exclusive_lease_saves_one_log_write_per_file() {
    for (length, max_ratio) in [(100, 0.55), (16 << 10, 0.7)] {
        let [off, on] = [false, true].map(|is_enabled| measure_file_time(is_enabled, length));
        println!("{length} bytes: {off:?} without exclusive leases, {on:?} with them");
        assert!(on < off.mul_f64(max_ratio));
    }
}
