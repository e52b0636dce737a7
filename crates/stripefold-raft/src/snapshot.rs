//! Streams a group's keys to a follower in chunks.
//!
//! The follower writes them into a new key space and switches to it with one checkpoint write, so
//! a crash leaves either the old state or the new one.

use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use stripefold_platform::KeyValueReader;
use stripefold_protocol::{Error, NodeId, Result};
use tokio::sync::mpsc;

use crate::checkpoint::write_checkpoint;
use crate::entry::EntryId;
use crate::group::GroupCore;
use crate::message::{SnapshotAnswer, SnapshotChunk, is_valid_term};
use crate::node::Node;
use crate::packed_pairs::{PackedPairs, append_pair};
use crate::state_store::{Checkpoint, KeySpace};
use crate::transport::{Peer, WRITE_TIMEOUT};
use crate::value_checksum::scan_intact_values;
use crate::{GroupMembers, GroupStore};

const TARGET_CHUNK_LENGTH: usize = 512 << 10;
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
        node.run_disk_job(move |node| node.store.write_bulk(key_space, &pairs)).await
    }
}

struct SnapshotSource {
    reader: Arc<dyn KeyValueReader>,
    checkpoint: Checkpoint,
    /// `None` after the last chunk.
    next_key: Option<Vec<u8>>,
}

impl SnapshotSource {
    fn open(node: &Node, group: &GroupCore) -> Result<Self> {
        write_checkpoint(node, group)?;
        let _guard = group.checkpoint_lock.lock();
        let reader = node.store.create_snapshot(group.applied.read().checkpoint.key_space);
        let checkpoint = node.store.read_checkpoint(&*reader, group.id)?;
        Ok(Self { reader, checkpoint, next_key: Some(Vec::new()) })
    }

    fn read_chunk(&mut self, node: &Node) -> Result<PackedPairs> {
        let mut buffer = Vec::new();
        let start = self.next_key.take().unwrap_or_default();
        let mut add_pair = |key: &[u8], value: &[u8]| {
            if buffer.len() >= TARGET_CHUNK_LENGTH {
                self.next_key = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            append_pair(&mut buffer, key, value);
            ControlFlow::Continue(())
        };
        scan_intact_values(Some(&node.store), &mut add_pair, |visitor| {
            node.store.scan_to_end(&*self.reader, self.checkpoint.key_space, &start, visitor)
        })?;
        Ok(PackedPairs(buffer.into()))
    }

    /// Sends each chunk with whether it is the last one. Ends after an error.
    async fn read_chunks(
        mut self,
        node: Arc<Node>,
        chunks: mpsc::Sender<Result<(PackedPairs, bool)>>,
    ) {
        while self.next_key.is_some()
            && let Ok(permit) = chunks.reserve().await
        {
            let pairs;
            (pairs, self) =
                match node.run_disk_job(move |node| Ok((self.read_chunk(node)?, self))).await {
                    Ok(result) => result,
                    Err(error) => return permit.send(Err(error)),
                };
            permit.send(Ok((pairs, self.next_key.is_none())));
        }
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
    let source = node.run_disk_job(move |node| SnapshotSource::open(node, &job_group)).await?;
    let Checkpoint { applied, members, .. } = source.checkpoint.clone();
    let transfer = node.runtime.generate_u64();
    let (sender, mut chunks) = mpsc::channel(READ_AHEAD_CHUNK_COUNT);
    let _reader = node.runtime.spawn_scoped(source.read_chunks(node.clone(), sender));
    let mut sequence = 0;
    while let Some((pairs, is_last)) = chunks.recv().await.transpose()?
        && members.contains(peer.id)
        && group.replica.lock().is_sending_snapshot(term, peer.id)
    {
        let chunk = SnapshotChunk {
            group: group.id,
            term,
            transfer,
            sequence,
            applied,
            members: members.clone(),
            pairs,
            is_last,
        };
        match send_chunk(node, group, peer, chunk).await {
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
    chunk: SnapshotChunk,
) -> Result<SnapshotAnswer> {
    let mut exchange = pin!(peer.exchange(node, chunk, STALLED_CHUNK_TIMEOUT));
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
    mut chunk: SnapshotChunk,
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
    if !chunk.is_last && state.unwritten_size < WRITE_SIZE {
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
