//! Reads the times and link count of a directory from its partitions.
//!
//! A path walk needs only the mode and owner, so it stays local while other clients change the entries.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use stripefold_protocol::metadata::{
    GatherPartitionReports, GetPartitionReport, HotThreshold, LeaseKey, PartitionAttributes,
};
use stripefold_protocol::{CacheId, Errno, Inode, InodeId, Result, ShardId};

use super::Metadata;
use crate::{AttributeReply, Validity};

/// Partitions are asked in growing batches, since the first few show a hot directory.
const FIRST_BATCH_LENGTH: usize = 8;
const BATCH_GROWTH_FACTOR: usize = 4;
/// After it the client asks the partitions itself.
const GATHER_TIMEOUT: Duration = Duration::from_secs(1);

struct Report {
    inode: Option<Arc<Inode>>,
    attributes: PartitionAttributes,
    recent_writers: Vec<CacheId>,
}

fn is_hot(inode: &Inode, reports: &[Report]) -> bool {
    let writers = reports.iter().flat_map(|report| &report.recent_writers);
    HotThreshold::is_hot(writers, !inode.partitions.is_empty())
}

impl Metadata {
    /// The exact attributes, if leases cover all of them.
    pub fn find_directory(&self, id: InodeId) -> Option<AttributeReply> {
        let AttributeReply { mut inode, mut validity } =
            self.cache.access_shard(id.get_shard(), |cache| cache.find_directory(id))?;
        if !inode.partitions.is_empty() {
            let mut partitions = Vec::new();
            for shard in &inode.partitions {
                let (attributes, partition_validity) =
                    self.cache.access_shard(*shard, |cache| cache.find_partition_attributes(id))?;
                partitions.push(attributes);
                validity = validity.intersect(partition_validity);
            }
            Arc::make_mut(&mut inode).merge_partitions(&partitions);
            self.context.clock.observe_time(inode.ctime);
        }
        Some(AttributeReply { inode, validity })
    }

    /// Attributes that show every completed change, of entries only if `needs_times` yields true.
    pub async fn get_directory(
        self: &Arc<Self>,
        id: InodeId,
        needs_times: impl Future<Output = bool>,
    ) -> Result<AttributeReply> {
        if let Some(reply) = self.find_directory(id) {
            return Ok(reply);
        }
        let inode = if !needs_times.await {
            let inode = Box::pin(self.get_parent_inode(id)).await?;
            // The leases can have arrived meanwhile.
            if let Some(reply) = self.find_directory(id) {
                return Ok(reply);
            }
            let is_unknown = |shard: &&ShardId| {
                self.cache
                    .access_shard(**shard, |cache| cache.find_partition_attributes(id).is_none())
            };
            let report_count = inode.partitions.iter().filter(is_unknown).count();
            self.cache
                .access_shard(id.get_shard(), |cache| cache.record_walk(&inode, report_count));
            inode
        } else {
            Box::pin(self.fetch_directory(id, true)).await?
        };
        Ok(AttributeReply { inode, validity: Validity::default() })
    }

    /// Asks the partitions that are not cached. Without `needs_times` it stops once it finds the directory hot.
    pub(super) async fn fetch_directory(
        &self,
        id: InodeId,
        needs_times: bool,
    ) -> Result<Arc<Inode>> {
        let home_shard = id.get_shard();
        if let Some(inode) = self.read_unchanged_inode(id).await? {
            return Ok(self.cache.access_shard(home_shard, |cache| cache.overlay_directory(inode)));
        }
        let mut reports = Vec::new();
        let inode = match self.cache.find_inode(id).filter(|inode| !inode.partitions.is_empty()) {
            Some(inode) => inode,
            None => {
                reports.push(self.fetch_report(home_shard, id).await?);
                reports[0].inode.clone().ok_or(Errno::Stale)?
            }
        };
        // The walks that have caused this request paid for one report, and not for one per partition.
        let is_new_split = !reports.is_empty() && !inode.partitions.is_empty();
        if inode.link_count == 0 || is_new_split && !needs_times {
            return Ok(inode);
        }
        let (mut partitions, mut shards) = (Vec::new(), Vec::new());
        for &shard in
            inode.partitions.iter().filter(|shard| reports.is_empty() || **shard != home_shard)
        {
            match self.cache.access_shard(shard, |cache| cache.find_partition_attributes(id)) {
                Some((attributes, _)) => partitions.push(attributes),
                None => shards.push(shard),
            }
        }
        // The first batches of all clients spread over the shards.
        let cache_id = self.cache.get_cache_id().0 as u16;
        shards.sort_by_key(|shard| shard.0 ^ cache_id);
        let mut remaining_shards = &shards[..];
        let was_hot = self.cache.access_shard(home_shard, |cache| cache.was_directory_hot(id));
        let mut batch_length = FIRST_BATCH_LENGTH;
        let mut can_gather = true;
        while !remaining_shards.is_empty() && (needs_times || !is_hot(&inode, &reports)) {
            let should_gather = needs_times && (was_hot || is_hot(&inode, &reports));
            if should_gather && can_gather && remaining_shards.len() > FIRST_BATCH_LENGTH {
                if let Some((partitions, is_hot)) = self.gather_reports(&inode).await? {
                    return Ok(self.complete_directory(inode, Some(&partitions), is_hot));
                }
                can_gather = false;
            }
            let batch;
            (batch, remaining_shards) =
                remaining_shards.split_at(batch_length.min(remaining_shards.len()));
            reports.extend(
                try_join_all(batch.iter().map(|shard| self.fetch_report(*shard, id))).await?,
            );
            batch_length =
                if needs_times { shards.len() } else { batch_length * BATCH_GROWTH_FACTOR };
        }
        partitions.extend(reports.iter().map(|report| report.attributes));
        let is_complete = !inode.partitions.is_empty() && remaining_shards.is_empty();
        let is_hot = is_hot(&inode, &reports);
        Ok(self.complete_directory(inode, is_complete.then_some(&partitions), is_hot))
    }

    /// Merges the attributes of all `partitions`, and requests the leases that would keep them valid.
    fn complete_directory(
        &self,
        mut inode: Arc<Inode>,
        partitions: Option<&[PartitionAttributes]>,
        is_hot: bool,
    ) -> Arc<Inode> {
        let (id, home_shard) = (inode.id, inode.id.get_shard());
        if is_hot {
            self.cache.access_shard(home_shard, |cache| cache.record_hot_directory(id));
        } else {
            for &shard in &inode.partitions {
                self.cache.access_shard(shard, |cache| cache.request_lease(LeaseKey::Contents(id)));
            }
        }
        self.cache.access_shard(home_shard, |cache| cache.request_inode_leases(&inode));
        if let Some(partitions) = partitions {
            Arc::make_mut(&mut inode).merge_partitions(partitions);
            self.context.clock.observe_time(inode.ctime);
        }
        inode
    }

    /// Gets the attributes of all partitions with one request, and whether the directory is hot.
    /// Returns `None` if that fails.
    async fn gather_reports(
        &self,
        inode: &Inode,
    ) -> Result<Option<(Vec<PartitionAttributes>, bool)>> {
        let (directory, partitions) = (inode.id, &inode.partitions);
        let mut seen_indexes = Vec::new();
        for &shard in partitions {
            self.log.drain_inode_log(shard, &[directory]).await?;
            seen_indexes.push(self.cache.get_seen_index(shard));
        }
        // All clients choose the same shard, and sibling directories get different ones.
        let shard = partitions[(directory.0 % partitions.len() as u64) as usize];
        let request = GatherPartitionReports { shard, directory, partitions: partitions.to_vec() };
        let deadline = self.context.get_runtime().now() + GATHER_TIMEOUT;
        let reply = self.context.cluster.call_leader(shard, &request, deadline).await.ok();
        let Some(reply) = reply.filter(|reply| reply.attributes.len() == partitions.len()) else {
            return Ok(None);
        };
        let mut attributes = Vec::new();
        for ((&shard, seen_index), report) in
            partitions.iter().zip(seen_indexes).zip(reply.attributes)
        {
            self.sessions.check_index(shard, seen_index, report.index)?;
            attributes.push(self.cache.access_shard(shard, |cache| {
                cache.insert_partition_attributes(directory, report.value, report.index)
            }));
        }
        Ok(Some((attributes, reply.is_hot)))
    }

    async fn fetch_report(&self, shard: ShardId, directory: InodeId) -> Result<Report> {
        self.log.drain_inode_log(shard, &[directory]).await?;
        let request = GetPartitionReport {
            shard,
            directory,
            cache: self.cache.get_cache_id(),
            is_prefetch: false,
        };
        let reply = self.sessions.query_tree(shard, &request).await?;
        let (index, report) = (reply.index, reply.value);
        Ok(self.cache.access_shard(shard, |cache| Report {
            inode: report.inode.map(|inode| {
                let inode = self.insert_inode(cache, inode, index);
                cache.overlay_directory(inode)
            }),
            attributes: cache.insert_partition_attributes(directory, report.attributes, index),
            recent_writers: report.recent_writers,
        }))
    }
}
