//! Detects a node that restarts with an older disk than its peers have seen (I8).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stripefold_disk::{read_record_file, write_record_file};
use stripefold_platform::Disk;
use stripefold_protocol::{Error, NodeId, Result};

/// Holds a [`Rollback`], so that the node stays out of its groups while the witness is down.
pub(crate) const ROLLBACK_FILE: &str = "raft-rollback";
/// Bounds the table. A cluster has far fewer metadata nodes, and retired ones are dropped.
const MAX_WITNESSED_COUNT: usize = 1024;

/// The number of durable batches in a node's log, as reported by one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogCounter {
    /// Random identity of the process.
    pub incarnation: u64,
    pub at_start: u64,
    pub current: u64,
}

impl LogCounter {
    /// True if this process started without batches that an earlier one reported as durable.
    pub fn is_rolled_back(self, witnessed: Self) -> bool {
        self.incarnation != witnessed.incarnation && self.at_start < witnessed.current
    }
}

/// The proof that this node's own log has lost durable batches.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Rollback {
    pub witness: NodeId,
    pub witnessed_counter: u64,
    /// The log counter from which the rolled-back process started.
    pub own_counter: u64,
}

impl Rollback {
    pub fn to_error(self) -> Error {
        let Self { witness, witnessed_counter, own_counter } = self;
        Error::Corrupt(format!(
            "the disk is rolled back: its Raft log started at counter {own_counter}, but node \
             {witness} has witnessed {witnessed_counter}"
        ))
    }
}

pub(crate) async fn record_rollback(disk: Arc<dyn Disk>, rollback: Rollback) {
    if let Err(error) = write_record_file(&*disk, ROLLBACK_FILE, &rollback).await {
        tracing::warn!(%error, "cannot record the rollback");
    }
}

/// Returns the recorded rollback, unless the lost batches have been restored or given up.
pub(crate) fn read_recorded_rollback(
    disk: &dyn Disk,
    own_counter: u64,
) -> Result<Option<Rollback>> {
    let rollback = read_record_file::<Rollback>(disk, ROLLBACK_FILE)?;
    Ok(rollback.filter(|rollback| own_counter < rollback.witnessed_counter))
}

/// The highest counter that each peer has reported.
#[derive(Default)]
pub(crate) struct WitnessTable {
    counters: BTreeMap<NodeId, LogCounter>,
    unwritten: BTreeSet<NodeId>,
    pub own_rollback: Option<Rollback>,
}

impl WitnessTable {
    pub fn new(counters: BTreeMap<NodeId, LogCounter>) -> Self {
        Self { counters, ..Self::default() }
    }

    pub fn get_counter(&self, node: NodeId) -> Option<LogCounter> {
        self.counters.get(&node).copied()
    }

    /// Returns false, and keeps the evidence, if `reported` shows a rollback.
    pub fn record_counter(&mut self, node: NodeId, reported: LogCounter) -> bool {
        match self.get_counter(node) {
            Some(known) if reported.is_rolled_back(known) => return false,
            Some(known) if known.current >= reported.current => {}
            None if self.counters.len() >= MAX_WITNESSED_COUNT => {}
            _ => {
                self.counters.insert(node, reported);
                self.unwritten.insert(node);
            }
        }
        true
    }

    /// Drops the nodes that have left the cluster once the table is half full.
    pub fn drop_retired(&mut self, is_peer: impl Fn(&NodeId) -> bool) {
        if self.counters.len() > MAX_WITNESSED_COUNT / 2 {
            self.counters.retain(|node, _| is_peer(node));
        }
    }

    pub fn has_unwritten(&self) -> bool {
        !self.unwritten.is_empty()
    }

    pub fn mark_all_unwritten(&mut self) {
        self.unwritten = self.counters.keys().copied().collect();
    }

    pub fn take_unwritten(&mut self) -> Vec<(NodeId, LogCounter)> {
        let nodes = std::mem::take(&mut self.unwritten);
        nodes.into_iter().filter_map(|node| Some((node, self.get_counter(node)?))).collect()
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", rollback: Rollback);
