//! The metadata bytes that a session may commit even if the shard's disks fill up meanwhile.

use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_platform::Backoff;
use stripefold_protocol::space::RenewSpaceGrant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, Result, ShardId};

use super::{Session, Sessions};
use crate::pauses::retry_after_pauses;
use crate::reclamation::{can_space_return, compute_reclamation_deadline};

/// An upper estimate of what a shard stores for a commit or a create.
pub(crate) const RECORD_BYTES: u64 = 1024;

/// A longer wait means full disks or an outage, where each call needs its own deadline.
const QUEUE_TIMEOUT: Tunable = Tunable::from_millis(500);

pub(super) struct Grant {
    state: Mutex<State>,
    /// Orders the calls that wait for a share. A stream would otherwise keep a small grant in use.
    queue: tokio::sync::Mutex<()>,
    renewal: Arc<tokio::sync::Mutex<()>>,
}

/// All but `granted_bytes` count from the start of the session.
#[derive(Default)]
struct State {
    granted_bytes: u64,
    used_bytes: u64,
    /// The part of `used_bytes` whose commits have ended.
    committed_bytes: u64,
    /// `committed_bytes` at the request of the last grant, plus that grant.
    limit: u64,
}

impl Grant {
    pub fn new(granted_bytes: u64) -> Self {
        let state = State { granted_bytes, limit: granted_bytes, ..State::default() };
        Self { state: Mutex::new(state), queue: Default::default(), renewal: Arc::default() }
    }

    /// True if only uncommitted changes use the grant, so that a renewal would add nothing.
    fn is_current(&self) -> bool {
        let state = self.state.lock();
        state.granted_bytes > 0 && state.limit == state.committed_bytes + state.granted_bytes
    }

    pub fn get_remaining_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.limit.saturating_sub(state.used_bytes)
    }
}

pub(crate) struct GrantShare {
    session: Arc<Session>,
    bytes: u64,
}

impl GrantShare {
    pub fn create_empty(&self) -> Self {
        Self { session: self.session.clone(), bytes: 0 }
    }

    pub fn grow(&mut self, total_bytes: u64) {
        self.session.grant.state.lock().used_bytes += total_bytes.saturating_sub(self.bytes);
        self.bytes = self.bytes.max(total_bytes);
    }

    /// Returns bytes that no commit takes from the reserve.
    pub fn cancel(mut self) {
        self.session.grant.state.lock().used_bytes -= std::mem::take(&mut self.bytes);
    }
}

impl Drop for GrantShare {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.session.grant.state.lock().committed_bytes += self.bytes;
        }
    }
}

impl Sessions {
    /// A session without uncommitted changes can exceed a grant that is too small for one. Renews a
    /// grant that is half used.
    pub fn try_take_grant_share(
        self: &Arc<Self>,
        session: Arc<Session>,
        bytes: u64,
    ) -> Option<GrantShare> {
        let mut state = session.grant.state.lock();
        let remaining_bytes = state.limit.saturating_sub(state.used_bytes);
        let is_idle = state.used_bytes == state.committed_bytes;
        if remaining_bytes == 0 || (remaining_bytes < bytes && !is_idle) {
            return None;
        }
        state.used_bytes += bytes;
        let is_renewal_due = state.limit < state.committed_bytes + state.granted_bytes / 2;
        drop(state);
        if is_renewal_due && let Ok(guard) = session.grant.renewal.clone().try_lock_owned() {
            let (sessions, session) = (self.clone(), session.clone());
            self.context.spawn_background(async move {
                // After a failure, the call that finds the grant exhausted asks again.
                drop((sessions.renew_grant(&session).await, guard));
            });
        }
        Some(GrantShare { session, bytes })
    }

    pub async fn take_grant_share(
        self: &Arc<Self>,
        shard: ShardId,
        bytes: u64,
        start_commits: impl Fn(),
    ) -> Result<GrantShare> {
        let (runtime, session) = (self.context.get_runtime(), self.get_session(shard).await?);
        let queue = &session.grant.queue;
        if queue.try_lock().is_ok()
            && let Some(share) = self.try_take_grant_share(session.clone(), bytes)
        {
            return Ok(share);
        }
        let _queue_guard = runtime.run_with_timeout(QUEUE_TIMEOUT.get_value(), queue.lock()).await;
        let (mut deadline, mut backoff) = (None, Backoff::FOREGROUND);
        loop {
            let session = self.get_session(shard).await?;
            if let Some(share) = self.try_take_grant_share(session.clone(), bytes) {
                return Ok(share);
            }
            match deadline {
                None => deadline = Some(compute_reclamation_deadline(&self.context.cluster)),
                Some(deadline) if runtime.now() >= deadline => return Err(Errno::NoSpace.into()),
                Some(_) => {
                    start_commits();
                    backoff.wait(runtime).await;
                }
            }
            let lock = |deadline| runtime.run_until(deadline, session.grant.renewal.lock());
            let _guard = match retry_after_pauses(
                runtime,
                &mut self.context.create_deadline(),
                lock,
            )
            .await
            {
                // The renewals of other calls are waiting for space.
                Err(_) if session.grant.state.lock().granted_bytes == 0 => continue,
                result => result?,
            };
            if let Some(share) = self.try_take_grant_share(session.clone(), bytes) {
                return Ok(share);
            }
            if session.grant.is_current() {
                continue;
            }
            let start = runtime.now();
            match self.renew_grant(&session).await {
                Err(Error::Posix(Errno::NoSpace)) if can_space_return(runtime.now() - start) => {}
                Err(Error::SessionExpired) => self.record_session_expiry(session.get_handle()),
                result => result?,
            }
        }
    }

    /// Fails with `NoSpace` if the disks of `shard` are full. Unlike a share, it waits for no commit.
    pub async fn check_grant(self: &Arc<Self>, shard: ShardId) -> Result<()> {
        let session = self.get_session(shard).await?;
        let _guard = session.grant.renewal.lock().await;
        match self.renew_grant(&session).await {
            // The commit opens a new session.
            Err(Error::SessionExpired) => Ok(()),
            result => result,
        }
    }

    async fn renew_grant(&self, session: &Session) -> Result<()> {
        let (request, grant) = (RenewSpaceGrant { session: session.get_handle() }, &session.grant);
        let committed_bytes = grant.state.lock().committed_bytes;
        let (cluster, mut deadline) = (&self.context.cluster, self.context.create_deadline());
        let renew = |deadline| cluster.call_leader(request.session.shard, &request, deadline);
        let result = retry_after_pauses(self.context.get_runtime(), &mut deadline, renew).await;
        let mut state = grant.state.lock();
        match result {
            Ok(bytes) => (state.granted_bytes, state.limit) = (bytes, committed_bytes + bytes),
            Err(Error::Posix(Errno::NoSpace)) => (state.granted_bytes, state.limit) = (0, 0),
            Err(_) => {}
        }
        result.map(drop)
    }

    /// False if a create in `shard` has to be committed before it is acknowledged.
    pub fn try_reserve_create(self: &Arc<Self>, shard: ShardId) -> bool {
        let session = self.find_shard_session(shard);
        session.and_then(|session| self.try_take_grant_share(session, RECORD_BYTES)).is_some()
    }
}
