//! Checks of the whole cluster's state.

mod namespace;
mod packs;
mod snapshot_charges;
mod stripes;
mod usage;

use futures::future::try_join_all;
use stripefold_protocol::metadata::{GetExtents, ScanInodes};
use stripefold_protocol::{Extent, Inode, Result, ShardId};

use crate::SimulatedCluster;
pub use namespace::{check_namespace, check_purge, check_reclamation, list_tree, remove_tree};
pub use packs::{check_overhead, check_packs, check_staging};
pub use stripes::{FragmentAudit, audit_fragments, check_references, list_lost_files};
pub use usage::check_usage;

/// Concurrent calls share log writes and take less virtual time, each second of which costs heartbeats.
const CONCURRENT_CALL_COUNT: usize = 16;

/// Returns the results in the order of `items`.
async fn call_concurrently<'a, I, T, F: Future<Output = Result<T>>>(
    items: &'a [I],
    call: impl Fn(&'a I) -> F,
) -> Result<Vec<T>> {
    let mut results = Vec::new();
    for batch in items.chunks(CONCURRENT_CALL_COUNT) {
        results.extend(try_join_all(Vec::from_iter(batch.iter().map(&call))).await?);
    }
    Ok(results)
}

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

async fn list_extents(cluster: &SimulatedCluster, inode: &Inode) -> Result<Vec<Extent>> {
    let mut start = if inode.extents.is_some() { inode.size } else { 0 };
    let mut extents = inode.extents.clone().unwrap_or_default();
    while start < inode.size {
        let request = GetExtents { inode: inode.id, start, end: inode.size };
        let page = cluster.call_leader(inode.id.get_shard(), &request).await?.value;
        extents.extend(page.extents);
        start = page.covered_end;
    }
    Ok(extents)
}
