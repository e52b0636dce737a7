//! Charges a change to the quotas above it before its call is acknowledged.
//!
//! A quota is an attribute of its directory, so the leases of a path show its quotas without a
//! request. See docs/design/trees.md.

mod credit;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::timing::{MAX_USAGE_DELAY, Tunable};
use stripefold_protocol::usage::{GetNameCounts, ListOuterQuotas, OuterLink, Usage};
use stripefold_protocol::{Errno, Feature, FileKind, Inode, InodeId, Result};

use self::credit::{Credit, CreditShare};
use crate::metadata::Metadata;

/// An own removal can be uncommitted, so a call that exceeds a quota then waits this long.
const REMOVAL_DELAY: Tunable = Tunable::from_secs(2);

/// The number of moves between two removals of the expired [`Quotas::new_names`].
const NAME_SWEEP_INTERVAL: u64 = 256;

/// The quota's directory, and the link through which a restricted client reaches it.
type CreditKey = (InodeId, Option<OuterLink>);

pub(crate) struct Quotas {
    metadata: Arc<Metadata>,
    credits: Mutex<BTreeMap<CreditKey, Arc<Credit>>>,
    min_refusal_time: Mutex<Instant>,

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

/// For each directory with a quota: its limit, the number of names through which a change counts, and
/// one of them if a restricted client can reach none.
pub(crate) type QuotaList = BTreeMap<InodeId, (Usage, u64, Option<OuterLink>)>;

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

impl Quotas {
    pub fn new(metadata: Arc<Metadata>) -> Arc<Self> {
        Arc::new(Self {
            metadata,
            credits: Mutex::default(),
            min_refusal_time: Mutex::default(),
            new_names: Mutex::default(),
            move_count: AtomicU64::new(0),
            retention_discount: Default::default(),
        })
    }

    /// The quotas of `directory` and of its ancestors.
    pub async fn list_directory_quotas(&self, directory: InodeId) -> Result<QuotaList> {
        Ok(self.read_path_quotas(directory).await?.0)
    }

    /// Also returns whether the path has led to the root.
    async fn read_path_quotas(&self, directory: InodeId) -> Result<(QuotaList, bool)> {
        let (mut quotas, mut is_complete) = (QuotaList::new(), false);
        let add_quota = |inode: &Inode| {
            quotas.extend(inode.quota.as_ref().map(|limit| (inode.id, (**limit, 1, None))));
            is_complete = inode.id == InodeId::ROOT;
        };
        self.metadata.visit_ancestors(directory, add_quota).await.map(|()| (quotas, is_complete))
    }

    /// The quotas above the name of the file `inode` in `directory`, also outside the certificate's scope.
    async fn list_link_quotas(&self, inode: InodeId, directory: InodeId) -> Result<QuotaList> {
        let (mut quotas, is_complete) = self.read_path_quotas(directory).await?;
        let cluster = self.metadata.get_cluster();
        if !is_complete
            && cluster.get_rpc().get_scope().needs_capabilities()
            && cluster.get_map().supports(Feature::OuterQuotas)
        {
            let request = ListOuterQuotas(OuterLink { inode, directory });
            let reply = Box::pin(self.metadata.sessions.query_shard(inode.get_shard(), &request));
            for (id, limit) in reply.await?.value {
                quotas.entry(id).or_insert((limit, 1, Some(request.0)));
            }
        }
        Ok(quotas)
    }

    /// True if the file `inode` can have a name outside `inode.parent`.
    pub fn needs_name_counts(&self, inode: &Inode) -> bool {
        // A hard link from an image has never been relinked.
        inode.is_relinked || inode.link_count > 1 || !self.list_new_directories(inode.id).is_empty()
    }

    /// The quotas of the first of `directories` that is not in a removed tree.
    pub async fn find_remaining_quotas(
        &self,
        directories: &[InodeId],
    ) -> Result<Option<QuotaList>> {
        let root = self.metadata.get_cluster().get_rpc().get_scope().root;
        for directory in directories {
            let mut has_path = false;
            self.metadata.visit_ancestors(*directory, |inode| has_path |= inode.id == root).await?;
            if has_path {
                return self.list_directory_quotas(*directory).await.map(Some);
            }
        }
        Ok(None)
    }

    /// The quotas above all names of `inode`, or `None` if no directory of it is known.
    pub async fn list_inode_quotas(&self, inode: &Inode) -> Result<Option<QuotaList>> {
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
        &self,
        inode: &Inode,
        excluded_directory: Option<InodeId>,
    ) -> Result<Option<QuotaList>> {
        self.metadata.log.drain_inode_log(inode.id.get_shard(), &[inode.id]).await?;
        let new_directories = self.list_new_directories(inode.id);
        let (request, mut quotas) = (GetNameCounts { inode: inode.id }, QuotaList::new());
        let reply =
            Box::pin(self.metadata.sessions.query_shard(inode.id.get_shard(), &request)).await?;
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
            for (id, (limit, _, link)) in self.list_link_quotas(inode.id, directory).await? {
                let (_, count, outer_link) = quotas.entry(id).or_insert((limit, 0, link));
                *outer_link = outer_link.and(link);
                *count = max_count.min(*count + name_count as u64);
            }
        }
        Ok(Some(quotas))
    }

    /// Fails with `QuotaExceeded`. Calls `start_commits` before it waits for other charges to end
    /// or for the usage to fall. Without `start_commits` it does not wait, so a refusal proves nothing.
    pub async fn charge_quotas(
        &self,
        quotas: &QuotaList,
        amount: Usage,
        unnamed: UnnamedData<'_>,
        start_commits: Option<&(dyn Fn() + Sync)>,
    ) -> Result<QuotaCharge> {
        let mut charge = QuotaCharge::default();
        for (directory, (limit, name_count, link)) in
            quotas.iter().filter(|_| amount != Usage::ZERO)
        {
            let (credit, amount) = (self.get_credit(*directory, *link), amount * *name_count);
            credit.update_limit(*limit);
            let min_refusal_time = *self.min_refusal_time.lock();
            let share = async {
                match start_commits {
                    Some(start_commits) => {
                        credit
                            .take_share(
                                &self.metadata,
                                amount,
                                unnamed,
                                min_refusal_time,
                                start_commits,
                            )
                            .await
                    }
                    None => credit
                        .request_share(&self.metadata, amount, unnamed)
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

    fn get_credit(&self, directory: InodeId, outer_link: Option<OuterLink>) -> Arc<Credit> {
        let mut credits = self.credits.lock();
        if !credits.contains_key(&(directory, outer_link)) {
            credits.retain(|_, credit| !credit.is_unused());
        }
        credits
            .entry((directory, outer_link))
            .or_insert_with(|| Credit::new(self.metadata.get_runtime(), directory, outer_link))
            .clone()
    }

    /// Held by a clone that is charged less because it ends a snapshot's charge.
    pub async fn lock_retention_discount(&self) -> Result<tokio::sync::MutexGuard<'_, ()>> {
        self.metadata
            .get_runtime()
            .run_until(self.metadata.context.create_deadline(), self.retention_discount.lock())
            .await
    }

    pub fn record_moved_names(&self, moves: impl IntoIterator<Item = MovedName>) {
        for MovedName { inode, source, target } in moves {
            source.inspect(|directory| self.forget_moved_name(inode, *directory));
            let (mut names, now) = (self.new_names.lock(), self.metadata.get_runtime().now());
            if self.move_count.fetch_add(1, SeqCst).is_multiple_of(NAME_SWEEP_INTERVAL) {
                names.retain(|_, expiry_time| now < *expiry_time);
            }
            names.insert((inode, target), now + MAX_USAGE_DELAY);
        }
    }

    pub fn forget_moved_name(&self, inode: InodeId, directory: InodeId) {
        if self.new_names.lock().remove(&(inode, directory)).is_some() {
            self.move_count.fetch_add(1, SeqCst);
        }
    }

    pub fn get_move_count(&self) -> u64 {
        self.move_count.load(SeqCst)
    }

    pub fn list_new_directories(&self, inode: InodeId) -> Vec<InodeId> {
        let (names, now) = (self.new_names.lock(), self.metadata.get_runtime().now());
        let rows = names.range((inode, InodeId(0))..=(inode, InodeId(u64::MAX)));
        rows.filter(|(_, expiry_time)| now < **expiry_time).map(|((_, id), _)| *id).collect()
    }

    /// Call it at a change that can lower some usage.
    pub fn record_usage_release(&self) {
        *self.min_refusal_time.lock() =
            self.metadata.get_runtime().now() + REMOVAL_DELAY.get_value();
    }
}
