//! The bytes that a session may send to its shard in commits instead of writing stripes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::space::RequestStagingCredit;
use stripefold_protocol::timing::Tunable;

use super::{Session, Sessions};

const REFUSAL_PAUSE: Tunable = Tunable::from_millis(500);

pub(super) struct StagingCredit(Mutex<State>);

struct State {
    remaining_bytes: u64,
    /// The last credit that the shard has granted.
    granted_bytes: u64,
    /// `None` while a request runs.
    next_request_time: Option<Instant>,
}

impl StagingCredit {
    pub fn new(granted_bytes: u64) -> Self {
        let next_request_time = Some(Instant::default());
        Self(Mutex::new(State { remaining_bytes: granted_bytes, granted_bytes, next_request_time }))
    }
}

impl Sessions {
    /// Requests further credit in the background once half is used.
    pub fn try_take_staging_credit(self: &Arc<Self>, session: &Arc<Session>, bytes: u64) -> bool {
        let mut state = session.staging_credit.0.lock();
        let remaining_bytes = state.remaining_bytes.checked_sub(bytes);
        state.remaining_bytes = remaining_bytes.unwrap_or(state.remaining_bytes);
        if remaining_bytes.is_none_or(|bytes| bytes < state.granted_bytes / 2)
            && state
                .next_request_time
                .take_if(|time| *time <= self.context.get_runtime().now())
                .is_some()
        {
            self.context.spawn_background(self.clone().request_credit(session.clone()));
        }
        if remaining_bytes.is_none() {
            metrics::counter!("stripefold_client_staging_refusals_total").increment(1);
        }
        remaining_bytes.is_some()
    }

    async fn request_credit(self: Arc<Self>, session: Arc<Session>) {
        let request = RequestStagingCredit { session: session.get_handle() };
        let (shard, deadline) = (request.session.shard, self.context.create_deadline());
        let bytes = self.context.cluster.call_leader(shard, &request, deadline).await.unwrap_or(0);
        let pause = if bytes == 0 { REFUSAL_PAUSE.get_value() } else { Duration::ZERO };
        let mut state = session.staging_credit.0.lock();
        state.remaining_bytes = state.remaining_bytes.saturating_add(bytes);
        state.granted_bytes = bytes;
        state.next_request_time = Some(self.context.get_runtime().now() + pause);
    }
}
