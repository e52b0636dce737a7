//! Passes the file leases of a leader to the leader of the next term, which would otherwise delay
//! the changes of all files.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::timing::FILE_LEASE_TERM;
use stripefold_protocol::{Feature, InodeId, Role, ShardId, define_request};

use super::file_leases::FileLeases;
use crate::leader::Leader;

/// Returns each file that is leased from `term`, with its directory. The result is `None` unless the
/// node has led that term and knows all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandOverFileLeases {
    pub shard: ShardId,
    pub term: u64,
}
define_request!(7700, HandOverFileLeases => Option<Vec<(InodeId, InodeId)>>, Role::NODE);

/// The term and the file leases of each shard's current or just ended leader on this node.
#[derive(Default)]
pub struct RecentFileLeases(Mutex<FxHashMap<ShardId, (u64, Arc<FileLeases>)>>);

impl RecentFileLeases {
    pub fn hand_over_leases(
        &self,
        request: &HandOverFileLeases,
        now: Instant,
    ) -> Option<Vec<(InodeId, InodeId)>> {
        let (term, leases) = self.0.lock().get(&request.shard)?.clone();
        (term == request.term).then(|| leases.hand_over_leases(now))?
    }
}

impl Leader {
    /// Call it before this leader can grant a lease.
    pub fn start_file_lease_handover(self: &Arc<Self>) {
        let record = (self.term, self.leases.file_leases.clone());
        let previous = self.node.recent_file_leases.0.lock().insert(self.shard, record);
        // An earlier `Leader` of this term has granted leases that no other node knows.
        if previous.is_none_or(|(term, _)| term != self.term)
            && self.cluster.get_map().supports(Feature::FileLeaseHandover)
        {
            self.spawn(self.clone().inherit_file_leases());
        }
        self.runtime.spawn(self.clone().forget_file_leases());
    }

    async fn inherit_file_leases(self: Arc<Self>) {
        let request = HandOverFileLeases { shard: self.shard, term: self.term - 1 };
        let status = self.group.get_status();
        let call_node = |id: &_| self.cluster.call_node(*id, &request, FILE_LEASE_TERM);
        let mut calls = FuturesUnordered::from_iter(status.followers.keys().map(call_node));
        while let Some(result) = calls.next().await {
            if let Ok(Some(files)) = result {
                return self.leases.file_leases.inherit_leases(files);
            }
        }
    }

    async fn forget_file_leases(self: Arc<Self>) {
        self.term_ended.wait().await;
        let (node, runtime) = (self.node.clone(), self.runtime.clone());
        let leases = self.leases.file_leases.clone();
        // A leader keeps its Raft host open.
        drop(self);
        runtime.sleep(2 * FILE_LEASE_TERM).await;
        let mut records = node.recent_file_leases.0.lock();
        records.retain(|_, (_, other)| !Arc::ptr_eq(other, &leases));
    }
}
