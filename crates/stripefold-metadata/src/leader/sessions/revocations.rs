//! Delivers revocations, and delays replies until no cache can answer from a revoked lease.

use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{LeaseKey, Revocation, Versioned};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{CacheId, Error, InodeId, Result, SessionId};
use stripefold_shard::Exposure;
use tokio::sync::futures::OwnedNotified;

use crate::leader::Leader;

/// How long a read waits for revocations. The wait for a dead holder can exceed its deadline, so that
/// is a request of its own.
const EXPOSURE_TIMEOUT: Tunable = Tunable::from_millis(20);

impl Leader {
    /// Returns the unacknowledged revocations, and a future that completes when they can have changed.
    pub fn watch_revocations(&self, id: SessionId) -> Result<(Vec<Revocation>, OwnedNotified)> {
        if !self.is_current() {
            return Err(self.create_not_leader_error());
        }
        self.update_timer(id, |timer, state| {
            state.get_session(id)?;
            Ok((timer.list_unacknowledged(state, id), timer.changed.clone().notified_owned()))
        })
    }

    /// A client advances `cursor` once its caches have dropped the leases. Its acknowledgement can
    /// also wait for the kernel's pages, and so for a reply.
    pub fn record_poll_cursor(&self, id: SessionId, cursor: u64) -> Result<()> {
        self.update_timer(id, |timer, _| {
            if cursor > timer.revoked_index {
                timer.revoked_index = cursor;
                timer.changed.notify_waiters();
            }
            Ok(())
        })
    }

    /// Takes effect at once. The next maintenance round logs it.
    pub fn acknowledge_revocations(&self, id: SessionId, revocations: &[Revocation]) -> Result<()> {
        self.update_timer(id, |timer, state| {
            for &revocation in revocations {
                if state.leases.is_pending(id, revocation) {
                    timer.deadlines.insert(revocation, None);
                }
            }
            timer.changed.notify_waiters();
            Ok(())
        })
    }

    pub fn is_acknowledged(&self, id: SessionId, revocation: Revocation) -> bool {
        self.sessions.timers.lock().is_acknowledged(id, revocation)
    }

    /// Returns once no cache other than `cache` can answer from a revoked lease of `keys`.
    pub async fn wait_for_revocations(&self, keys: &[LeaseKey], cache: CacheId) -> Result<()> {
        let last_index = self.read(|reader| {
            keys.iter().any(|key| reader.state.leases.has_revocations(*key)).then_some(reader.index)
        });
        let Some(last_index) = last_index.map(Arc::new) else { return Ok(()) };
        self.sessions.delayed_replies.lock().push(Arc::downgrade(&last_index));
        for key in keys {
            self.wait_for_key(*key, *last_index, Some(cache)).await?;
        }
        Ok(())
    }

    /// Returns once session `id` cannot answer from a read lease that has been revoked so far. Otherwise
    /// its client could combine a reply with older cached names, and see half of a rename.
    pub async fn wait_for_session_revocations(&self, id: SessionId) -> Result<()> {
        let last_index = self.read(|reader| {
            reader.state.leases.list_session_revocations(id).next().map(|_| reader.index)
        });
        let Some(last_index) = last_index.map(Arc::new) else { return Ok(()) };
        while let Some((deadline, changed)) = self.find_unapplied_revocation(id, *last_index) {
            self.sessions.delayed_replies.lock().push(Arc::downgrade(&last_index));
            let wait = self.run_while_leading(self.runtime.run_until(deadline, changed));
            drop(Box::pin(wait).await?);
        }
        Ok(())
    }

    fn find_unapplied_revocation(
        &self,
        id: SessionId,
        last_index: u64,
    ) -> Option<(Instant, OwnedNotified)> {
        let result = self.update_timer(id, |timer, state| {
            let now = self.runtime.now();
            // A write lease stays in force until its acknowledgement, so nothing has outdated it.
            let deadline = (state
                .leases
                .list_revocations_from(id, timer.revoked_index.saturating_add(1)))
            .take_while(|revocation| revocation.index <= last_index)
            .filter(|revocation| !revocation.key.is_write_lease())
            .find_map(|revocation| timer.get_deadline(revocation).filter(|time| *time > now));
            if deadline.is_none() {
                timer.revoked_index = timer.revoked_index.max(last_index);
            }
            Ok(deadline.map(|deadline| (deadline, timer.changed.clone().notified_owned())))
        });
        result.ok().flatten()
    }

    /// Like [`Self::wait_for_session_revocations`], for a request that names no session of this shard.
    pub async fn wait_for_cache_revocations(&self, cache: CacheId) -> Result<()> {
        match self.read(|reader| reader.state.leases.find_revoked_session(cache)) {
            Some(id) => self.wait_for_session_revocations(id).await,
            None => Ok(()),
        }
    }

    /// Returns the `result` of a read of names after [`Self::wait_for_cache_revocations`].
    pub async fn order_after_revocations<T>(&self, cache: CacheId, result: Result<T>) -> Result<T> {
        if matches!(result, Ok(_) | Err(Error::Posix(_))) {
            self.wait_for_cache_revocations(cache).await?;
        }
        result
    }

    /// The lowest log index at which a reply has started to wait for revocations, and still waits.
    pub fn find_delayed_reply_index(&self) -> Option<u64> {
        let mut replies = self.sessions.delayed_replies.lock();
        replies.retain(|index| index.strong_count() > 0);
        replies.iter().filter_map(|index| Some(*index.upgrade()?)).min()
    }

    /// Returns entries of `directory` once no cache hides them, or else after `mark_hidden`.
    pub async fn expose_entries<T>(
        &self,
        directory: InodeId,
        entries: Versioned<Exposure<T>>,
        mark_hidden: impl FnOnce(&mut T),
    ) -> Result<Versioned<T>> {
        let Versioned { index, value: Exposure { mut value, index: entry_index } } = entries;
        if entry_index > 0 {
            let revocations = self.wait_for_directory_revocations(directory, entry_index);
            match self.runtime.run_with_timeout(EXPOSURE_TIMEOUT.get_value(), revocations).await {
                Ok(result) => result?,
                Err(_) => mark_hidden(&mut value),
            }
        }
        Ok(Versioned { index, value })
    }

    pub async fn wait_for_directory_revocations(
        &self,
        directory: InodeId,
        last_index: u64,
    ) -> Result<()> {
        self.wait_for_key(LeaseKey::Contents(directory), last_index, None).await
    }

    /// Waits for the revocations of `key` up to `last_index`, except those of `exempt_cache`.
    pub async fn wait_for_key(
        &self,
        key: LeaseKey,
        last_index: u64,
        exempt_cache: Option<CacheId>,
    ) -> Result<()> {
        while let Some((deadline, changed)) =
            self.find_incomplete_revocation(key, last_index, exempt_cache)
        {
            if self.run_while_leading(self.runtime.run_until(deadline, changed)).await?.is_err() {
                metrics::counter!("stripefold_metadata_revocation_timeouts_total").increment(1);
            }
        }
        Ok(())
    }

    fn find_incomplete_revocation(
        &self,
        key: LeaseKey,
        last_index: u64,
        exempt_cache: Option<CacheId>,
    ) -> Option<(Instant, OwnedNotified)> {
        if !self.read(|reader| reader.state.leases.has_revocations(key)) {
            return None;
        }
        let examined_count = metrics::counter!("stripefold_metadata_examined_revocations_total");
        let mut timers = self.sessions.timers.lock();
        self.read(|reader| {
            let (leases, now) = (&reader.state.leases, self.runtime.now());
            let cursor = timers.cursors.get(&key).copied().unwrap_or_default();
            let revocations = leases.list_key_revocations(key, cursor);
            let mut is_prefix_complete = true;
            for (id, revocation) in revocations.take_while(|row| row.1.index <= last_index) {
                examined_count.increment(1);
                if is_prefix_complete {
                    timers.cursors.insert(key, (revocation.index, id));
                }
                if let Ok(timer) = timers.get_timer(reader.state, id, now)
                    && let Some(deadline) = timer.get_deadline(revocation)
                    && deadline > now
                {
                    if leases.get_revoked_cache(id, revocation) != exempt_cache {
                        return Some((deadline, timer.changed.clone().notified_owned()));
                    }
                    is_prefix_complete = false;
                }
            }
            None
        })
    }
}
