//! The requests and revocations of many mounts that need one shard at the same instant.

use stripefold_client::Inspector;
use stripefold_protocol::ExtentData;
use stripefold_protocol::metadata::{GetExtents, LockClass, LockMode, OpenSession};
use stripefold_sim::counters::CounterTotals;
use stripefold_sim::kernel::KernelOptions;

use crate::locks::set_lock;
use crate::*;

const REVOCATIONS: &str = "stripefold_client_revoked_leases_total";

fn run_counted_scenario(split_entry_count: u64, test: impl AsyncFnOnce(&Scenario, &CounterTotals)) {
    let counters = CounterTotals::default();
    let _recorder = metrics::set_default_local_recorder(&counters);
    let configure = |settings: &mut Settings| {
        settings.directory_split_entries = split_entry_count;
        settings.inline_limit = Settings::default().inline_limit;
    };
    run_scenario(1, configure, async |scenario| test(scenario, &counters).await);
}

fn count_requests(counters: &CounterTotals, method: &str) -> u64 {
    counters.get_total(&format!("stripefold_rpc_server_requests_total {method}"))
}

async fn add_mounts(cluster: &SimulatedCluster, prefix: &str, count: usize) -> Vec<SimulatedMount> {
    join_all((0..count).map(async |index| cluster.add_mount(&format!("{prefix}-{index}")).await))
        .await
}

async fn add_one_of_many_mounts(cluster: &SimulatedCluster, shard: ShardId) -> SimulatedMount {
    for _ in 0..70 {
        let request = OpenSession { shard, client: Default::default() };
        cluster.call_leader(shard, &request).await.unwrap();
    }
    cluster.add_mount("last").await
}

/// Returns a directory of which `b` has the lease of the attributes, but not that of the names.
async fn lease_only_attributes(scenario: &Scenario) -> InodeId {
    let Scenario { a, b, .. } = scenario;
    let directory = a.make_directory(ROOT, "outputs").await.unwrap();
    scenario.sleep(PROPAGATION_DELAY).await;
    b.client.get_walk_attributes(directory).await.unwrap();
    scenario.sleep(PROPAGATION_DELAY).await;
    a.make_directory(directory, "first").await.unwrap();
    directory
}

#[test]
fn split_waits_for_no_dead_holder_of_the_attributes() {
    run_counted_scenario(16, async |scenario @ Scenario { a, b, .. }, _| {
        let directory = lease_only_attributes(scenario).await;
        b.machine.kill();
        let start = scenario.now();
        for index in 0..24 {
            a.make_directory(directory, index.to_string()).await.unwrap();
        }
        assert!(scenario.now() - start < LEASE_TERM / 4);
        assert!(!a.client.probe_inode(directory).await.unwrap().partitions.is_empty());
    });
}

#[test]
fn holder_of_the_attributes_sees_all_changes_after_a_split() {
    for first_call in ["stat", "lookup", "list", "tmpfile"] {
        run_counted_scenario(16, async |scenario @ Scenario { a, b, .. }, _| {
            let directory = lease_only_attributes(scenario).await;
            let names = Vec::from_iter((0..24).map(|index| index.to_string()));
            for name in &names {
                a.make_directory(directory, name).await.unwrap();
            }
            scenario.sleep(PROPAGATION_DELAY).await;
            let cached = b.client.get_walk_attributes(directory).now_or_never().unwrap().unwrap();
            assert!(cached.partitions.is_empty(), "the split has revoked the lease");
            // The client can get the lease of the home partition before it learns of the split.
            scenario.sleep(PROPAGATION_DELAY).await;
            match first_call {
                "lookup" => {
                    for name in &names {
                        let found = b.lookup(&create_location(directory, name)).await.unwrap();
                        assert!(found.is_some(), "{name}");
                    }
                }
                "list" => assert_eq!(b.list_directory(directory).await.unwrap().len(), 25),
                "tmpfile" => {
                    let mut shards = std::collections::BTreeSet::new();
                    for _ in 0..24 {
                        let inode = stripefold_sim::describe_new_inode(FileKind::Regular);
                        let (file, _) = b.client.create_unlinked(directory, inode).await.unwrap();
                        shards.insert(file.id.get_shard());
                    }
                    assert!(shards.len() > 1);
                }
                _ => {}
            }
            for index in 0..8 {
                let expected = a.client.get_attributes(directory).await.unwrap().inode;
                let actual = b.client.get_attributes(directory).await.unwrap().inode;
                assert_eq!((actual.link_count, actual.mtime), (27 + index, expected.mtime));
                scenario.sleep(PROPAGATION_DELAY).await;
                a.make_directory(directory, format!("later-{index}")).await.unwrap();
            }
        });
    }
}

#[test]
fn first_create_of_a_burst_revokes_few_leases_and_an_unused_directory_is_leased_later() {
    run_counted_scenario(8192, async |scenario @ Scenario { cluster, a, .. }, counters| {
        let filled = a.make_directory(ROOT, "filled").await.unwrap();
        let unused = a.make_directory(ROOT, "unused").await.unwrap();
        let mounts = add_mounts(cluster, "mount", 40).await;
        scenario.sleep(Duration::from_secs(5)).await;
        let locations = [filled, unused].map(|directory| create_location(directory, "absent"));
        for location in &locations {
            join_all(mounts.iter().map(|mount| mount.lookup(location))).await;
        }
        scenario.sleep(PROPAGATION_DELAY).await;
        let initial_count = counters.get_total(REVOCATIONS);
        a.make_node(&locations[0], FileKind::Regular).await.unwrap();
        assert!((1..=8).contains(&(counters.get_total(REVOCATIONS) - initial_count)));
        join_all(mounts.iter().map(|mount| scenario.warm_name(&mount.client, &locations[1]))).await;
    });
}

#[test]
fn one_lookup_of_one_of_many_mounts_fetches_no_long_listing() {
    run_counted_scenario(8192, async |scenario @ Scenario { cluster, a, .. }, counters| {
        let directory = a.make_directory(ROOT, "long").await.unwrap();
        let locations = create_files(a, directory, "file", 300).await;
        scenario.sleep(Duration::from_secs(5)).await;
        let b = add_one_of_many_mounts(cluster, directory.get_shard()).await;
        let initial_count = count_requests(counters, "ReadDirectory");
        scenario.warm_name(&b.client, &locations[0]).await.unwrap();
        assert_eq!(count_requests(counters, "ReadDirectory"), initial_count);
        for location in &locations[1..3] {
            scenario.warm_name(&b.client, location).await.unwrap();
        }
        assert!(lookup_locally(&b.client, &locations[299]).is_some());
    });
}

#[test]
fn listing_of_a_busy_directory_requests_one_lease() {
    run_counted_scenario(16, async |scenario @ Scenario { cluster, a, b }, counters| {
        let directory = a.make_directory(ROOT, "busy").await.unwrap();
        create_files(a, directory, "old", 40).await;
        let writers = add_mounts(cluster, "writer", 8).await;
        b.client.get_walk_attributes(directory).await.unwrap();
        scenario.sleep(PROPAGATION_DELAY).await;
        let writers = writers.iter().enumerate();
        join_all(writers.map(async |(index, writer)| {
            for round in 0..60 {
                create_files(writer, directory, &format!("{index}-{round}"), 1).await;
            }
        }))
        .await;
        scenario.sleep(PROPAGATION_DELAY).await;
        let initial_count = count_requests(counters, "AcquireLeases");
        let entries = b.list_directory(directory).await.unwrap();
        let names = std::collections::BTreeSet::from_iter(entries.iter().map(|entry| &entry.name));
        assert_eq!((entries.len(), names.len()), (520, 520));
        assert_eq!(count_requests(counters, "AcquireLeases") - initial_count, 1);
    });
}

#[test]
fn many_readers_of_staged_extents_get_short_pages_and_all_bytes() {
    run_counted_scenario(8192, async |Scenario { cluster, a, b }, _| {
        let content = Vec::from_iter((0..200_000_u32).map(|index| (index % 251) as u8));
        let file = a.create_file(&create_location(ROOT, "checkpoint")).await.unwrap();
        for (chunk, offset) in content.chunks(20_000).zip((0..).step_by(20_000)) {
            a.client.write(file.handle, offset, chunk).await.unwrap();
            a.client.fsync(file.handle).await.unwrap();
        }
        let request = GetExtents { inode: file.inode, start: 0, end: u64::MAX };
        let shard = file.inode.get_shard();
        let count_inline_bytes = async |_| {
            let page = cluster.call_leader(shard, &request).await.unwrap().value;
            let data = page.extents.iter().map(|extent| &extent.data);
            let inline_data = data.filter(|data| matches!(data, ExtentData::Inline(_)));
            inline_data.map(ExtentData::get_length).sum::<u64>()
        };
        let byte_counts = join_all((0..100).map(count_inline_bytes)).await;
        let max_count = *byte_counts.iter().max().unwrap();
        assert!(max_count >= 100_000, "only {max_count} bytes are staged");
        assert!(byte_counts.iter().filter(|count| **count <= 40_000).count() >= 40);
        assert_eq!(b.read_file(file.inode).await.unwrap(), content);
    });
}

#[test]
fn file_version_is_complete_while_the_pages_of_extents_are_short() {
    run_counted_scenario(8192, async |Scenario { cluster, a, b }, _| {
        let content = Vec::from_iter((0..200_000_u32).map(|index| (index % 251) as u8));
        let file = a.create_file(&create_location(ROOT, "log")).await.unwrap();
        for (chunk, offset) in content.chunks(20_000).zip((0..).step_by(20_000)) {
            a.client.write(file.handle, offset, chunk).await.unwrap();
            a.client.fsync(file.handle).await.unwrap();
        }
        let request = GetExtents { inode: file.inode, start: 0, end: u64::MAX };
        join_all((0..100).map(|_| cluster.call_leader(file.inode.get_shard(), &request))).await;
        let reader = b.open_file(file.inode, Default::default()).await.unwrap();
        let version = b.client.get_file_version(reader.handle, 0).await.unwrap();
        assert_eq!(b.client.has_bytes((reader.handle, &version), 0, &content).await, Ok(true));
        let other_content = [&content[..199_999], &[255]].concat();
        assert_eq!(
            b.client.has_bytes((reader.handle, &version), 0, &other_content).await,
            Ok(false)
        );
    });
}

#[test]
fn one_of_many_mounts_resumes_its_term_without_a_read() {
    run_counted_scenario(8192, async |scenario @ Scenario { cluster, .. }, counters| {
        let mount = add_one_of_many_mounts(cluster, ROOT.get_shard()).await;
        mount.client.keep_sessions_open();
        mount.client.get_attributes(ROOT).await.unwrap();
        scenario.sleep(4 * LEASE_TERM).await;
        let initial_count = count_requests(counters, "GetInodes");
        let read = mount.client.get_walk_attributes(ROOT);
        let (result, duration) = scenario.measure_duration(read).await;
        assert!(result.is_ok() && duration > Duration::ZERO, "the term has not lapsed");
        assert_eq!(count_requests(counters, "GetInodes"), initial_count);
    });
}

/// Each of `count` new mounts holds one lock for `turn_duration`, and increments the byte in its file.
async fn increment_counter(scenario: &Scenario, count: u8, turn_duration: Duration) -> Duration {
    let name = format!("counter-{count}");
    let inode = scenario.a.write_file(&create_location(ROOT, &name), &[0]).await.unwrap();
    // The adapter polls the open files.
    let cluster = scenario.cluster.clone().with_kernel(Some(KernelOptions::HEALTHY));
    let mounts = add_mounts(&cluster, &name, count.into()).await;
    let increments = mounts.iter().map(async |mount| {
        let file = mount.open_for_writing(inode).await.unwrap();
        set_lock(mount, &file, LockClass::Flock, LockMode::Exclusive).await.unwrap();
        let value = mount.client.read(file.handle, 0, 1).await.unwrap()[0];
        scenario.sleep(turn_duration).await;
        mount.client.write(file.handle, 0, &[value + 1]).await.unwrap();
        file.close().await.unwrap();
    });
    let duration = scenario.measure_duration(join_all(increments)).await.1;
    assert_eq!(scenario.b.read_file(inode).await.unwrap(), [count].as_slice());
    duration / u32::from(count)
}

#[test]
fn handover_of_a_lock_takes_no_longer_with_ten_times_the_waiters() {
    run_counted_scenario(8192, async |scenario, _| {
        let few = increment_counter(scenario, 25, Duration::ZERO).await;
        let many = increment_counter(scenario, 250, Duration::ZERO).await;
        assert!(many < few * 3 / 2, "{few:?}, {many:?}");
    });
}

#[test]
fn handover_of_a_lock_sends_no_more_requests_with_ten_times_the_waiters() {
    const METHODS: [&str; 7] = [
        "RequestLock",
        "ReturnLocks",
        "PollLockRecalls",
        "AcknowledgeLockRecall",
        "AcquireLeases",
        "AcknowledgeRevocations",
        "Mutate",
    ];
    run_counted_scenario(8192, async |scenario, counters| {
        let count_all =
            || METHODS.iter().map(|method| count_requests(counters, method)).sum::<u64>();
        for waiter_count in [25, 250] {
            let initial_count = count_all();
            increment_counter(scenario, waiter_count, Duration::ZERO).await;
            let request_count = (count_all() - initial_count) as f64 / f64::from(waiter_count);
            assert!(
                (4.0..12.0).contains(&request_count),
                "{request_count} with {waiter_count} waiters"
            );
        }
    });
}

#[test]
fn long_turns_of_a_lock_revoke_no_lease_of_each_waiter() {
    run_counted_scenario(8192, async |scenario, counters| {
        increment_counter(scenario, 30, Duration::from_millis(1400)).await;
        let revocation_count = counters.get_total(REVOCATIONS);
        assert!(revocation_count < 4 * 30, "{revocation_count}");
    });
}

#[test]
fn known_path_is_described_without_a_request() {
    run_counted_scenario(8192, async |Scenario { a, b, .. }, counters| {
        let parent = a.make_directory(ROOT, "jobs").await.unwrap();
        let job = a.make_directory(parent, "job").await.unwrap();
        for (mount, is_known) in [(a, true), (b, false)] {
            let inspector = Inspector::new(mount.client.get_cluster(), Duration::from_secs(2));
            assert_eq!(mount.client.describe_path(&inspector, job).await, "/jobs/job");
            assert_eq!(count_requests(counters, "PeekInode") == 0, is_known);
        }
    });
}
