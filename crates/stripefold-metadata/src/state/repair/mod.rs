//! Makes copies of all shards consistent with each other, after some have lost their last changes.
//!
//! Inodes, entries, extents and attachments are the evidence. Everything that follows from them is
//! computed again, so a repair of a partly repaired state is correct too. No inode is removed.

mod directories;
mod names;
mod references;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefold_protocol::{Error, InodeId, Result, ShardId, decode, encode};

use super::images::build_encoded_key;
use super::inodes::InodeRecord;
use super::keys::{Prefix, build_inode_key, build_prefix_end};
use super::{GarbageQueue, Header, KeyChanges};

/// What belongs to sessions, to unfinished operations and to usage totals, which are counted again.
const DISCARDED_PREFIXES: &[Prefix] = &[
    Prefix::Sessions,
    Prefix::SessionClients,
    Prefix::ExpiredLogs,
    Prefix::MutationResult,
    Prefix::RecentStripes,
    Prefix::Leases,
    Prefix::Revocations,
    Prefix::Pins,
    Prefix::OwnedTrees,
    Prefix::OwnedLeases,
    Prefix::LockGrants,
    Prefix::ExpiredLocks,
    Prefix::SessionSilences,
    Prefix::OpenImages,
    Prefix::Transactions,
    Prefix::StepResults,
    Prefix::ParentLocks,
    Prefix::Fences,
    Prefix::DirtyPartitions,
    Prefix::NameCount,
    Prefix::UsageChanges,
    Prefix::UsageOutbox,
    Prefix::UsageBackfillPosition,
    Prefix::SnapshotCharges,
    Prefix::ChargedImages,
    Prefix::ChargedStripes,
    Prefix::SnapshotTotals,
    Prefix::UnlinkedInodes,
    Prefix::ReleasedHolds,
    Prefix::MiscountedStripeCount,
];
const QUEUE_PREFIXES: &[Prefix] = &[
    Prefix::UnlinkedInodes,
    Prefix::RetainedStripes,
    Prefix::DeletableStripes,
    Prefix::HiddenExtents,
    Prefix::SparsePacks,
    Prefix::UnusedImages,
    Prefix::ReleasedHolds,
];
const HEADER_KEY: &[u8] = &[Prefix::Header as u8];

pub struct ShardCopy {
    /// At least the log index of the copied state.
    index: u64,
    pairs: BTreeMap<Bytes, Bytes>,
    /// The original value of each key that was written.
    originals: BTreeMap<Bytes, Option<Bytes>>,
}

impl ShardCopy {
    pub fn new(index: u64, pairs: BTreeMap<Bytes, Bytes>) -> Self {
        Self { index, pairs, originals: BTreeMap::new() }
    }

    fn iterate_pairs(&self, prefix: Prefix) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        let [start, end] =
            [[prefix as u8], build_prefix_end(prefix)].map(|key| Bytes::copy_from_slice(&key));
        self.pairs.range(start..end)
    }

    fn list_keys(&self, prefix: Prefix) -> Vec<Bytes> {
        self.iterate_pairs(prefix).map(|(key, _)| key.clone()).collect()
    }

    fn find_record<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        self.pairs.get(key).map(|value| decode(value)).transpose()
    }

    fn put_record(&mut self, key: impl Into<Bytes>, record: &impl Serialize) {
        self.set_value(key.into(), Some(Bytes::copy_from_slice(&encode(record))));
    }

    fn delete_key(&mut self, key: impl Into<Bytes>) {
        self.set_value(key.into(), None);
    }

    fn set_value(&mut self, key: Bytes, value: Option<Bytes>) {
        let original = match value.clone() {
            Some(value) => self.pairs.insert(key.clone(), value),
            None => self.pairs.remove(&key),
        };
        if original != value {
            self.originals.entry(key).or_insert(original);
        }
    }

    fn enqueue_item(&mut self, queue: GarbageQueue, suffix: &[u8], item: &impl Serialize) {
        self.put_record(queue.build_key(self.index, suffix), item);
    }

    fn get_header(&self) -> Result<Header> {
        self.find_record(HEADER_KEY).map(Option::unwrap_or_default)
    }

    fn into_changes(mut self) -> Result<KeyChanges> {
        let count_keys = |prefix: &Prefix| self.iterate_pairs(*prefix).count() as u64;
        let header = Header {
            inode_count: count_keys(&Prefix::Inode),
            stripe_count: count_keys(&Prefix::Stripe),
            garbage_count: QUEUE_PREFIXES.iter().map(count_keys).sum(),
            ..self.get_header()?
        };
        self.put_record(HEADER_KEY, &header);
        let find_change = |(key, original)| {
            let value = self.pairs.remove(&key);
            (value != original).then_some((key, value))
        };
        Ok(self.originals.into_iter().filter_map(find_change).collect())
    }
}

pub struct Repair {
    /// Indexed by shard.
    shards: Vec<ShardCopy>,
    pub findings: Vec<String>,
}

impl Repair {
    pub fn new(shards: Vec<ShardCopy>) -> Self {
        Self { shards, findings: Vec::new() }
    }

    /// Returns the findings and the changes of each shard.
    pub fn compute_changes(mut self) -> Result<(Vec<String>, Vec<KeyChanges>)> {
        self.discard_operations()?;
        self.repair_namespace()?;
        self.repair_references()?;
        let changes = self.shards.into_iter().map(ShardCopy::into_changes);
        Ok((self.findings, changes.collect::<Result<_>>()?))
    }

    fn get_shard(&mut self, shard: ShardId) -> Result<&mut ShardCopy> {
        self.shards.get_mut(usize::from(shard.0)).ok_or_else(|| {
            Error::Invalid(format!("a record refers to shard {shard}, which the cluster map lacks"))
        })
    }

    /// The records with `prefix` in all shards, as they are at the call.
    fn list_records<T: DeserializeOwned>(
        &self,
        prefix: Prefix,
    ) -> impl Iterator<Item = Result<(ShardId, Bytes, T)>> + use<T> {
        let pairs = self.shards.iter().zip(0..).flat_map(|(copy, shard)| {
            copy.iterate_pairs(prefix)
                .map(move |(key, value)| (ShardId(shard), key.clone(), value.clone()))
        });
        Vec::from_iter(pairs)
            .into_iter()
            .map(|(shard, key, value)| Ok((shard, key, decode(&value)?)))
    }

    fn find_inode(&mut self, id: InodeId) -> Result<Option<InodeRecord>> {
        self.get_shard(id.get_shard())?.find_record(&build_inode_key(id))
    }

    /// Also makes each shard refuse the steps and usage batches that are still in the network.
    fn discard_operations(&mut self) -> Result<()> {
        for sender in (0..self.shards.len() as u16).map(ShardId) {
            let copy = self.get_shard(sender)?;
            let operation_count = copy.iterate_pairs(Prefix::Transactions).count();
            for prefix in DISCARDED_PREFIXES {
                copy.list_keys(*prefix).into_iter().for_each(|key| copy.delete_key(key));
            }
            let (index, finished_below) = (copy.index, copy.get_header()?.next_transaction_number);
            for receiver in &mut self.shards {
                receiver
                    .put_record(build_encoded_key(Prefix::UsageReceivedIndexes, sender), &index);
                receiver
                    .put_record(build_encoded_key(Prefix::Coordinators, sender), &finished_below);
            }
            if operation_count > 0 {
                self.findings.push(format!(
                    "aborted: {operation_count} unfinished operations of shard {sender}"
                ));
            }
        }
        Ok(())
    }
}
