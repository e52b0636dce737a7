//! How a connection reacts to the [delay](crate::Congestion) that its server announces.

use std::time::Duration;

use stripefold_platform::Instant;

use crate::client_connection::PING_DELAY;

/// Writes are this many delays apart. The requests in between share a packet, and so do their responses.
const WRITE_INTERVAL_FACTOR: u32 = 4;
/// Well below the interval of session renewals.
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// A ping, and a search for another leader, wait this many delays longer. Both add to the queue.
const SILENCE_FACTOR: u32 = 8;

#[derive(Default)]
pub(crate) struct Pacing {
    delay: Duration,
    last_write_time: Instant,
    /// The last receipt, or the first write after it.
    wait_start: Instant,
    has_unanswered_write: bool,
}

impl Pacing {
    pub fn record_receipt(&mut self, announced_delay: Duration, now: Instant) {
        (self.delay, self.wait_start, self.has_unanswered_write) = (announced_delay, now, false);
    }

    pub fn record_write(&mut self, now: Instant) {
        self.last_write_time = now;
        if !std::mem::replace(&mut self.has_unanswered_write, true) {
            self.wait_start = now;
        }
    }

    pub fn is_congested(&self) -> bool {
        !self.delay.is_zero()
    }

    /// `None` without congestion.
    pub fn get_next_write_time(&self) -> Option<Instant> {
        self.is_congested().then(|| {
            self.last_write_time + (self.delay * WRITE_INTERVAL_FACTOR).min(MAX_WRITE_INTERVAL)
        })
    }

    pub fn get_tolerated_silence(&self) -> Duration {
        self.delay * SILENCE_FACTOR
    }

    pub fn may_ping(&self, has_queued_requests: bool, now: Instant) -> bool {
        let is_server_waiting = has_queued_requests && !self.has_unanswered_write;
        self.get_tolerated_silence().is_zero()
            || !is_server_waiting
                && now - self.wait_start >= PING_DELAY + self.get_tolerated_silence()
    }
}
