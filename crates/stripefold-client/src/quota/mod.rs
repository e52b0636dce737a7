//! Charges a change to the quotas above it before its call is acknowledged.
//!
//! A quota is an attribute of its directory, so the leases of a path show its quotas without a
//! request. See docs/design/trees.md.

mod credit;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::usage::{GetNameCounts, Usage};
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Result, ShardId};

use self::credit::{Credit, CreditShare};
use crate::metadata::Metadata;

/// After an own removal, a call that exceeds a quota waits this long for the usage to fall.
const REMOVAL_DELAY: Duration = Duration::from_secs(2);
/// Parents that were read at different times can form a cycle.
const MAX_ANCESTOR_COUNT: usize = 65_536;
/// After this time the read of an ancestor gives way to its last known state.
const ANCESTOR_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for an ancestor without a known state, whose quota is then skipped. Outlasts a failover.
const UNKNOWN_ANCESTOR_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Quotas {
    credits: Mutex<BTreeMap<InodeId, Arc<Credit>>>,
    min_refusal_time: Mutex<Instant>,
    /// Since when each shard with an overdue read has not answered, until a background read ends.
    unresponsive_shards: Mutex<BTreeMap<ShardId, Instant>>,
}

/// For each directory with a quota, its limit and the number of names through which a change counts.
pub(crate) type QuotaList = BTreeMap<InodeId, (Usage, u64)>;

/// Quota for changes that are not committed yet. Drop it after their commit.
#[derive(Default)]
pub struct QuotaCharge(Vec<CreditShare>);

impl QuotaCharge {
    /// Returns quota that no commit will use.
    pub fn cancel_charge(self) {
        self.0.into_iter().for_each(CreditShare::cancel_share);
    }

    pub(crate) fn merge_charge(&mut self, other: Self) {
        for mut share in other.0 {
            if !self.0.iter_mut().any(|own_share| own_share.try_merge(&mut share)) {
                self.0.push(share);
            }
        }
    }
}

impl Metadata {
    /// The quotas of `directory` and of its ancestors.
    pub async fn list_directory_quotas(
        self: &Arc<Self>,
        mut directory: InodeId,
    ) -> Result<QuotaList> {
        let mut quotas = QuotaList::new();
        for _ in 0..MAX_ANCESTOR_COUNT {
            let inode = match self.get_ancestor(directory).await {
                // A hard link can be outside the scope of the certificate.
                Err(Error::Posix(Errno::Stale | Errno::AccessDenied)) | Ok(None) => break,
                Err(error) => return Err(error),
                Ok(Some(inode)) => inode,
            };
            quotas.extend(inode.quota.as_ref().map(|limit| (directory, (**limit, 1))));
            if inode.parent == directory || inode.link_count == 0 {
                break;
            }
            directory = inode.parent;
        }
        Ok(quotas)
    }

    /// Returns the last known state, if any, while the shard of `directory` is unavailable, so that
    /// its outage does not stop the changes in other shards below it.
    async fn get_ancestor(self: &Arc<Self>, directory: InodeId) -> Result<Option<Arc<Inode>>> {
        if let inode @ Some(_) = self.find_inode(directory) {
            return Ok(inode);
        }
        let (shard, now) = (directory.get_shard(), self.get_runtime().now());
        let stale_inode = self.access_cache(shard, |cache| cache.find_stale_inode(directory));
        let start = self.quotas.unresponsive_shards.lock().get(&shard).copied().unwrap_or(now);
        let deadline =
            start + if stale_inode.is_some() { ANCESTOR_TIMEOUT } else { UNKNOWN_ANCESTOR_TIMEOUT };
        if now >= deadline {
            return Ok(stale_inode);
        }
        match self
            .get_runtime()
            .run_until(deadline, Box::pin(self.get_parent_inode(directory)))
            .await
        {
            Ok(Err(error)) if error.to_errno() == Errno::Io => {}
            Ok(result) => return result.map(Some),
            Err(_) if self.quotas.unresponsive_shards.lock().insert(shard, start).is_none() => {
                let metadata = self.clone();
                self.spawn_background(async move {
                    drop(metadata.fetch_inode(directory).await);
                    metadata.quotas.unresponsive_shards.lock().remove(&shard);
                });
            }
            Err(_) => {}
        }
        Ok(stale_inode)
    }

    /// The quotas above all names of `inode`.
    pub async fn list_inode_quotas(self: &Arc<Self>, inode: &Inode) -> Result<QuotaList> {
        if inode.kind == FileKind::Directory {
            return self.list_directory_quotas(inode.id).await;
        }
        if !inode.is_relinked {
            return self.list_directory_quotas(inode.parent).await;
        }
        let (request, mut quotas) = (GetNameCounts { inode: inode.id }, QuotaList::new());
        let reply = Box::pin(self.query_shard(inode.id.get_shard(), &request)).await?;
        for (directory, name_count) in reply.value {
            for (id, (limit, _)) in self.list_directory_quotas(directory).await? {
                quotas.entry(id).or_insert((limit, 0)).1 += name_count as u64;
            }
        }
        Ok(quotas)
    }

    /// Fails with `QuotaExceeded`. Calls `start_commits` before it waits for other charges to end.
    pub async fn charge_quotas(
        self: &Arc<Self>,
        quotas: &QuotaList,
        amount: Usage,
        start_commits: impl Fn(),
    ) -> Result<QuotaCharge> {
        let mut charge = QuotaCharge::default();
        for (directory, (limit, name_count)) in quotas.iter().filter(|_| amount != Usage::ZERO) {
            let (credit, amount) = (self.get_credit(*directory), amount * *name_count);
            credit.update_limit(*limit);
            let min_refusal_time = *self.quotas.min_refusal_time.lock();
            let share = credit.take_share(self, amount, min_refusal_time, &start_commits);
            match Box::pin(share).await {
                Ok(share) => charge.0.push(share),
                Err(error) => {
                    charge.cancel_charge();
                    return Err(error);
                }
            }
        }
        Ok(charge)
    }

    fn get_credit(&self, directory: InodeId) -> Arc<Credit> {
        let mut credits = self.quotas.credits.lock();
        if !credits.contains_key(&directory) {
            credits.retain(|_, credit| !credit.is_unused());
        }
        credits
            .entry(directory)
            .or_insert_with(|| Credit::new(self.get_runtime(), directory))
            .clone()
    }

    /// Call it at a change that can lower some usage.
    pub fn record_usage_release(&self) {
        *self.quotas.min_refusal_time.lock() = self.get_runtime().now() + REMOVAL_DELAY;
    }
}
