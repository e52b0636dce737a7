//! How long other nodes take to answer this node's pulls.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::{DecayingLatency, Instant, Runtime};
use stripefold_protocol::NodeId;

/// An unused source's latency halves within this time plus four latencies, so that the source is
/// tried again.
const MIN_HALF_LIFE: Duration = Duration::from_secs(2);
const MIN_LATENCY: Duration = Duration::from_millis(1);
const UNANSWERED_PENALTY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct SourceLoads(Mutex<FxHashMap<NodeId, Load>>);

#[derive(Clone, Copy, Default)]
struct Load {
    pull_count: u32,
    latency: DecayingLatency,
}

/// A pull, until it is answered or abandoned.
pub struct RunningPull<'a> {
    loads: &'a SourceLoads,
    runtime: &'a Runtime,
    source: NodeId,
    start: Instant,
    is_answered: bool,
}

impl Load {
    fn get_half_life(&self) -> Duration {
        MIN_HALF_LIFE + 4 * self.latency.value
    }
}

impl SourceLoads {
    /// The expected duration of one more pull from `source`. Its jitter keeps all nodes from
    /// choosing the same sources.
    pub fn estimate_delay(&self, runtime: &Runtime, source: NodeId) -> Duration {
        let load = self.0.lock().get(&source).copied().unwrap_or_default();
        let latency = load.latency.get_estimate(load.get_half_life(), runtime.now());
        runtime.add_jitter(latency.max(MIN_LATENCY) * (load.pull_count + 1))
    }

    pub fn start_pull<'a>(&'a self, runtime: &'a Runtime, source: NodeId) -> RunningPull<'a> {
        self.0.lock().entry(source).or_default().pull_count += 1;
        RunningPull { loads: self, runtime, source, start: runtime.now(), is_answered: false }
    }
}

impl RunningPull<'_> {
    pub fn mark_answered(mut self) {
        self.is_answered = true;
    }
}

impl Drop for RunningPull<'_> {
    fn drop(&mut self) {
        let (now, mut loads) = (self.runtime.now(), self.loads.0.lock());
        let mut latency = now - self.start;
        if !self.is_answered {
            // The source is still sending, or has failed.
            latency = 2 * latency + UNANSWERED_PENALTY;
        }
        let load = loads.entry(self.source).or_default();
        // The estimate rises at once and falls slowly, because one slow source delays a whole batch.
        let add_sample = |previous| latency.max((previous * 3 + latency) / 4);
        load.latency.update_estimate(load.get_half_life(), now, add_sample);
        load.pull_count -= 1;
    }
}
