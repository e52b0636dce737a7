//! The data versions that this client's commits have created. The kernel's pages have their changes.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

const MAX_RUN_COUNT: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct OwnCommits {
    /// Only own commits lead from each version of a run to its end. Newest first.
    runs: VecDeque<Range<u64>>,
    /// An earlier version can be followed by an own commit that no run has.
    pub min_known_version: u64,
}

impl OwnCommits {
    pub fn get_last_run(&self) -> Range<u64> {
        self.runs.front().cloned().unwrap_or_default()
    }

    /// The last version to which only own commits lead from `data_version`.
    pub fn skip_commits(&self, data_version: u64) -> u64 {
        self.runs.iter().find(|run| run.contains(&data_version)).map_or(data_version, |run| run.end)
    }

    pub fn record_commit(&mut self, previous_version: u64, data_version: u64) {
        match self.runs.front_mut() {
            Some(run) if run.end == previous_version => run.end = data_version,
            _ if previous_version == data_version => {}
            _ => self.runs.push_front(previous_version..data_version),
        }
        self.runs.truncate(MAX_RUN_COUNT);
    }

    /// Own commits of unknown versions can follow each version up to `data_version`.
    pub fn record_unknown_commits(&mut self, data_version: u64) {
        self.min_known_version = data_version + 1;
    }
}
