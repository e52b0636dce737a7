//! Walks frozen trees outside the log, and drives the deletion of detached ones.

use std::ops::Bound;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{CacheId, Errno, Error, InodeId, Result, ShardId, UserCredentials};
use stripefold_shard::{
    Command, MAX_FENCE_COUNT, Reader, RemovalCheck, WalkItem, WalkPage, collect_reads,
};

use crate::leader::Leader;

/// The directories that one read checks while it holds the shard's lock.
const BATCH_LENGTH: usize = 32;
const CONCURRENT_BATCH_COUNT: usize = 8;
/// The rest of a walk then becomes another step, before its coordinator repeats the request.
const MAX_WALK_DURATION: Tunable = Tunable::from_secs(10);
const IDLE_INTERVAL: Tunable = Tunable::from_millis(250);
const MAX_LINK_DROP_COUNT: usize = 64;
const MAX_DELETION_CALL_DURATION: Tunable = Tunable::from_secs(1);
const LINK_DROP_POLL_INTERVAL: Tunable = Tunable::from_millis(10);

impl Leader {
    /// Runs `checks` and all below them that their fences cover. Returns the others.
    pub async fn walk_frozen_trees(
        self: &Arc<Self>,
        checks: Vec<RemovalCheck>,
        user: Arc<UserCredentials>,
        cache: CacheId,
    ) -> Result<Vec<(ShardId, RemovalCheck)>> {
        let local_items = checks.into_iter().map(WalkItem::from).collect();
        let mut walk = WalkPage { local_items, ..WalkPage::default() };
        let (mut reads, mut deadline) =
            (FuturesUnordered::new(), self.runtime.now() + MAX_WALK_DURATION.get_value());
        loop {
            while reads.len() < CONCURRENT_BATCH_COUNT && !walk.local_items.is_empty() {
                let count = walk.local_items.len();
                let length = count.div_ceil(CONCURRENT_BATCH_COUNT - reads.len()).min(BATCH_LENGTH);
                let items = walk.local_items.split_off(count - length);
                reads.push(self.check_batch(items, user.clone(), cache));
            }
            if let Some(page) = reads.next().await.transpose()? {
                walk.local_items.extend(page.local_items);
                walk.leased_items.extend(page.leased_items);
                walk.unfenced_checks.extend(page.unfenced_checks);
                walk.has_hard_links |= page.has_hard_links;
            } else if walk.leased_items.is_empty() {
                if walk.has_hard_links {
                    walk.unfenced_checks.push((self.shard, RemovalCheck::HardLinks));
                }
                return Ok(walk.unfenced_checks);
            } else {
                self.end_write_leases(&mut walk.leased_items).await?;
                walk.local_items.append(&mut walk.leased_items);
                deadline = self.runtime.now() + MAX_WALK_DURATION.get_value();
            }
            if self.runtime.now() > deadline {
                let items = walk.local_items.drain(..).filter(|item| !item.is_below_lease);
                walk.unfenced_checks.extend(items.map(|item| (self.shard, item.check)));
            }
            if walk.unfenced_checks.len() > MAX_FENCE_COUNT {
                return Err(Errno::ArgumentTooLong.into());
            }
        }
    }

    async fn check_batch(
        self: &Arc<Self>,
        items: Vec<WalkItem>,
        user: Arc<UserCredentials>,
        cache: CacheId,
    ) -> Result<WalkPage> {
        let check_items = move |reader: Reader<'_>| {
            let mut page = WalkPage::default();
            let results =
                items.iter().map(|item| reader.check_removal(item, (&user, cache), &mut page));
            collect_reads(results).map(|_| page)
        };
        Ok(self.retry_query(Arc::new(check_items), true).await?.value)
    }

    /// Fails with `Busy` if that takes long. The fences prevent new grants. Removes the items below
    /// other leases without a wait, since a logged move can take them out of the tree.
    async fn end_write_leases(self: &Arc<Self>, items: &mut Vec<WalkItem>) -> Result<()> {
        for directory in items.iter().filter_map(|item| item.check.get_directory()) {
            self.start_recall(directory);
        }
        items.retain(|item| !item.is_below_lease);
        let directories =
            Vec::from_iter(items.iter().filter_map(|item| item.check.get_directory()));
        let directories = parking_lot::Mutex::new(directories);
        let check_holders = move |reader: Reader<'_>| {
            let mut directories = directories.lock();
            while directories.pop_if(|id| reader.find_exclusive_holder(*id).is_none()).is_some() {}
            directories.is_empty().then_some(()).ok_or(Error::Conflict)
        };
        self.retry_query(Arc::new(check_holders), false).await.map(drop)
    }

    /// Returns true if the lazy `directory` can now be deleted without its image.
    async fn drop_lazy_links(self: &Arc<Self>, directory: InodeId) -> Result<bool> {
        let attachment =
            self.read_store(move |reader| reader.find_removed_attachment(directory)).await?;
        let Some(attachment) = attachment else {
            return Ok(false);
        };
        while !self.read_store(move |reader| reader.has_dropped_lazy_links(attachment)).await? {
            self.propose(Command::DropLazyLinks(attachment)).await?;
        }
        Ok(true)
    }

    /// Deletes some names, from the detached directory before `end` on. Returns a directory whose image
    /// is unreadable, with the cause.
    async fn delete_names(
        self: &Arc<Self>,
        end: Bound<InodeId>,
    ) -> Result<Option<(InodeId, Error)>> {
        match self.propose(Command::DeleteDetachedNames { end }).await {
            Err(Error::LazyDirectory(directory)) => {
                let Err(error) = self.materialize_directory(directory).await else {
                    return Ok(None);
                };
                Ok(match self.drop_lazy_links(directory).await {
                    Ok(true) => None,
                    result => Some((directory, result.err().unwrap_or(error))),
                })
            }
            result => result.map(|_| None),
        }
    }

    /// See [`stripefold_protocol::metadata::DeleteRemovedTree`].
    pub async fn delete_removed_tree(self: Arc<Self>, root: InodeId) -> Result<bool> {
        self.confirm_leadership().await?;
        let deletion = async {
            while let Some(directory) =
                self.read(|reader| reader.state.find_detached_directory(root))
            {
                // Twice the limit, so that the background deletion of another tree leaves room.
                if self.read(|reader| reader.state.count_link_drops()) >= 2 * MAX_LINK_DROP_COUNT {
                    self.runtime.sleep(LINK_DROP_POLL_INTERVAL.get_value()).await;
                } else if let Some((_, error)) =
                    self.delete_names(Bound::Included(directory)).await?
                {
                    let can_retry = error.is_transient() || error == Error::Conflict;
                    return if can_retry { Ok(false) } else { Err(error) };
                }
            }
            let last_number = self.read(|reader| reader.state.list_link_drops().last());
            let find_first_number = || self.read(|reader| reader.state.list_link_drops().next());
            while find_first_number().is_some_and(|number| Some(number) <= last_number) {
                self.runtime.sleep(LINK_DROP_POLL_INTERVAL.get_value()).await;
            }
            // The state that was read can include entries that are not committed yet.
            self.query(|_| Ok(true)).await.map(|reply| reply.value)
        };
        let timeout = MAX_DELETION_CALL_DURATION.get_value();
        self.runtime.run_with_timeout(timeout, deletion).await.unwrap_or(Ok(false))
    }

    pub async fn delete_detached_trees(self: Arc<Self>) {
        let has_work = |end| {
            self.read(|reader| {
                reader.state.list_detached_directories(end).next().is_some()
                    && reader.state.count_link_drops() < MAX_LINK_DROP_COUNT
            })
        };
        let mut worker = self.create_worker("delete the removed trees of shard");
        loop {
            let mut end = Bound::Unbounded;
            while has_work(end) {
                match worker.record_result(self.delete_names(end).await) {
                    // An unreadable image must not delay the other trees.
                    Some(Some((directory, _))) => end = Bound::Excluded(directory),
                    Some(None) => {}
                    None => break,
                }
            }
            self.runtime.sleep(IDLE_INTERVAL.get_value()).await;
        }
    }
}
