//! Keeps the stripes of backups. When a stripe loses its last reference, the newest backup that can
//! contain it takes a reference of one byte. So taking a backup costs nothing per stripe.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_protocol::{
    Error, Extent, Result, SessionId, ShardId, Stripe, StripeId, Timestamp, decode, encode,
};

use crate::ShardState;
use crate::applier::Applier;
use crate::data::extents::VersionedExtent;
use crate::data::stripes;
use crate::data::stripes::{ReferenceChanges, build_abandonment_key};
use crate::namespace::inodes::InodeRecord;
use crate::records::garbage_queues::GarbageQueue;
use crate::records::keys::{Prefix, build_key, parse_key};
use crate::records::reader::Reader;
use crate::records::store::define_tables;

const MAX_BACKUP_COUNT: usize = 64;
/// Limits the time for which one entry occupies the state machine.
const MAX_RELEASED_STRIPE_COUNT: usize = 1024;
/// After this time without a request, a backup's command counts as interrupted.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(300);
const WATERMARK_KEY: &[u8] = &[Prefix::BackupWatermark as u8];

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
    /// Like `Begin`, but the backup is released unless `Renew` or `Confirm` follows in time.
    BeginUnconfirmed,
    Renew,
    /// The file is complete and durable. Fails if the backup has expired.
    Confirm,
    /// Like `Release`, if the backup is unconfirmed after its deadline.
    Expire,
    /// Records the number of shards in the backup.
    SetShardCount(u16),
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

fn build_shard_count_key(backup: u64) -> Vec<u8> {
    build_key(Prefix::BackupShardCounts, &[backup], &[])
}

/// The backups that a shard's keys list. It receives the keys in ascending order.
#[derive(Default)]
pub struct BackupRecords(pub BTreeMap<u64, Backup>);

impl BackupRecords {
    /// Returns the stripe if the record marks one as abandoned.
    pub fn parse_abandonment(key: &[u8], value: &[u8]) -> Option<StripeId> {
        StripeId::from_bytes(key.strip_prefix(&[Prefix::AbandonedStripes as u8])?)
            .filter(|_| decode(value) == Ok(true))
    }

    /// The key and value that mark `stripe` as abandoned if `is_verified`, and otherwise as unverified.
    pub fn build_abandonment(stripe: StripeId, is_verified: bool) -> (Vec<u8>, Vec<u8>) {
        (build_abandonment_key(stripe), encode(&is_verified))
    }

    /// Returns the stripe if the record is a backup's reference to one, with the backups that keep it.
    pub fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<Option<(Stripe, Vec<u64>)>> {
        if key.first() == Some(&(Prefix::Backups as u8)) {
            self.0.insert(decode(&key[1..])?, decode(value)?);
        }
        if key.first() != Some(&(Prefix::BackupStripes as u8)) {
            return Ok(None);
        }
        let (stripe, ([id], _)): (Stripe, _) = (decode(value)?, parse_key(key)?);
        // A released backup passes its reference to an older one that can contain the stripe.
        let last_index = self.0.get(&id).map_or(0, |backup| backup.begin_index);
        let backups = (self.0.iter()).filter(|(_, backup)| {
            backup.begin_index <= last_index && backup.can_contain(stripe.id)
        });
        Ok(Some((stripe, backups.map(|(id, _)| *id).collect())))
    }
}

/// The stripes of `shard` that a file or an image uses through this record. A stripe of another
/// shard has a hold there.
pub fn list_referenced_stripes(shard: ShardId, key: &[u8], value: &[u8]) -> Result<Vec<Stripe>> {
    let has_prefix = |prefix: Prefix| key.first() == Some(&(prefix as u8));
    let extents = if has_prefix(Prefix::StripeHolds) {
        return Ok(vec![decode(value)?]);
    } else if has_prefix(Prefix::Inode) {
        decode::<InodeRecord>(value)?.inode.extents.unwrap_or_default()
    } else if has_prefix(Prefix::Extent) {
        vec![decode::<VersionedExtent>(value)?.extent]
    } else {
        Vec::new()
    };
    let stripes = extents.iter().filter_map(Extent::find_stripe);
    Ok(stripes.filter(|stripe| stripe.id.shard == shard).collect())
}

define_tables! {
    pub struct Backups {
        records: Table<u64, Backup> = Backups,
        /// When each backup without a complete file is released.
        deadlines: Table<u64, Timestamp> = BackupDeadlines,
    }
}

impl ShardState {
    /// A backup is listed as open until it is confirmed.
    pub fn list_backups(&self) -> BTreeMap<u64, BackupSummary> {
        let summarize = |(id, backup): (&u64, &Backup)| match backup.summary.status {
            BackupStatus::Sealed if self.backups.deadlines.contains_key(id) => {
                (*id, BackupSummary { status: BackupStatus::Open, ..backup.summary })
            }
            _ => (*id, backup.summary),
        };
        self.backups.records.iter().map(summarize).collect()
    }

    /// The changes that end the backups of interrupted commands. Without a deadline, nothing tells
    /// whether a backup has a file.
    pub fn list_abandoned_backups(&self, now: Timestamp) -> Vec<(u64, BackupChange)> {
        let find_change = |(&id, Backup { summary, .. }): (&u64, &Backup)| match self
            .backups
            .deadlines
            .get(&id)
        {
            Some(_) => self.has_backup_expired(id, now).then_some((id, BackupChange::Expire)),
            None => (summary.status == BackupStatus::Open
                && summary.time.saturating_add(COMMAND_TIMEOUT) < now)
                .then_some((id, BackupChange::Seal)),
        };
        self.backups.records.iter().filter_map(find_change).collect()
    }

    /// A rollback can have lost the confirmation.
    fn has_backup_expired(&self, id: u64, now: Timestamp) -> bool {
        self.backups.deadlines.get(&id).is_some_and(|deadline| *deadline < now)
            && !self.needs_repair()
    }
}

impl Reader<'_> {
    /// The time of the last backup command or repair. The state is newer than each backup until then.
    pub fn get_backup_watermark(&self) -> Result<Option<Timestamp>> {
        self.store.get_record(WATERMARK_KEY)
    }

    /// Lacks the backups from before protocol version 4.
    pub fn list_backup_shard_counts(&self) -> Result<BTreeMap<u64, u16>> {
        let mut counts = BTreeMap::new();
        for &id in self.state.backups.records.keys() {
            let count = self.store.get_record::<u16>(&build_shard_count_key(id))?;
            counts.extend(count.map(|count| (id, count)));
        }
        Ok(counts)
    }

    pub(crate) fn has_backup_reference(&self, stripe: StripeId) -> Result<bool> {
        for id in self.state.backups.records.keys() {
            if self.store.get_record::<Stripe>(&build_reference_key(*id, stripe))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Returns false unless a backup that began before `end_index` has taken a reference.
pub(crate) fn retain_for_backup(applier: &mut Applier, stripe: Stripe, end_index: u64) -> bool {
    let backups = applier.state.backups.records.iter();
    let backups = backups
        .filter(|(_, backup)| backup.begin_index < end_index && backup.can_contain(stripe.id));
    let Some((id, _)) = backups.max_by_key(|(_, backup)| backup.begin_index) else {
        return false;
    };
    applier.store.put(build_reference_key(*id, stripe.id), encode(&stripe));
    true
}

/// Creates no watermark, which only protocol version 3 permits.
pub(crate) fn advance_backup_watermark(applier: &mut Applier) -> Result<()> {
    if applier.get_reader().get_backup_watermark()?.is_some() {
        applier.store.put(WATERMARK_KEY, encode(&choose_backup_time(applier)?));
    }
    Ok(())
}

/// These times order backups and states, so they do not go back with the shard's time.
fn choose_backup_time(applier: &Applier) -> Result<Timestamp> {
    let watermark = applier.get_reader().get_backup_watermark()?.unwrap_or_default();
    Ok(if applier.time < watermark { Timestamp(watermark.0 + 1) } else { applier.time })
}

/// A restored or rolled-back state can predate the confirmations.
pub(crate) fn retain_all_backups(applier: &mut Applier) -> Result<()> {
    applier.state.list_backups().into_keys().try_for_each(|id| {
        applier.state.backups.deadlines.remove(applier.store, id);
        change_backup_status(applier, id, BackupChange::Seal)
    })
}

pub(crate) fn change_backup(applier: &mut Applier, id: u64, change: BackupChange) -> Result<()> {
    let status = applier.state.backups.records.get(&id).map(|backup| backup.summary.status);
    let deadline = applier.time.saturating_add(COMMAND_TIMEOUT);
    match (change, status) {
        (BackupChange::BeginUnconfirmed, None) => {
            change_backup_status(applier, id, BackupChange::Begin)?;
            applier.state.backups.deadlines.insert(applier.store, id, deadline);
            applier.store.put(WATERMARK_KEY, encode(&choose_backup_time(applier)?));
        }
        (BackupChange::Renew | BackupChange::Confirm, None | Some(BackupStatus::Releasing)) => {
            return Err(Error::Invalid(format!(
                "backup {id:016x} was released, or made no progress for {COMMAND_TIMEOUT:?}"
            )));
        }
        (BackupChange::Renew, _) if applier.state.backups.deadlines.contains_key(&id) => {
            applier.state.backups.deadlines.insert(applier.store, id, deadline);
        }
        (BackupChange::SetShardCount(count), Some(_)) => {
            applier.store.put(build_shard_count_key(id), encode(&count))
        }
        (BackupChange::Confirm, _) => _ = applier.state.backups.deadlines.remove(applier.store, id),
        (BackupChange::Expire, _) if applier.state.has_backup_expired(id, applier.time) => {
            change_backup_status(applier, id, BackupChange::Release)?;
        }
        _ => change_backup_status(applier, id, change)?,
    }
    if applier.state.needs_repair() { Ok(()) } else { advance_backup_watermark(applier) }
}

fn change_backup_status(applier: &mut Applier, id: u64, change: BackupChange) -> Result<()> {
    let backup = match (change, applier.state.backups.records.get(&id).cloned()) {
        (BackupChange::Begin, None) if applier.state.backups.records.len() >= MAX_BACKUP_COUNT => {
            return Err(Error::Invalid(format!(
                "the limit of {MAX_BACKUP_COUNT} backups is reached; release one"
            )));
        }
        (BackupChange::Begin, None) => Backup {
            summary: BackupSummary {
                time: choose_backup_time(applier)?,
                status: BackupStatus::Open,
            },
            begin_index: applier.index,
            seal_index: u64::MAX,
            sequence_ends: BTreeMap::new(),
        },
        (BackupChange::Seal, Some(mut backup)) if backup.summary.status == BackupStatus::Open => {
            (backup.summary.status, backup.seal_index) = (BackupStatus::Sealed, applier.index);
            for (id, session) in applier.state.sessions.list_records() {
                let end = applier.state.stripe_sequences.get_end_sequence(id);
                backup.sequence_ends.insert(id, end.max(session.stripe_watermark));
            }
            backup
        }
        (BackupChange::Release, Some(mut backup)) => {
            if release_stripes(applier, id, backup.begin_index)? < MAX_RELEASED_STRIPE_COUNT {
                applier.state.backups.records.remove(applier.store, id);
                applier.state.backups.deadlines.remove(applier.store, id);
                applier.store.delete(build_shard_count_key(id));
                return Ok(());
            }
            backup.summary.status = BackupStatus::Releasing;
            backup
        }
        _ => return Ok(()),
    };
    applier.state.backups.records.insert(applier.store, id, backup);
    Ok(())
}

/// Returns their number. They were garbage when any later backup began.
fn release_stripes(applier: &mut Applier, id: u64, begin_index: u64) -> Result<usize> {
    let [start, end] = [&[][..], &[u8::MAX; StripeId::ENCODED_LENGTH + 1]]
        .map(|suffix| build_key(Prefix::BackupStripes, &[id], suffix));
    let (mut stripes, mut references) = (Vec::<Stripe>::new(), ReferenceChanges::default());
    applier.get_reader().store.scan_records(&start, &end, |_, stripe| {
        stripes.push(stripe);
        Ok(stripes.len() < MAX_RELEASED_STRIPE_COUNT)
    })?;
    for &stripe in &stripes {
        applier.store.delete(build_reference_key(id, stripe.id));
        references.add_bytes(stripe, -1);
    }
    stripes::update_counts(applier, references, GarbageQueue::RetainedStripes, begin_index)?;
    Ok(stripes.len())
}
