//! The client's sessions, lease cache, listings and locks, against simulated metadata nodes.

mod access_times;
mod attached_trees;
mod automatic_trees;
mod busy_directories;
mod busy_shards;
mod clock_jumps;
mod clock_restarts;
mod conditional_changes;
mod contention_seeds;
mod contested_renames;
mod directories;
mod early_replies;
mod evictions;
mod exclusive;
mod expired_owners;
mod expiry;
mod expiry_setters;
mod expiry_uses;
mod failover;
mod file_leases;
mod former_holders;
mod idle_mounts;
mod images;
mod kernel;
mod lapsed_terms;
mod late_revocations;
mod leases;
mod lock_grants;
mod locks;
mod logged_data_leases;
mod logged_names;
mod name_queues;
mod outages;
mod overload;
mod owned_trees;
mod pauses;
mod pins;
mod publication;
mod quotas;
mod races;
mod replays;
mod restarts;
mod scopes;
mod sessions;
mod settings;
mod shared_quotas;
mod simultaneous_mounts;
mod slow_quorum;
mod snapshot_quotas;
mod snapshots;
mod starved_leaders;
mod sticky_directories;
mod tail_latency;
mod temporary_trees;
mod times;
mod tree_removal;
mod unavailable_shards;
mod user_shares;
mod watches;
mod write_back;

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use stripefold_client::{Client, LookupReply};
use stripefold_protocol::metadata::{GetShardStatistics, ShardStatistics};
use stripefold_protocol::{FileKind, InodeId, Settings, ShardId};
use stripefold_sim::{ClusterOptions, Location, SimulatedCluster, SimulatedMount, create_location};
use stripefold_sim_platform::Simulation;

const ROOT: InodeId = InodeId::ROOT;
const LEASE_TERM: Duration = Duration::from_secs(5);
/// Enough for a changed directory to become leasable, or for a grant and a listing to arrive.
const PROPAGATION_DELAY: Duration = Duration::from_millis(300);

struct Scenario {
    cluster: SimulatedCluster,
    a: SimulatedMount,
    b: SimulatedMount,
}

fn run_scenario(
    seed: u64,
    configure: impl FnOnce(&mut Settings),
    test: impl AsyncFnOnce(&Scenario),
) {
    let mut options = ClusterOptions { storage_node_count: 6, ..ClusterOptions::default() };
    configure(&mut options.settings);
    Simulation::new(seed).run(|world| async move {
        let cluster = SimulatedCluster::start(&world, options).await;
        let (a, b) = (cluster.add_mount("a").await, cluster.add_mount("b").await);
        test(&Scenario { cluster, a, b }).await;
    });
}

fn run_default_scenario(test: impl AsyncFnOnce(&Scenario)) {
    run_scenario(1, |_| {}, test);
}

/// Each directory that `test` makes in the root directory is an automatic tree.
fn run_owned_scenario(configure: impl FnOnce(&mut Settings), test: impl AsyncFnOnce(&Scenario)) {
    run_scenario(1, configure, async |scenario| {
        scenario.b.own_children(ROOT).await.unwrap();
        test(scenario).await
    });
}

impl Scenario {
    async fn sleep(&self, duration: Duration) {
        self.cluster.get_world().sleep(duration).await;
    }

    fn now(&self) -> Duration {
        self.cluster.get_world().now()
    }

    async fn measure_duration<T>(&self, future: impl Future<Output = T>) -> (T, Duration) {
        let start = self.now();
        (future.await, self.now() - start)
    }

    /// Looks `location` up until `client` answers it from its cache.
    async fn warm_name(&self, client: &Client, location: &Location) -> Option<InodeId> {
        for _ in 0..100 {
            if let Some(inode) = lookup_locally(client, location) {
                return inode;
            }
            client.lookup(location.0, &location.1).await.unwrap();
            self.sleep(PROPAGATION_DELAY).await;
        }
        panic!("{location:?} is never cached");
    }

    async fn get_shard_statistics(&self) -> Vec<ShardStatistics> {
        let shards = (0..self.cluster.get_admin().get_map().shard_count).map(ShardId);
        let calls = shards.map(|shard| async move {
            self.cluster.call_leader(shard, &GetShardStatistics { shard }).await.unwrap()
        });
        join_all(calls).await
    }
}

/// The result of a lookup that completes at its first poll, and so without a message.
fn lookup_locally(client: &Client, (directory, name): &Location) -> Option<Option<InodeId>> {
    Some(match client.lookup(*directory, name).now_or_never()?.unwrap() {
        LookupReply::Found(reply) => Some(reply.attributes.inode.id),
        LookupReply::Absent(_) => None,
    })
}

/// Uses the lease of `inode` every second, so that the term in its shard never lapses.
fn keep_term_in_use(mount: &SimulatedMount, inode: InodeId) {
    let client = mount.client.clone();
    mount.client.get_runtime().spawn(async move {
        loop {
            drop(client.get_attributes(inode).await);
            client.get_runtime().sleep(Duration::from_secs(1)).await;
        }
    });
}

/// Creates `PREFIX-0`, `PREFIX-1` and so on.
async fn create_files(
    mount: &SimulatedMount,
    directory: InodeId,
    prefix: &str,
    count: usize,
) -> Vec<Location> {
    let locations: Vec<_> =
        (0..count).map(|index| create_location(directory, format!("{prefix}-{index}"))).collect();
    for batch in locations.chunks(64) {
        let creates = batch.iter().map(|location| mount.make_node(location, FileKind::Regular));
        join_all(creates).await.into_iter().for_each(|result| _ = result.unwrap());
    }
    locations
}
