//! The files whose acknowledged changes were lost, until an `fsync` reports that. A failed `close` is no report,
//! since the kernel discards its error at the exit of a process. See journal/unreported-losses.md.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use stripefold_protocol::{Errno, Error, InodeId, Result};

use super::Files;
use crate::client::wait_for_shard_deletion;

/// A call that declares a file or a tree complete. It fails once for each loss in it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CompletingCall {
    Sync,
    Release,
    Rename,
}

#[derive(Default)]
struct Loss {
    /// The directories above the file when it was last located.
    ancestors: Option<Vec<InodeId>>,
    /// Counts this client's moves and links, each of which can outdate `ancestors`.
    move_count: u64,
    /// The targets of those that have included the file. The shards show a new name only after a delay.
    new_directories: BTreeSet<InodeId>,
    /// The calls that have failed for it, each with its file or directory.
    reports: Vec<(CompletingCall, InodeId)>,
}

impl Loss {
    fn report_once(&mut self, call: CompletingCall, id: InodeId) -> Result<()> {
        if self.reports.contains(&(call, id)) {
            return Ok(());
        }
        self.reports.push((call, id));
        Err(Errno::Io.into())
    }
}

/// Never evicts an entry.
#[derive(Default)]
pub(super) struct UnreportedLosses(Mutex<BTreeMap<InodeId, Loss>>);

impl UnreportedLosses {
    pub fn record_loss(&self, id: InodeId) {
        self.0.lock().insert(id, Loss::default());
    }

    /// Returns true if `id` had one.
    pub fn remove_loss(&self, id: InodeId) -> bool {
        self.0.lock().remove(&id).is_some()
    }
}

impl Files {
    pub fn has_unreported_losses(&self) -> bool {
        !self.0.unreported_losses.0.lock().is_empty()
    }

    pub fn list_unreported_losses(&self) -> Vec<InodeId> {
        self.0.unreported_losses.0.lock().keys().copied().collect()
    }

    pub fn restore_unreported_losses(&self, ids: impl IntoIterator<Item = InodeId>) {
        ids.into_iter().for_each(|id| self.0.unreported_losses.record_loss(id));
    }

    /// This client has moved `moved` from `source` into `target`, or has linked it there. The call can have failed.
    pub fn record_move(&self, moved: Option<InodeId>, source: Option<InodeId>, target: InodeId) {
        for (id, loss) in self.0.unreported_losses.0.lock().iter_mut() {
            let ancestors = loss.ancestors.take().unwrap_or_default();
            if moved.is_some_and(|moved| moved == *id || ancestors.contains(&moved)) {
                source.inspect(|source| _ = loss.new_directories.remove(source));
                loss.new_directories.insert(target);
            }
            loss.move_count += 1;
        }
    }

    /// The file `id` has been emptied.
    pub fn remove_loss(&self, id: InodeId) {
        self.0.unreported_losses.remove_loss(id);
    }

    /// For an `fsync` of the file `id`, which ends its loss for all calls.
    pub fn report_file_loss(&self, id: InodeId) -> Result<()> {
        if self.0.unreported_losses.remove_loss(id) { Err(Errno::Io.into()) } else { Ok(()) }
    }

    /// Fails if no rename of the file `id` has reported its loss yet.
    pub fn report_renamed_loss(&self, id: InodeId) -> Result<()> {
        let mut losses = self.0.unreported_losses.0.lock();
        losses.get_mut(&id).map_or(Ok(()), |loss| loss.report_once(CompletingCall::Rename, id))
    }

    /// Fails if `call` has not yet reported a loss below the directory `root`.
    pub async fn report_losses(&self, call: CompletingCall, root: InodeId) -> Result<()> {
        let losses = &self.0.unreported_losses.0;
        let can_be_inside =
            |ancestors: Option<&Vec<InodeId>>| ancestors.is_none_or(|ids| ids.contains(&root));
        let is_pending = |loss: &Loss| {
            !loss.reports.contains(&(call, root)) && can_be_inside(loss.ancestors.as_ref())
        };
        let mut pending = Vec::from_iter(
            (losses.lock().iter().filter(|(_, loss)| is_pending(loss)))
                .map(|(id, loss)| (*id, loss.move_count, loss.new_directories.clone())),
        );
        // The outage that has caused a loss must not stop the calls in other shards.
        let metadata = &self.0.metadata;
        pending.retain(|(id, _, directories)| {
            !directories.is_empty()
                || can_be_inside(metadata.find_cached_file_ancestors(*id).as_ref())
        });
        let locations =
            pending.iter().map(|(id, _, directories)| self.locate_loss(*id, directories, root));
        let locations = join_all(locations).await;
        let locations = locations.into_iter().collect::<Result<Vec<_>>>()?;
        let (mut losses, mut result) = (losses.lock(), Ok(()));
        for ((id, move_count, _), ancestors) in pending.into_iter().zip(locations) {
            let Some((ancestors, loss)) = ancestors.zip(losses.get_mut(&id)) else { continue };
            if ancestors.contains(&root) {
                result = loss.report_once(call, root).and(result);
            }
            loss.ancestors = Some(ancestors).filter(|_| loss.move_count == move_count);
        }
        result
    }

    /// Like [`Self::locate_linked_file`]. A file in a removed tree below `root` keeps its parents and its
    /// link until the deletion reaches it, so this waits for that. If the wait fails, the loss is reported.
    async fn locate_loss(
        &self,
        id: InodeId,
        new_directories: &BTreeSet<InodeId>,
        root: InodeId,
    ) -> Result<Option<Vec<InodeId>>> {
        let (metadata, mut location) = (&self.0.metadata, self.locate_linked_file(id).await?);
        if let Some(ancestors) = &mut location {
            for directory in new_directories {
                metadata.visit_ancestors(*directory, |inode| ancestors.push(inode.id)).await?;
            }
        }
        let ancestors = location.as_deref().unwrap_or_default();
        let Some(depth @ 1..) = ancestors.iter().position(|ancestor| *ancestor == root) else {
            return Ok(location);
        };
        let mut shards = BTreeSet::from([id.get_shard()]);
        for tree in &ancestors[..depth] {
            shards.insert(tree.get_shard());
            let wait =
                |shard: &_| wait_for_shard_deletion(metadata.get_cluster(), *shard, Some(*tree));
            if try_join_all(shards.iter().map(wait)).await.is_err() {
                return Ok(location);
            }
        }
        // The revocation of the cached inode can still be under way.
        let is_unlinked = match Box::pin(metadata.fetch_inode(id)).await {
            Ok(inode) => inode.link_count == 0,
            Err(error) => error == Errno::Stale.into(),
        };
        Ok(location.filter(|_| !is_unlinked))
    }

    /// The directories above the file `id`, unless it has no name.
    async fn locate_linked_file(&self, id: InodeId) -> Result<Option<Vec<InodeId>>> {
        let metadata = &self.0.metadata;
        let is_linked = match metadata.get_inode(id).await {
            Err(Error::Posix(Errno::Stale | Errno::AccessDenied)) => false,
            result => result?.link_count > 0,
        };
        if is_linked {
            return metadata.list_file_ancestors(id).await.map(Some);
        }
        // An open file can still get an `fsync` or a name.
        if self.find_file(id).is_none() {
            self.0.unreported_losses.remove_loss(id);
        }
        Ok(None)
    }
}
