//! The records of the shared log, and how they are read back.

use std::collections::BTreeMap;

use raft::eraftpb::{Entry, HardState};
use serde::{Deserialize, Serialize};
use stripefold_disk::{LogEvent, LogPosition};
use stripefold_protocol::{Error, NodeId, RaftGroupId, Result, decode};

use crate::entry::{EntryId, EntryRun, MAX_NUMBER, get_entry_size};
use crate::entry_log::{EntryLog, StoredRange};
use crate::group::GroupCore;
use crate::lifecycle::is_damage;
use crate::node::Node;
use crate::state_store::Checkpoint;
use crate::witness::LogCounter;

const MAX_READ_SIZE: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum LogRecord {
    Group(GroupRecord),
    /// Ends each batch.
    Counters {
        own_counter: u64,
        witnessed: Vec<(NodeId, LogCounter)>,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GroupRecord {
    pub group: RaftGroupId,
    pub term: u64,
    pub vote: NodeId,
    /// Stored with the entries: a replica that holds two membership changes must know that the
    /// first one is committed.
    pub commit_index: u64,
    /// Replaces the entries after `run.previous`, unless it is empty.
    pub run: EntryRun,
}

#[derive(Default)]
pub(crate) struct ReplayedGroup {
    pub hard_state: HardState,
    log: Option<EntryLog>,
    /// The position of the group's last record, and the end of the group's log when that was written.
    last_record: Option<(LogPosition, EntryId)>,
}

#[derive(Default)]
pub(crate) struct ReplayedLog {
    pub groups: BTreeMap<RaftGroupId, ReplayedGroup>,
    pub own_counter: Option<u64>,
    pub witnessed: BTreeMap<NodeId, LogCounter>,
    last_counters_position: LogPosition,
    last_corruption: Option<LogPosition>,
}

pub(crate) fn describe_corruption(position: LogPosition) -> Error {
    Error::Corrupt(format!("Raft log is damaged at {position:?}"))
}

impl ReplayedLog {
    pub fn replay_event(&mut self, event: LogEvent) -> Result<()> {
        match event {
            LogEvent::Corruption { position } => self.last_corruption = Some(position),
            LogEvent::Record { position, payload } => match decode(&payload)? {
                LogRecord::Group(record) => {
                    self.groups.entry(record.group).or_default().replay_record(position, record)?;
                }
                LogRecord::Counters { own_counter: MAX_NUMBER.., .. } => {
                    return Err(Error::Corrupt(format!("invalid log counter at {position:?}")));
                }
                LogRecord::Counters { own_counter, witnessed } => {
                    (self.own_counter, self.last_counters_position) = (Some(own_counter), position);
                    self.witnessed.extend(witnessed);
                }
            },
        }
        Ok(())
    }

    /// Returns the last corrupt position, and fails if a corrupt record can have been needed. Each
    /// record has its group's vote and last entry, so a later one of each group shows what is lost.
    pub fn check_corruption_covered(
        &self,
        checkpoints: &BTreeMap<RaftGroupId, Checkpoint>,
    ) -> Result<Option<LogPosition>> {
        let Some(position) = self.last_corruption else { return Ok(None) };
        let is_covered = |(id, checkpoint): (_, &Checkpoint)| {
            self.groups.get(id).is_some_and(|group: &ReplayedGroup| {
                group.last_record.is_some_and(|(last_position, _)| last_position > position)
                    && group.reaches_last_entry(checkpoint.applied)
            })
        };
        match self.last_counters_position > position && checkpoints.iter().all(is_covered) {
            true => Ok(Some(position)),
            false => Err(describe_corruption(position)),
        }
    }
}

impl ReplayedGroup {
    pub fn from_hard_state(hard_state: HardState) -> Self {
        Self { hard_state, ..Self::default() }
    }

    /// True if the log has each entry after `applied` that the last record implies.
    fn reaches_last_entry(&self, applied: EntryId) -> bool {
        let Some((_, last)) = self.last_record.filter(|_| applied.index > 0) else { return true };
        last.index <= applied.index
            || (self.log.as_ref())
                .is_some_and(|log| log.get_base_index() <= applied.index && log.contains(last))
    }

    fn replay_record(&mut self, position: LogPosition, record: GroupRecord) -> Result<()> {
        let GroupRecord { term, vote, commit_index, run, .. } = record;
        // A removed replica can write its vote again after its replacement has written a newer one.
        if (term, vote.0) >= (self.hard_state.term, self.hard_state.vote) {
            self.hard_state =
                HardState { term, vote: vote.0, commit: commit_index, ..Default::default() };
        }
        if run.entries.is_empty() {
            self.last_record = Some((position, run.previous));
            return Ok(());
        }
        if term >= MAX_NUMBER || !run.is_valid(term) {
            return Err(Error::Corrupt(format!("Raft record at {position:?} has invalid terms")));
        }
        let (previous, last) = (run.previous, run.get_last_id());
        self.last_record = Some((position, last));
        // A record that does not continue the log follows a snapshot or a removed segment.
        self.log.take_if(|log| !log.contains(previous));
        let log = self.log.get_or_insert_with(|| EntryLog::new(previous));
        log.append(previous.index, run.into_entries());
        log.add_record(position, previous.index, last);
        log.evict(commit_index, commit_index, 0);
        Ok(())
    }

    /// Joins the log with the store. A log that lacks the applied entry is shorter than the store
    /// or conflicts with it, so it holds nothing that is needed.
    pub fn into_log(self, group: RaftGroupId, checkpoint: &Checkpoint) -> Result<EntryLog> {
        let applied = checkpoint.applied;
        let is_complete = self.reaches_last_entry(applied);
        let Self { mut hard_state, log, .. } = self;
        if applied.index.max(applied.term) >= MAX_NUMBER {
            return Err(Error::Corrupt(format!("Raft group {group} has applied {applied:?}")));
        }
        let mut log = match log.filter(|_| applied.index > 0) {
            Some(log) if log.get_base_index() > applied.index => {
                return Err(Error::Corrupt(format!(
                    "the store of Raft group {group} ends at index {}, but its log starts after {}",
                    applied.index,
                    log.get_base_index()
                )));
            }
            _ if !is_complete => {
                return Err(Error::Corrupt(format!(
                    "the store of Raft group {group} ends at index {}, but its log lacks later entries",
                    applied.index
                )));
            }
            Some(log) if log.contains(applied) => log,
            _ => EntryLog::new(applied),
        };
        if hard_state.term < applied.term {
            (hard_state.term, hard_state.vote) = (applied.term, raft::INVALID_ID);
        }
        hard_state.commit = hard_state.commit.clamp(applied.index, log.get_last_index());
        log.initial_state = raft::RaftState::new(hard_state, checkpoint.members.to_conf_state());
        Ok(log)
    }
}

/// Reads a prefix of `ranges` from the disk. The result is empty if they have moved since. Damage
/// is an error, and starts the repair of the log.
pub(crate) fn read_entries(
    node: &Node,
    group: &GroupCore,
    ranges: &[StoredRange],
) -> Result<Vec<Entry>> {
    let (mut entries, mut size) = (Vec::new(), 0);
    for (position, indexes) in ranges {
        let record = match node.segments.read_record(*position).and_then(|bytes| decode(&bytes)) {
            Ok(LogRecord::Group(record)) => record,
            _ if !group.replica.lock().is_stored_at(indexes.start, *position) => break,
            Err(error) => {
                if is_damage(&error) && !error.is_environment_failure() {
                    node.segments.record_damage(position.segment, &error);
                    node.start_log_repair();
                }
                return Err(error);
            }
            Ok(_) => return Err(Error::Invalid(format!("record at {position:?} has no entries"))),
        };
        for entry in record.run.into_entries() {
            if indexes.contains(&entry.index) {
                size += get_entry_size(&entry);
                entries.push(entry);
            }
        }
        if size >= MAX_READ_SIZE {
            break;
        }
    }
    Ok(entries)
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("log-2", log_record: LogRecord);
