//! Log entries as they are sent and stored, and their raft-rs form.

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType};
use serde::{Deserialize, Serialize};
pub(crate) use stripefold_protocol::history::{EntryId, MAX_NUMBER};
use stripefold_protocol::{decode, encode};

use crate::MembershipChange;
use crate::comparison::ComparisonStep;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Payload {
    /// Empty in a leader's first entry and after a membership change.
    Command(Bytes),
    Membership(MembershipChange),
    Comparison(ComparisonStep),
}

impl Payload {
    pub fn from_entry(entry: &Entry) -> Self {
        match (get_membership_change(entry), get_comparison_step(entry)) {
            (Some(change), _) => Self::Membership(change),
            (_, Some(step)) => Self::Comparison(step),
            _ => Self::Command(entry.data.clone()),
        }
    }

    pub fn into_entry(self, id: EntryId) -> Entry {
        let entry = Entry { term: id.term, index: id.index, ..Default::default() };
        match self {
            Self::Command(data) => Entry { data, ..entry },
            Self::Membership(change) => Entry {
                entry_type: EntryType::EntryConfChangeV2,
                data: encode(&change).into(),
                ..entry
            },
            Self::Comparison(step) => Entry { context: encode(&step).into(), ..entry },
        }
    }
}

pub(crate) fn get_membership_change(entry: &Entry) -> Option<MembershipChange> {
    (entry.entry_type != EntryType::EntryNormal).then(|| decode(&entry.data).ok())?
}

pub(crate) fn get_comparison_step(entry: &Entry) -> Option<ComparisonStep> {
    (!entry.context.is_empty()).then(|| decode(&entry.context).ok())?
}

/// The memory of an entry, for cache and queue limits.
pub(crate) fn get_entry_size(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len() + entry.context.len()
}

/// Consecutive entries with their terms, and the entry before them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EntryRun {
    pub previous: EntryId,
    pub entries: Vec<(u64, Payload)>,
}

impl EntryRun {
    pub fn new(previous: EntryId, entries: &[Entry]) -> Self {
        let entries = entries.iter().map(|entry| (entry.term, Payload::from_entry(entry)));
        Self { previous, entries: entries.collect() }
    }

    /// Returns at least one run. Each ends with the entry that reaches `target_size`.
    pub fn split_entries(previous: EntryId, entries: &[Entry], target_size: usize) -> Vec<Self> {
        let mut runs = Vec::new();
        let (mut run, mut size) = (Self::new(previous, &[]), 0);
        for entry in entries {
            if size >= target_size {
                let next_run = Self::new(run.get_last_id(), &[]);
                runs.push(std::mem::replace(&mut run, next_run));
                size = 0;
            }
            size += get_entry_size(entry);
            run.entries.push((entry.term, Payload::from_entry(entry)));
        }
        runs.push(run);
        runs
    }

    pub fn get_last_id(&self) -> EntryId {
        let term = self.entries.last().map_or(self.previous.term, |(term, _)| *term);
        EntryId { term, index: self.previous.index + self.entries.len() as u64 }
    }

    pub fn is_valid(&self, max_term: u64) -> bool {
        let terms = self.entries.iter().map(|(term, _)| *term);
        self.previous.is_valid(max_term)
            && [self.previous.term].into_iter().chain(terms).chain([max_term]).is_sorted()
    }

    pub fn into_entries(self) -> Vec<Entry> {
        let indexed = self.entries.into_iter().zip(self.previous.index + 1..);
        indexed
            .map(|((term, payload), index)| payload.into_entry(EntryId { term, index }))
            .collect()
    }
}
