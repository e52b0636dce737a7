//! The files whose acknowledged changes were lost, until an `fsync` reports that. A failed `close` is no report,
//! since the kernel discards its error at the exit of a process. See journal/unreported-losses.md.

use std::collections::BTreeMap;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_protocol::{Errno, Error, InodeId, Result};

use super::Files;

/// A call that declares a file or a tree complete. It fails once for each loss in it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CompletingCall {
    Sync,
    Release,
    Rename,
}

#[derive(Default)]
struct Loss {
    /// The directories above the file when it was first located.
    ancestors: Option<Vec<InodeId>>,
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
        let mut ids = Vec::from_iter(
            losses.lock().iter().filter(|(_, loss)| is_pending(loss)).map(|(id, _)| *id),
        );
        // The outage that has caused a loss must not stop the calls in other shards.
        ids.retain(|id| can_be_inside(self.0.metadata.find_cached_file_ancestors(*id).as_ref()));
        let locations = join_all(ids.iter().map(|id| self.locate_linked_file(*id))).await;
        let locations = locations.into_iter().collect::<Result<Vec<_>>>()?;
        let (mut losses, mut result) = (losses.lock(), Ok(()));
        for (id, ancestors) in ids.into_iter().zip(locations) {
            let Some((ancestors, loss)) = ancestors.zip(losses.get_mut(&id)) else { continue };
            if ancestors.contains(&root) {
                result = loss.report_once(call, root).and(result);
            }
            loss.ancestors = Some(ancestors);
        }
        result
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
