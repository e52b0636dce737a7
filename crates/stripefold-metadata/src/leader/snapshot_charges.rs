//! Charges snapshots to the directories of their sources' paths. The root directory's leader does it in
//! the background, which also covers the snapshots of older mounts and those that a repair has kept.

use std::sync::Arc;

use futures::future::join_all;
use stripefold_capture::{CaptureContext, resolve_path_prefix};
use stripefold_protocol::image::FindImageTree;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, InodeId, Result, ShardId, UserCredentials};

use super::Leader;
use super::capture_context::NodeContext;
use crate::requests::{ChargeHolds, CountSnapshotExtents};
use crate::state::{Command, ImageCharge};

const CHECK_INTERVAL: Tunable = Tunable::from_millis(250);
/// An unavailable shard delays the next snapshot's charge by this time.
const CHARGE_TIMEOUT: Tunable = Tunable::from_secs(2);
/// Each held stripe lists the charged directories, so deeper ones are left out unless they have a quota.
const MAX_UNLIMITED_DEPTH: usize = 16;

impl Leader {
    pub(super) async fn charge_snapshots(self: Arc<Self>, context: NodeContext) {
        let mut worker = self.create_worker("charge the snapshots of shard");
        loop {
            self.runtime.sleep(CHECK_INTERVAL.get_value()).await;
            if !self.cluster.get_map().is_version_active(3) || self.check_repaired().is_err() {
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
            let Some(snapshot) = reader.state.snapshots.get(&number) else { return Ok(None) };
            let found = reader.look_up(snapshot.directory, snapshot.get_entry_name()?)?.value;
            Ok(found.map(|found| (snapshot.key.source.clone(), found.entry.inode)))
        });
        let Some((source, directory)) = found.await?.value else { return Ok(()) };
        let tree = context.query_shard(directory.get_shard(), FindImageTree { directory }).await?;
        let (tree, mut inodes) = (tree.ok_or(Errno::Stale)?, Vec::new());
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
        match resolve_path_prefix(context, &source, &UserCredentials::ROOT, &mut inodes).await {
            // The remaining ancestors of a removed source are charged.
            Err(Error::Posix(Errno::NotFound | Errno::NotDirectory)) => {}
            result => result?,
        }
        let directories = (inodes.iter().enumerate())
            .filter(|(depth, inode)| *depth <= MAX_UNLIMITED_DEPTH || inode.quota.is_some())
            .map(|(_, inode)| inode.id)
            .collect();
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
        // Until then this leader materializes further extents without counting them.
        if !self.cluster.get_map().is_version_active(3) {
            return Err(Error::Busy);
        }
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
            self.usage_round_due.notify_one();
        }
        Ok(is_applied)
    }
}
