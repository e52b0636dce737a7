//! Opens a node's Raft data and manages its groups and peers.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_disk::{LogOptions, LogPosition, SegmentLog};
use stripefold_platform::{Disk, NodePlatform, Task};
use stripefold_protocol::{Address, Error, NodeId, RaftGroupId, Result, Settings};
use stripefold_rpc::{Router, RpcClient};
use tokio::sync::{Notify, Semaphore};

use crate::apply::{AppliedState, ApplyQueues, run_applier};
use crate::checkpoint::run_checkpointer;
use crate::checksum_backfill::backfill_checksums;
use crate::comparison::{MAX_PASS_INTERVAL, run_comparisons};
use crate::entry::EntryId;
use crate::group::GroupCore;
use crate::lifecycle::Lifecycle;
use crate::log_record::{ReplayedGroup, ReplayedLog, describe_corruption};
use crate::log_window::LogWindow;
use crate::log_writer::{LogQueue, run_log_writer};

use crate::node::{Counters, Node, Timing};
use crate::replica::Replica;
use crate::scrub::run_scrubber;
use crate::separate_stores::SeparateStores;
use crate::space::{HostSpace, LogLimits};
use crate::state_store::{Checkpoint, StateStore};
use crate::transport::{self, Peer};
use crate::witness::{ROLLBACK_FILE, WitnessTable, read_recorded_rollback, record_rollback};
use crate::{Group, GroupMembers, StateMachine};

const LOG_NAME: &str = "raft-log";
const LOG_VERSION: u32 = 2;
pub(crate) const STORE_NAME: &str = "raft-state";
const MAX_GROUP_ID: u32 = 1 << 16;
const MAX_SEGMENT_SIZE: u64 = 32 << 20;
const MAX_OUTGOING_SNAPSHOT_COUNT: usize = 4;

/// The Raft groups of one node. Dropping the last clone stops them.
#[derive(Clone)]
pub struct RaftHost(Arc<HostState>);

struct HostState {
    node: Arc<Node>,
    peer_tasks: Mutex<BTreeMap<NodeId, Vec<Task>>>,
    /// Serializes the creation and removal of each group.
    group_locks: Mutex<BTreeMap<RaftGroupId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Drop for HostState {
    fn drop(&mut self) {
        self.node.lifecycle.stop(Error::Unavailable("the Raft host is closed".into()));
    }
}

impl RaftHost {
    /// Replays the log. An error for which [`crate::is_damage`] holds leaves the data as it is.
    pub async fn open(
        platform: NodePlatform,
        rpc: RpcClient,
        node: NodeId,
        settings: &Settings,
    ) -> Result<Self> {
        let runtime = platform.runtime.clone();
        let recovery = recover_node(platform, rpc, node, settings.clone());
        let node = runtime.run_on_thread("raft-recovery", recovery).await?;
        let state = HostState { node, peer_tasks: Mutex::default(), group_locks: Mutex::default() };
        let Node { log_queue, lifecycle, .. } = &*state.node;
        let first_batch = log_queue.wait_until_durable(log_queue.request_batch());
        lifecycle.run_until_stopped(first_batch.map(Ok)).await?;
        Ok(Self(Arc::new(state)))
    }

    pub(crate) fn get_node(&self) -> &Arc<Node> {
        &self.0.node
    }

    /// Deletes the log and the store. No host may be open on `disk`.
    pub fn erase(disk: &dyn Disk) -> Result<()> {
        for name in disk.list_stores()?.iter().filter(|name| name.starts_with(STORE_NAME)) {
            disk.remove_store(name)?;
        }
        let names = disk.list_files()?;
        let is_own = |name: &&String| name.starts_with(LOG_NAME) || name.starts_with(ROLLBACK_FILE);
        let mut names = names.iter().filter(is_own);
        Ok(names.try_for_each(|name| disk.remove_file(name))?)
    }

    pub fn add_routes(&self, router: &mut Router) {
        transport::add_routes(&self.0.node, router);
    }

    /// Replaces the addresses of the metadata nodes. May include this node.
    pub fn set_peers(&self, mut addresses: BTreeMap<NodeId, Address>) {
        let node = &self.0.node;
        addresses.remove(&node.id);
        node.witnesses.lock().drop_retired(|id| addresses.contains_key(id));
        let mut tasks = self.0.peer_tasks.lock();
        let mut peers = node.peers.write();
        peers.retain(|id, peer| addresses.get(id) == Some(&peer.address));
        tasks.retain(|id, _| peers.contains_key(id));
        for (id, address) in addresses {
            peers.entry(id).or_insert_with(|| {
                let (peer, peer_tasks) = Peer::start(node, id, address);
                tasks.insert(id, peer_tasks);
                peer
            });
        }
    }

    /// Asks all peers for the log counter that they witnessed, then starts to take part in the
    /// groups. Call it after [`Self::set_peers`]. `Error::Corrupt` means a rollback.
    pub async fn activate(&self) -> Result<()> {
        self.check_not_rolled_back()?;
        let node = &self.0.node;
        let peers: Vec<_> = node.peers.read().values().cloned().collect();

        join_all(peers.iter().map(|peer| peer.query_witness(node))).await;
        node.lifecycle.check_running()?;

        node.lifecycle.activate();
        node.timer_wakeup.notify_one();
        Ok(())
    }

    /// Resolves when a rollback or corruption is found. The host has stopped by then.
    pub async fn wait_for_damage(&self) -> Error {
        self.0.node.lifecycle.wait_until_stopped().await
    }

    /// True while a write of the log, also to a full disk, or a read of the store does not return.
    pub fn is_disk_hung(&self) -> bool {
        self.0.node.store.watchdog.is_disk_hung()
    }

    pub async fn measure_space(&self) -> Result<HostSpace> {
        self.0.node.measure_space().await
    }

    /// The groups that exist on this disk and are not removed. Each must be opened or removed, or
    /// it keeps the log from being truncated.
    pub fn list_groups(&self) -> Vec<RaftGroupId> {
        let groups = self.0.node.list_groups().into_iter();
        groups
            .filter(|group| !group.applied.read().checkpoint.is_removed)
            .map(|group| group.id)
            .collect()
    }

    /// Opens the stored replica, or creates one. `founding_voters` matters only if this disk has
    /// never held the group; all founders pass the same list, preferred leader first. If it is
    /// empty, the replica waits for a snapshot. Idempotent.
    pub async fn open_group<M: StateMachine>(
        &self,
        id: RaftGroupId,
        founding_voters: &[NodeId],
    ) -> Result<Group<M>> {
        let members = GroupMembers {
            voters: founding_voters.iter().copied().collect(),
            ..Default::default()
        };
        if id.0 > MAX_GROUP_ID || !(founding_voters.is_empty() || members.is_valid()) {
            return Err(Error::Invalid(format!(
                "cannot create group {id} with voters {founding_voters:?}"
            )));
        }
        let rank = founding_voters.iter().position(|voter| *voter == self.0.node.id);
        let core =
            self.change_group(id, move |node| open_core::<M>(node, id, members, rank)).await?;
        Ok(Group::new(self.0.node.clone(), core))
    }

    /// Deletes the replica. Call it only after [`Group::change_membership`] has removed this node.
    pub async fn remove_group(&self, id: RaftGroupId) -> Result<()> {
        self.change_group(id, move |node| remove_core(node, id)).await
    }

    /// Runs `change` to completion even if the caller leaves, and after earlier ones of the group.
    pub(crate) async fn change_group<
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    >(
        &self,
        id: RaftGroupId,
        change: impl FnOnce(Arc<Node>) -> F,
    ) -> Result<T> {
        let node = &self.0.node;
        node.lifecycle.check_running()?;
        let lock = self.0.group_locks.lock().entry(id).or_default().clone();
        let guard = lock.lock_owned().await;
        let (change, lifecycle) = (change(node.clone()), node.lifecycle.clone());
        let change = async move { (lifecycle.run_until_stopped(change).await, guard).0 };
        node.runtime.run_on_thread("raft-group", change).await
    }
}

pub(crate) fn get_log_options(limits: LogLimits) -> LogOptions {
    let segment_size = (limits.retention / 4).min(MAX_SEGMENT_SIZE);
    LogOptions { name: LOG_NAME, version: LOG_VERSION, segment_size }
}

async fn recover_node(
    platform: NodePlatform,
    rpc: RpcClient,
    id: NodeId,
    settings: Settings,
) -> Result<Arc<Node>> {
    let NodePlatform { runtime, disk, .. } = platform;

    let lifecycle = Arc::new(Lifecycle::new(runtime.clone()));
    let store = lifecycle.retry_on_full_disk(|| disk.open_store(STORE_NAME));
    let store = store.map_err(|error| lifecycle.report_disk_error(error))?;
    let store = Arc::new(StateStore {
        shared: store,
        separate: SeparateStores::new(disk.clone()),
        runtime: runtime.clone(),
        lifecycle: lifecycle.clone(),
        recent_misses: Default::default(),
        watchdog: Default::default(),
    });
    let checkpoints = store.load_checkpoints()?;
    // What a killed process wrote can still be only in the page cache.
    store.sync().await?;
    let unused_key_spaces = store.list_unused_key_spaces(&checkpoints)?;

    let log_limits = LogLimits::new(&settings, disk.get_space()?);
    let options = get_log_options(log_limits);
    let mut replayed = ReplayedLog::default();
    let replay = |event| replayed.replay_event(event);
    // Opening an absent log would create files that get in the way of restoring it.
    let has_log = disk.list_files()?.iter().any(|name| name.starts_with(LOG_NAME));
    let missing_log_error =
        || Error::Corrupt("the state store has groups, but the Raft log is empty".into());
    if !has_log && !checkpoints.is_empty() {
        return Err(missing_log_error());
    }
    let start = LogPosition::default();
    let log = SegmentLog::open(runtime.clone(), disk.clone(), options, start, replay).await?;
    if let Some(position) = replayed.check_corruption_covered(&checkpoints)? {
        log.get_segments().record_damage(position.segment, &describe_corruption(position));
    }
    if replayed.own_counter.is_none() && !checkpoints.is_empty() {
        return Err(missing_log_error());
    }
    let recorded_rollback = read_recorded_rollback(&*disk, replayed.own_counter.unwrap_or(0))?;

    let (apply_queues, apply_receivers) = ApplyQueues::new();
    let node = Arc::new(Node {
        id,
        bulk_rpc: rpc.create_sibling(),
        rpc,
        timing: Timing::new(&settings),

        disk: disk.clone(),
        log_limits,
        comparison_interval: settings.scrub_interval.min(MAX_PASS_INTERVAL),
        lifecycle,
        store,
        segments: log.get_segments().clone(),
        has_damaged_store: Default::default(),
        log_queue: LogQueue::new(runtime.generate_u64(), replayed.own_counter.unwrap_or(0)),
        apply_queues,
        log_window: LogWindow::new(log_limits.window_size),
        checkpoints: Default::default(),
        tickets: Default::default(),
        witnesses: Mutex::new(WitnessTable::new(replayed.witnessed)),
        recorded_rollback,
        groups: Default::default(),
        group_count: Default::default(),
        peers: Default::default(),
        timer_wakeup: Notify::new(),
        commit_advanced: Notify::new(),
        request_token: Arc::default(),
        snapshot_admission: Default::default(),
        snapshot_permits: Semaphore::new(MAX_OUTGOING_SNAPSHOT_COUNT),
        counters: Counters::register(),
        runtime,
    });
    for (group, checkpoint) in checkpoints {
        insert_core(&node, group, checkpoint, replayed.groups.remove(&group).unwrap_or_default())?;
    }
    if let Some(group) = replayed.groups.keys().next() {
        return Err(Error::Corrupt(format!(
            "the Raft log has group {group}, but the store lacks it"
        )));
    }

    unused_key_spaces.into_iter().for_each(|key_space| node.store.delete_key_space(key_space));
    let log_writer = node.lifecycle.supervise(run_log_writer(node.clone(), log));
    node.runtime.spawn_log_writer("raft-log", log_writer);
    node.spawn_thread("raft-checkpoint", run_checkpointer(node.clone()));
    for receiver in apply_receivers {
        let applier = node.lifecycle.supervise(run_applier(node.clone(), receiver));
        node.runtime.spawn_inline_or_on_thread("raft-apply", applier);
    }
    node.spawn_task(node.clone().run_timer());
    node.spawn_task(run_scrubber(node.clone()));
    node.runtime.spawn(close_when_stopped(node.clone(), disk));
    Ok(node)
}

async fn close_when_stopped(node: Arc<Node>, disk: Arc<dyn Disk>) {
    node.lifecycle.wait_until_stopped().await;
    for group in node.list_groups() {
        group.replica.lock().close();
    }
    if let Some(rollback) = node.witnesses.lock().own_rollback {
        node.runtime.spawn_thread("raft-rollback", record_rollback(disk, rollback));
    }
}

fn insert_core(
    node: &Node,
    id: RaftGroupId,
    checkpoint: Checkpoint,
    replayed: ReplayedGroup,
) -> Result<Arc<GroupCore>> {
    let replica = Replica::new(node, id, &checkpoint, replayed)?;
    let core = GroupCore::new(node, id, AppliedState::new(&node.store, checkpoint), replica);
    node.insert_group(core.clone());
    Ok(core)
}

async fn open_core<M: StateMachine>(
    node: Arc<Node>,
    id: RaftGroupId,
    members: GroupMembers,
    founding_rank: Option<usize>,
) -> Result<Arc<GroupCore>> {
    let stored_core = node.find_group(id);
    let founding_rank = founding_rank.filter(|_| stored_core.is_none());
    let core = match stored_core {
        Some(core) => core,
        None => {
            let checkpoint = Checkpoint {
                key_space: node.store.allocate_key_space(id)?,
                applied: if members.voters.is_empty() {
                    EntryId::default()
                } else {
                    EntryId::FOUNDING
                },
                members,
                min_snapshot: EntryId::default(),
                is_removed: false,
            };
            node.store.write_checkpoint(id, &checkpoint, Vec::new())?;
            node.store.sync().await?;
            insert_core(&node, id, checkpoint, ReplayedGroup::default())?
        }
    };
    let mut state = core.applied.write();
    match state.machine.as_deref().map(|machine| (machine as &dyn Any).is::<M>()) {
        Some(true) => {}
        Some(false) => {
            return Err(Error::Invalid(format!("group {id} is open with another state machine")));
        }
        None => {
            // The first snapshot makes this durable; until then the replica holds nothing.
            state.checkpoint.is_removed = false;
            let machine = M::load(id, state.checkpoint.applied.index, &state.store)?;
            state.machine = Some(Box::new(machine));
            core.update(&node, |replica| replica.open(&node, founding_rank));
            node.spawn_task(run_comparisons(node.clone(), core.clone()));
            node.spawn_task(backfill_checksums(node.clone(), core.clone()));
        }
    }
    drop(state);
    Ok(core)
}

/// Replaces the replica with a closed, empty one that keeps the term and the vote.
async fn remove_core(node: Arc<Node>, id: RaftGroupId) -> Result<()> {
    let Some(core) = node.find_group(id).filter(|core| !core.applied.read().checkpoint.is_removed)
    else {
        return Ok(());
    };
    let mut incoming = core.incoming_snapshot.lock().await;
    let (hard_state, min_snapshot) = core.replica.lock().close();
    // The replacement assumes that the term and the vote are durable.
    node.log_queue.wait_until_durable(node.log_queue.request_batch()).await;
    let checkpoint = Checkpoint {
        key_space: node.store.allocate_key_space(id)?,
        applied: EntryId::default(),
        members: GroupMembers::default(),
        min_snapshot,
        is_removed: true,
    };
    let replaced_key_space = {
        let _guard = core.checkpoint_lock.lock();
        let mut state = core.applied.write();
        node.store.write_checkpoint(id, &checkpoint, Vec::new())?;
        node.checkpoints.release_memory(state.store.get_active_size());
        state.store.mark_removed();
        state.checkpoint.is_removed = true;
        state.checkpoint.key_space
    };
    node.store.sync().await?;
    insert_core(&node, id, checkpoint, ReplayedGroup::from_hard_state(hard_state))?;
    let incoming_key_space = incoming.take().map(|snapshot| snapshot.key_space);
    for key_space in incoming_key_space.into_iter().chain([replaced_key_space]) {
        node.store.delete_key_space(key_space);
    }
    Ok(())
}
