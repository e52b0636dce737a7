//! The cluster's time, from which clients and shards date changes.

use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicI64,
    Ordering::{AcqRel, Acquire, Relaxed, Release},
};
use std::time::Duration;

use parking_lot::RwLock;
use stripefold_platform::{Instant, Runtime, Worker};
use stripefold_protocol::metadata::{ReadClock, ReadSlewedClock, SlewedTime};
use stripefold_protocol::timing::is_beyond_clock_skew;
use stripefold_protocol::{Feature, InodeId, Result, Timestamp};

use crate::ClusterClient;

const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(5);
/// A slower reply says too little about whether this machine's wall clock is right.
const MAX_CONFIRMING_ROUND_TRIP: Duration = Duration::from_millis(20);
/// The cluster's time follows a jump back of at most this size at once.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(100);
/// A time that is ahead advances at half speed, and so loses its lead at half speed too.
const SLEW_DIVISOR: u32 = 2;
const SLEW_DELAY: Duration = SYNCHRONIZATION_INTERVAL.saturating_mul(2);

/// Follows the time of the root shard's leader to within a round trip. It advances with the
/// monotonic clock, so a step of this machine's wall clock has no effect.
pub struct ClusterClock {
    cluster: ClusterClient,
    state: RwLock<ClockState>,
    /// The bound of [`Self::raise_floor`] minus the slowed monotonic clock, in nanoseconds.
    floor_offset: AtomicI64,
    is_synchronized: AtomicBool,
}

#[derive(Clone, Copy, Default)]
struct ClockState {
    /// The median of the metadata nodes' clocks minus the monotonic clock, in nanoseconds.
    median_offset: i64,
    /// How far the cluster's time is ahead of the median before it slows down.
    max_lead: Duration,
    slew_end: Instant,
}

impl ClockState {
    fn get_lead(&self, now: Instant) -> Duration {
        self.max_lead.min((self.slew_end - now) / SLEW_DIVISOR)
    }

    fn get_time(&self, now: Instant) -> Timestamp {
        let uptime = now - Instant::default();
        Timestamp(self.median_offset.into()).saturating_add(uptime + self.get_lead(now))
    }
}

fn compute_offset(time: Timestamp, instant: Instant) -> i64 {
    let offset = time.0.saturating_sub((instant - Instant::default()).as_nanos() as i128);
    offset.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

fn read_wall_offset(runtime: &Runtime) -> i64 {
    compute_offset(runtime.read_wall_clock(), runtime.now())
}

impl ClusterClock {
    /// Shows this machine's wall clock until the first synchronization.
    pub fn new(cluster: ClusterClient) -> Arc<Self> {
        let median_offset = read_wall_offset(cluster.get_runtime());
        let state = ClockState { median_offset, ..Default::default() }.into();
        Arc::new(Self { state, cluster, floor_offset: 0.into(), is_synchronized: false.into() })
    }

    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized.load(Acquire)
    }

    /// Can go back at a synchronization.
    pub fn read_time(&self) -> Timestamp {
        self.state.read().get_time(self.cluster.get_runtime().now())
    }

    /// Catches up with a shard's `time` after a long stop of the monotonic clock.
    pub fn skip_to_time(&self, time: Timestamp) {
        if is_beyond_clock_skew(time, self.read_time()) {
            let median_offset = compute_offset(time, self.cluster.get_runtime().now());
            *self.state.write() = ClockState { median_offset, ..Default::default() };
        }
    }

    fn read_slowed_uptime(&self) -> Duration {
        (self.cluster.get_runtime().now() - Instant::default()) / SLEW_DIVISOR
    }

    /// Makes `time` a lower bound for [`Self::apply_floor`]. The bound advances at half speed, so
    /// changes after a time that is ahead keep a distance, and the cluster's time catches up.
    pub fn raise_floor(&self, time: Timestamp) {
        let offset = compute_offset(time, Instant(self.read_slowed_uptime()));
        self.floor_offset.fetch_max(offset, Relaxed);
    }

    /// Returns the later of the bound and `time`. Forgets a bound that only a large jump explains.
    pub fn apply_floor(&self, time: Timestamp) -> Timestamp {
        let offset = self.floor_offset.load(Relaxed);
        let floor = Timestamp(offset.into()).saturating_add(self.read_slowed_uptime());
        if is_beyond_clock_skew(floor, time) {
            _ = self.floor_offset.compare_exchange(offset, 0, Relaxed, Relaxed);
            return time;
        }
        time.max(floor)
    }

    /// Defines the cluster's time on the root shard's leader. After a small jump back of `median`, it
    /// continues from this clock, which has followed the previous leader, or else from the floor.
    pub fn follow_median(&self, median: Timestamp) -> SlewedTime {
        let (now, state) = (self.cluster.get_runtime().now(), &mut *self.state.write());
        let is_synchronized = self.is_synchronized.swap(true, AcqRel);
        let time = if is_synchronized { state.get_time(now) } else { self.apply_floor(median) };
        let lead = match is_beyond_clock_skew(time, median) {
            true => Duration::ZERO,
            false => Duration::from_nanos(time.0.saturating_sub(median.0).max(0) as u64),
        };
        let previous_lead = state.get_lead(now);
        // The other processes keep their speed until they have synchronized, so a slew starts with a delay.
        let (lead, delay) = match (previous_lead.is_zero(), lead > MAX_CLOCK_STEP) {
            (true, false) => (Duration::ZERO, Duration::ZERO),
            (true, true) => (lead, SLEW_DELAY),
            (false, _) => {
                (lead, (state.slew_end - now).saturating_sub(SLEW_DIVISOR * previous_lead))
            }
        };
        let slew_duration = delay + SLEW_DIVISOR * lead;
        let median_offset = compute_offset(median, now);
        *state = ClockState { median_offset, max_lead: lead, slew_end: now + slew_duration };
        SlewedTime { time: median.saturating_add(lead), lead, slew_duration }
    }

    /// Returns `None` until the first synchronization.
    pub fn describe_time(&self) -> Option<SlewedTime> {
        let (now, state) = (self.cluster.get_runtime().now(), self.state.read());
        let (lead, slew_duration) = (state.get_lead(now), state.slew_end - now);
        self.is_synchronized().then(|| SlewedTime {
            time: state.get_time(now),
            lead,
            slew_duration,
        })
    }

    /// Continues the [`Self::describe_time`] of an earlier process, `elapsed` later. Does nothing after a
    /// synchronization, after the end of that slew, or if the floor shows a further jump back.
    pub fn resume_slew(&self, previous: SlewedTime, elapsed: Duration) {
        let (now, state) = (self.cluster.get_runtime().now(), &mut *self.state.write());
        let median = previous.time.saturating_sub(previous.lead).saturating_add(elapsed);
        let resumed = ClockState {
            median_offset: compute_offset(median, now),
            max_lead: previous.lead,
            slew_end: now + previous.slew_duration.saturating_sub(elapsed),
        };
        let time = resumed.get_time(now);
        if time > median
            && self.apply_floor(time) == time
            && !self.is_synchronized.swap(true, AcqRel)
        {
            *state = resumed;
        }
    }

    async fn fetch_time(&self, deadline: Instant) -> Result<SlewedTime> {
        let (cluster, shard) = (&self.cluster, InodeId::ROOT.get_shard());
        if cluster.get_map().supports(Feature::ClockSlew) {
            return cluster.call_leader(shard, &ReadSlewedClock, deadline).await;
        }
        let time = cluster.call_leader(shard, &ReadClock, deadline).await?;
        Ok(SlewedTime { time, ..Default::default() })
    }

    /// Fails if the root directory's shard does not answer within `request_timeout`.
    pub async fn synchronize_time(&self) -> Result<()> {
        let runtime = self.cluster.get_runtime();
        let request_time = runtime.now();
        let deadline = request_time + self.cluster.get_settings().request_timeout;
        let SlewedTime { time, lead, slew_duration } = self.fetch_time(deadline).await?;
        let (reply_time, state) = (runtime.now(), &mut *self.state.write());
        let bounds = compute_offset(time, reply_time)..=compute_offset(time, request_time);
        let is_fast = reply_time - request_time <= MAX_CONFIRMING_ROUND_TRIP;
        let current_offset = compute_offset(state.get_time(reply_time), reply_time);
        let candidates = [Some(current_offset), is_fast.then(|| read_wall_offset(runtime))];
        let offset =
            candidates.into_iter().flatten().filter(|offset| bounds.contains(offset)).max();
        *state = ClockState {
            median_offset: offset.unwrap_or(*bounds.start()).saturating_sub(lead.as_nanos() as i64),
            max_lead: lead,
            slew_end: reply_time + slew_duration,
        };
        self.is_synchronized.store(true, Release);
        Ok(())
    }

    /// Runs until it is dropped.
    pub async fn maintain_time(self: Arc<Self>) {
        let runtime = self.cluster.get_runtime();
        let mut worker = Worker::new(runtime, "read the cluster's clock");
        loop {
            // During an outage the last offset stays in use.
            worker.record_result(self.synchronize_time().await);
            runtime.sleep(SYNCHRONIZATION_INTERVAL).await;
        }
    }
}
