//! Charges snapshots to the directories of their sources' paths. The root directory's leader does it in
//! the background, which also covers the snapshots of older mounts and those that a repair has kept.

use std::sync::Arc;

use futures::future::join_all;
use stripefold_capture::{CaptureContext, resolve_path_prefix};
use stripefold_protocol::image::FindImageTree;
use stripefold_protocol::metadata::GetInodes;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, InodeId, Name, Result, ShardId, UserCredentials};
use stripefold_shard::{Command, ImageCharge};

use crate::leader::Leader;
use crate::leader::trees::NodeContext;
use crate::requests::{ChargeHolds, CountSnapshotExtents};

const CHECK_INTERVAL: Tunable = Tunable::from_millis(250);
/// An unavailable shard delays the next snapshot's charge by this time.
const CHARGE_TIMEOUT: Tunable = Tunable::from_secs(2);
/// Each held stripe lists the charged directories, so deeper ones are left out unless they have a quota.
const MAX_UNLIMITED_DEPTH: usize = 16;

/// For a snapshot from before version 3, which has not recorded the directories of its source.
async fn resolve_path_ids(context: &NodeContext, source: &[Name]) -> Result<Vec<InodeId>> {
    let mut inodes = Vec::new();
    match resolve_path_prefix(context, source, &UserCredentials::ROOT, &mut inodes).await {
        // The remaining ancestors of a removed source are charged.
        Err(Error::Posix(Errno::NotFound | Errno::NotDirectory)) => {}
        result => result?,
    }
    Ok(inodes.iter().map(|inode| inode.id).collect())
}

async fn has_quota(context: &NodeContext, id: InodeId) -> Result<bool> {
    let request = GetInodes { shard: id.get_shard(), inodes: vec![id], cache: Default::default() };
    let inodes = context.query_shard(request.shard, request).await?;
    Ok(inodes.iter().flatten().any(|inode| inode.quota.is_some()))
}

impl Leader {
    pub async fn charge_snapshots(self: Arc<Self>, context: NodeContext) {
        let mut worker = self.create_worker("charge the snapshots of shard");
        loop {
            self.runtime.sleep(CHECK_INTERVAL.get_value()).await;
            if self.check_repaired().is_err() {
                continue;
            }
            for number in self.read(|reader| reader.state.list_uncharged_snapshots()) {
                worker.record_result(self.begin_snapshot_charge(&context, number).await);
            }
            let charges: Vec<_> =
                self.read(|reader| reader.state.usage.list_unconfirmed_charges().collect());
            for (number, charge) in charges {
                worker.record_result(self.distribute_charge(number, charge).await);
            }
        }
    }

    async fn begin_snapshot_charge(
        self: &Arc<Self>,
        context: &NodeContext,
        number: u64,
    ) -> Result<()> {
        let found = self.query_in_background(move |reader| {
            let Some(snapshot) = reader.state.snapshots.get_records().get(&number) else {
                return Ok(None);
            };
            let found = reader.look_up(snapshot.directory, snapshot.get_entry_name()?)?.value;
            let path_ids = reader.find_path_ids(number)?;
            Ok(found.map(|found| (snapshot.key.source.clone(), path_ids, found.entry.inode)))
        });
        let Some((source, path_ids, directory)) = found.await?.value else { return Ok(()) };
        let tree = context.query_shard(directory.get_shard(), FindImageTree { directory }).await?;
        let tree = tree.ok_or(Errno::Stale)?;
        // The ids of a lazy directory's descendants precede its own.
        let mut next_start =
            Some((InodeId(directory.0.saturating_sub(tree.directory.inode_count)), 0));
        while let Some(start) = next_start {
            let (request, deadline) = (
                CountSnapshotExtents { start, root: directory },
                self.runtime.now() + CHARGE_TIMEOUT.get_value(),
            );
            next_start =
                self.cluster.call_leader(directory.get_shard(), &request, deadline).await?;
        }
        let path_ids = match path_ids {
            Some(path_ids) => path_ids,
            None => resolve_path_ids(context, &source).await?,
        };
        let mut directories = Vec::new();
        for (depth, id) in path_ids.into_iter().enumerate() {
            if depth <= MAX_UNLIMITED_DEPTH || has_quota(context, id).await? {
                directories.push(id);
            }
        }
        self.propose(Command::BeginSnapshotCharge(number, tree.image, directories)).await.map(drop)
    }

    async fn distribute_charge(self: &Arc<Self>, number: u64, charge: ImageCharge) -> Result<()> {
        let pushes = (0..self.cluster.get_map().shard_count).map(|shard| {
            let request = ChargeHolds { shard: ShardId(shard), charge: charge.clone() };
            async move {
                let create_deadline = || self.runtime.now() + CHARGE_TIMEOUT.get_value();
                while !self.cluster.call_leader(request.shard, &request, create_deadline()).await? {
                }
                Ok(())
            }
        });
        join_all(Vec::from_iter(pushes)).await.into_iter().collect::<Result<()>>()?;
        self.record_delivered_decrease();
        self.propose(Command::ConfirmSnapshotCharge(number, charge.index)).await.map(drop)
    }

    pub async fn count_snapshot_extents(
        self: Arc<Self>,
        CountSnapshotExtents { start, root }: CountSnapshotExtents,
    ) -> Result<Option<(InodeId, u64)>> {
        let page =
            self.query_in_pool(move |reader| reader.list_local_extents(start, root)).await?.value;
        if !page.extents.is_empty() {
            self.propose(Command::CountSnapshotExtents(page.extents)).await?;
        }
        Ok(page.next_start)
    }

    pub async fn charge_holds(self: Arc<Self>, charge: ImageCharge) -> Result<bool> {
        let command = Command::ChargeHolds(charge.clone());
        let is_applied =
            self.query_in_background(move |reader| reader.is_charge_applied(&charge)).await?.value;
        if !is_applied {
            self.propose(command).await?;
            self.usage.round_due.notify_one();
        }
        Ok(is_applied)
    }
}
