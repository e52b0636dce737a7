//! Opens, renews and expires sessions.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefold_protocol::clients::{ClientIdentity, Traffic};
use stripefold_protocol::metadata::{
    Renewal, RenewalReply, RenewalRequest, SessionHandle, SessionTerms,
};
use stripefold_protocol::timing::compute_idle_renewal_interval;
use stripefold_protocol::{Error, Result, SessionId};
use stripefold_shard::{Command, ShardState};

use super::timers::SessionTimer;
use crate::leader::Leader;

const MAX_SESSION_COUNT: usize = 65_536;
impl Leader {
    /// The longest retention that a client can be relying on.
    pub fn get_garbage_retention(&self) -> Duration {
        self.read(|reader| {
            (reader.state.sessions.list_records())
                .map(|(_, session)| session.timeouts.garbage_retention)
                .fold(self.cluster.get_settings().garbage_retention, Duration::max)
        })
    }

    /// Holds the timer's lock while the state is read, so that a revocation is either visible to a
    /// renewal or gets its deadline after that renewal.
    pub(super) fn update_timer<T>(
        &self,
        id: SessionId,
        update: impl FnOnce(&mut SessionTimer, &ShardState) -> Result<T>,
    ) -> Result<T> {
        let mut timers = self.sessions.timers.lock();
        self.read(|reader| {
            update(timers.get_timer(reader.state, id, self.runtime.now())?, reader.state)
        })
    }

    /// Fails with `SessionExpired` only if that is certain.
    pub async fn authorize(&self, id: SessionId, certificate_id: u64) -> Result<()> {
        let authorize =
            || self.read(|reader| reader.state.authorize_session(id, certificate_id)).map(drop);
        if authorize() == Err(Error::SessionExpired) {
            // A deposed leader lacks the sessions that its successor has opened.
            self.confirm_leadership().await?;
        }
        authorize()
    }

    pub async fn open_session(
        self: &Arc<Self>,
        owner: u64,
        client: ClientIdentity,
    ) -> Result<SessionTerms> {
        client.check_lengths()?;
        self.check_configured()?;
        if self.read(|reader| reader.state.sessions.get_count()) >= MAX_SESSION_COUNT {
            return Err(Error::Busy);
        }
        let timeouts = self.cluster.get_settings().get_shared().session;
        let id =
            SessionId(self.propose(Command::OpenSession { owner, timeouts, client }).await?.index);
        let rank = self.get_session_rank(id);
        Ok(SessionTerms {
            session: SessionHandle { shard: self.shard, id },
            lease_term: timeouts.lease_term,
            session_timeout: timeouts.session_timeout,
            garbage_retention: timeouts.garbage_retention,
            time: self.node.clock.choose_time_after(Default::default()),
            rank,
            granted_bytes: self.node.disks.compute_grant(rank),
            staging_credit_bytes: self.compute_staging_credit(rank),
        })
    }

    pub fn get_session_rank(&self, id: SessionId) -> u64 {
        self.read(|reader| reader.state.sessions.get_rank(id))
    }

    pub async fn renew_session(
        self: &Arc<Self>,
        request: RenewalRequest,
        certificate_id: u64,
        traffic: Traffic,
    ) -> Result<RenewalReply> {
        let RenewalRequest { session: SessionHandle { id, .. }, needs_term, .. } = request;
        self.confirm_leadership().await?;
        self.authorize(id, certificate_id).await?;
        // Read first, so that the reply has the revocations of all unlinks that the request covers.
        let pin_request = self.record_pins(id, request.pin_request);
        let (revocations, access_index, lapse, is_lapsed, has_locks, logged_silence) = self
            .update_timer(id, |timer, state| {
                let session = state.authorize_session(id, certificate_id)?;
                if timer.is_expired {
                    return Err(Error::Busy);
                }
                let revocations = timer.list_unacknowledged(state, id);
                (timer.contact_time, timer.traffic) = (self.runtime.now(), traffic);
                timer.inherited_silence = Duration::ZERO;
                if needs_term {
                    (timer.renewed_at, timer.can_have_term) = (timer.contact_time, true);
                }
                let lapse = (needs_term && timer.is_lapsed).then_some(timer.lapse_count);
                let is_lapsed = session.is_lapsed && !needs_term;
                let SessionTimer { access_index, has_locks, logged_silence, .. } = *timer;
                Ok((revocations, access_index, lapse, is_lapsed, has_locks, logged_silence))
            })?;
        let index = self.read(|reader| reader.index);
        if !logged_silence.is_zero() {
            // The next leader would subtract it from the term and the timeout of this renewal.
            self.propose(Command::RecordSilences(vec![(id, Duration::ZERO)])).await?;
            self.update_timer(id, |timer, _| {
                if timer.logged_silence == logged_silence {
                    timer.logged_silence = Duration::ZERO;
                }
                Ok(())
            })?;
        }
        if let Some(lapse_count) = lapse {
            // The next leader would not wait for a session that is marked as lapsed.
            self.propose(Command::SetLapsed { session: id, is_lapsed: false }).await?;
            self.update_timer(id, |timer, _| {
                if timer.lapse_count != lapse_count {
                    return Err(Error::Busy);
                }
                timer.is_lapsed = false;
                Ok(())
            })?;
        }
        let renewal = Renewal { revocations, pin_request, access_index };
        Ok(RenewalReply { renewal, index, is_lapsed, has_locks })
    }

    /// Logs acknowledgements, lapsed terms and expired sessions.
    pub async fn maintain_sessions(self: &Arc<Self>) {
        let idle_interval = compute_idle_renewal_interval(
            &self.cluster.get_map(),
            self.cluster.get_settings().get_effective_lease_term(),
        );
        let should_defer_splits =
            self.cluster.get_map().supports(stripefold_protocol::Feature::DeferredSplits);
        let proposals: Vec<_> = {
            let mut timers = self.sessions.timers.lock();
            let commands = self.read(|reader| {
                timers.advance(
                    reader.state,
                    self.shard,
                    idle_interval,
                    should_defer_splits,
                    self.runtime.now(),
                )
            });
            // Proposing under the lock puts a mark ahead of the renewal that reverses it.
            commands.into_iter().map(|command| self.propose(command)).collect()
        };
        join_all(proposals).await;
    }
}
