//! Reads a group's keys in chunks, for a snapshot.
//!
//! The receiver needs the log from the snapshot's index on, which a long transfer can outlast. A
//! *moving* snapshot advances to each new checkpoint instead, and first sends that checkpoint's changes
//! of the keys that it has passed. Its index is that of its last chunk.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use stripefold_platform::{KeyValueReader, WriteBatch};
use stripefold_protocol::Result;
use tokio::sync::mpsc;

use crate::change_feed::ChangeFeed;
use crate::checkpoint::write_checkpoint;
use crate::group::GroupCore;
use crate::node::Node;
use crate::packed_pairs::{PackedPairs, append_pair};
use crate::state_store::Checkpoint;
use crate::value_checksum::scan_intact_values;

const TARGET_CHUNK_LENGTH: usize = 512 << 10;

/// Has pairs or changes.
pub(crate) struct ChunkContent {
    pub checkpoint: Checkpoint,
    pub pairs: PackedPairs,
    pub changes: WriteBatch,
    pub is_last: bool,
}

pub(crate) struct SnapshotSource {
    group: Arc<GroupCore>,
    reader: Arc<dyn KeyValueReader>,
    checkpoint: Checkpoint,
    /// `None` after the last chunk.
    next_key: Option<Vec<u8>>,
    /// Only in a moving snapshot.
    feed: Option<ChangeFeed>,
    /// These bring the keys before `next_key` to the state of `checkpoint`.
    unsent_changes: BTreeMap<Bytes, Option<Bytes>>,
}

/// The caller holds the group's checkpoint lock.
fn open_reader(node: &Node, group: &GroupCore) -> Result<(Arc<dyn KeyValueReader>, Checkpoint)> {
    let reader = node.store.create_snapshot(group.applied.read().checkpoint.key_space);
    node.store.read_checkpoint(&*reader, group.id).map(|checkpoint| (reader, checkpoint))
}

impl SnapshotSource {
    pub fn open(node: &Node, group: Arc<GroupCore>, is_moving: bool) -> Result<Self> {
        write_checkpoint(node, &group)?;
        let mut feeds = group.checkpoint_lock.lock();
        let (reader, checkpoint) = open_reader(node, &group)?;
        let feed = is_moving.then(|| feeds.create_feed());
        drop(feeds);
        let (next_key, unsent_changes) = (Some(Vec::new()), BTreeMap::new());
        Ok(Self { group, reader, checkpoint, next_key, feed, unsent_changes })
    }

    /// Moves to the last checkpoint. A snapshot whose feed has ended stays at its index.
    fn advance_checkpoint(&mut self, node: &Node) -> Result<()> {
        let (Some(feed), Some(next_key)) = (&self.feed, &self.next_key) else { return Ok(()) };
        let guard = self.group.checkpoint_lock.lock();
        let Some(checkpoints) = feed.take_changes().filter(|list| !list.is_empty()) else {
            return Ok(());
        };
        (self.reader, self.checkpoint) = open_reader(node, &self.group)?;
        drop(guard);
        for changes in checkpoints {
            self.unsent_changes.extend(changes.list_changes(&node.store, next_key)?);
        }
        Ok(())
    }

    fn take_changes(&mut self) -> WriteBatch {
        let (mut changes, mut length) = (WriteBatch::new(), 0);
        while length < TARGET_CHUNK_LENGTH
            && let Some((key, value)) = self.unsent_changes.pop_first()
        {
            length += key.len() + value.as_ref().map_or(0, Bytes::len);
            changes.push((key, value));
        }
        changes
    }

    fn read_pairs(&mut self, node: &Node) -> Result<PackedPairs> {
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

    fn read_chunk(&mut self, node: &Node) -> Result<ChunkContent> {
        let (checkpoint, changes) = (self.checkpoint.clone(), self.take_changes());
        let mut pairs = PackedPairs::default();
        if changes.is_empty() {
            pairs = self.read_pairs(node)?;
            self.advance_checkpoint(node)?;
        }
        Ok(ChunkContent { checkpoint, pairs, changes, is_last: self.next_key.is_none() })
    }

    /// Ends after an error.
    pub async fn read_chunks(
        mut self,
        node: Arc<Node>,
        chunks: mpsc::Sender<Result<ChunkContent>>,
    ) {
        while self.next_key.is_some()
            && let Ok(permit) = chunks.reserve().await
        {
            let content;
            (content, self) =
                match node.run_disk_job(move |node| Ok((self.read_chunk(node)?, self))).await {
                    Ok(result) => result,
                    Err(error) => return permit.send(Err(error)),
                };
            permit.send(Ok(content));
        }
    }
}
