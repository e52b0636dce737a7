//! Makes copies of all shards consistent with each other, after some have lost their last changes.
//!
//! Inodes, entries, extents and attachments are the evidence. Everything that follows from them is
//! computed again. No inode is removed.
//!
//! Whatever grows with the namespace is in temporary files. References to inodes and stripes are
//! sorted by their targets first, so that the lookups ascend.
//!
//! Each pass over inodes, entries or stripes runs for all shards concurrently. It reads only what
//! earlier passes have flushed, so its result does not depend on the order of the threads.

mod accounts;
mod contested_names;
mod copies;
mod directories;
mod entries;
mod findings;
mod names;
mod references;

#[cfg(test)]
mod tests;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use stripefold_protocol::{InodeId, Result, ShardId, decode, encode};
use stripefold_scratch::{Scratch, ShardedMap};

pub use self::copies::ShardCopy;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::usage::Account;
use crate::namespace::usage::backfill::END_POSITION;
use crate::records::keys::{Prefix, build_encoded_key};
use crate::repair::copies::{KeyVersions, ShardCopies};
use crate::repair::findings::NameFindings;
use crate::repair::names::Location;

/// What belongs to sessions, to unfinished operations and to usage totals, which are computed again.
const DISCARDED_PREFIXES: &[Prefix] = &[
    Prefix::Sessions,
    Prefix::SessionClients,
    Prefix::ExpiredLogs,
    Prefix::DeferredSplits,
    Prefix::ReplayBaselines,
    Prefix::MutationResult,
    Prefix::RecentStripes,
    Prefix::RecentChanges,
    Prefix::Leases,
    Prefix::Revocations,
    Prefix::Pins,
    Prefix::OwnedTrees,
    Prefix::OwnedLeases,
    Prefix::AutomaticLeases,
    Prefix::LockGrants,
    Prefix::ExpiredLocks,
    Prefix::SessionSilences,
    Prefix::ChangeBarriers,
    Prefix::TermTokens,
    Prefix::OpenImages,
    Prefix::Transactions,
    Prefix::StepResults,
    Prefix::FinishedTransactions,
    Prefix::ParentLocks,
    Prefix::Fences,
    Prefix::DirtyPartitions,
    Prefix::NameCount,
    Prefix::UsageChanges,
    Prefix::UsageOutbox,
    Prefix::SnapshotCharges,
    Prefix::ChargedImages,
    Prefix::ChargedStripes,
    Prefix::SnapshotTotals,
    Prefix::UnlinkedInodes,
    Prefix::ReleasedHolds,
    Prefix::MiscountedStripeCount,
    // The latest uses of files are lost, so their tracking starts again.
    Prefix::UseTracking,
];

/// Followed by a key, whose value is the key's next value, or `None` for a deletion.
pub const STAGING_PREFIX: &[u8] = &[Prefix::StagedChanges as u8];

pub struct KeyWrite {
    pub key: Bytes,
    pub value: Bytes,
    /// It changes only the usage account of an inode, so a later repair is the same with or without it.
    pub is_independent: bool,
}

pub struct Repair {
    scratch: Scratch,
    copies: ShardCopies,
    /// The name of each directory. `None` if the repair has removed it.
    directory_locations: ShardedMap<InodeId, Option<Location>>,
    name_findings: Mutex<NameFindings>,
    /// About whole images and shards.
    pub findings: Vec<String>,
}

impl Repair {
    pub fn new(scratch: &Scratch, shards: Vec<ShardCopy>) -> Self {
        let copies = ShardCopies::new(scratch, shards);
        Self {
            scratch: scratch.clone(),
            directory_locations: copies.create_sharded_map(),
            copies,
            name_findings: scratch.create_map().into(),
            findings: Vec::new(),
        }
    }

    /// Nothing is written to the scratch directory afterwards.
    pub fn compute_changes(&mut self) -> Result<()> {
        self.discard_operations()?;
        self.repair_namespace()?;
        self.repair_references()?;
        self.name_findings.get_mut().flush()?;
        self.copies.write_headers()
    }

    pub fn list_writes(&self, shard: ShardId) -> Result<impl Iterator<Item = Result<KeyWrite>>> {
        let find_write = |KeyVersions { key, original, current }| {
            let Some(value) = current else { return Ok(None) };
            let clear_account = |value: &[u8]| {
                decode(value)
                    .map(|record| encode(&InodeRecord { account: Account::default(), ..record }))
            };
            let is_independent = match original.filter(|_| key[0] == Prefix::Inode as u8) {
                Some(original) => clear_account(&original)? == clear_account(&value)?,
                None => false,
            };
            Ok(Some(KeyWrite { key, value, is_independent }))
        };
        let rows = self.copies.list_changes(shard)?;
        Ok(rows.filter_map(move |row| row.and_then(find_write).transpose()))
    }

    pub fn list_deletions(&self, shard: ShardId) -> Result<impl Iterator<Item = Result<Bytes>>> {
        let rows = self.copies.list_changes(shard)?;
        Ok(rows.filter_map_ok(|row| row.current.is_none().then_some(row.key)))
    }

    /// Also makes each shard refuse the steps and usage batches that are still in the network.
    fn discard_operations(&mut self) -> Result<()> {
        let copies = &self.copies;
        for sender in copies.list_shards() {
            let limits = [
                (Prefix::UsageReceivedIndexes, copies.get_shard(sender)?.index),
                (Prefix::Coordinators, copies.get_header(sender)?.next_transaction_number),
            ];
            for (receiver, (prefix, limit)) in itertools::iproduct!(copies.list_shards(), limits) {
                copies.put_record(receiver, build_encoded_key(prefix, sender), &limit)?;
            }
            copies.put_record(
                sender,
                [Prefix::UsageBackfillPosition as u8].to_vec(),
                &END_POSITION,
            )?;
            if let count @ 1.. = copies.count_keys(sender, Prefix::Transactions)? {
                self.findings
                    .push(format!("aborted: {count} unfinished operations of shard {sender}"));
            }
        }
        DISCARDED_PREFIXES.iter().try_for_each(|prefix| copies.delete_prefix(*prefix))
    }
}
