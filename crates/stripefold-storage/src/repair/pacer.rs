//! Limits the rate of background I/O while clients are active.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::latency::LatencyHistogram;
use stripefold_protocol::storage::LatencySample;

/// Clients count as active for this long after their last request.
const ACTIVITY_TIMEOUT: Duration = Duration::from_millis(500);
/// Unused time up to this length is credited, which absorbs the timer's granularity.
const MAX_BURST: Duration = Duration::from_millis(2);
/// The lower limit keeps a slot that cannot complete from slowing all others.
const MIN_RESTORE_SHARE: f64 = 0.5;
/// A slot that was filled on 24 nodes is 16 times the mean after a growth to 400. Its receiver then
/// gets as many bytes as a decoder may pull.
const MAX_RESTORE_SHARE: f64 = 16.0;
/// The mean age of the reports in the controller's mean.
const MEAN_REPORT_AGE: Duration = Duration::from_millis(500);
/// Receivers set the rate. Some sources are in twice as many of the affected groups as the mean.
const SERVING_SHARE: f64 = 2.0;

/// Each activity has the whole rate to itself.
#[derive(Clone, Copy)]
pub enum Activity {
    /// Reading for another node's rebuild.
    Serving,
    /// Receiving the sources of a decode.
    Pulling,
    /// Writing rebuilt fragments.
    Restoring,
    Compaction,
    Scrub,
}

const ACTIVITY_COUNT: usize = Activity::Scrub as usize + 1;

pub struct Pacer {
    runtime: Runtime,
    min_bytes_per_second: f64,
    state: Mutex<State>,
    queues: [tokio::sync::Mutex<()>; ACTIVITY_COUNT],
}

#[derive(Default)]
struct State {
    /// Since the last heartbeat, by class.
    client_latencies: BTreeMap<u8, LatencyHistogram>,
    /// From the controller, while any node has clients.
    rate_factor: Option<f64>,
    /// A further factor for [`Activity::Restoring`].
    restore_share: f64,
    had_remaining_bytes: bool,
    clients_active_until: Instant,
    next_start: [Instant; ACTIVITY_COUNT],
}

impl State {
    fn get_local_rate_factor(&self, now: Instant) -> Option<f64> {
        (now < self.clients_active_until).then_some(1.0)
    }

    fn get_rate_factor(&self, now: Instant) -> Option<f64> {
        self.rate_factor.or(self.get_local_rate_factor(now))
    }
}

impl Pacer {
    pub fn new(runtime: Runtime, min_bytes_per_second: u64) -> Self {
        let state = Mutex::new(State { restore_share: 1.0, ..State::default() });
        Self {
            runtime,
            min_bytes_per_second: min_bytes_per_second as f64,
            state,
            queues: Default::default(),
        }
    }

    /// Slots do not divide evenly among the nodes. At rates in proportion to the remaining bytes
    /// all nodes finish together, and the total rate stays constant.
    pub fn set_rebuild_rate(
        &self,
        rate_percent: Option<u32>,
        remaining_bytes: u64,
        mean_remaining_bytes: u64,
    ) {
        let state = &mut *self.state.lock();
        state.rate_factor = rate_percent.map(|percent| f64::from(percent.max(100)) / 100.0);
        // At the first report, the mean still lacks the reports of other nodes.
        let is_mean_complete =
            std::mem::replace(&mut state.had_remaining_bytes, remaining_bytes > 0);
        let mean_rate = self.min_bytes_per_second * state.rate_factor.unwrap_or(1.0);
        let restored_bytes = mean_rate * MEAN_REPORT_AGE.as_secs_f64();
        let mean_bytes =
            (mean_remaining_bytes as f64 - restored_bytes).max(mean_remaining_bytes as f64 / 2.0);
        state.restore_share = match is_mean_complete && remaining_bytes > 0 {
            true => {
                (remaining_bytes as f64 / mean_bytes).clamp(MIN_RESTORE_SHARE, MAX_RESTORE_SHARE)
            }
            false => 1.0,
        };
    }

    pub fn record_client_request(&self, now: Instant, sample: Option<LatencySample>) {
        let state = &mut *self.state.lock();
        state.clients_active_until = now + ACTIVITY_TIMEOUT;
        if let Some(LatencySample { class, microseconds }) = sample
            && usize::from(class) < LatencySample::CLASS_COUNT
        {
            state.client_latencies.entry(class).or_default().add_sample(microseconds);
        }
    }

    pub fn take_client_latencies(&self) -> BTreeMap<u8, LatencyHistogram> {
        std::mem::take(&mut self.state.lock().client_latencies)
    }

    /// The rate of rebuilds as a multiple of the minimum, or `None` without a limit.
    pub fn get_rate_factor(&self) -> Option<f64> {
        self.state.lock().get_rate_factor(self.runtime.now())
    }

    /// The bytes that this node has left to restore, as a multiple of the mean.
    pub fn get_restore_share(&self) -> f64 {
        self.state.lock().restore_share
    }

    /// Waits until `activity` may transfer `length` bytes.
    pub async fn wait_for_budget(&self, activity: Activity, length: u64) {
        // Only the first waiter holds a reservation, so a new rate applies to all others.
        let _turn = self.queues[activity as usize].lock().await;
        let now = self.runtime.now();
        let start = self.reserve_budget(now, activity, length);
        if start > now {
            self.runtime.sleep_until(start).await;
        }
    }

    fn reserve_budget(&self, now: Instant, activity: Activity, length: u64) -> Instant {
        let state = &mut *self.state.lock();
        let share = match activity {
            Activity::Compaction | Activity::Scrub => state.get_local_rate_factor(now),
            Activity::Restoring => {
                state.get_rate_factor(now).map(|factor| factor * state.restore_share)
            }
            Activity::Serving | Activity::Pulling => {
                state.get_rate_factor(now).map(|factor| factor * SERVING_SHARE)
            }
        };
        let Some(share) = share else { return now };
        let next_start = &mut state.next_start[activity as usize];
        let start = Instant(now.0.saturating_sub(MAX_BURST)).max(*next_start);
        let rate = self.min_bytes_per_second * share;
        *next_start = start + Duration::from_secs_f64(length as f64 / rate);
        start
    }
}

#[cfg(test)]
mod tests {
    use stripefold_sim_platform::Simulation;

    use super::*;

    const MIN_RATE: u64 = 40 << 20;

    #[test]
    fn restore_rate_is_proportional_to_the_remaining_bytes() {
        for (remaining_bytes, mean_remaining_bytes, expected_share) in [
            (0, 50, 1.0),
            (1, 50, MIN_RESTORE_SHARE),
            (79 * MIN_RATE, 40 * MIN_RATE, 2.0),
            (80, 50, 3.2),
            (2, 0, MAX_RESTORE_SHARE),
            (900, 50, MAX_RESTORE_SHARE),
        ] {
            Simulation::new(0).run(async move |world| {
                let runtime = world.get_runtime();
                let now = runtime.now();
                let pacer = Pacer::new(runtime.clone(), MIN_RATE);
                pacer.set_rebuild_rate(None, remaining_bytes, 0);
                assert_eq!(pacer.state.lock().restore_share, 1.0);
                pacer.set_rebuild_rate(None, remaining_bytes, mean_remaining_bytes);
                pacer.record_client_request(now, None);
                let measure_share = |activity| {
                    pacer.reserve_budget(now, activity, 1000 * MIN_RATE);
                    1000.0 / (pacer.reserve_budget(now, activity, 0) - now).as_secs_f64()
                };
                assert!((measure_share(Activity::Restoring) - expected_share).abs() < 0.01);
                assert!((measure_share(Activity::Serving) - SERVING_SHARE).abs() < 0.01);
            });
        }
    }

    #[test]
    fn rebuild_follows_the_controller_or_else_the_local_clients() {
        for (rate_percent, has_local_client, activity, expected_seconds) in [
            (None, false, Activity::Restoring, 0),
            (None, true, Activity::Restoring, 12),
            (Some(400), false, Activity::Restoring, 3),
            (Some(400), true, Activity::Restoring, 3),
            (Some(400), false, Activity::Scrub, 0),
            (Some(400), true, Activity::Scrub, 12),
        ] {
            Simulation::new(0).run(async move |world| {
                let runtime = world.get_runtime();
                let (pacer, start) = (Pacer::new(runtime.clone(), MIN_RATE), runtime.now());
                pacer.set_rebuild_rate(rate_percent, 0, 0);
                if has_local_client {
                    pacer.record_client_request(start, None);
                }
                for _ in 0..2 {
                    pacer.wait_for_budget(activity, 12 * MIN_RATE).await;
                }
                assert_eq!((runtime.now() - start + MAX_BURST).as_secs(), expected_seconds);
            });
        }
    }
}
