//! Limits the large snapshots that a node receives at a time.
//!
//! Their leaders must keep the log for the duration of a transfer, so a few fast transfers can
//! succeed where many slow ones would all start again (journal/replica-replacement.md).

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::RaftGroupId;

use crate::message::SnapshotChunk;

/// Enough to overlap the reading, sending and writing of different transfers.
const MAX_INCOMING_SNAPSHOT_COUNT: usize = 3;
/// A sender does not announce that it has abandoned a transfer.
const CHUNK_GAP_TIMEOUT: Duration = Duration::from_secs(5);

/// The arrival time of the last chunk of each unfinished transfer.
#[derive(Default)]
pub(crate) struct SnapshotAdmission(Mutex<BTreeMap<RaftGroupId, Instant>>);

impl SnapshotAdmission {
    /// Refuses only the first of several chunks.
    pub fn admit_chunk(&self, chunk: &SnapshotChunk, now: Instant) -> bool {
        let mut times = self.0.lock();
        times.retain(|group, time| *group != chunk.group && now - *time < CHUNK_GAP_TIMEOUT);
        if chunk.is_last {
            return true;
        }
        let is_admitted = chunk.sequence > 0 || times.len() < MAX_INCOMING_SNAPSHOT_COUNT;
        times.extend(is_admitted.then_some((chunk.group, now)));
        is_admitted
    }
}
