//! The unacknowledged recalls of lock grants. They are not replicated: after a failover the waiting
//! requests are repeated, and recall again.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use stripefold_protocol::metadata::{FileLock, LONG_POLL_DURATION, LockRecall, LockRecallId};
use stripefold_protocol::{InodeId, Result, SessionId};
use tokio::sync::Notify;

use crate::leader::Leader;

#[derive(Default)]
pub struct LockRecalls {
    last_number: u64,
    pending: BTreeMap<(SessionId, LockRecallId), LockRecall>,
    polls: BTreeMap<SessionId, Arc<Notify>>,
}

impl LockRecalls {
    pub fn add_recall(
        &mut self,
        term: u64,
        (session, inode, index): (SessionId, InodeId, u64),
        demand: Option<FileLock>,
    ) -> LockRecallId {
        self.last_number += 1;
        let id = LockRecallId { term, number: self.last_number };
        self.pending.insert((session, id), LockRecall { id, inode, index, demand });
        self.polls.get(&session).into_iter().for_each(|poll| poll.notify_waiters());
        id
    }

    pub fn is_pending(&self, session: SessionId, id: LockRecallId) -> bool {
        self.pending.contains_key(&(session, id))
    }

    pub fn remove_recall(&mut self, session: SessionId, id: LockRecallId) -> Option<LockRecall> {
        self.pending.remove(&(session, id))
    }

    fn list_recalls(&self, session: SessionId, cursor: LockRecallId) -> Vec<LockRecall> {
        let rows = self.pending.range((Excluded((session, cursor)), Unbounded));
        rows.map_while(|(key, recall)| (key.0 == session).then_some(*recall)).collect()
    }

    pub fn remove_idle_polls(&mut self) {
        self.polls.retain(|_, poll| Arc::strong_count(poll) > 1);
    }
}

impl Leader {
    pub async fn poll_lock_recalls(
        &self,
        session: SessionId,
        cursor: LockRecallId,
    ) -> Result<Vec<LockRecall>> {
        self.confirm_leadership().await?;
        let deadline = self.runtime.now() + LONG_POLL_DURATION;
        loop {
            let added = {
                let recalls = &mut self.locks.queues.lock().recalls;
                let pending = recalls.list_recalls(session, cursor);
                if !pending.is_empty() || self.runtime.now() >= deadline {
                    return Ok(pending);
                }
                recalls.polls.entry(session).or_default().clone().notified_owned()
            };
            drop(self.run_while_leading(self.runtime.run_until(deadline, added)).await?);
        }
    }

    pub fn acknowledge_lock_recall(&self, session: SessionId, id: LockRecallId) {
        let mut queues = self.locks.queues.lock();
        if let Some(recall) = queues.recalls.remove_recall(session, id) {
            queues.notify_queue(recall.inode);
        }
    }
}
