//! Evidence of how far the Raft groups have committed, and the recovery from a rollback (I8).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::metadata::Versioned;
use crate::{Address, ClusterMap, NodeId, RaftGroupId, Role, ShardId, define_request};

/// Bounds terms and indexes from the network, so that arithmetic on them cannot overflow.
pub const MAX_NUMBER: u64 = 1 << 62;
/// The size of a timeline, in log indexes, terms, map versions or epochs.
pub const TIMELINE_LENGTH: u64 = 1 << 48;
const MAX_PROGRESS_LENGTH: usize = 1 << 16;

/// A Raft group starts a new timeline when an operator accepts its rollback. Its numbers continue
/// above all that the abandoned timeline can have used.
pub fn get_timeline(number: u64) -> u64 {
    number / TIMELINE_LENGTH
}

/// The first number of the timeline that contains `number`.
pub fn get_timeline_start(number: u64) -> u64 {
    get_timeline(number) * TIMELINE_LENGTH
}

/// Identifies a log entry. The order is Raft's "more up to date".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub term: u64,
    pub index: u64,
}

impl EntryId {
    /// The state of a newly founded group. Term 0 is unusable: raft-rs returns it for absent entries.
    pub const FOUNDING: Self = Self { term: 1, index: 1 };

    pub fn is_valid(self, max_term: u64) -> bool {
        (1..=max_term).contains(&self.term) && (1..MAX_NUMBER).contains(&self.index)
    }
}

/// The last entry that is known to be committed, by founding id and Raft group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress(pub BTreeMap<(u64, RaftGroupId), EntryId>);

impl Progress {
    /// Keeps the higher index, whatever its term: a rolled-back group that elects a leader has a
    /// higher term too. Returns true after a change.
    pub fn merge(&mut self, other: &Self) -> bool {
        let mut has_changed = false;
        for (key, entry) in other.0.iter().filter(|(_, entry)| entry.is_valid(MAX_NUMBER)) {
            let has_space = self.0.len() < MAX_PROGRESS_LENGTH;
            if self.0.get(key).map_or(has_space, |known| known.index < entry.index) {
                self.0.insert(*key, *entry);
                has_changed = true;
            }
        }
        has_changed
    }
}

/// Sent between a metadata node and any other node. The response holds what the receiver knew before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeProgress {
    pub sender: NodeId,
    pub progress: Progress,
}
define_request!(40, ExchangeProgress => ExchangeProgress, Role::NODE);

/// A client's search for a shard's leader. Each replica that it reaches learns that `seen_index` was
/// committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLeader {
    pub shard: ShardId,
    pub seen_index: u64,
}
define_request!(140, FindLeader => Versioned<()>, Role::ANY);

/// Like [`FindLeader`]. Needs [`crate::Feature::TermTokens`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindTermTokens {
    pub search: FindLeader,
    pub past_index: u64,
}
define_request!(8301, FindTermTokens => Versioned<TermTokens>, Role::ANY, <FindLeader as crate::Request>::NAME);

/// Two histories of a shard that differ up to an index have different tokens at that index.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TermTokens {
    pub past_token: Option<u64>,
    /// At the index of the reply.
    pub current_token: Option<u64>,
}

/// Answered by any metadata node, without a leader and even if its disk is damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeReplicas;
define_request!(41, DescribeReplicas => ReplicaReport, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub node: NodeId,
    pub name: String,
    /// Why the node, or some of its replicas, refuse to serve.
    pub problems: Vec<String>,
    /// The node has not heard from enough storage nodes to vote.
    pub is_waiting_for_witnesses: bool,
    /// Only the replicas that hold state.
    pub replicas: BTreeMap<RaftGroupId, ReplicaSummary>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub last: EntryId,
    /// The highest index that a node or a client has reported as committed.
    pub witnessed_index: u64,
    pub is_leader: bool,
    pub condition: ReplicaCondition,
}

/// In ascending order of suitability as the only surviving replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplicaCondition {
    /// The replica has committed entries that contradict those of other nodes.
    Diverged,
    /// The replica lacks committed entries and has no leader to get them from.
    Outdated,
    Current,
}

/// Makes the node's replica the only member of `group`, with all that its log holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartTimeline {
    pub node: NodeId,
    pub group: RaftGroupId,
    pub timeline: u64,
}
define_request!(42, StartTimeline => (), Role::ADMIN);

/// Like [`StartTimeline`], but needs no surviving replica. A shard starts empty, and the controller
/// starts with `map` unless its own is newer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecreateGroup {
    pub start: StartTimeline,
    pub map: ClusterMap,
}
define_request!(660, RecreateGroup => (), Role::ADMIN);

/// Gives a metadata node the map of a backup, unless it has one. Fails for another founding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdoptMap(pub ClusterMap);
define_request!(661, AdoptMap => (), Role::ADMIN);

/// Returns the newest map and the commits that a storage node has seen, also before its restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetWitnessedMap;
define_request!(662, GetWitnessedMap => (ClusterMap, Progress), Role::ADMIN);

/// The last release or restore of a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupEvent {
    /// A log index of shard 0, which orders the events of one backup.
    pub index: u64,
    pub is_release: bool,
}

/// The events by backup id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupEvents(pub BTreeMap<u64, BackupEvent>);

impl BackupEvents {
    const MAX_LENGTH: usize = 4096;

    /// Keeps the later event of each backup, and forgets the backups with the oldest ones.
    pub fn merge(&mut self, other: Self) {
        for (id, event) in other.0 {
            self.0.entry(id).and_modify(|known| *known = event.max(*known)).or_insert(event);
        }
        let mut events = Vec::from_iter(self.0.iter().map(|(id, event)| (*event, *id)));
        events.sort();
        for (_, id) in &events[..events.len().saturating_sub(Self::MAX_LENGTH)] {
            self.0.remove(id);
        }
    }
}

/// Returns all events that a storage node has stored, once these are durable too. Events need
/// [`crate::Feature::BackupEvents`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeBackupEvents(pub BackupEvents);
define_request!(8302, ExchangeBackupEvents => BackupEvents, Role::ADMIN);

/// From a storage node that reaches no controller, to each metadata node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceStorage {
    pub node: NodeId,
    pub address: Address,
}
define_request!(3701, AnnounceStorage => (), Role::NODE);

/// The revoked certificates of a storage node's stored map, for a metadata node that has lost its own.
/// Needs [`crate::Feature::Verifications`] in that map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceRevocations(pub Vec<u64>);
define_request!(7403, AnnounceRevocations => (), Role::NODE);

/// Returns the last [`AnnounceStorage`] of each storage node, which can be outdated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAnnouncedStorage;
define_request!(3702, ListAnnouncedStorage => BTreeMap<NodeId, Address>, Role::ANY);
