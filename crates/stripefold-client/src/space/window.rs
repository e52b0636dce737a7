//! The acknowledged bytes that this mount may have in memory: its share of the storage nodes' write
//! reserves.
//!
//! The window closes before the mount uses a reserve, and opens only after storage nodes have
//! reported theirs intact. All windows together therefore fit, however late a mount learns that the
//! cluster is full.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{FutureExt, StreamExt, future, stream};
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::space::compute_share;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, InodeId, Result};

use super::storage::{list_sample_nodes, list_storage_nodes, query_nodes};
use crate::metadata::Metadata;
use crate::sessions::Session;

/// The time between two probes while the window is closed, and while it is open.
const REOPEN_INTERVAL: Tunable = Tunable::from_millis(250);
const RESIZE_INTERVAL: Tunable = Tunable::from_secs(60);
const PROBE_TIMEOUT: Tunable = Tunable::from_secs(1);
/// A probe needs m + 1 replies. It asks m + 2 nodes, and after this time the rest of their group.
const SPARE_QUERY_DELAY: Tunable = Tunable::from_millis(50);
/// The cluster map rounds `used_percent`, so the reserve of such a node can be in use.
const FULL_PERCENT: u8 = 98;

pub(super) struct Window {
    metadata: Arc<Metadata>,
    state: Mutex<State>,
    probe_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    /// The session in the root's shard whose rank gave `size`. Absent while the window is closed.
    session: Weak<Session>,
    size: u64,
    used_bytes: u64,
    close_count: u64,
    probe_time: Option<Instant>,
    has_probe_failed: bool,
    /// A probe has ended before its timeout.
    has_probe_result: bool,
}

impl State {
    fn find_session(&self) -> Option<Arc<Session>> {
        self.session.upgrade().filter(|session| !session.is_expired())
    }
}

pub(super) struct WindowShare {
    window: Arc<Window>,
    /// Keeps the session from being closed as idle, which would pass its rank on.
    session: Arc<Session>,
    bytes: u64,
}

impl WindowShare {
    pub fn create_empty(&self) -> Self {
        Self { window: self.window.clone(), session: self.session.clone(), bytes: 0 }
    }

    pub fn grow(&mut self, total_bytes: u64) {
        self.window.state.lock().used_bytes += total_bytes.saturating_sub(self.bytes);
        self.bytes = self.bytes.max(total_bytes);
    }
}

impl Drop for WindowShare {
    fn drop(&mut self) {
        self.window.state.lock().used_bytes -= self.bytes;
    }
}

impl Window {
    pub fn new(metadata: Arc<Metadata>) -> Arc<Self> {
        Arc::new(Self { metadata, state: Mutex::default(), probe_lock: Default::default() })
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        (state.session, state.close_count) = (Weak::new(), state.close_count + 1);
        state.probe_time = Some(self.metadata.get_runtime().now());
    }

    pub fn is_unprobed(&self) -> bool {
        let state = self.state.lock();
        !state.has_probe_result && state.close_count == 0
    }

    /// With `may_wait`, waits for the probe of a closed window, unless the last probe has failed.
    pub async fn take_share(self: &Arc<Self>, bytes: u64, may_wait: bool) -> Option<WindowShare> {
        let should_wait = may_wait && {
            let state = self.state.lock();
            state.find_session().is_none() && !state.has_probe_failed
        };
        if should_wait {
            Box::pin(self.probe_if_due()).await;
        }
        let mut state = self.state.lock();
        if self.is_probe_due(&state) && self.probe_lock.try_lock().is_ok() {
            let window = self.clone();
            self.metadata.context.spawn_background(async move { window.probe_if_due().await });
        }
        let session = state.find_session()?;
        state.used_bytes = state.used_bytes.checked_add(bytes).filter(|sum| *sum <= state.size)?;
        Some(WindowShare { window: self.clone(), session, bytes })
    }

    fn is_probe_due(&self, state: &State) -> bool {
        let age =
            state.probe_time.map_or(Duration::MAX, |time| self.metadata.get_runtime().now() - time);
        age >= REOPEN_INTERVAL.get_value()
            && (age >= RESIZE_INTERVAL.get_value() || state.find_session().is_none())
    }

    async fn probe_if_due(&self) {
        let runtime = self.metadata.get_runtime();
        let _guard = self.probe_lock.lock().await;
        let close_count = match self.state.lock() {
            state if self.is_probe_due(&state) => state.close_count,
            _ => return,
        };
        let result = runtime
            .run_with_timeout(PROBE_TIMEOUT.get_value(), self.compute_size())
            .await
            .flatten();
        let mut state = self.state.lock();
        (state.probe_time, state.has_probe_failed) = (Some(runtime.now()), result.is_err());
        state.has_probe_result |= !matches!(result, Err(Error::Timeout));
        // After a failure an open window stays valid until it is closed.
        if let Ok((session, size)) = result
            && state.close_count == close_count
        {
            (state.session, state.size) = (Arc::downgrade(&session), size);
        }
    }

    async fn compute_size(&self) -> Result<(Arc<Session>, u64)> {
        let session = self.metadata.sessions.get_session(InodeId::ROOT.get_shard()).await?;
        let cluster = self.metadata.get_cluster();
        let map = cluster.get_map();
        let (mut nodes, parity_count) = list_sample_nodes(cluster, &map, 1);
        let first_index = cluster.get_runtime().generate_index(nodes.len());
        nodes.rotate_left(first_index);
        let spare_nodes = nodes.split_off(nodes.len().min(parity_count + 2));
        let spare_delay = cluster.get_runtime().sleep(SPARE_QUERY_DELAY.get_value());
        let spare_replies =
            spare_delay.map(|()| query_nodes(cluster, spare_nodes, 0)).flatten_stream();
        let reserves = stream::select(query_nodes(cluster, nodes, 0), spare_replies).filter_map(
            |(_, space)| {
                future::ready((space.available_bytes > 0).then_some(space.write_reserve_bytes))
            },
        );
        let reserves: Vec<_> = reserves.take(parity_count + 1).collect().await;
        let Some(reserve) = reserves.iter().min().filter(|_| reserves.len() > parity_count) else {
            return Err(Error::Unavailable("too few storage nodes report free space".to_owned()));
        };
        // In the worst case each byte has m + 1 copies, and m reserves are left over.
        let nodes = list_storage_nodes(&map).filter(|node| node.used_percent < FULL_PERCENT);
        let reserve_count = nodes.count().saturating_sub(parity_count).max(parity_count + 1);
        let total_bytes =
            (reserve / (parity_count as u64 + 1)).saturating_mul(reserve_count as u64);
        let size = compute_share(total_bytes, session.get_terms().rank);
        Ok((session, size))
    }
}
