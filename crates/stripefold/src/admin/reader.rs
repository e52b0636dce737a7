//! Reads metadata and fragments without a session or a cache.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use stripefold_protocol::controller::GetClusterStatus;
use stripefold_protocol::metadata::{FoundEntry, GetExtents, GetInodes};
use stripefold_protocol::{
    Error, Extent, ExtentData, Inode, InodeId, Name, RaftGroupId, Result, Stripe,
};
use stripefold_rpc::ClusterClient;
use stripefold_stripes::{StripeChecker, StripeHealth, StripeReport};

use super::call_leader;

pub const CONCURRENT_REQUEST_COUNT: usize = 32;

pub struct ClusterReader<'a> {
    pub cluster: &'a ClusterClient,
    checker: StripeChecker<'a>,
}

impl<'a> ClusterReader<'a> {
    pub fn new(cluster: &'a ClusterClient, is_quick: bool) -> Self {
        Self { cluster, checker: StripeChecker::new(cluster, is_quick) }
    }

    pub async fn get_inode(&self, id: InodeId) -> Result<Option<Inode>> {
        let request =
            GetInodes { shard: id.get_shard(), inodes: vec![id], cache: Default::default() };
        Ok(call_leader(self.cluster, request.shard, &request).await?.value.pop().flatten())
    }

    /// Completes one page of `entries` with one request per shard.
    pub async fn fetch_missing_inodes(&self, entries: &mut [(Name, FoundEntry)]) -> Result<()> {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for (_, found) in entries.iter_mut().filter(|(_, found)| found.inode.is_none()) {
            batches.entry(found.entry.inode.get_shard()).or_default().push(found);
        }
        let fetches = stream::iter(batches).map(async |(shard, batch)| {
            let inodes = batch.iter().map(|found| found.entry.inode).collect();
            let request = GetInodes { shard, inodes, cache: Default::default() };
            let inodes = call_leader(self.cluster, shard, &request).await?.value;
            batch.into_iter().zip(inodes).for_each(|(found, inode)| found.inode = inode);
            Ok(())
        });
        fetches.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await
    }

    /// Calls `visit` with each page of the extent map.
    pub async fn visit_extents<E: From<Error>>(
        &self,
        inode: &Inode,
        mut visit: impl AsyncFnMut(&[Extent]) -> Result<(), E>,
    ) -> Result<(), E> {
        if let Some(extents) = &inode.extents {
            return visit(extents).await;
        }
        let mut request = GetExtents { inode: inode.id, start: 0, end: inode.size };
        while request.start < request.end {
            let page = call_leader(self.cluster, inode.id.get_shard(), &request).await?.value;
            visit(&page.extents).await?;
            request.start = page.covered_end;
        }
        Ok(())
    }

    /// False if the file no longer uses the stripe of `extent` within its range.
    pub async fn is_stripe_referenced(&self, inode: InodeId, extent: &Extent) -> Result<bool> {
        let get_stripe = |extent: &Extent| match extent.data {
            ExtentData::Stripe { stripe, .. } => Some(stripe.id),
            ExtentData::Inline(_) => None,
        };
        let mut request = GetExtents { inode, start: extent.offset, end: extent.get_end() };
        while request.start < request.end {
            let page = call_leader(self.cluster, inode.get_shard(), &request).await?.value;
            if page.extents.iter().any(|current| get_stripe(current) == get_stripe(extent)) {
                return Ok(page.inode.link_count > 0);
            }
            request.start = page.covered_end;
        }
        Ok(false)
    }

    /// The next checks use the current map, and ask the nodes that have failed before.
    pub async fn refresh_nodes(&self) {
        // The shards and storage nodes also serve without the controller.
        let status = call_leader(self.cluster, RaftGroupId::CONTROLLER, &GetClusterStatus).await;
        if let Ok(status) = status {
            self.cluster.wait_for_map_version(status.map_version).await;
        }
        self.checker.clear_failures();
    }

    pub async fn check_stripe(&self, stripe: &Stripe) -> Result<StripeReport> {
        self.checker.check_stripe(stripe).await
    }

    pub async fn check_extent(&self, extent: &Extent) -> Result<StripeHealth> {
        let ExtentData::Stripe { stripe, offset, length } = &extent.data else {
            return Ok(StripeHealth::Intact);
        };
        self.checker.check_range(stripe, *offset..offset.saturating_add(*length)).await
    }
}
