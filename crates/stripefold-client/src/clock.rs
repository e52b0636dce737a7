//! The one source of the times that this client gives to its changes.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use stripefold_protocol::Timestamp;
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::timing::is_beyond_clock_skew;
use stripefold_rpc::ClusterClock;

/// A change that returns before its commit is dated here, and the shard keeps that time. Any other
/// change the shard dates after [`Self::get_latest_time`].
pub(crate) struct ChangeClock {
    pub cluster_clock: Arc<ClusterClock>,
    /// In nanoseconds.
    latest_time: AtomicI64,
}

fn to_nanoseconds(time: Timestamp) -> i64 {
    i64::try_from(time.0).unwrap_or_default()
}

impl ChangeClock {
    pub fn new(cluster_clock: Arc<ClusterClock>) -> Self {
        Self { cluster_clock, latest_time: AtomicI64::new(0) }
    }

    /// The latest time that this client has seen or chosen.
    pub fn get_latest_time(&self) -> Timestamp {
        Timestamp(self.latest_time.load(Relaxed).into())
    }

    /// Makes later changes newer than `time`, so that an output is newer than its inputs. A time from
    /// a jump of the clocks would stop all later ones.
    pub fn observe_time(&self, time: Timestamp) {
        let now = self.read_cluster_time();
        if time > self.get_latest_time() && !is_beyond_clock_skew(time, now) {
            self.latest_time.fetch_max(to_nanoseconds(time), Relaxed);
            if time > now {
                self.cluster_clock.raise_floor(time);
            }
        }
    }

    /// The cluster's time, or just after the latest time if that is later.
    pub fn choose_time(&self) -> Timestamp {
        let now = to_nanoseconds(self.cluster_clock.apply_floor(self.read_cluster_time()));
        let advance = |latest: i64| now.max(latest.saturating_add(1));
        let (Ok(previous) | Err(previous)) =
            self.latest_time.fetch_update(Relaxed, Relaxed, |latest| Some(advance(latest)));
        Timestamp(advance(previous).into())
    }

    /// Forgets the latest time if the cluster's time has jumped back.
    fn read_cluster_time(&self) -> Timestamp {
        let (latest, now) = (self.get_latest_time(), self.cluster_clock.read_time());
        if is_beyond_clock_skew(latest, now) {
            let (latest, now) = (to_nanoseconds(latest), to_nanoseconds(now));
            _ = self.latest_time.compare_exchange(latest, now, Relaxed, Relaxed);
        }
        now
    }

    pub fn date_changes(
        &self,
        changes: AttributeChanges,
        has_data_changes: bool,
    ) -> AttributeChanges {
        changes.with_time(self.choose_time(), has_data_changes)
    }
}
