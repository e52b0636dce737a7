//! The few storage nodes through which a client of a large cluster reads what many clients read.
//!
//! Otherwise each client connects to every holder and cache node of that data, and the handshakes of
//! a farm queue at those nodes (journal/cache-groups.md).

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use stripefold_platform::Instant;
use stripefold_protocol::storage::ReadFragment;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Membership, Node, NodeKind, StripeId};
use stripefold_rpc::ClusterClient;

use crate::nodes::{Health, StorageNodes};

/// The mean size of a group is from this to twice as much, up to `MAX_GROUP_COUNT`.
const MIN_GROUP_SIZE: usize = 16;
/// A smaller cluster has no groups. Its clients soon have a connection to every node.
const MIN_GROUP_COUNT: usize = 4;
/// Each group fetches its own copy from the holder.
const MAX_GROUP_COUNT: usize = 32;
/// Longer reads belong to streams, which would only evict other fragments.
const MAX_READ_LENGTH: u32 = 256 << 10;
const MAX_STRIPE_COUNT: usize = 4096;
const HOT_DURATION: Tunable = Tunable::from_secs(60);

pub struct CacheGroup {
    /// With the map version.
    members: Mutex<(u64, Arc<[Arc<Node>]>)>,
    /// The stripes that other clients read too, each with the time until which it is hot.
    shared_stripes: Mutex<Cache<StripeId, Instant, UnitWeighter, FxBuildHasher>>,
}

impl Default for CacheGroup {
    fn default() -> Self {
        let (count, lifecycle) = (MAX_STRIPE_COUNT as u64, DefaultLifecycle::default());
        let shared_stripes = Mutex::new(Cache::with(count, UnitWeighter, FxBuildHasher, lifecycle));
        Self { members: Mutex::default(), shared_stripes }
    }
}

/// The same in all processes. If builds differ in it, a fragment is only cached more often.
fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// Empty in a small cluster. A node keeps its group until the number of nodes has doubled or halved.
pub fn list_group_members(cluster: &ClusterClient) -> Vec<Arc<Node>> {
    let map = cluster.get_map();
    let nodes = (map.nodes.values())
        .filter(|node| node.kind == NodeKind::Storage && node.membership == Membership::In);
    let max_count = (nodes.clone().count() / MIN_GROUP_SIZE).min(MAX_GROUP_COUNT);
    if max_count < MIN_GROUP_COUNT {
        return Vec::new();
    }
    let get_group_index = |id: u64| compute_hash(id) % (1 << max_count.ilog2());
    let own_index = get_group_index(cluster.get_process_id());
    nodes.filter(|node| get_group_index(node.id.0) == own_index).cloned().collect()
}

impl CacheGroup {
    /// Call it for a stripe of an image, which all its clones read.
    pub fn record_shared_stripe(&self, id: StripeId) {
        let mut stripes = self.shared_stripes.lock();
        if stripes.get(&id).is_none() {
            stripes.insert(id, Instant::default());
        }
    }

    /// Call it when a holder has redirected a read.
    pub fn record_hot_stripe(&self, id: StripeId, now: Instant) {
        self.shared_stripes.lock().insert(id, now + HOT_DURATION.get_value());
    }

    /// The member to send `read` to, if its stripe is hot, or is shared and `holder` would need a
    /// handshake. All clients of a group choose the same one while it is healthy.
    pub fn choose_member(
        &self,
        nodes: &Arc<StorageNodes>,
        read: &ReadFragment,
        holder: &Node,
    ) -> Option<Arc<Node>> {
        let (rpc, now) = (nodes.cluster.get_rpc(), nodes.runtime.now());
        let hot_end = *self.shared_stripes.lock().get(&read.stripe.id)?;
        if read.get_length() > MAX_READ_LENGTH
            || (now >= hot_end && rpc.has_connection(&holder.address))
        {
            return None;
        }
        let mut members = self.get_members(&nodes.cluster).to_vec();
        members.sort_by_cached_key(|node| {
            compute_hash((node.id, read.stripe.id, read.fragment_index))
        });
        members.into_iter().find(|node| {
            node.id != holder.id
                && rpc.has_connection(&node.address)
                && nodes.check_health(node, now) == Health::Healthy
        })
    }

    fn get_members(&self, cluster: &ClusterClient) -> Arc<[Arc<Node>]> {
        let (version, mut members) = (cluster.get_map().version, self.members.lock());
        if members.0 != version {
            *members = (version, list_group_members(cluster).into());
        }
        members.1.clone()
    }
}
