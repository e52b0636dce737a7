//! When a request to a storage node is slow enough to be hedged, and how often that may happen.

use std::cmp::Reverse;
use std::time::Duration;

use stripefold_platform::{DecayingLatency, Instant};
use stripefold_protocol::NodeId;
use stripefold_protocol::latency::LatencyClass;
use stripefold_protocol::storage::LatencySample;
use stripefold_protocol::timing::Tunable;

const MIN_HEDGE_DELAY: Tunable = Tunable::from_millis(10);
/// These two apply until the first response of a class arrives.
const INITIAL_HEDGE_DELAY: Tunable = Tunable::from_millis(40);
const INITIAL_GAP_LIMIT: Tunable = Tunable::from_secs(2);
const MIN_STALL_DELAY: Tunable = Tunable::from_millis(50);
/// Applies to a read that has no other read to be compared with.
const SINGLE_READ_STALL_DELAY: Tunable = Tunable::from_secs(2);
/// A write may take this long, plus a multiple of the time of its stripe's other fragments.
const MIN_STRAGGLER_DELAY: Tunable = Tunable::from_millis(2500);
pub const STRAGGLER_FACTOR: u32 = 4;
/// Hedges of slow requests add at most this fraction to the cost of the answered requests.
const BUDGET_DIVISOR: usize = 25;
/// The cost of a request beyond its bytes.
const REQUEST_COST: usize = 16 << 10;
/// Small, because a thousand clients can start at once.
const INITIAL_BUDGET: usize = 128 << 10;
const MAX_BUDGET: usize = 16 << 20;
/// Long responses earn the bytes of many short hedges, so the number of hedges has its own limit.
const RESPONSES_PER_HEDGE: usize = 100;
const MAX_SAVED_HEDGE_COUNT: usize = 32;
const MAX_SMALL_REQUEST_LENGTH: usize = 64 << 10;
const MARGIN_STEP: Tunable = Tunable::from_millis(10);
const MAX_MARGIN: Tunable = Tunable::from_secs(2);
const MARGIN_HALF_LIFE: Tunable = Tunable::from_secs(5);
/// The peak gap shrinks by this factor per bulk response, so that false alarms are a share of
/// the requests at any rate.
const PEAK_DECAY_FACTOR: f64 = 0.999;
/// A longer gap is due to a queue, and not to a retransmission.
const MIN_CONGESTED_GAP: Tunable = Tunable::from_millis(250);
const PEAK_HALF_LIFE: Tunable = Tunable::from_secs(30);
/// Stalls on three nodes within this time are attributed to overload and not to disks.
const STALL_WINDOW: Tunable = Tunable::from_secs(10);

/// Delays in more failure domains than this point to overload, not to a fault.
pub const MAX_FAULTY_DOMAIN_COUNT: usize = 3;
/// Shorter silences of many nodes are no overload.
const TOLERATED_SILENCE: Tunable = Tunable::from_millis(20);
const SILENCE_HALF_LIFE: Tunable = Tunable::from_secs(2);
/// Under overload, the longest silence of a healthy node is about this multiple of a common one.
const OVERLOAD_MARGIN_FACTOR: u32 = 8;
/// Gives a margin within which the controller marks a dead node as down.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);

/// Requests with comparable latency.
#[derive(Clone, Copy, Debug)]
pub struct RequestClass(usize);

impl RequestClass {
    pub fn for_read(length: usize) -> Self {
        Self(usize::from(length > MAX_SMALL_REQUEST_LENGTH))
    }

    pub fn for_write(length: usize) -> Self {
        Self(2 + usize::from(length > MAX_SMALL_REQUEST_LENGTH))
    }

    pub fn is_read(self) -> bool {
        self.0 < 2
    }

    pub fn is_short_read(self) -> bool {
        self.0 == 0
    }

    pub fn is_bulk(self) -> bool {
        self.0 % 2 == 1
    }

    /// The latency of a bulk request depends mostly on the client's own queue.
    pub fn to_latency_class(self) -> Option<LatencyClass> {
        [Some(LatencyClass::ShortRead), None, Some(LatencyClass::ShortWrite), None][self.0]
    }

    /// A large write is usually slow because the disks are saturated. A hedge adds to that load, and
    /// in a small cluster leaves a stripe with a smaller k.
    pub fn is_hedged_when_slow(self) -> bool {
        self.0 != Self::for_write(usize::MAX).0
    }
}

/// Smoothed like TCP's round-trip time (RFC 6298).
#[derive(Clone, Copy)]
struct LatencyEstimate {
    mean: Duration,
    deviation: Duration,
    /// The latest start time of a request that has been answered.
    latest_answered_start: Instant,
}

pub struct HedgePolicy {
    estimates: [Option<LatencyEstimate>; LatencySample::CLASS_COUNT],
    /// The last response of each class, until a request reports it.
    samples: [Option<LatencySample>; LatencySample::CLASS_COUNT],
    /// In bytes.
    budget: usize,
    /// The responses that no hedge has been charged to.
    response_credit: usize,
    /// The margin at the time of the last false alarm.
    margin: DecayingLatency,
    /// The longest recent silence of a node during a bulk request.
    peak_gap: DecayingLatency,
    /// The failure domains with the longest recent silences that have ended, the longest first.
    silences: Vec<(String, DecayingLatency)>,
    queue_delay: DecayingLatency,
    /// The last two nodes with a stall, newest first.
    stalls: [Option<(NodeId, Instant)>; 2],
}

impl Default for HedgePolicy {
    fn default() -> Self {
        Self {
            estimates: Default::default(),
            samples: Default::default(),
            budget: INITIAL_BUDGET,
            response_credit: MAX_SAVED_HEDGE_COUNT * RESPONSES_PER_HEDGE,
            silences: Vec::new(),
            queue_delay: Default::default(),
            margin: Default::default(),
            peak_gap: Default::default(),
            stalls: [None; 2],
        }
    }
}

impl HedgePolicy {
    pub fn record_response(&mut self, class: RequestClass, start: Instant, now: Instant) {
        if class.is_bulk() {
            self.peak_gap.value = self.peak_gap.value.mul_f64(PEAK_DECAY_FACTOR);
        }
        let microseconds = (now - start).as_micros().try_into().unwrap_or(u32::MAX);
        self.samples[class.0] = Some(LatencySample { class: class.0 as u8, microseconds });
        // The response of a node that was paused must not delay later hedges.
        let latency = (now - start).min(2 * self.get_hedge_delay(class));
        let estimate = self.estimates[class.0].get_or_insert(LatencyEstimate {
            mean: latency,
            deviation: latency / 4,
            latest_answered_start: start,
        });
        estimate.deviation = (estimate.deviation * 15 + latency.abs_diff(estimate.mean)) / 16;
        estimate.mean = (estimate.mean * 15 + latency) / 16;
        estimate.latest_answered_start = estimate.latest_answered_start.max(start);
    }

    pub fn take_sample(&mut self, class: RequestClass) -> Option<LatencySample> {
        self.samples[class.0].take()
    }

    pub fn get_hedge_delay(&self, class: RequestClass) -> Duration {
        self.estimates[class.0].map_or(INITIAL_HEDGE_DELAY.get_value(), |estimate| {
            MIN_HEDGE_DELAY.get_value().max(2 * estimate.mean + 4 * estimate.deviation)
        })
    }

    /// The time within which most requests complete, or zero before the first response.
    pub fn get_expected_latency(&self, class: RequestClass) -> Duration {
        self.estimates[class.0]
            .map_or(Duration::ZERO, |estimate| estimate.mean + 2 * estimate.deviation)
    }

    /// True if a request is far overdue although requests from `start` on were answered, which
    /// points to one node's disk and not to overload. Its node has answered a request that started
    /// `delay` later.
    pub fn is_stalled(
        &self,
        class: RequestClass,
        start: Instant,
        delay: Duration,
        now: Instant,
    ) -> bool {
        let min_delay = match self.estimates[class.0] {
            Some(estimate) if estimate.latest_answered_start >= start => MIN_STALL_DELAY,
            _ if class.is_read() => SINGLE_READ_STALL_DELAY,
            _ => return false,
        };
        delay >= min_delay.get_value().max(4 * self.get_hedge_delay(class)) + self.get_margin(now)
    }

    /// How long a stripe waits for its last m nodes after the others have taken `latency`.
    pub fn get_straggler_delay(&self, latency: Duration, now: Instant) -> Duration {
        MIN_STRAGGLER_DELAY.get_value() + STRAGGLER_FACTOR * latency + self.get_margin(now)
    }

    /// How long queues and retransmissions can keep a healthy node silent during a bulk request.
    /// A hedge takes the expected latency itself, so a shorter limit would gain little.
    pub fn get_gap_limit(&self, class: RequestClass, now: Instant) -> Duration {
        let has_estimate = self.estimates[class.0].is_some();
        let latency = if has_estimate {
            self.get_expected_latency(class)
        } else {
            INITIAL_GAP_LIMIT.get_value()
        };
        let peak_gap = self.peak_gap.get_estimate(PEAK_HALF_LIFE.get_value(), now);
        // Such a gap grows with the other clients of a node, and the next node can have several times as many.
        let excess = peak_gap.saturating_sub(MIN_CONGESTED_GAP.get_value());
        latency.max(2 * peak_gap + (2 * excess).min(MAX_MARGIN.get_value()))
    }

    pub fn record_gap(&mut self, gap: Duration, now: Instant) {
        self.peak_gap.update_estimate(PEAK_HALF_LIFE.get_value(), now, |peak| peak.max(gap));
    }

    /// Extends the delays of the hedges that are exempt from the budget. On a saturated network
    /// healthy nodes look silent or stalled, and each such hedge would saturate it further.
    pub fn get_margin(&self, now: Instant) -> Duration {
        self.margin
            .get_estimate(MARGIN_HALF_LIFE.get_value(), now)
            .max(self.get_overload_margin(now))
    }

    /// Zero unless more nodes have answered late than can be faulty, or a redirect was late.
    pub fn get_overload_margin(&self, now: Instant) -> Duration {
        let delay = self.queue_delay.get_estimate(SILENCE_HALF_LIFE.get_value(), now);
        delay.saturating_sub(TOLERATED_SILENCE.get_value()) * OVERLOAD_MARGIN_FACTOR
    }

    /// `delay` is due to load, and not to a fault.
    pub fn record_queue_delay(&mut self, delay: Duration, now: Instant) {
        let raise = |peak: Duration| peak.max(delay.min(MAX_QUEUE_DELAY));
        self.queue_delay.update_estimate(SILENCE_HALF_LIFE.get_value(), now, raise);
    }

    /// A node in `domain` has sent a byte after it was silent for `duration`.
    pub fn record_silence(&mut self, domain: &str, duration: Duration, now: Instant) {
        if duration <= TOLERATED_SILENCE.get_value() {
            return;
        }
        let index =
            self.silences.iter().position(|(other, _)| other == domain).unwrap_or_else(|| {
                self.silences.push((domain.to_owned(), DecayingLatency::default()));
                self.silences.len() - 1
            });
        let half_life = SILENCE_HALF_LIFE.get_value();
        let duration = duration.min(MAX_QUEUE_DELAY);
        self.silences[index].1.update_estimate(half_life, now, |peak| peak.max(duration));
        self.silences.sort_by_key(|(_, peak)| Reverse(peak.get_estimate(half_life, now)));
        self.silences.truncate(MAX_FAULTY_DOMAIN_COUNT + 1);
        if let Some((_, peak)) = self.silences.get(MAX_FAULTY_DOMAIN_COUNT) {
            self.record_queue_delay(peak.get_estimate(half_life, now), now);
        }
    }

    /// A healthy node has looked faulty for `delay`.
    pub fn record_false_alarm(&mut self, delay: Duration, now: Instant) {
        let raise = |margin: Duration| {
            margin.max(
                (2 * margin + MARGIN_STEP.get_value()).min(2 * delay).min(MAX_MARGIN.get_value()),
            )
        };
        self.margin.update_estimate(MARGIN_HALF_LIFE.get_value(), now, raise);
    }

    pub fn record_stall(&mut self, node: NodeId, delay: Duration, now: Instant) {
        let is_other_node = |stall: &Option<(NodeId, Instant)>| {
            stall.is_some_and(|(id, time)| id != node && now - time < STALL_WINDOW.get_value())
        };
        if self.stalls.iter().all(is_other_node) {
            self.record_false_alarm(delay, now);
        }
        if is_other_node(&self.stalls[0]) {
            self.stalls[1] = self.stalls[0];
        }
        self.stalls[0] = Some((node, now));
    }

    /// A request for `length` bytes was answered.
    pub fn earn_budget(&mut self, length: usize) {
        self.budget = (self.budget + (length + REQUEST_COST) / BUDGET_DIVISOR).min(MAX_BUDGET);
        self.response_credit =
            (self.response_credit + 1).min(MAX_SAVED_HEDGE_COUNT * RESPONSES_PER_HEDGE);
    }

    /// The hedge consists of `request_count` requests for `length` bytes each.
    pub fn try_spend_hedge(&mut self, request_count: usize, length: usize) -> bool {
        let cost = request_count * (length + REQUEST_COST);
        let rests = self
            .budget
            .checked_sub(cost)
            .zip(self.response_credit.checked_sub(RESPONSES_PER_HEDGE));
        rests.map(|rests| (self.budget, self.response_credit) = rests).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_are_a_bounded_share_of_requests_and_bytes() {
        for (request_count, length) in [(1, 1), (8, 1), (8, 1 << 20)] {
            let mut policy = HedgePolicy::default();
            let mut added_count = 0;
            for _ in 0..10_000 {
                added_count +=
                    request_count * usize::from(policy.try_spend_hedge(request_count, length));
                policy.earn_budget(length);
            }
            let hedge_count = added_count / request_count;
            assert!(
                added_count <= 410 && hedge_count <= 100 + MAX_SAVED_HEDGE_COUNT,
                "{added_count}"
            );
            assert!(added_count >= 390 || hedge_count >= 100, "{added_count}");
        }
    }

    #[test]
    fn margin_grows_only_with_repeated_false_alarms_and_decays() {
        let (mut policy, now) = (HedgePolicy::default(), Instant::default());
        let delay = Duration::from_millis(300);
        (0..20).for_each(|index| policy.record_stall(NodeId(index % 2), delay, now));
        assert_eq!(policy.get_margin(now), Duration::ZERO);
        policy.record_false_alarm(Duration::from_secs(10), now);
        assert_eq!(policy.get_margin(now), MARGIN_STEP.get_value());
        (2..20).for_each(|index| policy.record_stall(NodeId(index), delay, now));
        assert_eq!(policy.get_margin(now), 2 * delay);
        assert!(
            policy.get_margin(now + 6 * MARGIN_HALF_LIFE.get_value()) < MARGIN_STEP.get_value()
        );
    }

    #[test]
    fn delay_follows_sustained_latency_and_ignores_one_outlier() {
        let mut policy = HedgePolicy::default();
        let (class, start) = (RequestClass::for_write(1), Instant::default());
        let mut record = |count: u32, milliseconds: u64| {
            let now = start + Duration::from_millis(milliseconds);
            (0..count).for_each(|_| policy.record_response(class, start, now));
            policy.get_hedge_delay(class).as_millis()
        };
        assert_eq!(record(100, 1), 10);
        assert_eq!(record(1, 5000), 10);
        assert!((350..450).contains(&record(200, 200)));
    }
}
