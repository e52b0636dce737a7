//! The durations on which results depend, each with its reason. Any other duration in the client, the
//! adapter and the metadata nodes only affects speed, and is a [`Tunable`] if the simulator reaches it.

use std::cell::RefCell;
use std::panic::Location;
use std::time::Duration;

use crate::{ClusterMap, Membership, NodeKind, Timestamp};

/// The ratio by which the monotonic clocks of two machines can differ in rate.
const MAX_CLOCK_RATE_RATIO: f64 = 1.01;
/// The kernel rounds a timeout up, and checks it, in ticks of at most 10 ms.
pub const MAX_KERNEL_TIMEOUT_DELAY: Duration = Duration::from_millis(20);

/// How far the cluster's time or a client's `observed_time` can move a shard's time from the median.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(600);

/// True if only a jump of the clocks can put `time` so far after `now`. Later changes do not follow such a time.
pub fn is_beyond_clock_skew(time: Timestamp, now: Timestamp) -> bool {
    // The margin keeps two leaders from disagreeing about a time at the limit.
    time > now.saturating_add(MAX_CLOCK_SKEW + Duration::from_secs(60))
}

/// How long a leader waits until `duration` has passed on any client's clock.
pub fn add_drift_margin(duration: Duration) -> Duration {
    Duration::try_from_secs_f64(duration.as_secs_f64() * MAX_CLOCK_RATE_RATIO)
        .unwrap_or(Duration::MAX)
}

/// The end of `lease_term` that a client does not use. The kernel starts a timeout only when the
/// calling thread runs again, so its cache outlasts the client's.
fn compute_lease_margin(lease_term: Duration) -> Duration {
    (lease_term / 10).max(MAX_KERNEL_TIMEOUT_DELAY)
}

/// How long after sending a renewal a client may answer from its cache.
pub fn compute_usable_term(lease_term: Duration) -> Duration {
    lease_term.saturating_sub(compute_lease_margin(lease_term))
}

/// How often a client renews its sessions without a term at one node. With the default `lease_term`
/// that makes 1.5 requests per second at any number of nodes. Leaders add it to `session_timeout`.
pub fn compute_idle_renewal_interval(map: &ClusterMap, lease_term: Duration) -> Duration {
    /// A lease holder has to fetch new access times within 12 terms.
    const MAX_COUNTED_NODE_COUNT: usize = 64;
    let nodes = (map.nodes.values())
        .filter(|node| node.kind == NodeKind::Metadata && node.membership != Membership::Removed);
    lease_term * 2 / 15 * nodes.take(MAX_COUNTED_NODE_COUNT).count() as u32
}

/// Two checks for lapsed leases take 4/5 of the margin.
pub fn compute_lapse_check_interval(lease_term: Duration) -> Duration {
    compute_lease_margin(lease_term) * 2 / 5
}

/// The rest of the margin covers a suspend of this length, which therefore need not end the leases.
pub fn compute_max_unnoticed_suspend(lease_term: Duration) -> Duration {
    compute_lease_margin(lease_term) - 2 * compute_lapse_check_interval(lease_term)
}

/// How long after sending its request a client may use the lease of a file. A new leader assumes it too.
pub const FILE_LEASE_TERM: Duration = Duration::from_millis(100);
/// How long after sending its request a client may rely on the lock of a reserved rename's source.
pub const RESERVATION_TERM: Duration = Duration::from_millis(500);
/// How long each leader waits for the client of a reservation before it asks all partitions.
pub const RESERVATION_TIMEOUT: Duration = RESERVATION_TERM.saturating_mul(2);

/// An unlinked inode lasts for `garbage_retention`, so an open one needs a pin only from this age on.
pub fn compute_pin_age(garbage_retention: Duration) -> Duration {
    garbage_retention / 2
}

/// Leaves 3/4 of the time after [`compute_pin_age`] for the commit of the pin.
pub fn compute_pin_check_interval(garbage_retention: Duration) -> Duration {
    (garbage_retention - compute_pin_age(garbage_retention)) / 4
}

/// The time after an unlink in which an `open` that has already looked the name up completes. A shard
/// that is short of space waits only this long instead of `garbage_retention`.
pub const MIN_UNLINKED_AGE: Duration = Duration::from_millis(500);

/// A client commits buffered bytes within this time.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(1);
/// How long a batch of writes stays open without a flush. The rest is for its upload and commit.
pub const MAX_BATCH_AGE: Duration = MAX_COMMIT_DELAY.saturating_sub(Duration::from_millis(200));
/// Without a failover, a commit has reached the usage of all its ancestors after this time.
pub const MAX_USAGE_DELAY: Duration = Duration::from_secs(3);
/// How long a shard collects its own changes of usage. The rest is for forwarding them between shards.
pub const USAGE_ROUND_INTERVAL: Duration = MAX_USAGE_DELAY.checked_div(6).unwrap();
/// How long a busy leader holds a command that no client waits for. Each hop of a usage change has two.
pub const MAX_DEFERRAL: Duration = USAGE_ROUND_INTERVAL.checked_div(10).unwrap();
/// How long after its request a client may spend a quota credit.
pub const CREDIT_LIFETIME: Duration = Duration::from_secs(1);
/// A credit counts against its quota until whatever it was spent on has reached the usage.
pub const CREDIT_RETENTION: Duration =
    CREDIT_LIFETIME.saturating_add(MAX_COMMIT_DELAY).saturating_add(MAX_USAGE_DELAY);

/// A shard reports a directory as hot for this long after its last change.
pub const SHARD_HOT_PERIOD: Duration = Duration::from_millis(200);
/// A partition sends its summary to the directory's shard within this time. Mounts before 0.4.0 take a
/// hot directory's link count from there.
pub const SUMMARY_INTERVAL: Duration = Duration::from_millis(400);

/// How long a node caches a directory's parent to check a certificate's scope. A move of that directory
/// therefore waits for this long if the node does not confirm the invalidation.
pub const MAX_SCOPE_CHECK_AGE: Duration = Duration::from_secs(1);

/// Returns the factor for the [`Tunable`] that is defined at a source location.
pub type TuningFactors = Box<dyn FnMut(&'static Location<'static>) -> f64>;

thread_local! {
    static TUNING_FACTORS: RefCell<Option<TuningFactors>> = const { RefCell::new(None) };
}

/// Scales each [`Tunable`] on this thread. Only the simulator calls it.
pub fn set_tuning_factors(factors: Option<TuningFactors>) {
    TUNING_FACTORS.set(factors);
}

/// A duration that only chooses between correct paths (I11). The simulator verifies that by varying it.
#[derive(Clone, Copy)]
pub struct Tunable(Duration, &'static Location<'static>);

impl Tunable {
    #[track_caller]
    pub const fn from_micros(microseconds: u64) -> Self {
        Self(Duration::from_micros(microseconds), Location::caller())
    }

    #[track_caller]
    pub const fn from_millis(milliseconds: u64) -> Self {
        Self::from_micros(milliseconds * 1000)
    }

    #[track_caller]
    pub const fn from_secs(seconds: u64) -> Self {
        Self::from_millis(seconds * 1000)
    }

    pub fn get_value(self) -> Duration {
        TUNING_FACTORS.with_borrow_mut(|factors| match factors {
            Some(get_factor) => self.0.mul_f64(get_factor(self.1)),
            None => self.0,
        })
    }
}
