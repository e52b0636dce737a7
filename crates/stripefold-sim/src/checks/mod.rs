//! Checks of the whole cluster's state.

mod namespace;
mod stripes;

use stripefold_protocol::metadata::ScanInodes;
use stripefold_protocol::{Inode, Result, ShardId};

use crate::SimulatedCluster;
pub use namespace::{check_namespace, check_reclamation, list_tree, remove_tree};
pub use stripes::{FragmentAudit, audit_fragments};

fn list_shards(cluster: &SimulatedCluster) -> impl Iterator<Item = ShardId> + use<> {
    (0..cluster.get_admin().get_map().shard_count).map(ShardId)
}

async fn scan_inodes(cluster: &SimulatedCluster) -> Result<Vec<Inode>> {
    let mut inodes = Vec::new();
    for shard in list_shards(cluster) {
        let mut after = None;
        loop {
            let page = cluster.call_leader(shard, &ScanInodes { shard, after }).await?.value;
            let Some(last) = page.last() else { break };
            after = Some(last.id);
            inodes.extend(page);
        }
    }
    Ok(inodes)
}
