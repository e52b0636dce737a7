//! Names the records that a request needs and that are still only in an image.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use stripefold_protocol::{Error, InodeId, Name, Result};

const MAX_ABSENT_ITEM_COUNT: usize = 16_384;

/// What the leader has to materialize before a request can be answered.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LazyItem {
    Directory(InodeId),
    /// For a file that is stored already, its other names.
    Inode(InodeId),
    Name(InodeId, Name),
}

impl LazyItem {
    /// Fails with `error` if that has another cause.
    pub fn from_error(error: Error) -> Result<Self> {
        match error {
            Error::LazyDirectory(directory) => Ok(Self::Directory(directory)),
            Error::LazyInode(inode) => Ok(Self::Inode(inode)),
            Error::LazyName(location) => Ok(Self::Name(location.0, location.1)),
            error => Err(error),
        }
    }
}

/// The items for which the leader has found nothing to materialize. That stays true, because runs
/// only shrink. Not replicated, and shared with the executor's copy of the state.
#[derive(Clone, Default)]
pub struct AbsentItems(Arc<Mutex<FxHashSet<LazyItem>>>);

impl AbsentItems {
    pub fn insert_item(&self, item: LazyItem) {
        let mut items = self.0.lock();
        if items.len() >= MAX_ABSENT_ITEM_COUNT {
            items.clear();
        }
        items.insert(item);
    }

    pub(crate) fn contains_item(&self, item: &LazyItem) -> bool {
        self.0.lock().contains(item)
    }

    pub(crate) fn clear_items(&self) {
        self.0.lock().clear();
    }
}
