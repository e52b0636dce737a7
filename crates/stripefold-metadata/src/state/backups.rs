//! Keeps the stripes of backups. When a stripe loses its last reference, the newest backup that can
//! contain it takes a reference of one byte. So taking a backup costs nothing per stripe.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_protocol::{Error, Result, SessionId, Stripe, StripeId, Timestamp, encode};

use super::keys::{Prefix, build_key};
use super::stripes::ReferenceChanges;
use super::{Applier, GarbageQueue, Reader, ShardState};

const MAX_BACKUP_COUNT: usize = 64;
/// Limits the time for which one entry occupies the state machine.
const MAX_RELEASED_STRIPE_COUNT: usize = 1024;
/// After this time the leader seals a backup whose command has ended before the capture.
const SEAL_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BackupStatus {
    /// The state is not captured yet, so the backup can contain any stripe.
    Open,
    Sealed,
    Releasing,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BackupSummary {
    pub time: Timestamp,
    pub status: BackupStatus,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Backup {
    summary: BackupSummary,
    begin_index: u64,
    seal_index: u64,
    /// For each session that was open at `seal_index`, a bound of its committed sequences.
    sequence_ends: BTreeMap<SessionId, u64>,
}

/// Each is idempotent. `Release` has to be repeated until the backup is gone.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum BackupChange {
    Begin,
    Seal,
    Release,
}

impl Backup {
    fn can_contain(&self, stripe: StripeId) -> bool {
        self.summary.status != BackupStatus::Releasing
            && stripe.session.0 < self.seal_index
            && self.sequence_ends.get(&stripe.session).is_none_or(|end| stripe.sequence < *end)
    }
}

fn build_reference_key(backup: u64, stripe: StripeId) -> Vec<u8> {
    build_key(Prefix::BackupStripes, &[backup], &stripe.to_bytes())
}

impl ShardState {
    pub fn list_backups(&self) -> BTreeMap<u64, BackupSummary> {
        self.backups.iter().map(|(id, backup)| (*id, backup.summary)).collect()
    }

    pub fn list_abandoned_backups(&self) -> Vec<u64> {
        self.backups.find_keys(|_, Backup { summary, .. }| {
            summary.status == BackupStatus::Open
                && summary.time.saturating_add(SEAL_TIMEOUT) < self.header.clock
        })
    }
}

impl Reader<'_> {
    pub(super) fn has_backup_reference(&self, stripe: StripeId) -> Result<bool> {
        for id in self.state.backups.keys() {
            if self.store.get_record::<Stripe>(&build_reference_key(*id, stripe))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Applier<'_> {
    /// Returns false unless a backup that began before `end_index` has taken a reference.
    pub(super) fn retain_for_backup(&mut self, stripe: Stripe, end_index: u64) -> bool {
        let backups = self.state.backups.iter();
        let backups = backups
            .filter(|(_, backup)| backup.begin_index < end_index && backup.can_contain(stripe.id));
        let Some((id, _)) = backups.max_by_key(|(_, backup)| backup.begin_index) else {
            return false;
        };
        self.store.put(build_reference_key(*id, stripe.id), encode(&stripe));
        true
    }

    pub(super) fn change_backup(&mut self, id: u64, change: BackupChange) -> Result<()> {
        let backup = match (change, self.state.backups.get(&id).cloned()) {
            (BackupChange::Begin, None) if self.state.backups.len() >= MAX_BACKUP_COUNT => {
                return Err(Error::Invalid(format!(
                    "the limit of {MAX_BACKUP_COUNT} backups is reached; release one"
                )));
            }
            (BackupChange::Begin, None) => Backup {
                summary: BackupSummary { time: self.time, status: BackupStatus::Open },
                begin_index: self.index,
                seal_index: u64::MAX,
                sequence_ends: BTreeMap::new(),
            },
            (BackupChange::Seal, Some(mut backup))
                if backup.summary.status == BackupStatus::Open =>
            {
                (backup.summary.status, backup.seal_index) = (BackupStatus::Sealed, self.index);
                for (&id, session) in self.state.sessions.iter() {
                    let last =
                        self.state.recent_stripes.range((id, 0)..=(id, u64::MAX)).next_back();
                    let end = last.map_or(0, |((_, sequence), ())| sequence.saturating_add(1));
                    backup.sequence_ends.insert(id, end.max(session.stripe_watermark));
                }
                backup
            }
            (BackupChange::Release, Some(mut backup)) => {
                if self.release_stripes(id, backup.begin_index)? < MAX_RELEASED_STRIPE_COUNT {
                    self.state.backups.remove(self.store, id);
                    return Ok(());
                }
                backup.summary.status = BackupStatus::Releasing;
                backup
            }
            _ => return Ok(()),
        };
        self.state.backups.insert(self.store, id, backup);
        Ok(())
    }

    /// Returns their number. They were garbage when any later backup began.
    fn release_stripes(&mut self, id: u64, begin_index: u64) -> Result<usize> {
        let [start, end] = [&[][..], &[u8::MAX; StripeId::ENCODED_LENGTH + 1]]
            .map(|suffix| build_key(Prefix::BackupStripes, &[id], suffix));
        let (mut stripes, mut references) = (Vec::<Stripe>::new(), ReferenceChanges::default());
        self.get_reader().store.scan_records(&start, &end, |_, stripe| {
            stripes.push(stripe);
            Ok(stripes.len() < MAX_RELEASED_STRIPE_COUNT)
        })?;
        for &stripe in &stripes {
            self.store.delete(build_reference_key(id, stripe.id));
            references.add_bytes(stripe, -1);
        }
        self.update_counts(references, GarbageQueue::RetainedStripes, begin_index)?;
        Ok(stripes.len())
    }
}
