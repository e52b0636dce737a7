//! The short leases of files in directories that grant no lease.

use stripefold_client::{OpenOptions, RevalidationCause};
use stripefold_protocol::NodeKind;
use stripefold_protocol::controller::Administer;
use stripefold_protocol::metadata::{AttributeChanges, GetShardStatistics, OwnershipChange};
use stripefold_protocol::timing::FILE_LEASE_TERM;

use crate::busy_directories::run_busy_scenarios;
use crate::*;

/// Mount `a` writes a file, and `b` learns that its directory is busy.
async fn publish_file(scenario: &Scenario, directory: InodeId) -> (Location, InodeId) {
    let location = create_location(directory, "output");
    let inode = scenario.a.write_file(&location, b"output").await.unwrap();
    scenario.b.lookup(&location).await.unwrap();
    scenario.b.read_file(inode).await.unwrap();
    scenario.sleep(PROPAGATION_DELAY).await;
    (location, inode)
}

async fn lease_file(client: &Client, (directory, name): &Location, inode: InodeId) {
    client.lookup(*directory, name).await.unwrap();
    assert!(client.get_attributes(inode).now_or_never().is_some(), "the file is not leased");
}

/// Returns the duration of the change.
async fn change_mode(scenario: &Scenario, author: &Client, inode: InodeId, mode: u16) -> Duration {
    let changes = AttributeChanges { mode: Some(mode), ..AttributeChanges::default() };
    let (result, duration) =
        scenario.measure_duration(author.set_attributes(inode, None, changes)).await;
    result.unwrap();
    let reply = scenario.b.client.get_attributes(inode).await.unwrap();
    assert_eq!(reply.inode.mode, mode, "[close-to-open] the mode is outdated");
    duration
}

#[test]
fn one_lookup_covers_the_calls_that_read_a_file() {
    run_busy_scenarios(async |scenario, directory| {
        let (client, (location, inode)) =
            (&scenario.b.client, publish_file(scenario, directory).await);
        lease_file(client, &location, inode).await;
        let read_file = async {
            let handle = client.open(inode, OpenOptions::default()).await?.handle;
            assert!(client.get_attributes(inode).await?.validity.list_leases().next().is_none());
            client.get_open_files().revalidate_data(inode, RevalidationCause::Read).await?;
            assert!(client.read(handle, 6, 100).await?.is_empty());
            client.read(handle, 0, 100).await
        };
        assert_eq!(read_file.now_or_never().unwrap().unwrap(), &b"output"[..]);
        assert!(change_mode(scenario, client, inode, 0o600).await < FILE_LEASE_TERM / 2);
    });
}

#[test]
fn polling_reader_delays_only_the_first_of_many_changes() {
    run_busy_scenarios(async |scenario, directory| {
        let (location, inode) = publish_file(scenario, directory).await;
        lease_file(&scenario.b.client, &location, inode).await;
        for mode in 0..20 {
            let duration = change_mode(scenario, &scenario.a.client, inode, mode).await;
            assert_eq!(duration > FILE_LEASE_TERM / 2, mode == 0, "{duration:?}");
        }
    });
}

/// Mount `b` leases a file, `prepare_change` runs with its directory, and `a` changes the file.
fn check_change_after(
    configure: fn(&mut Settings),
    prepare_change: impl AsyncFn(&Scenario, InodeId),
) {
    for seed in 0..4 {
        run_scenario(seed, configure, async |scenario| {
            let Scenario { a, b, .. } = scenario;
            let directory = a.make_directory(ROOT, "outputs").await.unwrap();
            scenario.sleep(LEASE_TERM).await;
            let location = create_location(directory, "output");
            let inode = a.write_file(&location, b"output").await.unwrap();
            // The directory has just changed, so its lease is refused.
            b.lookup(&location).await.unwrap();
            scenario.sleep(Duration::from_millis(50)).await;
            lease_file(&b.client, &location, inode).await;
            prepare_change(scenario, directory).await;
            change_mode(scenario, &a.client, inode, 0o600).await;
        });
    }
}

#[test]
fn new_leader_waits_for_the_leases_of_its_predecessor() {
    check_change_after(
        |settings| settings.leader_lease_reads = false,
        async |scenario, directory| {
            scenario.cluster.find_leader(directory.get_shard()).unwrap().machine.kill()
        },
    );
}

#[test]
fn transfer_of_the_leadership_delays_only_the_changes_of_leased_files() {
    run_busy_scenarios(async |scenario, directory| {
        let Scenario { cluster, a, b } = scenario;
        let (location, inode) = publish_file(scenario, directory).await;
        let (shard, other_files) =
            (inode.get_shard(), create_files(a, directory, "other", 64).await);
        let other_ids = join_all(other_files.iter().map(|file| a.lookup(file))).await;
        let other_id = other_ids.into_iter().flatten().flatten().find(|id| id.get_shard() == shard);
        let find_leader = async || {
            cluster.call_leader(shard, &GetShardStatistics { shard }).await.unwrap();
            cluster.get_admin().get_leader_hint(shard.into()).unwrap()
        };
        // The shard moves to this node. While it joins, the leases of those lookups end.
        cluster.add_node(NodeKind::Metadata);
        scenario.sleep(2 * LEASE_TERM).await;
        let (leader, mut lease_time) = (find_leader().await, Duration::ZERO);
        cluster.administer(Administer::DrainNode(leader)).await.unwrap();
        while find_leader().await == leader {
            if scenario.now() - lease_time >= FILE_LEASE_TERM / 3 {
                b.client.lookup(location.0, &location.1).await.unwrap();
                lease_time = scenario.now();
            }
        }
        let duration = change_mode(scenario, &a.client, other_id.unwrap(), 0o600).await;
        assert!(duration < FILE_LEASE_TERM / 2, "a file without a lease has waited {duration:?}");
        change_mode(scenario, &a.client, inode, 0o600).await;
    });
}

#[test]
fn change_of_a_leased_file_gets_no_early_reply() {
    check_change_after(
        |settings| settings.early_reply_round_trip = Duration::ZERO,
        async |_, _| {},
    );
}

#[test]
fn write_lease_starts_after_the_leases_of_its_files() {
    check_change_after(
        |_| {},
        async |scenario, directory| {
            // Only an owner logs the change, whose reply cannot wait for the file's lease.
            scenario.a.client.change_ownership(directory, OwnershipChange::Own).await.unwrap();
            for index in 0..5 {
                create_files(&scenario.a, directory, &index.to_string(), 1).await;
            }
        },
    );
}
