//! The digest of one key range at one log entry.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use metrics::counter;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::{Error, Result};
use xxhash_rust::xxh3::Xxh3Default;

use super::{ComparisonStep, MAX_ANSWER_TIMEOUT, PREFER_LEADER_KEY};
use crate::GroupStore;
use crate::entry::EntryId;
use crate::group::GroupCore;
use crate::group_store::CapturedRange;
use crate::node::Node;
use crate::value_checksum::CheckedVisitor;

/// The leader ends a range after this many bytes of its store.
const TARGET_RANGE_SIZE: usize = 2 << 20;
/// Ends the digest of a range in which the leader has lost keys, or has many in its overlay.
const MAX_RANGE_SIZE: usize = 4 * TARGET_RANGE_SIZE;
/// Accounts for the time that a key costs apart from its bytes.
const KEY_OVERHEAD: usize = 32;
/// A capture keeps the store from deleting files, so one that no leader asks for is dropped.
const CAPTURE_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RangeDigest {
    pub start: Bytes,
    /// `None` if the range includes the last key.
    pub end: Option<Bytes>,
    pub hash: u128,
}

struct Capture {
    id: EntryId,
    range: CapturedRange,
    expiry_time: Option<Instant>,
}

/// Holds a group's last captured range until it is hashed.
#[derive(Clone, Default)]
pub(crate) struct CaptureSlot(Arc<Mutex<Option<Capture>>>);

impl CaptureSlot {
    /// Runs in the applier, so it reads nothing from the disk.
    pub fn apply_step(&self, id: EntryId, step: ComparisonStep, store: &mut GroupStore) {
        match step {
            ComparisonStep::Capture { start, end } => {
                let range = store.capture_range(start, end);
                *self.0.lock() = range.map(|range| Capture { id, range, expiry_time: None });
            }
            ComparisonStep::PreferLeader(true) => store.put(PREFER_LEADER_KEY, vec![1]),
            ComparisonStep::PreferLeader(false) => store.delete(PREFER_LEADER_KEY),
        }
    }

    pub fn drop_expired(&self, now: Instant) {
        let is_expired = |capture: &mut Capture| {
            now > *capture.expiry_time.get_or_insert(now + CAPTURE_LIFETIME)
        };
        self.0.lock().take_if(is_expired);
    }
}

/// Calls `visit` for the keys of `scan` up to `max_size` bytes. Returns the first key beyond that.
fn scan_up_to(
    max_size: usize,
    scan: impl FnOnce(CheckedVisitor<'_>) -> Result<()>,
    mut visit: impl FnMut(&[u8], Option<&[u8]>),
) -> Result<Option<Bytes>> {
    let (mut size, mut next_key) = (0, None);
    scan(&mut |key, value| {
        if size >= max_size {
            next_key = Some(Bytes::copy_from_slice(key));
            return ControlFlow::Break(());
        }
        size += KEY_OVERHEAD + key.len() + value.map_or(0, <[u8]>::len);
        visit(key, value);
        ControlFlow::Continue(())
    })?;
    Ok(next_key)
}

/// Blocks on the disk.
pub(super) fn choose_range_end(
    node: &Node,
    group: &GroupCore,
    start: &[u8],
) -> Result<Option<Bytes>> {
    let (store, key_space) = (&node.store, group.applied.read().checkpoint.key_space);
    let scan = |visitor: CheckedVisitor<'_>| {
        store.scan_to_end(&*store.create_snapshot(key_space), key_space, start, visitor)
    };
    scan_up_to(TARGET_RANGE_SIZE, scan, |_, _| {})
}

fn hash_range(range: &CapturedRange) -> Result<RangeDigest> {
    let (mut hasher, mut key_count) = (Xxh3Default::new(), 0);
    // No other replica has this substitute for a damaged value, so only this one is replaced.
    let substitute = range.key_space.0.to_le_bytes();
    let hash_pair = |key: &[u8], value: Option<&[u8]>| {
        let value = value.unwrap_or(&substitute);
        hasher.update(&((key.len() as u64) << 32 | value.len() as u64).to_le_bytes());
        hasher.update(key);
        hasher.update(value);
        key_count += 1;
    };
    let end =
        scan_up_to(MAX_RANGE_SIZE, |visitor| range.scan_checked(&range.start, visitor), hash_pair)?;
    counter!("stripefold_raft_compared_keys_total").increment(key_count);
    let (start, end) = (range.start.clone(), end.or_else(|| range.end.clone()));
    Ok(RangeDigest { start, end, hash: hasher.digest128() })
}

/// `id` is a committed `Capture` entry.
pub(super) async fn compute_digest(
    node: &Arc<Node>,
    group: &Arc<GroupCore>,
    id: EntryId,
) -> Result<RangeDigest> {
    group.update(node, |replica| replica.learn_commit(node, id));
    node.runtime
        .run_with_timeout(MAX_ANSWER_TIMEOUT, group.wait_until_applied(node, id.index))
        .await??;
    let capture = group.capture.0.lock().take_if(|capture| capture.id == id).ok_or(Error::Busy)?;
    let digest = node.runtime.run_blocking(move || hash_range(&capture.range)).await?;
    group.replica.lock().trust.record_digest(id, digest.clone());
    Ok(digest)
}
