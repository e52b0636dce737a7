//! Waits for changes of committed state. See docs/design/watches.md.

mod path_waits;
mod subscriptions;
mod tree_watches;

use std::sync::Arc;

pub use self::path_waits::PathWaitResult;
use self::subscriptions::Subscriptions;
pub use self::tree_watches::{EntryState, TreeWatcher, WatchBatch};
use crate::metadata::Metadata;

/// A client's waits for paths and watches of trees.
#[derive(Clone)]
pub struct Watches {
    metadata: Arc<Metadata>,
    subscriptions: Arc<Subscriptions>,
}

impl Watches {
    pub(crate) fn new(metadata: Arc<Metadata>) -> Self {
        Self { subscriptions: Subscriptions::new(metadata.context.clone()), metadata }
    }
}
