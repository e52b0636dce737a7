//! The waiters for file locks, and the recalls of the grants that block them.

mod barriers;
mod queues;
mod recalls;
mod waiters;

use parking_lot::Mutex;
use stripefold_protocol::clients::BlockerKind;
use stripefold_protocol::{InodeId, SessionId};

use self::queues::LockQueues;

#[derive(Default)]
pub struct Locks {
    queues: Mutex<LockQueues>,
}

impl Locks {
    pub fn list_waiters(&self, inode: InodeId) -> Vec<(SessionId, BlockerKind)> {
        self.queues.lock().list_waiters(inode)
    }

    pub fn remove_idle_polls(&self) {
        self.queues.lock().recalls.remove_idle_polls();
    }
}
