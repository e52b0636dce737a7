//! Changes that were lost after their calls had returned.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use stripefold_protocol::{Error, InodeId, Result};

/// Beyond this count a loss replaces the records of earlier ones.
const MAX_RECORD_COUNT: usize = 65_536;

/// A loss is reported once to the mount, and once for each directory and inode that it affects.
#[derive(Default)]
pub(crate) struct Losses {
    has_records: AtomicBool,
    records: Mutex<Records>,
    /// The files and directories of lost creates. Otherwise only those files report the loss.
    create_ids: Mutex<FxHashSet<InodeId>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Records {
    is_unreported: bool,
    ids: FxHashSet<InodeId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedLosses {
    records: Records,
    create_ids: FxHashSet<InodeId>,
}

impl Losses {
    pub(super) fn record_loss(&self, ids: FxHashSet<InodeId>) {
        let mut records = self.records.lock();
        if records.ids.len() >= MAX_RECORD_COUNT {
            records.ids.clear();
        }
        records.is_unreported = true;
        records.ids.extend(ids);
        self.has_records.store(true, Ordering::SeqCst);
    }

    pub(super) fn record_lost_creates(&self, ids: impl IntoIterator<Item = InodeId>) {
        let mut create_ids = self.create_ids.lock();
        if create_ids.len() >= MAX_RECORD_COUNT {
            create_ids.clear();
        }
        create_ids.extend(ids);
    }

    /// Fails once after the loss of a create that concerns `id`.
    pub fn report_lost_create(&self, id: InodeId) -> Result<()> {
        if self.create_ids.lock().remove(&id) { Err(create_loss_error()) } else { Ok(()) }
    }

    pub fn save_state(&self) -> SavedLosses {
        SavedLosses {
            records: self.records.lock().clone(),
            create_ids: self.create_ids.lock().clone(),
        }
    }

    pub fn restore_state(&self, SavedLosses { records, create_ids }: SavedLosses) {
        self.has_records.store(records.is_unreported || !records.ids.is_empty(), Ordering::SeqCst);
        (*self.records.lock(), *self.create_ids.lock()) = (records, create_ids);
    }

    /// True if [`Self::report_loss`] would fail for `id`.
    pub fn has_loss(&self, id: InodeId) -> bool {
        self.has_records.load(Ordering::SeqCst) && {
            let records = self.records.lock();
            records.is_unreported || records.ids.contains(&id)
        }
    }

    /// Fails if a loss has not been reported at all, or not for one of `ids`.
    pub fn report_loss(&self, ids: &[InodeId]) -> Result<()> {
        if !self.has_records.load(Ordering::SeqCst) {
            return Ok(());
        }
        let mut records = self.records.lock();
        let removed_count = ids.iter().filter(|id| records.ids.remove(id)).count();
        self.has_records.store(!records.ids.is_empty(), Ordering::SeqCst);
        if std::mem::take(&mut records.is_unreported) || removed_count > 0 {
            return Err(create_loss_error());
        }
        Ok(())
    }
}

/// The error of a call that reports the loss of changes whose calls had returned.
pub fn create_loss_error() -> Error {
    Error::Unavailable("earlier changes of this mount were lost with their write lease".into())
}
