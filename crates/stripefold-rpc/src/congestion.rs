//! Backpressure from a server whose machine cannot keep up with the packets of many clients.
//!
//! Those packets queue below the process, where no admission control reaches them and where they
//! delay Raft's heartbeats too. So each response announces that delay, and clients answer it with
//! fewer and longer writes (journal/overload.md).

use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A shorter queue only absorbs bursts.
const TOLERATED_DELAY: Duration = Duration::from_millis(10);
/// Fewer clients share their packets among their requests anyway, so a delay has another cause.
const MIN_CLIENT_COUNT: usize = 64;
const MAX_DELAY: Duration = Duration::from_millis(250);
/// The share of a delay that lasts into the next period, in eighths. Clients react a round trip late.
const RETAINED_EIGHTHS: u16 = 7;

/// All delays are the milliseconds beyond [`TOLERATED_DELAY`].
#[derive(Default)]
pub struct Congestion {
    /// Each connection from a client holds a clone.
    pub(crate) client_token: Arc<()>,
    own_delay: AtomicU16,
    peer_delay: AtomicU16,
}

fn encode_delay(delay: Duration) -> u16 {
    delay.min(MAX_DELAY).as_millis() as u16
}

pub(crate) fn decode_delay(milliseconds: u16) -> Duration {
    Duration::from_millis(milliseconds.into()).min(MAX_DELAY)
}

impl Congestion {
    /// `queue_delay` is the time by which this process's round trips exceed their minimum.
    pub fn end_period(&self, queue_delay: Duration) {
        let is_loaded = Arc::strong_count(&self.client_token) > MIN_CLIENT_COUNT;
        let excess = encode_delay(queue_delay.saturating_sub(TOLERATED_DELAY));
        let decay = |delay: &AtomicU16| delay.load(Relaxed) * RETAINED_EIGHTHS / 8;
        self.own_delay.store(decay(&self.own_delay).max(u16::from(is_loaded) * excess), Relaxed);
        self.peer_delay.store(decay(&self.peer_delay), Relaxed);
        metrics::gauge!("stripefold_rpc_server_congestion_seconds").set(self.get_own_delay());
    }

    pub fn get_own_delay(&self) -> Duration {
        decode_delay(self.encode_own_delay())
    }

    pub fn record_peer_delay(&self, delay: Duration) {
        self.peer_delay.fetch_max(encode_delay(delay), Relaxed);
    }

    /// The longest recent delay of this process and its peers.
    pub fn get_max_delay(&self) -> Duration {
        decode_delay(self.peer_delay.load(Relaxed)).max(self.get_own_delay())
    }

    pub(crate) fn encode_own_delay(&self) -> u16 {
        self.own_delay.load(Relaxed)
    }
}
