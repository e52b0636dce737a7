//! Charges a change to the quotas above it before its call is acknowledged.
//!
//! A quota is an attribute of its directory, so the leases of a path show its quotas without a
//! request. See docs/design/trees.md.

mod credit;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::timing::{MAX_USAGE_DELAY, Tunable};
use stripefold_protocol::usage::{GetNameCounts, Usage};
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Result, ShardId};

use self::credit::{Credit, CreditShare};
use crate::metadata::Metadata;

/// An own removal can be uncommitted, so a call that exceeds a quota then waits this long.
const REMOVAL_DELAY: Tunable = Tunable::from_secs(2);
/// Parents that were read at different times can form a cycle.
const MAX_ANCESTOR_COUNT: usize = 65_536;
/// After this time the read of an ancestor gives way to its last known state.
const ANCESTOR_TIMEOUT: Tunable = Tunable::from_secs(1);
/// The number of moves between two removals of the expired [`Quotas::new_names`].
const NAME_SWEEP_INTERVAL: u64 = 256;

#[derive(Default)]
pub(crate) struct Quotas {
    credits: Mutex<BTreeMap<InodeId, Arc<Credit>>>,
    min_refusal_time: Mutex<Instant>,
    /// Since when each shard with an overdue read has not answered, until a background read ends.
    unresponsive_shards: Mutex<BTreeMap<ShardId, Instant>>,
    /// The inode and directory of each own new name below other quotas, with the time by which the
    /// inode's shard has counted it.
    new_names: Mutex<BTreeMap<(InodeId, InodeId), Instant>>,
    /// Counts the changes of `new_names`, each of which can outdate any [`QuotaList`].
    move_count: AtomicU64,
    retention_discount: tokio::sync::Mutex<()>,
}

/// An own link or rename that changes the quotas above `inode`.
pub(crate) struct MovedName {
    pub inode: InodeId,
    pub source: Option<InodeId>,
    pub target: InodeId,
}

/// For each directory with a quota, its limit and the number of names through which a change counts.
pub(crate) type QuotaList = BTreeMap<InodeId, (Usage, u64)>;

/// No usage includes an open file without a name, so a write leaves room for those of this client.
#[derive(Clone, Copy)]
pub(crate) struct UnnamedData<'a> {
    /// True if the charge is for such a file.
    pub is_charged: bool,
    /// Returns their committed bytes below the quota of a directory.
    pub sum_bytes: &'a (dyn Fn(InodeId) -> u64 + Sync),
}

impl UnnamedData<'_> {
    /// For a new name, which can be that of such a file.
    pub const NONE: Self = Self { is_charged: false, sum_bytes: &|_| 0 };
}

/// Quota for changes that are not committed yet. Drop it after their commit.
#[derive(Default)]
pub struct QuotaCharge(Vec<CreditShare>);

impl QuotaCharge {
    /// Returns quota that no commit will use.
    pub fn cancel_charge(self) {
        self.0.into_iter().for_each(CreditShare::cancel_share);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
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
    pub async fn list_directory_quotas(self: &Arc<Self>, directory: InodeId) -> Result<QuotaList> {
        let mut quotas = QuotaList::new();
        let add_quota = |inode: &Inode| {
            quotas.extend(inode.quota.as_ref().map(|limit| (inode.id, (**limit, 1))));
        };
        self.visit_ancestors(directory, add_quota).await.map(|()| quotas)
    }

    /// The directories above all names of a file, or above its last name.
    pub async fn list_file_ancestors(self: &Arc<Self>, id: InodeId) -> Result<Vec<InodeId>> {
        let (inode, mut ancestors) = match self.get_inode(id).await {
            Err(Error::Posix(Errno::Stale)) => return Ok(Vec::new()),
            result => (result?, Vec::new()),
        };
        let mut directories = vec![inode.parent];
        if inode.is_relinked {
            // The shard does not know the names in this client's log.
            self.sync_logs().await?;
            let reply = self.query_shard(id.get_shard(), &GetNameCounts { inode: id }).await?;
            directories.extend(reply.value.into_iter().map(|(directory, _)| directory));
        }
        for directory in directories {
            self.visit_ancestors(directory, |inode| ancestors.push(inode.id)).await?;
        }
        Ok(ancestors)
    }

    /// Starts with `directory` itself.
    pub async fn visit_ancestors(
        self: &Arc<Self>,
        mut directory: InodeId,
        mut visit_inode: impl FnMut(&Inode),
    ) -> Result<()> {
        for _ in 0..MAX_ANCESTOR_COUNT {
            let inode = match self.get_ancestor(directory).await {
                // A hard link can be outside the scope of the certificate.
                Err(Error::Posix(Errno::Stale | Errno::AccessDenied)) => break,
                result => result?,
            };
            visit_inode(&inode);
            if inode.parent == directory || inode.link_count == 0 {
                break;
            }
            directory = inode.parent;
        }
        Ok(())
    }

    /// Returns the last known state while the shard of `directory` is unavailable, so that its outage
    /// does not stop the changes in other shards below it. Without such a state, the read has to succeed.
    async fn get_ancestor(self: &Arc<Self>, directory: InodeId) -> Result<Arc<Inode>> {
        if let Some(inode) = self.find_inode(directory) {
            return Ok(inode);
        }
        let (shard, now) = (directory.get_shard(), self.get_runtime().now());
        let read_inode = Box::pin(self.get_parent_inode(directory));
        let Some(stale_inode) = self.access_cache(shard, |cache| cache.find_stale_inode(directory))
        else {
            return read_inode.await;
        };
        let start = self.quotas.unresponsive_shards.lock().get(&shard).copied().unwrap_or(now);
        let deadline = start + ANCESTOR_TIMEOUT.get_value();
        if now >= deadline {
            return Ok(stale_inode);
        }
        match self.get_runtime().run_until(deadline, read_inode).await {
            Ok(Err(error)) if error.to_errno() == Errno::Io => {}
            Ok(result) => return result,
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

    /// The last known state of `id`, even without a valid lease, if its link count is 0.
    pub fn find_unnamed_inode(self: &Arc<Self>, id: InodeId) -> Option<Arc<Inode>> {
        self.find_last_known_inode(id).filter(|inode| inode.link_count == 0)
    }

    /// True if the last known link count of `id` is above 1.
    pub fn has_several_links(self: &Arc<Self>, id: InodeId) -> bool {
        self.find_last_known_inode(id).is_some_and(|inode| inode.link_count > 1)
    }

    fn find_last_known_inode(self: &Arc<Self>, id: InodeId) -> Option<Arc<Inode>> {
        self.access_cache(id.get_shard(), |cache| {
            cache.find_inode(id).or_else(|| cache.find_stale_inode(id))
        })
    }

    /// True if the file `inode` can have a name outside `inode.parent`.
    pub fn needs_name_counts(&self, inode: &Inode) -> bool {
        // A hard link from an image has never been relinked.
        inode.is_relinked || inode.link_count > 1 || !self.list_new_directories(inode.id).is_empty()
    }

    /// `directory` and its last known ancestors, as far as they are cached.
    pub fn list_cached_ancestors(self: &Arc<Self>, directory: InodeId) -> Vec<InodeId> {
        let find_parent = |id: &InodeId| {
            self.find_last_known_inode(*id).map(|inode| inode.parent).filter(|parent| parent != id)
        };
        let mut visited_ids = BTreeSet::new();
        let ancestors = std::iter::successors(Some(directory), find_parent);
        ancestors.take_while(|id| visited_ids.insert(*id)).collect()
    }

    /// The quotas of the first of `directories` that is not in a removed tree.
    pub async fn find_remaining_quotas(
        self: &Arc<Self>,
        directories: &[InodeId],
    ) -> Result<Option<QuotaList>> {
        let root = self.get_cluster().get_rpc().get_scope().root;
        for directory in directories {
            let mut has_path = false;
            self.visit_ancestors(*directory, |inode| has_path |= inode.id == root).await?;
            if has_path {
                return self.list_directory_quotas(*directory).await.map(Some);
            }
        }
        Ok(None)
    }

    /// The quotas above all names of `inode`, or `None` if no directory of it is known.
    pub async fn list_inode_quotas(self: &Arc<Self>, inode: &Inode) -> Result<Option<QuotaList>> {
        if inode.kind == FileKind::Directory {
            return self.list_directory_quotas(inode.id).await.map(Some);
        }
        if !self.needs_name_counts(inode) {
            return self.list_directory_quotas(inode.parent).await.map(Some);
        }
        self.list_name_quotas(inode, None).await
    }

    /// The quotas above all names of the file `inode`, except for one name in `excluded_directory`.
    pub async fn list_name_quotas(
        self: &Arc<Self>,
        inode: &Inode,
        excluded_directory: Option<InodeId>,
    ) -> Result<Option<QuotaList>> {
        let new_directories = self.list_new_directories(inode.id);
        let (request, mut quotas) = (GetNameCounts { inode: inode.id }, QuotaList::new());
        let reply = Box::pin(self.query_shard(inode.id.get_shard(), &request)).await?;
        // The reply can still have the name that an own rename has removed.
        let max_count =
            if new_directories.is_empty() { u64::MAX } else { inode.link_count.max(1).into() };
        let mut name_counts = BTreeMap::from_iter(new_directories.into_iter().map(|id| (id, 1)));
        name_counts.extend(reply.value);
        name_counts.retain(|directory, name_count| {
            *name_count -= i64::from(Some(*directory) == excluded_directory);
            *name_count > 0
        });
        if name_counts.is_empty() {
            return Ok(None);
        }
        for (directory, name_count) in name_counts {
            for (id, (limit, _)) in self.list_directory_quotas(directory).await? {
                let (_, count) = quotas.entry(id).or_insert((limit, 0));
                *count = max_count.min(*count + name_count as u64);
            }
        }
        Ok(Some(quotas))
    }

    /// Fails with `QuotaExceeded`. Calls `start_commits` before it waits for other charges to end
    /// or for the usage to fall. Without `start_commits` it does not wait, so a refusal proves nothing.
    pub async fn charge_quotas(
        self: &Arc<Self>,
        quotas: &QuotaList,
        amount: Usage,
        unnamed: UnnamedData<'_>,
        start_commits: Option<&(dyn Fn() + Sync)>,
    ) -> Result<QuotaCharge> {
        let mut charge = QuotaCharge::default();
        for (directory, (limit, name_count)) in quotas.iter().filter(|_| amount != Usage::ZERO) {
            let (credit, amount) = (self.get_credit(*directory), amount * *name_count);
            credit.update_limit(*limit);
            let min_refusal_time = *self.quotas.min_refusal_time.lock();
            let share = async {
                match start_commits {
                    Some(start_commits) => {
                        credit
                            .take_share(self, amount, unnamed, min_refusal_time, start_commits)
                            .await
                    }
                    None => credit
                        .request_share(self, amount, unnamed)
                        .await?
                        .or(Err(Errno::QuotaExceeded.into())),
                }
            };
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

    /// Held by a clone that is charged less because it ends a snapshot's charge.
    pub async fn lock_retention_discount(&self) -> Result<tokio::sync::MutexGuard<'_, ()>> {
        self.get_runtime()
            .run_until(self.create_deadline(), self.quotas.retention_discount.lock())
            .await
    }

    pub fn record_moved_names(&self, moves: impl IntoIterator<Item = MovedName>) {
        for MovedName { inode, source, target } in moves {
            source.inspect(|directory| self.forget_moved_name(inode, *directory));
            let (mut names, now) = (self.quotas.new_names.lock(), self.get_runtime().now());
            if self.quotas.move_count.fetch_add(1, SeqCst).is_multiple_of(NAME_SWEEP_INTERVAL) {
                names.retain(|_, expiry_time| now < *expiry_time);
            }
            names.insert((inode, target), now + MAX_USAGE_DELAY);
        }
    }

    pub fn forget_moved_name(&self, inode: InodeId, directory: InodeId) {
        if self.quotas.new_names.lock().remove(&(inode, directory)).is_some() {
            self.quotas.move_count.fetch_add(1, SeqCst);
        }
    }

    pub fn get_move_count(&self) -> u64 {
        self.quotas.move_count.load(SeqCst)
    }

    pub fn list_new_directories(&self, inode: InodeId) -> Vec<InodeId> {
        let (names, now) = (self.quotas.new_names.lock(), self.get_runtime().now());
        let rows = names.range((inode, InodeId(0))..=(inode, InodeId(u64::MAX)));
        rows.filter(|(_, expiry_time)| now < **expiry_time).map(|((_, id), _)| *id).collect()
    }

    /// Call it at a change that can lower some usage.
    pub fn record_usage_release(&self) {
        *self.quotas.min_refusal_time.lock() = self.get_runtime().now() + REMOVAL_DELAY.get_value();
    }
}
