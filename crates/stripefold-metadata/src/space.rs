//! Admits changes that need space on the metadata disks. See docs/design/space.md.
//!
//! Every node asks all metadata nodes for their space, once per round. A round allows only a part of
//! what is left, so that no burst outruns the measurement.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use metrics::gauge;
use parking_lot::{Mutex, RwLock};
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::metadata::{ApplyLog, FileChange, LoggedChange, Operation, SessionHandle};
use stripefold_protocol::space::{MAX_RECLAMATION_WAIT, compute_share};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, ExtentData, Membership, NodeId, NodeKind, Result};
use stripefold_shard::needs_space;
use tokio::sync::Notify;

use crate::requests::{GetMetadataSpace, MetadataSpace};
use crate::shards::Shards;

const ROUND_INTERVAL: Tunable = Tunable::from_secs(1);
/// Each round asks all nodes, so a large cluster with ample space has longer rounds. One still starts
/// early when its budget is spent.
const AMPLE_BYTES_PER_NODE: u64 = 1 << 30;
const AMPLE_INTERVAL_PER_NODE: Tunable = Tunable::from_millis(200);
const MAX_AMPLE_INTERVAL: Tunable = Tunable::from_secs(4);
/// The pause before a round that a waiting change has requested, per metadata node.
const ROUND_PAUSE_PER_NODE: Tunable = Tunable::from_millis(15);
const QUERY_TIMEOUT: Tunable = Tunable::from_millis(500);
/// All nodes together admit this share of the available bytes per round.
const BUDGET_DIVISOR: u64 = 8;
/// On full disks, all nodes together materialize directories of this share of a reserve.
const MATERIALIZATION_DIVISOR: u64 = 4;
/// An upper estimate of what a create stores, and of what an extent adds.
const RECORD_BYTES: usize = 512;
const EXTENT_BYTES: usize = 128;
/// The time in which a deletion reaches the store and the store starts to return its space.
const RECLAMATION_DELAY: Tunable = Tunable::from_secs(4);

type Reports = BTreeMap<NodeId, MetadataSpace>;

pub struct DiskSpaces {
    runtime: Runtime,
    limits: RwLock<Limits>,
    /// What this node may still admit in this round.
    budget_bytes: AtomicI64,
    /// The part of `Limits::materialization_bytes` that was used since space was last available.
    materialized_bytes: AtomicU64,
    last_deletion_time: Mutex<Option<Instant>>,
    /// When each recent mutation first had to wait, by its session and sequence number.
    wait_start_times: Mutex<BTreeMap<(SessionHandle, u64), Instant>>,
    /// The latest report of each node that is up.
    last_reports: Mutex<Reports>,
    round_requested: Notify,
    round_finished: Notify,
}

/// The result of a round.
#[derive(Clone, Copy, Default)]
struct Limits {
    start_time: Instant,
    available_bytes: u64,
    /// What all nodes together may admit in this round.
    budget_bytes: u64,
    /// The reserve for granted commits, per shard.
    grant_bytes: u64,
    /// This node's part of the reserve for deletions, for lazy directories.
    materialization_bytes: u64,
    is_exhausted: bool,
    /// Deleted space can return until then.
    reclamation_end: Instant,
}

impl Limits {
    /// A disk that is too small limits all changes, since its replicas could never catch up. Up to
    /// `tolerated_count` disks that other programs have filled do not: the groups have a majority
    /// without them.
    fn combine(reports: &[MetadataSpace], tolerated_count: usize) -> Option<Self> {
        let mut sizes: Vec<_> = reports.iter().map(|report| report.host.available_bytes).collect();
        sizes.sort();
        let own_sizes = reports.iter().map(|report| report.host.own_available_bytes);
        let reserves = reports
            .iter()
            .map(|report| report.host.grant_reserve_bytes / report.shard_count.max(1));
        let reserve_bytes = reports.iter().map(|report| report.host.grant_reserve_bytes).min()?;
        let exhausted_count = reports.iter().filter(|report| report.host.is_exhausted).count();
        let available_bytes = own_sizes.min()?.min(*sizes.get(tolerated_count).or(sizes.last())?);
        // A tolerated disk is needed as soon as another node fails, so no round may fill it at once.
        let usable_hosts =
            reports.iter().map(|report| report.host).filter(|host| !host.is_exhausted);
        let usable_sizes =
            usable_hosts.map(|host| host.available_bytes.max(host.grant_reserve_bytes));
        Some(Self {
            available_bytes,
            budget_bytes: usable_sizes.fold(available_bytes, u64::min).div_ceil(BUDGET_DIVISOR),
            // A byte of data needs room for its compaction too.
            grant_bytes: reserves.min()? / 2,
            materialization_bytes: reserve_bytes / (MATERIALIZATION_DIVISOR * reports.len() as u64),
            is_exhausted: exhausted_count > tolerated_count,
            ..Self::default()
        })
    }
}

/// Returns the number of full disks that leave every group a majority, or `None` if `reports` lack
/// the majority of a group. A replica without a report can have failed, whatever the map says.
fn count_tolerated_disks(groups: &[Vec<NodeId>], reports: &Reports) -> Option<usize> {
    let mut counts = groups.iter().map(|replicas| {
        let silent_count = replicas.iter().filter(|id| !reports.contains_key(id)).count();
        (replicas.len().saturating_sub(1) / 2).checked_sub(silent_count)
    });
    counts.try_fold(usize::MAX, |min_count, count| Some(min_count.min(count?)))
}

impl DiskSpaces {
    pub fn new(runtime: Runtime) -> Self {
        let (limits, budget_bytes, last_deletion_time, round_requested, round_finished) =
            Default::default();
        Self {
            runtime,
            limits,
            budget_bytes,
            materialized_bytes: AtomicU64::new(0),
            last_deletion_time,
            wait_start_times: Mutex::default(),
            last_reports: Mutex::default(),
            round_requested,
            round_finished,
        }
    }

    pub fn is_full(&self) -> bool {
        let limits = self.limits.read();
        limits.available_bytes == 0 && limits.grant_bytes > 0
    }

    pub fn get_available_bytes(&self) -> u64 {
        self.limits.read().available_bytes
    }

    /// Returns 0 unless space is known to be available.
    pub fn compute_grant(&self, rank: u64) -> u64 {
        let limits = self.limits.read();
        if limits.available_bytes > 0 { compute_share(limits.grant_bytes, rank).max(1) } else { 0 }
    }

    pub async fn renew_grant(&self, rank: u64) -> Result<u64> {
        self.wait_for_budget().await?;
        Some(self.compute_grant(rank)).filter(|bytes| *bytes > 0).ok_or(Error::Busy)
    }

    /// Like [`Self::admit_operation`], and limits the total wait of all attempts of `mutation_id`. One
    /// that is admitted late has to be repeated, and only a refusal renews its client's deadline.
    pub async fn admit_mutation(
        &self,
        mutation_id: (SessionHandle, u64),
        operation: &Operation,
    ) -> Result<()> {
        let mut admission = pin!(self.admit_operation(operation));
        if let Some(result) = admission.as_mut().now_or_never() {
            return result;
        }
        let start_time =
            *self.wait_start_times.lock().entry(mutation_id).or_insert(self.runtime.now());
        let deadline = start_time + MAX_RECLAMATION_WAIT.get_value();
        match self.runtime.run_until(deadline, admission.as_mut()).await {
            Ok(result) => result,
            Err(_) if self.limits.read().start_time > start_time => Err(Errno::NoSpace.into()),
            // No round has measured the space meanwhile.
            Err(_) => admission.await,
        }
    }

    /// Fails with `NoSpace` if `operation` must be refused. Deletions of whole files are always admitted.
    async fn admit_operation(&self, operation: &Operation) -> Result<()> {
        if !needs_space(operation) {
            if can_free_space(operation) {
                *self.last_deletion_time.lock() = Some(self.runtime.now());
            }
            return match estimate_growth_bytes(operation) {
                0 => Ok(()),
                byte_count => self.admit_records(0, byte_count).await,
            };
        }
        let (length, is_granted) = match operation {
            Operation::Commit { changes, .. } | Operation::CreateAndCommit { changes, .. } => {
                (changes.iter().map(estimate_change_bytes).sum(), true)
            }
            Operation::SetXattr { value: Some(value), .. } => (value.len(), false),
            Operation::CreateWholeFile(file) => {
                let xattr_length = file.xattr.as_ref().map_or(0, |(_, value)| value.len());
                (
                    file.changes.iter().map(estimate_change_bytes).sum::<usize>() + xattr_length,
                    false,
                )
            }
            Operation::Create { inode, .. } | Operation::CreateReserved { inode, .. } => {
                (inode.symlink_target.len(), false)
            }
            _ => (0, false),
        };
        self.admit_bytes(RECORD_BYTES + length, is_granted).await
    }

    async fn admit_bytes(&self, byte_count: usize, may_use_reserve: bool) -> Result<()> {
        if !may_use_reserve || self.limits.read().is_exhausted {
            self.wait_for_budget().await?;
        }
        self.budget_bytes.fetch_sub(byte_count as i64, Ordering::Relaxed);
        Ok(())
    }

    /// Admits the materialization of `record_count` files with `byte_count` bytes of metadata. A
    /// deletion in a clone needs that first, so it may use a limited part of the reserves.
    pub async fn admit_records(&self, record_count: usize, byte_count: usize) -> Result<()> {
        let byte_count = record_count * RECORD_BYTES + byte_count;
        let is_reserved = self.take_materialization_bytes(byte_count as u64);
        match self.admit_bytes(byte_count, is_reserved).await {
            // The disks can have become full during the wait.
            Err(_) if self.take_materialization_bytes(byte_count as u64) => Ok(()),
            result => result,
        }
    }

    /// Returns false unless the disks are full and `byte_count` fits into `materialization_bytes`.
    fn take_materialization_bytes(&self, byte_count: u64) -> bool {
        let Limits { materialization_bytes, is_exhausted, .. } = *self.limits.read();
        let add_bytes = |sum| Some(sum + byte_count).filter(|sum| *sum <= materialization_bytes);
        let (counter, ordering) = (&self.materialized_bytes, Ordering::Relaxed);
        self.is_full()
            && !is_exhausted
            && counter.fetch_update(ordering, ordering, add_bytes).is_ok()
    }

    /// Their calls have returned, and the session's grant covers the creates among them.
    pub fn record_logged_operations(&self, request: &ApplyLog) {
        let repeated_count = request.report_start.saturating_sub(request.start) as usize;
        for operation in request.operations.iter().skip(repeated_count) {
            match operation.change {
                LoggedChange::Create { .. } | LoggedChange::Link { .. } => {
                    self.budget_bytes.fetch_sub(RECORD_BYTES as i64, Ordering::Relaxed);
                }
                LoggedChange::Remove { .. } | LoggedChange::Rename { replaced: Some(_), .. } => {
                    *self.last_deletion_time.lock() = Some(self.runtime.now());
                }
                LoggedChange::SetAttributes(_)
                | LoggedChange::Rename { .. }
                | LoggedChange::LeaseData => {}
            }
        }
    }

    async fn wait_for_budget(&self) -> Result<()> {
        let mut start_time = None;
        while self.budget_bytes.load(Ordering::Relaxed) <= 0 {
            let (round_finished, now) = (self.round_finished.notified(), self.runtime.now());
            let (start_time, limits) = (*start_time.get_or_insert(now), *self.limits.read());
            let is_overdue = now - start_time >= MAX_RECLAMATION_WAIT.get_value();
            // An earlier round can have missed a deletion that preceded this change.
            if limits.available_bytes == 0
                && limits.start_time >= start_time
                && (is_overdue || now >= limits.reclamation_end)
            {
                return Err(Errno::NoSpace.into());
            }
            self.round_requested.notify_one();
            self.runtime.run_with_timeout(MAX_RECLAMATION_WAIT.get_value(), round_finished).await?;
        }
        Ok(())
    }

    /// `reports` are those of this round. Without a majority among them, the earlier reports of the
    /// other nodes that are up count too, since one of those nodes has to store the changes.
    fn compute_limits(&self, groups: &[Vec<NodeId>], reports: &Reports) -> Option<Limits> {
        let mut last_reports = self.last_reports.lock();
        last_reports.extend(reports);
        let tolerated_count = count_tolerated_disks(groups, reports);
        let reports = if tolerated_count.is_some() { reports } else { &last_reports };
        Limits::combine(&Vec::from_iter(reports.values().copied()), tolerated_count.unwrap_or(0))
    }

    fn finish_round(&self, mut limits: Limits, is_deleting: bool, node_count: usize) {
        let (now, max_age) = (self.runtime.now(), 2 * MAX_RECLAMATION_WAIT.get_value());
        self.wait_start_times.lock().retain(|_, start_time| now < *start_time + max_age);
        let mut current = self.limits.write();
        // The space falls for a moment while the store flushes or compacts.
        let is_changing = is_deleting || current.available_bytes > 0;
        limits.reclamation_end = match is_changing {
            true => self.runtime.now() + RECLAMATION_DELAY.get_value(),
            false => current.reclamation_end,
        };
        *current = limits;
        if limits.available_bytes > 0 {
            self.materialized_bytes.store(0, Ordering::Relaxed);
        }
        let budget_bytes = limits.budget_bytes.div_ceil(node_count as u64);
        self.budget_bytes.store(budget_bytes as i64, Ordering::Relaxed);
        drop(current);
        self.round_finished.notify_waiters();
    }
}

/// For an operation that needs no space.
fn can_free_space(operation: &Operation) -> bool {
    match operation {
        Operation::Unlink { .. }
        | Operation::RemoveExpected { .. }
        | Operation::RemoveTree { .. }
        | Operation::RemoveDirectory { .. }
        | Operation::SetXattr { .. } => true,
        Operation::Commit { changes, .. } => {
            !matches!(changes[..], [] | [FileChange::RequireOwners(_)])
        }
        _ => false,
    }
}

/// For an operation that needs no space, but that a client could repeat until the reserves are used.
fn estimate_growth_bytes(operation: &Operation) -> usize {
    match operation {
        Operation::Rename(rename) | Operation::RenameExpected(rename, _) => {
            rename.target_name.as_bytes().len().saturating_sub(rename.source_name.as_bytes().len())
        }
        // A hole divides an extent.
        Operation::Commit { changes, .. } => {
            let is_hole = |change: &&FileChange| matches!(change, FileChange::PunchHole { .. });
            changes.iter().filter(is_hole).count() * EXTENT_BYTES
        }
        _ => 0,
    }
}

fn estimate_change_bytes(change: &FileChange) -> usize {
    match change {
        FileChange::Write { data: ExtentData::Inline(bytes), .. }
        | FileChange::Append { data: ExtentData::Inline(bytes) } => EXTENT_BYTES + bytes.len(),
        _ => EXTENT_BYTES,
    }
}

fn compute_round_interval(node_count: usize, available_bytes: u64) -> Duration {
    let is_ample = available_bytes >= AMPLE_BYTES_PER_NODE * node_count as u64;
    let counted_node_count = if is_ample { node_count as u32 } else { 0 };
    (AMPLE_INTERVAL_PER_NODE.get_value() * counted_node_count)
        .min(MAX_AMPLE_INTERVAL.get_value())
        .max(ROUND_INTERVAL.get_value())
}

impl Shards {
    pub async fn report_space(&self) -> Result<MetadataSpace> {
        let groups = self.member.watch_shards().borrow().clone();
        let host = groups.values().next().ok_or(Error::Busy)?.measure_space().await?;
        gauge!("stripefold_metadata_capacity_bytes").set(host.capacity_bytes as f64);
        gauge!("stripefold_metadata_available_bytes").set(host.available_bytes as f64);
        let leaders = self.find_leaders(&Vec::from_iter(groups.keys().copied()));
        let deletion_time = *self.resources.disks.last_deletion_time.lock();
        let is_deleting =
            leaders.iter().any(|(_, leader)| leader.read(|reader| reader.has_garbage()))
                || deletion_time.is_some_and(|time| {
                    self.resources.disks.runtime.now() - time < 2 * ROUND_INTERVAL.get_value()
                });
        let wall_time = self.resources.disks.runtime.read_wall_clock();
        Ok(MetadataSpace { host, shard_count: groups.len() as u64, is_deleting, wall_time })
    }

    pub async fn monitor_space(self: Arc<Self>) {
        let runtime = &self.resources.disks.runtime;
        loop {
            let start_time = runtime.now();
            let node_count = self.run_space_round().await;
            let available_bytes = self.resources.disks.get_available_bytes();
            let round_end =
                start_time + compute_round_interval(node_count.unwrap_or(0), available_bytes);
            runtime.sleep(ROUND_PAUSE_PER_NODE.get_value() * node_count.unwrap_or(4) as u32).await;
            if node_count.is_some() {
                drop(
                    runtime
                        .run_until(round_end, self.resources.disks.round_requested.notified())
                        .await,
                );
            }
        }
    }

    /// Also samples the clocks of `nodes`.
    pub async fn query_peers(&self, nodes: Vec<NodeId>, timeout: Duration) -> Reports {
        let (cluster, request_time) =
            (self.member.get_cluster(), self.resources.disks.runtime.now());
        let query_peer = |node| async move {
            let report = cluster.call_node(node, &GetMetadataSpace, timeout).await.ok()?;
            self.resources.clock.record_sample(node, report.wall_time, request_time);
            Some((node, report))
        };
        let own_id = self.member.get_node_id();
        let reports =
            join_all(nodes.into_iter().filter(|node| *node != own_id).map(query_peer)).await;
        let map = cluster.get_map();
        let peers = map.nodes.values().filter(|node| {
            node.kind == NodeKind::Metadata
                && node.membership != Membership::Removed
                && node.id != own_id
        });
        self.resources.clock.finish_round(&peers.map(|node| node.id).collect());
        reports.into_iter().flatten().collect()
    }

    /// Returns the number of nodes that have answered, or `None` if this node has no shard.
    async fn run_space_round(&self) -> Option<usize> {
        let (cluster, start_time) = (self.member.get_cluster(), self.resources.disks.runtime.now());
        let (own_report, map) = (self.report_space().await.ok()?, cluster.get_map());
        let mut reports = Reports::from([(self.member.get_node_id(), own_report)]);
        let nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Metadata && node.is_up);
        let node_ids = Vec::from_iter(nodes.map(|node| node.id));
        self.resources.disks.last_reports.lock().retain(|id, _| node_ids.contains(id));
        let finish_round = |reports: &Reports| {
            let limits = Limits {
                start_time,
                ..self.resources.disks.compute_limits(&map.raft_groups, reports)?
            };
            let is_deleting = reports.values().any(|report| report.is_deleting);
            self.resources.disks.finish_round(limits, is_deleting, reports.len());
            Some(limits)
        };
        // A node that has just started does not wait for a silent peer.
        if self.resources.disks.limits.read().grant_bytes == 0
            && own_report.host.available_bytes > 0
        {
            finish_round(&reports);
        }
        reports.extend(self.query_peers(node_ids, QUERY_TIMEOUT.get_value()).await);
        let limits = finish_round(&reports)?;
        // Less than the reserves is left.
        if limits.available_bytes / own_report.shard_count <= 4 * limits.grant_bytes {
            let shards = Vec::from_iter(self.member.watch_shards().borrow().keys().copied());
            self.find_leaders(&shards)
                .iter()
                .for_each(|(_, leader)| _ = leader.request_collection());
        }
        Some(reports.len())
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join;
    use stripefold_protocol::metadata::NewInode;
    use stripefold_protocol::{FileKind, InodeId, SessionId, ShardId};
    use stripefold_raft::HostSpace;

    use super::*;

    const RESERVE_BYTES: u64 = 80;
    const LARGE_BYTES: u64 = 1 << 30;

    /// Runs a round for each element of `rounds`, which has the available bytes of three replicas, or
    /// `None` for one that does not answer. Returns the available bytes and the budget after the last.
    fn run_rounds(rounds: &[[Option<u64>; 3]]) -> (u64, u64) {
        let tokio = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let disks = DiskSpaces::new(Runtime::from_tokio(tokio.handle().clone()));
        let build_report = |available_bytes| MetadataSpace {
            host: HostSpace {
                capacity_bytes: LARGE_BYTES,
                available_bytes,
                own_available_bytes: LARGE_BYTES,
                grant_reserve_bytes: RESERVE_BYTES,
                is_exhausted: available_bytes == 0,
            },
            shard_count: 1,
            is_deleting: false,
            wall_time: Default::default(),
        };
        let groups = [Vec::from_iter((0..3).map(NodeId))];
        let all_limits = Vec::from_iter(rounds.iter().map(|sizes| {
            let reports = groups[0].iter().zip(sizes);
            let reports = reports.filter_map(|(id, size)| Some((*id, build_report((*size)?))));
            disks.compute_limits(&groups, &reports.collect()).unwrap()
        }));
        all_limits.last().map(|limits| (limits.available_bytes, limits.budget_bytes)).unwrap()
    }

    #[test]
    fn full_disk_is_tolerated_only_while_the_other_replicas_answer() {
        let large = Some(LARGE_BYTES);
        let (all_answer, unlimited) = ([large, Some(0), large], (LARGE_BYTES, LARGE_BYTES / 8));
        assert_eq!(run_rounds(&[all_answer]), unlimited);
        assert_eq!(run_rounds(&[all_answer, [large, None, large]]), unlimited);
        assert_eq!(run_rounds(&[all_answer, [None, Some(0), large]]), (0, 0));
        assert_eq!(run_rounds(&[all_answer, [None, None, large]]), (0, 0));
    }

    #[test]
    fn no_round_fills_a_tolerated_disk_at_once() {
        let large = Some(LARGE_BYTES);
        assert_eq!(run_rounds(&[[large, Some(800), large]]), (LARGE_BYTES, 100));
        assert_eq!(run_rounds(&[[large, Some(1), large]]), (LARGE_BYTES, RESERVE_BYTES / 8));
    }

    #[test]
    fn attempts_of_one_mutation_share_their_wait_for_space() {
        let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let runtime = Runtime::from_tokio(tokio.handle().clone());
        let disks = DiskSpaces::new(runtime.clone());
        let session = SessionHandle { shard: ShardId(0), id: SessionId(1) };
        let inode = NewInode::new(FileKind::Regular, 0o644, 0, 0);
        let operation = Operation::CreateUnlinked { directory: InodeId::ROOT, inode };
        let return_one_byte = async || {
            runtime.sleep(MAX_RECLAMATION_WAIT.get_value() / 4).await;
            let limits = Limits {
                start_time: runtime.now(),
                available_bytes: 1,
                budget_bytes: 1,
                ..Limits::default()
            };
            disks.finish_round(limits, false, 1);
        };
        let run_attempt = |sequence| {
            let admission = disks.admit_mutation((session, sequence), &operation);
            tokio.block_on(join(admission, return_one_byte())).0
        };
        assert_eq!((0..7).try_for_each(|_| run_attempt(0)), Err(Errno::NoSpace.into()));
        assert_eq!((1..3).try_for_each(run_attempt), Ok(()));
    }
}
