//! The usage rule of `fsck`: a directory counts itself, its files and what its subdirectories count.

use stripefold_protocol::usage::{GetUsage, TreeUsage};
use stripefold_protocol::{Error, FileKind, Inode, InodeId, Result, ShardId};
use stripefold_rpc::ClusterClient;

use super::call_leader;

/// False while a shard is counting the entries of format 1.
pub async fn is_usage_counted(cluster: &ClusterClient) -> Result<bool> {
    for shard in (0..cluster.get_map().shard_count).map(ShardId) {
        match call_leader(cluster, shard, &GetUsage { shard, inodes: Vec::new() }).await {
            Err(Error::Unavailable(reason)) => {
                tracing::warn!("not checking usage: {reason}");
                return Ok(false);
            }
            result => result?,
        };
    }
    Ok(true)
}

/// Receives every entry of one directory.
pub struct UsageCheck {
    directory: InodeId,
    expected: TreeUsage,
    /// Part of the error, which so repeats only while the entries are unchanged.
    version_sum: u64,
}

impl UsageCheck {
    pub fn new(directory: &Inode) -> Self {
        Self {
            directory: directory.id,
            expected: TreeUsage::from_inode(directory),
            version_sum: directory.version,
        }
    }

    pub fn add_entry(&mut self, inode: &Inode) {
        self.version_sum = self.version_sum.wrapping_add(inode.version);
        if inode.kind != FileKind::Directory {
            self.expected += TreeUsage::from_inode(inode);
        }
    }

    pub async fn add_subdirectories(
        &mut self,
        cluster: &ClusterClient,
        ids: Vec<InodeId>,
    ) -> Result<()> {
        sum_usages(cluster, ids).await.map(|usage| self.expected += usage)
    }

    pub async fn find_error(&self, cluster: &ClusterClient, path: &str) -> Result<Option<String>> {
        let actual = sum_usages(cluster, vec![self.directory]).await?;
        let (versions, expected) = (self.version_sum, self.expected);
        Ok((actual != expected).then(|| {
            format!("\"{path}/\" (version sum {versions}) has {actual:?}, expected {expected:?}")
        }))
    }
}

async fn sum_usages(cluster: &ClusterClient, inodes: Vec<InodeId>) -> Result<TreeUsage> {
    let mut sum = TreeUsage::ZERO;
    for request in GetUsage::build_requests(inodes) {
        let usages = call_leader(cluster, request.shard, &request).await?.value;
        usages.into_iter().flatten().for_each(|usage| sum += usage);
    }
    Ok(sum)
}
