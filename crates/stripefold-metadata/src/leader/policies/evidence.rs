//! What a pass asks of the shard of a file before it removes that: a mark, the pins and accesses of all
//! sessions, and the time since which no use is missing.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::{Error, Feature, InodeId, Peer, Result, Timestamp};
use stripefold_shard::{Command, UseChange, UseTracking};

use crate::leader::{Leader, RETRY_DELAY};

/// How far a gap is recorded ahead, so that a client of the previous release needs few log entries.
const GAP_TERM: Duration = Duration::from_secs(20);
/// Client requests wait while one log entry is executed.
const MARKS_PER_ENTRY: usize = 256;
/// The files whose write lease has not ended after this long are left to the next pass.
const RECALL_TIMEOUT: Duration = Duration::from_secs(10);

impl Leader {
    /// Such a client reports no read that keeps the atime, and opens a marked file without a pin.
    pub fn observe_client(&self, peer: Peer) {
        if peer.is_previous_release {
            self.policies.has_previous_client.store(true, SeqCst);
        }
    }

    /// Returns `None` unless the cluster supports [`Feature::FileUses`].
    pub async fn start_use_tracking(self: &Arc<Self>) -> Result<Option<UseTracking>> {
        let find_tracking = || self.read(|reader| reader.state.policies.find_use_tracking());
        if find_tracking().is_none() && self.cluster.get_map().supports(Feature::FileUses) {
            self.check_repaired()?;
            let change = UseChange::StartTracking(self.read_cluster_time());
            self.propose(Command::ChangeUses(change)).await?;
        }
        Ok(find_tracking())
    }

    /// Extends the gap for the clients of the previous release, and ends one from before a jump back.
    pub(super) async fn update_use_gap(self: &Arc<Self>) -> Result<()> {
        let Some(UseTracking { gap_time, .. }) = self.start_use_tracking().await? else {
            return Ok(());
        };
        let (now, flag) = (self.read_cluster_time(), &self.policies.has_previous_client);
        if flag.load(SeqCst) && gap_time < now.saturating_add(GAP_TERM / 2)
            || gap_time > now.saturating_add(2 * GAP_TERM)
        {
            let change = UseChange::RecordGap(now.saturating_add(GAP_TERM));
            self.propose(Command::ChangeUses(change)).await?;
            flag.store(false, SeqCst);
        }
        Ok(())
    }

    pub async fn get_use_gap(self: &Arc<Self>) -> Result<(Timestamp, Timestamp)> {
        self.update_use_gap().await?;
        let tracking = self.query(|reader| Ok(reader.state.policies.find_use_tracking())).await?;
        tracking.value.map(|tracking| (tracking.gap_time, tracking.loss_time)).ok_or(Error::Busy)
    }

    pub async fn mark_expiring_files(self: &Arc<Self>, inodes: Vec<InodeId>) -> Result<()> {
        self.start_use_tracking().await?.ok_or(Error::Busy)?;
        let (deadline, mut backoff) = (self.runtime.now() + RECALL_TIMEOUT, Backoff::FOREGROUND);
        let mut chunks = Vec::from_iter(inodes.chunks(MARKS_PER_ENTRY));
        loop {
            for chunk in std::mem::take(&mut chunks) {
                match self.propose(Command::ChangeUses(UseChange::MarkFiles(chunk.into()))).await {
                    Err(Error::Conflict) => chunks.push(chunk),
                    result => drop(result?),
                }
            }
            if chunks.is_empty() || self.runtime.now() >= deadline {
                return Ok(());
            }
            backoff.wait(&self.runtime).await;
        }
    }

    /// The session of a dead mount has to expire first, for the open request and for the next one.
    pub(super) fn compute_pin_deadline(&self) -> Instant {
        let settings = self.cluster.get_settings();
        self.runtime.now() + settings.get_mutation_timeout() + 2 * settings.session_timeout
    }

    /// See [`stripefold_protocol::metadata::PinOpenFiles`].
    pub async fn pin_open_files(self: &Arc<Self>) -> Result<()> {
        // An open adds no log entry, so only a new index proves that the evidence is new.
        let index = self.propose(Command::ForgetRevocations(Vec::new())).await?.index;
        // A retry needs a new index, and would also wait for the mounts that have died since.
        let deadline = self.compute_pin_deadline();
        while self.update_pinned_index() < index {
            self.request_pins(index, true);
            self.check_change_deadline(deadline)?;
            self.run_while_leading(self.runtime.sleep(RETRY_DELAY.get_value())).await?;
        }
        self.propose(Command::ChangeUses(UseChange::RecordPinnedIndex(index))).await.map(drop)
    }
}
