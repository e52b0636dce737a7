//! Passes a group's checkpoints to the snapshot transfers that follow them.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::group_store::FrozenChanges;

/// A feed ends when its unread changes need more memory.
const MAX_FEED_SIZE: usize = 256 << 20;

#[derive(Default)]
struct Backlog {
    checkpoints: Vec<FrozenChanges>,
    size: usize,
}

pub(crate) struct ChangeFeed(Arc<Mutex<Option<Backlog>>>);

impl ChangeFeed {
    /// Returns the changes since the last call, oldest first, or `None` once some were dropped.
    pub fn take_changes(&self) -> Option<Vec<FrozenChanges>> {
        self.0.lock().as_mut().map(|backlog| std::mem::take(backlog).checkpoints)
    }
}

#[derive(Default)]
pub(crate) struct ChangeFeeds(Vec<Weak<Mutex<Option<Backlog>>>>);

impl ChangeFeeds {
    pub fn create_feed(&mut self) -> ChangeFeed {
        let backlog = Arc::new(Mutex::new(Some(Backlog::default())));
        self.0.push(Arc::downgrade(&backlog));
        ChangeFeed(backlog)
    }

    /// `size` is the memory of `changes`.
    pub fn publish_changes(&mut self, changes: &FrozenChanges, size: usize) {
        self.0.retain(|feed| feed.strong_count() > 0);
        for feed in self.0.iter().filter_map(Weak::upgrade) {
            feed.lock().take_if(|backlog| {
                backlog.checkpoints.push(changes.clone());
                backlog.size += size;
                backlog.size > MAX_FEED_SIZE
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GroupStore;

    #[test]
    fn feed_ends_for_good_when_its_reader_falls_behind() {
        let (mut feeds, changes) = (ChangeFeeds::default(), GroupStore::new_in_memory().freeze());
        let [current_feed, stalled_feed] = [(); 2].map(|()| feeds.create_feed());
        for _ in 0..3 {
            feeds.publish_changes(&changes, MAX_FEED_SIZE);
            assert_eq!(current_feed.take_changes().map(|changes| changes.len()), Some(1));
        }
        assert!(stalled_feed.take_changes().is_none());
        feeds.publish_changes(&changes, 1);
        assert!(stalled_feed.take_changes().is_none());
    }
}
