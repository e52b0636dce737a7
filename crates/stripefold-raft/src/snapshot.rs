//! Streams a group's keys to a follower in chunks.
//!
//! The follower writes them into a new key space and switches to it with one checkpoint write, so
//! a crash leaves either the old state or the new one.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use metrics::counter;
use stripefold_protocol::{Error, NodeId, Result};
use tokio::sync::mpsc;

use crate::entry::EntryId;
use crate::group::GroupCore;
use crate::message::{ChunkWithChanges, SnapshotAnswer, SnapshotChunk, is_valid_term};
use crate::node::Node;
use crate::packed_pairs::PackedPairs;
use crate::snapshot_source::{ChunkContent, SnapshotSource};
use crate::state_store::{Checkpoint, KeySpace};
use crate::transport::{Peer, WRITE_TIMEOUT};
use crate::{GroupMembers, GroupStore};

/// The memory of the pairs that the receiver ingests as one table.
pub(crate) const WRITE_SIZE: u64 = 32 << 20;
/// What a pair adds to its bytes in a write batch.
const PAIR_OVERHEAD: usize = 64;
/// The sender continues to read while the receiver writes a table.
const READ_AHEAD_CHUNK_COUNT: usize = 32;
/// For a receiver that answers heartbeats. A large store can halt its writes for a whole compaction.
const STALLED_CHUNK_TIMEOUT: Duration = Duration::from_secs(1800);

/// Each attempt writes a checkpoint and sends a chunk.
const POSTPONEMENT: Duration = Duration::from_millis(500);

pub(crate) struct IncomingSnapshot {
    transfer: u64,
    next_sequence: u64,
    pub key_space: KeySpace,
    last_key: Option<Vec<u8>>,
    unwritten: Vec<PackedPairs>,
    /// Newer than the pairs with their keys.
    unwritten_changes: BTreeMap<Bytes, Option<Bytes>>,
    unwritten_size: u64,
    has_written: bool,
}

impl IncomingSnapshot {
    async fn write_pairs(&mut self, node: &Arc<Node>) -> Result<()> {
        if !self.has_written && self.unwritten_size >= node.log_limits.min_separate_snapshot_size {
            let key_space = self.key_space;
            self.key_space =
                node.run_disk_job(move |node| node.store.create_separate_store(key_space)).await?;
        }
        let (key_space, pairs) = (self.key_space, std::mem::take(&mut self.unwritten));
        (self.unwritten_size, self.has_written) = (0, true);
        node.run_disk_job(move |node| node.store.write_bulk(key_space, &pairs)).await?;
        let changes = std::mem::take(&mut self.unwritten_changes);
        if changes.is_empty() {
            return Ok(());
        }
        node.run_disk_job(move |node| {
            node.store.write_changes(key_space, &changes, |store, batch| store.write_bulk(batch))
        })
        .await
    }
}

pub(crate) async fn send_snapshot(
    node: Arc<Node>,
    group: Arc<GroupCore>,
    peer: Arc<Peer>,
    term: u64,
) -> Result<()> {
    while group.replica.lock().is_snapshot_delayed(term, peer.id) {
        node.runtime.sleep(node.timing.heartbeat_interval).await;
    }
    let index = stream_chunks(&node, &group, &peer, term).await?;
    if let Some(index) = index {
        tracing::info!(group = %group.id, peer = %peer.id, index, "sent a Raft snapshot");
        counter!("stripefold_raft_snapshots_sent_total").increment(1);
    }
    group.update(&node, |replica| replica.finish_snapshot(term, peer.id, index));
    Ok(())
}

/// Returns the index of the snapshot, or `None` if the transfer failed. An error is a local one.
async fn stream_chunks(
    node: &Arc<Node>,
    group: &Arc<GroupCore>,
    peer: &Peer,
    term: u64,
) -> Result<Option<u64>> {
    let permit = node.snapshot_permits.acquire().await;
    let job_group = group.clone();
    // Changes slow the receiver's store, so only a repeated transfer has them.
    let is_moving = group.replica.lock().has_received_snapshot(term, peer.id);
    let open_source = move |node: &Node| SnapshotSource::open(node, job_group, is_moving);
    let source = node.run_disk_job(open_source).await?;
    let transfer = node.runtime.generate_u64();
    let (sender, mut chunks) = mpsc::channel(READ_AHEAD_CHUNK_COUNT);
    let _reader = node.runtime.spawn_scoped(source.read_chunks(node.clone(), sender));
    let mut sequence = 0;
    while let Some(ChunkContent { checkpoint, pairs, changes, is_last }) =
        chunks.recv().await.transpose()?
        && let Checkpoint { applied, members, .. } = checkpoint
        && members.contains(peer.id)
        && group.replica.lock().is_sending_snapshot(term, peer.id)
    {
        let chunk = SnapshotChunk {
            group: group.id,
            term,
            transfer,
            sequence,
            applied,
            members,
            pairs,
            is_last,
        };
        match send_chunk(node, group, peer, ChunkWithChanges { chunk, changes }).await {
            Ok(SnapshotAnswer::Continue) => sequence += 1,
            Ok(SnapshotAnswer::Complete) => return Ok(Some(applied.index)),
            Ok(SnapshotAnswer::Postponed) => {
                drop(permit);
                node.runtime.sleep(node.runtime.add_jitter(POSTPONEMENT)).await;
                break;
            }
            Err(error) => {
                tracing::info!(group = %group.id, peer = %peer.id, %error, "Raft snapshot failed");
                break;
            }
        }
    }
    Ok(None)
}

/// A restarted transfer would add the deletion of its keys to the load of a stalled receiver.
async fn send_chunk(
    node: &Node,
    group: &GroupCore,
    peer: &Peer,
    request: ChunkWithChanges,
) -> Result<SnapshotAnswer> {
    let mut exchange = pin!(match request.changes.is_empty() {
        true => Either::Left(peer.exchange(node, request.chunk, STALLED_CHUNK_TIMEOUT)),
        false => Either::Right(peer.exchange(node, request, STALLED_CHUNK_TIMEOUT)),
    });
    loop {
        if let Ok(result) = node.runtime.run_with_timeout(WRITE_TIMEOUT, &mut exchange).await {
            return result;
        }
        let followers = group.replica.lock().get_status(node).followers;
        if !followers.get(&peer.id).is_some_and(|follower| follower.is_active) {
            return Err(Error::Timeout);
        }
    }
}

pub(crate) async fn receive_chunk(
    node: Arc<Node>,
    sender: NodeId,
    chunk: SnapshotChunk,
) -> Result<SnapshotAnswer> {
    receive_chunk_with_changes(node, sender, ChunkWithChanges { chunk, changes: Vec::new() }).await
}

pub(crate) async fn receive_chunk_with_changes(
    node: Arc<Node>,
    sender: NodeId,
    ChunkWithChanges { mut chunk, changes }: ChunkWithChanges,
) -> Result<SnapshotAnswer> {
    if !is_valid_term(chunk.term)
        || !chunk.applied.is_valid(chunk.term)
        || !chunk.members.is_valid()
    {
        return Err(Error::Invalid(format!(
            "snapshot of group {} has an invalid header",
            chunk.group
        )));
    }
    let group = node.find_group(chunk.group).ok_or(Error::Busy)?;
    let mut incoming = group.incoming_snapshot.lock().await;
    let is_needed = group.update(&node, |replica| replica.needs_snapshot(&node, sender, &chunk))?;
    if let Some(abandoned) = incoming.take_if(|_| !is_needed || chunk.sequence == 0) {
        node.store.delete_key_space(abandoned.key_space);
    }
    if !is_needed {
        return Ok(SnapshotAnswer::Complete);
    }
    if !node.snapshot_admission.admit_chunk(&chunk, node.runtime.now()) {
        return Ok(SnapshotAnswer::Postponed);
    }
    if chunk.sequence == 0 {
        let key_space =
            node.run_disk_job(move |node| node.store.allocate_key_space(chunk.group)).await?;
        *incoming = Some(IncomingSnapshot {
            transfer: chunk.transfer,
            next_sequence: 0,
            key_space,
            last_key: None,
            unwritten: Vec::new(),
            unwritten_changes: BTreeMap::new(),
            unwritten_size: 0,
            has_written: false,
        });
    }
    let is_next = |state: &&mut IncomingSnapshot| {
        (state.transfer, state.next_sequence) == (chunk.transfer, chunk.sequence)
    };
    let state = incoming.as_mut().filter(is_next).ok_or(Error::Busy)?;
    state.next_sequence += 1;
    let key_space = state.key_space;
    let pair_count = match chunk.pairs.validate_pairs(&mut state.last_key) {
        Ok(count) => count,
        Err(error) => {
            *incoming = None;
            node.store.delete_key_space(key_space);
            return Err(error);
        }
    };
    state.unwritten_size += (chunk.pairs.0.len() + pair_count * PAIR_OVERHEAD) as u64;
    state.unwritten.extend((pair_count > 0).then(|| std::mem::take(&mut chunk.pairs)));
    for (key, value) in changes {
        let length = key.len() + value.as_ref().map_or(0, Bytes::len);
        state.unwritten_size += (length + PAIR_OVERHEAD) as u64;
        state.unwritten_changes.insert(key, value);
    }
    if !chunk.is_last && state.unwritten_size < node.log_limits.snapshot_write_size {
        return Ok(SnapshotAnswer::Continue);
    }
    state.write_pairs(&node).await?;
    let key_space = state.key_space;
    if !chunk.is_last {
        node.store.sync_on_thread().await?;
        return Ok(SnapshotAnswer::Continue);
    }
    if key_space.is_separate() {
        let (applied, members) = (chunk.applied, chunk.members.clone());
        let checkpoint =
            Checkpoint { key_space, applied, members, ..group.applied.read().checkpoint.clone() };
        node.run_disk_job(move |node| {
            node.store.write_checkpoint(chunk.group, &checkpoint, Vec::new())
        })
        .await?;
        node.store.sync_on_thread().await?;
    }
    // The log can have grown during the write.
    let is_needed = group.update(&node, |replica| {
        let is_needed = replica.needs_snapshot(&node, sender, &chunk)?;
        if is_needed {
            replica.start_installation();
        }
        Ok::<_, Error>(is_needed)
    })?;
    *incoming = None;
    let unused_key_space = match is_needed {
        true => install_snapshot(&node, &group, key_space, chunk.applied, chunk.members).await?,
        false => key_space,
    };
    node.store.delete_key_space(unused_key_space);
    Ok(SnapshotAnswer::Complete)
}

/// Returns the key space of the replaced state.
pub(crate) async fn install_snapshot(
    node: &Arc<Node>,
    group: &Arc<GroupCore>,
    key_space: KeySpace,
    applied: EntryId,
    members: GroupMembers,
) -> Result<KeySpace> {
    let job_group = group.clone();
    let switch_state = move |node: &Node| {
        let _guard = job_group.checkpoint_lock.lock();
        let state = &mut *job_group.applied.write();
        let checkpoint = Checkpoint { key_space, applied, members, ..state.checkpoint.clone() };
        match key_space == state.checkpoint.key_space {
            true => node.store.write_checkpoint(job_group.id, &checkpoint, Vec::new())?,
            false => node.store.switch_key_space(job_group.id, &checkpoint)?,
        }
        node.checkpoints.release_memory(state.store.get_active_size());
        state.store = GroupStore::new(node.store.clone(), key_space);
        state.written_index = applied.index;
        if let Some(machine) = &mut state.machine {
            machine.reload(job_group.id, applied.index, &state.store)?;
        }
        let replaced = std::mem::replace(&mut state.checkpoint, checkpoint.clone());
        Ok((checkpoint, replaced.key_space))
    };
    let (checkpoint, replaced_key_space) = node.run_disk_job(switch_state).await?;
    node.store.sync_on_thread().await?;
    group.update(node, |replica| replica.finish_installation(node, &checkpoint))?;
    tracing::info!(group = %group.id, index = checkpoint.applied.index, "installed a Raft snapshot");
    Ok(replaced_key_space)
}
