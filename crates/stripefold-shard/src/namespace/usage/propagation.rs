//! Applies queued changes, and moves them between shards exactly once.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::MAX_BATCH_LENGTH;
use stripefold_protocol::usage::TreeUsage;
use stripefold_protocol::{InodeId, Result, ShardId};

use crate::applier::Applier;
use crate::namespace::usage::{ChangeKind, UsageTables, backfill, retention};
use crate::namespace::{inodes, usage};

/// One log entry applies changes until it has written about this much.
const MAX_ENTRY_BYTES: usize = 128 << 10;
const QUEUED_CHANGE_BYTES: usize = 32;
/// The batches that one log entry builds for all shards share this count.
const MAX_BATCHED_CHANGE_COUNT: usize = 32_768;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageBatch {
    /// The sender's log index. It sends the next batch only after this one is confirmed.
    pub index: u64,
    changes: Vec<((InodeId, ChangeKind), TreeUsage)>,
}

impl UsageBatch {
    /// A change without a matching entry, with which a test gives `directory` a wrong total.
    pub fn from_contents_change(index: u64, directory: InodeId, change: TreeUsage) -> Self {
        Self { index, changes: vec![((directory, ChangeKind::Contents), change)] }
    }

    pub fn list_inodes(&self) -> impl Iterator<Item = InodeId> {
        self.changes.iter().map(|((inode, _), _)| *inode)
    }

    pub fn has_decrease(&self) -> bool {
        self.changes.iter().any(|((_, kind), change)| can_decrease(*kind, *change))
    }
}

fn can_decrease(kind: ChangeKind, change: TreeUsage) -> bool {
    kind == ChangeKind::Size || change.is_negative()
}

fn get_key_range(shard: ShardId) -> RangeInclusive<(InodeId, ChangeKind)> {
    let last_inode = InodeId::new(shard, InodeId(u64::MAX).get_number());
    (InodeId::new(shard, 0), ChangeKind::Contents)..=(last_inode, ChangeKind::HeldBytes)
}

impl UsageTables {
    pub fn list_batches(&self) -> impl Iterator<Item = (&ShardId, &UsageBatch)> {
        self.outbox.iter()
    }

    /// The changed inodes of `shard`, in the order in which it applies their changes. Children are
    /// mostly newer than their parents, so each parent is written once.
    pub fn list_changed_inodes(&self, shard: ShardId) -> impl Iterator<Item = InodeId> {
        self.changes.range(get_key_range(shard)).rev().map(|((inode, _), _)| *inode)
    }

    /// The shards that have queued changes and no unconfirmed batch.
    pub fn list_ready_shards(&self) -> Vec<ShardId> {
        let find_shard = |first_shard| {
            let start = *get_key_range(first_shard).start();
            self.changes.range(start..).next().map(|((inode, _), _)| inode.get_shard())
        };
        std::iter::successors(find_shard(ShardId(0)), |shard| {
            find_shard(ShardId(shard.0.checked_add(1)?))
        })
        .filter(|shard| !self.outbox.contains_key(shard))
        .collect()
    }

    pub(super) fn count_changes(&self) -> usize {
        self.changes.len()
    }

    /// True if this shard still has to apply or deliver a decrease of some usage.
    pub fn has_decrease(&self) -> bool {
        self.changes.iter().any(|((_, kind), change)| can_decrease(*kind, *change))
            || self.outbox.values().any(UsageBatch::has_decrease)
            || self.list_unconfirmed_charges().next().is_some()
    }

    /// True if the shard of some inode can still be unaware of a new name in `directory`.
    pub fn has_unreported_name(&self, directory: InodeId) -> bool {
        let sent = self.outbox.values().flat_map(|batch| &batch.changes);
        let mut changes = self.changes.iter().chain(sent.map(|(key, change)| (key, change)));
        changes.any(|((_, kind), change)| {
            *kind == ChangeKind::Names(directory) && change.get_inode_count() > 0
        })
    }

    pub fn is_idle(&self) -> bool {
        self.changes.is_empty() && self.outbox.is_empty() && self.is_backfill_complete()
    }
}

/// `confirmed_batches` are the receivers and indexes of batches that have arrived.
pub(crate) fn propagate_usage(
    applier: &mut Applier,
    confirmed_batches: Vec<(ShardId, u64)>,
) -> Result<()> {
    for (shard, index) in confirmed_batches {
        if applier.state.usage.outbox.get(&shard).is_some_and(|batch| batch.index == index) {
            applier.state.usage.outbox.remove(applier.store, shard);
        }
    }
    backfill::advance_backfill(applier)?;
    apply_usage_changes(applier)?;
    let usage = &mut applier.state.usage;
    let shards = usage.list_ready_shards();
    let batch_length = (MAX_BATCHED_CHANGE_COUNT / shards.len().max(1)).clamp(1, MAX_BATCH_LENGTH);
    for shard in shards.into_iter().filter(|shard| *shard != applier.state.id) {
        let rows = usage.changes.range(get_key_range(shard)).take(batch_length);
        let changes: Vec<_> = rows.map(|(key, change)| (*key, *change)).collect();
        for (key, _) in &changes {
            usage.changes.remove(applier.store, *key);
        }
        usage.outbox.insert(applier.store, shard, UsageBatch { index: applier.index, changes });
    }
    Ok(())
}

pub(crate) fn receive_usage(
    applier: &mut Applier,
    sender: ShardId,
    batch: UsageBatch,
) -> Result<()> {
    let received_indexes = &mut applier.state.usage.received_indexes;
    if received_indexes.get(&sender).is_some_and(|index| *index >= batch.index) {
        return Ok(());
    }
    received_indexes.insert(applier.store, sender, batch.index);
    for (key, change) in batch.changes {
        usage::queue_change(applier, key, change);
    }
    apply_usage_changes(applier)
}

/// Applies the changes of this shard's inodes, and those that follow for their ancestors.
pub(crate) fn apply_usage_changes(applier: &mut Applier) -> Result<()> {
    let (range, mut written_bytes) = (get_key_range(applier.state.id), 0);
    while written_bytes < MAX_ENTRY_BYTES
        && let Some((&key, &change)) = applier.state.usage.changes.range(range.clone()).next_back()
    {
        applier.state.usage.changes.remove(applier.store, key);
        written_bytes += QUEUED_CHANGE_BYTES;
        let (inode, kind) = key;
        if let ChangeKind::RetainedBytes | ChangeKind::HeldBytes = kind {
            retention::add_snapshot_total(applier, key, change)?;
            continue;
        }
        let Some(mut record) = applier.get_reader().find_inode(inode)? else { continue };
        match kind {
            ChangeKind::Contents => {
                let previous = record.account.contents;
                record.account.contents += change;
                if record.account.contents.is_negative() && !previous.is_negative() {
                    tracing::error!(%inode, ?previous, ?change, "usage has become negative");
                }
            }
            ChangeKind::Names(directory) => {
                usage::add_names(applier, &mut record, directory, change.get_inode_count())?
            }
            ChangeKind::RetainedBytes | ChangeKind::HeldBytes => {}
            ChangeKind::Size => {
                let usage = record.get_usage();
                usage::report_size(applier, &mut record, usage)?;
                written_bytes +=
                    record.account.other_directory_count as usize * QUEUED_CHANGE_BYTES;
            }
        }
        written_bytes += inodes::store_inode(applier, &mut record);
    }
    Ok(())
}
