//! Limits the rate of background I/O while clients are active.

use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::storage::LatencySample;

/// Clients or background work count as active for this long after their last request.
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
const MAX_RATE_FACTOR: f64 = 16.0;
/// These steps balance when 1% of the requests exceed the estimate, which makes it a p99.
const TAIL_INCREASE: f64 = 1.1;
const TAIL_DECREASE: f64 = 0.999;
/// The p99 needs thousands of requests to fall after a busy period, so the median limits it.
const MEDIAN_STEP: f64 = 1.05;
const MAX_TAIL_PER_MEDIAN: f64 = 3.0;
/// A request is slow if it takes longer than this multiple of the normal p99.
const SLOW_FACTOR: f64 = 1.2;
/// These steps balance when 0.7% of the requests are slow.
const RATE_INCREASE: f64 = 1.002;
const RATE_DECREASE: f64 = 0.75;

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
    /// The estimated p99 of each class of client requests without rebuild traffic, in microseconds.
    normal_tail_latencies: [f64; LatencySample::CLASS_COUNT],
    normal_medians: [f64; LatencySample::CLASS_COUNT],
    /// The rate as a multiple of the minimum.
    rate_factor: f64,
    /// A further factor for [`Activity::Restoring`].
    restore_share: f64,
    had_remaining_bytes: bool,
    clients_active_until: Instant,
    is_excluded: bool,
    rebuild_active_until: Instant,
    next_start: [Instant; ACTIVITY_COUNT],
}

impl Pacer {
    pub fn new(runtime: Runtime, min_bytes_per_second: u64) -> Self {
        let state = Mutex::new(State { rate_factor: 1.0, restore_share: 1.0, ..State::default() });
        Self {
            runtime,
            min_bytes_per_second: min_bytes_per_second as f64,
            state,
            queues: Default::default(),
        }
    }

    /// Slots do not divide evenly among the nodes. At rates in proportion to the remaining bytes
    /// all nodes finish together, and the total rate stays constant.
    pub fn set_restore_share(&self, remaining_bytes: u64, mean_remaining_bytes: u64) {
        let state = &mut *self.state.lock();
        // At the first report, the mean still lacks the reports of other nodes.
        let is_mean_complete =
            std::mem::replace(&mut state.had_remaining_bytes, remaining_bytes > 0);
        let restored_bytes = self.min_bytes_per_second * MEAN_REPORT_AGE.as_secs_f64();
        let mean_bytes =
            (mean_remaining_bytes as f64 - restored_bytes).max(mean_remaining_bytes as f64 / 2.0);
        state.restore_share = match is_mean_complete && remaining_bytes > 0 {
            true => {
                (remaining_bytes as f64 / mean_bytes).clamp(MIN_RESTORE_SHARE, MAX_RESTORE_SHARE)
            }
            false => 1.0,
        };
    }

    /// Clients avoid a node that is excluded as slow, but they use the sources of its rebuild.
    pub fn set_excluded(&self, is_excluded: bool) {
        self.state.lock().is_excluded = is_excluded;
    }

    pub fn record_client_request(&self, now: Instant, sample: Option<LatencySample>) {
        let state = &mut *self.state.lock();
        state.clients_active_until = now + ACTIVITY_TIMEOUT;
        let Some(LatencySample { class, microseconds }) = sample else { return };
        let Some(tail) = state.normal_tail_latencies.get_mut(usize::from(class)) else { return };
        let latency = f64::from(microseconds);
        if now >= state.rebuild_active_until {
            // The estimate starts low, which keeps the rate at its minimum.
            *tail = tail.max(1.0) * if latency > *tail { TAIL_INCREASE } else { TAIL_DECREASE };
            let median = &mut state.normal_medians[usize::from(class)];
            *median = latency.clamp(*median / MEDIAN_STEP, median.max(1.0) * MEDIAN_STEP);
            *tail = tail.min(*median * MAX_TAIL_PER_MEDIAN);
            state.rate_factor = 1.0;
        } else {
            let step = if latency > *tail * SLOW_FACTOR { RATE_DECREASE } else { RATE_INCREASE };
            state.rate_factor = (state.rate_factor * step).clamp(1.0, MAX_RATE_FACTOR);
        }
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
        let mut start = now;
        if state.is_excluded || now < state.clients_active_until {
            let share = match activity {
                Activity::Restoring => state.restore_share,
                Activity::Serving | Activity::Pulling => SERVING_SHARE,
                _ => 1.0,
            };
            let rate = self.min_bytes_per_second * state.rate_factor * share;
            let next_start = &mut state.next_start[activity as usize];
            start = Instant(now.0.saturating_sub(MAX_BURST)).max(*next_start);
            *next_start = start + Duration::from_secs_f64(length as f64 / rate);
        }
        if matches!(activity, Activity::Serving | Activity::Restoring) {
            state.rebuild_active_until = state.rebuild_active_until.max(start + ACTIVITY_TIMEOUT);
        }
        start
    }
}

#[cfg(test)]
mod tests {
    use stripefold_sim_platform::Simulation;

    use super::*;

    const MIN_RATE: u64 = 40 << 20;
    const NORMAL_LATENCY: u32 = 500;

    fn create_sample(class: u8, microseconds: u32) -> Option<LatencySample> {
        Some(LatencySample { class, microseconds })
    }

    /// Returns the rate, as a multiple of the minimum, if clients see `latency` during a rebuild.
    fn measure_rate_factor(latency: Option<u32>) -> f64 {
        Simulation::new(0).run(async |world| {
            let runtime = world.get_runtime();
            let pacer = Pacer::new(runtime.clone(), MIN_RATE);
            // A busy period precedes the normal one.
            for latency in [[100 * NORMAL_LATENCY; 1000], [NORMAL_LATENCY; 1000]].concat() {
                pacer.record_client_request(runtime.now(), create_sample(0, latency));
                pacer.record_client_request(runtime.now(), create_sample(1, 100 * NORMAL_LATENCY));
            }
            world.sleep(ACTIVITY_TIMEOUT).await;
            let start = world.now();
            for _ in 0..1000 {
                pacer.wait_for_budget(Activity::Restoring, 1 << 20).await;
                for latency in [latency; 10].into_iter().flatten() {
                    pacer.record_client_request(runtime.now(), create_sample(0, latency));
                }
            }
            (1000 << 20) as f64 / (world.now() - start).as_secs_f64() / MIN_RATE as f64
        })
    }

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
                pacer.set_restore_share(remaining_bytes, 0);
                assert_eq!(pacer.state.lock().restore_share, 1.0);
                pacer.set_restore_share(remaining_bytes, mean_remaining_bytes);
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
    fn rate_adapts_to_client_latency_above_its_minimum() {
        assert_eq!(measure_rate_factor(None), f64::INFINITY);
        assert!(measure_rate_factor(Some(NORMAL_LATENCY)) > 4.0);
        assert!((0.95..1.05).contains(&measure_rate_factor(Some(NORMAL_LATENCY * 2))));
    }
}
