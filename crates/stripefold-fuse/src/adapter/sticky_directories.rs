//! The kernel applies the sticky rule to the entry that it has looked up, but another mount can replace
//! that before the change commits. So the mount applies the rule again.
//!
//! A request does not say whether its caller has `CAP_FOWNER` for an inode. If `/proc` cannot either,
//! `ESTALE` makes the kernel repeat its lookups and its check, while the mount records the replies.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_client::{LookupReply, Remover};
use stripefold_protocol::{Capability, Errno, Inode, InodeId, Name, Result};

use crate::adapter::{Adapter, CallerIds};

/// The kernel sends no second request if its own check fails, which leaves a record behind.
const MAX_WATCHED_NAME_COUNT: usize = 1024;

/// The replies to the LOOKUPs of a name since its watch began.
#[derive(Clone, Copy, PartialEq)]
enum Replies {
    None,
    Only(InodeId),
    Mixed,
}

#[derive(Default)]
pub struct WatchedNames(Mutex<FxHashMap<(InodeId, Name), Replies>>);

impl WatchedNames {
    pub fn record_reply(&self, directory: InodeId, name: &Name, reply: &LookupReply) {
        let mut names = self.0.lock();
        if !names.is_empty()
            && let Some(replies) = names.get_mut(&(directory, name.clone()))
        {
            let reply = match reply {
                LookupReply::Found(entry) => Replies::Only(entry.attributes.inode.id),
                LookupReply::Absent(_) => Replies::Mixed,
            };
            *replies =
                if [Replies::None, reply].contains(replies) { reply } else { Replies::Mixed };
        }
    }

    fn has_kernel_checked(&self, (directory, name): (InodeId, &Name), inode: InodeId) -> bool {
        self.0.lock().get(&(directory, name.clone())) == Some(&Replies::Only(inode))
    }

    fn set_watched(&self, locations: &[(InodeId, &Name)], is_watched: bool) {
        let mut names = self.0.lock();
        if names.len() >= MAX_WATCHED_NAME_COUNT {
            names.clear();
        }
        for &(directory, name) in locations {
            if is_watched {
                names.insert((directory, name.clone()), Replies::None);
            } else if !names.is_empty() {
                names.remove(&(directory, name.clone()));
            }
        }
    }
}

impl Adapter {
    /// Runs `change`, which removes or replaces the names at `locations`.
    pub async fn apply_sticky_rule<T>(
        &self,
        (thread_id, ids): CallerIds,
        locations: &[(InodeId, &Name)],
        expected_directory: Option<InodeId>,
        change: impl AsyncFnOnce(&Remover<'_>) -> Result<T>,
    ) -> Result<T> {
        let is_undecided = AtomicBool::new(false);
        let has_privilege = |location: (InodeId, &Name), inode: &Inode| {
            let known = ids.and_then(|ids| {
                self.processes.find_inode_capability(thread_id, ids, Capability::Fowner, inode)
            });
            known.unwrap_or_else(|| {
                let has_checked = self.watched_names.has_kernel_checked(location, inode.id);
                is_undecided.store(!has_checked, Ordering::Relaxed);
                has_checked
            })
        };
        let (uid, has_privilege) = (ids.map(|(uid, _)| uid), &has_privilege);
        let result = change(&Remover { uid, has_privilege, expected_directory }).await;
        let is_undecided = is_undecided.load(Ordering::Relaxed);
        self.watched_names.set_watched(locations, is_undecided);
        if is_undecided { Err(Errno::Stale.into()) } else { result }
    }
}
