//! The usage rule of `fsck`: a directory counts itself, its files and what its subdirectories count.

use stripefold_protocol::timing::MAX_USAGE_DELAY;
use stripefold_protocol::usage::{GetUsage, TreeUsage};
use stripefold_protocol::{Error, FileKind, Inode, InodeId, Result, ShardId};
use stripefold_rpc::ClusterClient;

use super::call_leader;

const SAMPLE_COUNT: u32 = 30;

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
    subdirectories: Vec<InodeId>,
    subdirectory_usage: TreeUsage,
    /// Part of the error, which so repeats only while the entries are unchanged.
    version_sum: u64,
}

impl UsageCheck {
    pub fn new(directory: &Inode) -> Self {
        Self {
            directory: directory.id,
            expected: TreeUsage::from_inode(directory),
            subdirectories: Vec::new(),
            subdirectory_usage: TreeUsage::ZERO,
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
        self.subdirectories.extend(&ids);
        let usage = sum_usages(cluster, ids).await?;
        self.subdirectory_usage += usage;
        self.expected += usage;
        Ok(())
    }

    /// A total lags those of the subdirectories, whose files `version_sum` does not cover. A file
    /// that alternates between two sizes can so cause the same error in every pass.
    pub async fn is_error_stable(&self, cluster: &ClusterClient) -> Result<bool> {
        for _ in 0..if self.subdirectories.is_empty() { 0 } else { SAMPLE_COUNT } {
            tokio::time::sleep(MAX_USAGE_DELAY / SAMPLE_COUNT).await;
            if sum_usages(cluster, vec![self.directory]).await? == self.expected
                || sum_usages(cluster, self.subdirectories.clone()).await?
                    != self.subdirectory_usage
            {
                return Ok(false);
            }
        }
        Ok(true)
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
