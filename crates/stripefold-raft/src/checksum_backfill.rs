//! Adds checksums to the values that were stored before protocol version 4 was active.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stripefold_protocol::Result;

use crate::comparison::get_range_delay;
use crate::group::GroupCore;
use crate::node::Node;
use crate::state_store::KeySpace;
use crate::value_checksum::split_trailer;

/// Precedes the pass, and each further attempt while the disk is full.
const START_DELAY: Duration = Duration::from_secs(60);
const RANGE_SIZE: usize = 1 << 20;

/// Makes one pass over the group's keys. Nothing records it, so each start of the process repeats it.
pub(crate) async fn backfill_checksums(node: Arc<Node>, group: Arc<GroupCore>) -> Result<()> {
    let (mut delay, mut position) = (START_DELAY, None);
    loop {
        node.runtime.sleep(std::mem::replace(&mut delay, START_DELAY)).await;
        if group.applied.read().checkpoint.is_removed {
            return Ok(());
        }
        if !node.measure_space().await.is_ok_and(|space| space.available_bytes > 0) {
            continue;
        }
        let (start_time, group) = (node.runtime.now(), group.clone());
        position = node.run_disk_job(move |node| backfill_range(node, &group, position)).await?;
        if position.is_none() {
            return Ok(());
        }
        delay = get_range_delay(&node, node.runtime.now() - start_time, false);
    }
}

/// Starts at the first key unless `position` is in the group's key space. Returns the next position.
fn backfill_range(
    node: &Node,
    group: &GroupCore,
    position: Option<(KeySpace, Bytes)>,
) -> Result<Option<(KeySpace, Bytes)>> {
    // No checkpoint may change a value between its read and its write.
    let _guard = group.checkpoint_lock.lock();
    let checkpoint = group.applied.read().checkpoint.clone();
    if checkpoint.is_removed {
        return Ok(None);
    }
    let key_space = checkpoint.key_space;
    let start = position.filter(|(other, _)| *other == key_space).map(|(_, key)| key);
    let (mut changes, mut size, mut next_key) = (BTreeMap::new(), 0, None);
    node.store.scan_stored_values(key_space, &start.unwrap_or_default(), &mut |key, stored| {
        if size >= RANGE_SIZE {
            next_key = Some(Bytes::copy_from_slice(key));
            return ControlFlow::Break(());
        }
        size += key.len() + stored.len();
        if split_trailer(key_space, stored).is_none() {
            changes.insert(Bytes::copy_from_slice(key), Some(Bytes::copy_from_slice(stored)));
        }
        ControlFlow::Continue(())
    })?;
    if !changes.is_empty() {
        node.store.write_changes(key_space, &changes, |store, batch| store.write(batch))?;
    }
    Ok(next_key.map(|key| (key_space, key)))
}
