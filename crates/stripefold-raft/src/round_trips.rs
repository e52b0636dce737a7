//! Measures how long packets queue on this node's machine, from the round trips of its heartbeats.

use std::time::Duration;

use stripefold_platform::Instant;

/// A sample describes the present for this long. Two followers exchange no heartbeats.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);

/// The heartbeats to one peer.
#[derive(Default)]
pub(crate) struct RoundTrips {
    /// The send times of the unanswered ones, oldest first.
    unanswered: Vec<Instant>,
    /// The time of the last answer, and its round trip.
    last_sample: Option<(Instant, Duration)>,
}

impl RoundTrips {
    pub fn record_start(&mut self, send_time: Instant) {
        self.unanswered.push(send_time);
    }

    pub fn record_end(&mut self, send_time: Instant, answer_time: Option<Instant>) {
        self.unanswered.retain(|time| *time > send_time);
        self.last_sample = answer_time.map(|time| (time, time - send_time));
    }

    /// An unanswered heartbeat counts with its age, since a queue can fill faster than it drains.
    pub fn estimate_round_trip(&self, now: Instant) -> Option<Duration> {
        let sample = self.last_sample.filter(|(time, _)| now - *time < SAMPLE_LIFETIME);
        let age = self.unanswered.first().map(|time| now - *time);
        sample.map(|(_, round_trip)| round_trip).max(age)
    }
}
