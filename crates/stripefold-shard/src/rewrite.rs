//! A restore or a repair *rewrites* keys of a shard, which executes no other command meanwhile.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_platform::ScanVisitor;
use stripefold_protocol::{Error, Result};

use crate::applier::Applier;
use crate::command::Command;
use crate::data::backups;
use crate::namespace::inodes;
use crate::records::keys::Prefix;
use crate::records::reader::Reader;
use crate::records::store::define_tables;
use crate::{Header, ShardState};

/// The keys outside belong to Raft.
pub const KEY_RANGE: Range<&[u8]> = &[1]..&[u8::MAX];
const PAGE_BYTES: usize = 512 << 10;
const KEY_OVERHEAD_BYTES: usize = 32;

/// A value of `None` deletes its key.
pub type KeyChanges = Vec<(Bytes, Option<Bytes>)>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Recovery {
    rewrite: Option<Rewrite>,
    /// The log index at which the last repair ended.
    repair_index: u64,
    /// The same for the last restore or repair. The shards then agreed with each other.
    finish_index: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Rewrite {
    pub id: u64,
    pub is_restore: bool,
    begin_index: u64,
    next_sequence: u64,
    /// By this rewrite or by one that it has replaced.
    pub has_changes: bool,
}

impl Rewrite {
    /// True in a recreated shard until a restore begins.
    pub fn is_placeholder(&self) -> bool {
        self.begin_index == 0
    }
}

/// Each is idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RewriteChange {
    /// Replaces an interrupted rewrite.
    Begin {
        is_restore: bool,
    },
    Write {
        sequence: u64,
        changes: KeyChanges,
    },
    /// Waits for a new timeline, which ends the sessions and the leader of the previous state.
    Finish {
        sequence: u64,
    },
    Cancel,
    /// Like `Finish`, but the shard needs a repair until `Resume`.
    FinishWrites {
        sequence: u64,
    },
    /// `index` is a log index from the end of the rewrite on, and before any later rewrite.
    Resume {
        index: u64,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPage {
    pub pairs: Vec<(Bytes, Bytes)>,
    pub next_key: Option<Bytes>,
}

impl KeyPage {
    pub fn read(scan: impl FnOnce(ScanVisitor<'_>) -> Result<()>) -> Result<Self> {
        let (mut page, mut byte_count) = (Self::default(), 0);
        scan(&mut |key, value| {
            if byte_count >= PAGE_BYTES {
                page.next_key = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            if key != [Prefix::Recovery as u8] {
                byte_count += KEY_OVERHEAD_BYTES + key.len() + value.len();
                page.pairs.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            }
            ControlFlow::Continue(())
        })?;
        Ok(page)
    }
}

/// Running nodes have cached the capability key, and an abandoned stripe stays lost.
pub fn is_replaced_by_restore(key: &[u8]) -> bool {
    [Prefix::CapabilityKey, Prefix::AbandonedStripes]
        .iter()
        .all(|prefix| key.first() != Some(&(*prefix as u8)))
}

define_tables! {
    pub struct RecoveryTables {
        /// One row.
        record: Table<(), Recovery> = Recovery,
    }
}

impl ShardState {
    fn get_recovery(&self) -> Recovery {
        // A shard that was recreated for a restore must not pass for an empty one (I10).
        let is_recreated = self.timeline_start > 0 && self.header.clock == Default::default();
        let restore = Rewrite { is_restore: true, has_changes: true, ..Rewrite::default() };
        let initial = Recovery { rewrite: is_recreated.then_some(restore), ..Recovery::default() };
        self.recovery.record.get(&()).copied().unwrap_or(initial)
    }

    pub fn get_rewrite(&self) -> Option<Rewrite> {
        self.get_recovery().rewrite
    }

    /// True while the shard can lack records of references from other shards (I10).
    pub fn needs_repair(&self) -> bool {
        let recovery = self.get_recovery();
        recovery.rewrite.is_some() || recovery.repair_index < self.timeline_start
    }

    /// A rollback restores names that no link count includes, so an operation that is still running
    /// must not delete them. Clients are refused earlier, by `Leader::check_repaired`.
    pub(crate) fn is_suspended(&self, command: &Command) -> bool {
        let recovery = self.get_recovery();
        match command {
            Command::Rewrite(..) => false,
            _ if recovery.rewrite.is_some() => true,
            Command::ExecuteStep(_)
            | Command::ResumeTransaction { .. }
            | Command::DeleteDetachedNames { .. } => recovery.finish_index < self.timeline_start,
            _ => false,
        }
    }
}

impl Reader<'_> {
    pub fn count_garbage(&self) -> u64 {
        self.state.header.garbage_count
    }
}

pub(crate) fn change_rewrite(applier: &mut Applier, id: u64, change: RewriteChange) -> Result<()> {
    let mut recovery = applier.state.get_recovery();
    let is_paused = matches!(change, RewriteChange::FinishWrites { .. });
    match (change, recovery.rewrite.filter(|rewrite| rewrite.id == id)) {
        (RewriteChange::Begin { .. }, Some(_)) => {}
        (RewriteChange::Begin { is_restore }, None)
            if is_restore || recovery.rewrite.is_none_or(|rewrite| !rewrite.is_restore) =>
        {
            let has_changes = recovery.rewrite.is_some_and(|rewrite| rewrite.has_changes);
            recovery.rewrite = Some(Rewrite {
                id,
                is_restore,
                begin_index: applier.index,
                next_sequence: 0,
                has_changes,
            });
        }
        (RewriteChange::Write { sequence, changes }, Some(rewrite))
            if sequence <= rewrite.next_sequence =>
        {
            if sequence == rewrite.next_sequence {
                write_keys(applier, changes)?;
                recovery.rewrite =
                    Some(Rewrite { next_sequence: sequence + 1, has_changes: true, ..rewrite });
            }
        }
        (
            RewriteChange::Finish { sequence } | RewriteChange::FinishWrites { sequence },
            Some(rewrite),
        ) if sequence == rewrite.next_sequence => {
            if applier.state.timeline_start < rewrite.begin_index {
                return Err(Error::Busy);
            }
            inodes::skip_inode_numbers(applier);
            backups::retain_all_backups(applier)?;
            recovery = Recovery { rewrite: None, repair_index: 0, finish_index: applier.index };
            if !rewrite.is_restore && !is_paused {
                backups::advance_backup_watermark(applier)?;
                recovery.repair_index = applier.index;
            }
        }
        (RewriteChange::Resume { index }, _)
            if recovery.rewrite.is_none()
                && (applier.state.timeline_start..=index).contains(&recovery.finish_index) =>
        {
            backups::advance_backup_watermark(applier)?;
            recovery.repair_index = applier.index;
        }
        (RewriteChange::Cancel, Some(rewrite)) if !rewrite.has_changes => recovery.rewrite = None,
        (
            RewriteChange::Finish { .. }
            | RewriteChange::FinishWrites { .. }
            | RewriteChange::Cancel,
            _,
        ) if recovery.rewrite.is_none() => {}
        _ => {
            let shard = applier.state.id;
            return Err(Error::Invalid(format!(
                "another restore or repair has changed shard {shard}"
            )));
        }
    }
    applier.state.recovery.record.insert(applier.store, (), recovery);
    Ok(())
}

fn write_keys(applier: &mut Applier, changes: KeyChanges) -> Result<()> {
    for (key, value) in changes {
        match value {
            None if key[..] == [Prefix::Header as u8] => applier.state.header = Header::default(),
            _ => applier.state.observe_change(&key, value.as_deref())?,
        }
        match value {
            Some(value) => applier.store.put(key, value),
            None => applier.store.delete(key),
        }
    }
    Ok(())
}
