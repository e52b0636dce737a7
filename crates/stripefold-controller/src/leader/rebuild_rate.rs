//! Sets one rate for all rebuilds, from the latencies that clients report to the storage nodes.
//!
//! One node has too few samples for a p99, and its rebuild delays the clients of other nodes
//! (journal/rebuild.md).

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::latency::{LatencyHistogram, RebuildBaseline};
use stripefold_protocol::storage::LatencySample;

const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// Clients and rebuilds count as active for this long after a heartbeat has reported them.
const ACTIVITY_TIMEOUT: Duration = Duration::from_millis(1500);
/// A window ends at the first step at which it has this many samples, or after this many steps.
const MIN_WINDOW_SAMPLE_COUNT: u64 = 100;
const MAX_WINDOW_STEP_COUNT: u32 = 5;
const NORMAL_WINDOW_COUNT: usize = 12;
/// The rate is steady while the p99 is this multiple of that at the minimum rate. A rebuild raises the
/// p99 by a step even there, and where the p99 is flat above it, a higher rate costs little.
const TARGET_INCREASE: f64 = 1.2;
/// The limits of that target, as multiples of the normal p99.
const TARGET_READ_RATIOS: RangeInclusive<f64> = 1.5..=1.8;
/// A commit follows each write and takes at least as long, so their sum grows by at most 1.5.
const TARGET_WRITE_RATIOS: RangeInclusive<f64> = 2.0..=2.0;
const MIN_STEP: f64 = 0.5;
/// Small, because the effect of a step is reported up to two heartbeats later.
const MAX_STEP: f64 = 1.25;
const MIN_RATE_PERCENT: f64 = 100.0;
const MAX_RATE_PERCENT: f64 = 1600.0;

#[derive(Default)]
pub struct RebuildRate {
    classes: BTreeMap<u8, ClassLatencies>,
    rate_percent: f64,
    next_step_time: Instant,
    clients_active_until: Instant,
    rebuild_active_until: Instant,
}

#[derive(Default)]
struct ClassLatencies {
    window: LatencyHistogram,
    window_step_count: u32,
    /// The p99 of each recent window without a rebuild, the newest first.
    normal_tails: VecDeque<Duration>,
    /// The smoothed p99 of this rebuild's windows near the minimum rate.
    min_rate_tail: Option<Duration>,
    /// The rate that the last window allows, if it had samples.
    max_rate_percent: Option<f64>,
}

impl ClassLatencies {
    /// `rate_percent` is `None` without a rebuild.
    fn advance_window(&mut self, class: u8, rate_percent: Option<f64>) {
        self.window_step_count += 1;
        if self.window.count_samples() < MIN_WINDOW_SAMPLE_COUNT
            && self.window_step_count < MAX_WINDOW_STEP_COUNT
        {
            return;
        }
        (self.window_step_count, self.max_rate_percent) = (0, None);
        let Some(tail) = std::mem::take(&mut self.window).compute_p99() else { return };
        if let Some(percent) = rate_percent {
            let normal_tail = self.compute_normal_tail();
            // The first window covers only a part of the rebuild, and raises the rate by up to one step.
            if percent <= MIN_RATE_PERCENT * MAX_STEP {
                self.min_rate_tail = Some((self.min_rate_tail.unwrap_or(tail) * 3 + tail) / 4);
            }
            let is_read = class < LatencySample::FIRST_WRITE_CLASS;
            let ratios = if is_read { TARGET_READ_RATIOS } else { TARGET_WRITE_RATIOS };
            let target = (self.min_rate_tail.unwrap_or_default().mul_f64(TARGET_INCREASE))
                .clamp(normal_tail.mul_f64(*ratios.start()), normal_tail.mul_f64(*ratios.end()));
            // The square root damps the noise of one window's p99.
            let step = target.div_duration_f64(tail).sqrt();
            self.max_rate_percent = Some(percent * step);
            tracing::debug!(
                class,
                percent,
                ?tail,
                ?normal_tail,
                ?target,
                "measured client latency"
            );
        } else {
            self.min_rate_tail = None;
            self.normal_tails.push_front(tail);
            self.normal_tails.truncate(NORMAL_WINDOW_COUNT);
        }
    }

    /// The lower quartile, so that a recent busy period does not count as normal.
    fn compute_normal_tail(&self) -> Duration {
        let mut tails = Vec::from(self.normal_tails.clone());
        tails.sort_unstable();
        tails.get(tails.len() / 4).copied().unwrap_or_default()
    }
}

impl RebuildRate {
    pub fn get_baseline(&self) -> RebuildBaseline {
        let classes = self.classes.iter().filter(|(_, class)| !class.normal_tails.is_empty());
        let tails =
            classes.map(|(id, class)| (*id, (class.compute_normal_tail(), class.min_rate_tail)));
        RebuildBaseline { rate_percent: self.rate_percent as u32, tails: tails.collect() }
    }

    /// Continues from an earlier controller's `baseline`, unless this one has its own. The normal
    /// p99 cannot be measured again during a rebuild.
    pub fn adopt_baseline(&mut self, baseline: RebuildBaseline, now: Instant) {
        if baseline.tails.is_empty()
            || self.classes.values().any(|class| !class.normal_tails.is_empty())
        {
            return;
        }
        self.rate_percent =
            f64::from(baseline.rate_percent).clamp(MIN_RATE_PERCENT, MAX_RATE_PERCENT);
        // By then all nodes have reported whether they have clients and slots.
        self.next_step_time = now + ACTIVITY_TIMEOUT;
        self.clients_active_until = self.next_step_time;
        for (id, (normal_tail, min_rate_tail)) in baseline.tails {
            let class = self.classes.entry(id).or_default();
            class.normal_tails.resize(NORMAL_WINDOW_COUNT, normal_tail);
            (class.min_rate_tail, class.max_rate_percent) =
                (min_rate_tail, Some(self.rate_percent));
        }
    }

    /// Returns the rate in percent of `min_rebuild_rate`, or `None` if no client is active.
    pub fn record_heartbeat(
        &mut self,
        client_latencies: &BTreeMap<u8, LatencyHistogram>,
        is_rebuilding: bool,
        now: Instant,
    ) -> Option<u32> {
        for (class, histogram) in client_latencies {
            self.classes.entry(*class).or_default().window.add_histogram(histogram);
            self.clients_active_until = now + ACTIVITY_TIMEOUT;
        }
        if is_rebuilding {
            self.rebuild_active_until = now + ACTIVITY_TIMEOUT;
        }
        if now >= self.next_step_time {
            self.next_step_time = now + STEP_INTERVAL;
            self.adjust_rate(now < self.rebuild_active_until);
        }
        (now < self.clients_active_until).then_some(self.rate_percent as u32)
    }

    fn adjust_rate(&mut self, is_rebuilding: bool) {
        let percent = self.rate_percent;
        for (class, latencies) in &mut self.classes {
            latencies.advance_window(*class, is_rebuilding.then_some(percent));
        }
        let limits = self.classes.values().filter_map(|latencies| latencies.max_rate_percent);
        self.rate_percent = limits.reduce(f64::min).map_or(MIN_RATE_PERCENT, |limit| {
            let next_percent = limit.clamp(percent * MIN_STEP, percent * MAX_STEP);
            next_percent.clamp(MIN_RATE_PERCENT, MAX_RATE_PERCENT)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NORMAL_TAIL_MICROSECONDS: u32 = 5000;

    /// Returns the rates of the second half of a rebuild of 60 s. `compute_slowdown` maps the rate to
    /// the factor by which it prolongs client requests. A new controller is elected in that half.
    fn simulate_rebuild(compute_slowdown: impl Fn(u32) -> f64) -> Vec<u32> {
        let (mut rate, mut percents) = (RebuildRate::default(), Vec::new());
        for second in 0..100 {
            let slowdown = match second {
                // A busy period precedes the normal one.
                ..30 => 100.0,
                30..40 => 1.0,
                _ => compute_slowdown(percents[second - 2]),
            };
            let mut latencies = BTreeMap::<u8, LatencyHistogram>::new();
            for index in 0..200 {
                // The p99 is ten times the median.
                let latency = NORMAL_TAIL_MICROSECONDS / if index < 10 { 1 } else { 10 };
                latencies.entry(0).or_default().add_sample((f64::from(latency) * slowdown) as u32);
                latencies.entry(1).or_default().add_sample(100 * NORMAL_TAIL_MICROSECONDS);
            }
            let now = Instant(Duration::from_secs(second as u64));
            if second == 80 {
                let baseline = std::mem::take(&mut rate).get_baseline();
                rate.adopt_baseline(baseline, now);
            }
            percents.push(rate.record_heartbeat(&latencies, second >= 40, now).unwrap());
        }
        let later = Instant(Duration::from_secs(102));
        assert_eq!(rate.record_heartbeat(&BTreeMap::new(), true, later), None);
        percents.split_off(70)
    }

    #[test]
    fn rate_adapts_to_client_latency_above_its_minimum() {
        assert_eq!(simulate_rebuild(|_| 1.0), [1600; 30]);
        assert_eq!(simulate_rebuild(|_| 2.0), [100; 30]);
        let percents = simulate_rebuild(|percent| 1.0 + f64::from(percent) / 1000.0);
        assert!(percents.iter().all(|percent| (400..600).contains(percent)), "{percents:?}");
    }

    #[test]
    fn rate_rises_where_the_p99_is_flat_above_the_minimum_rate() {
        let percents = simulate_rebuild(|percent| 1.45 + f64::from(percent) / 2000.0);
        assert!(percents.iter().all(|percent| (250..700).contains(percent)), "{percents:?}");
        assert_eq!(simulate_rebuild(|_| 1.9), [100; 30]);
    }
}
