//! The ownership of stripes: their reference counts, and the states that follow from them (I5).
//!
//! A count is the number of bytes that extents refer to. Only this module reads or writes counts.
//!
//! A count that a damaged store has kept from before an increase is too low, yet passes its checksum.
//! So each increase replaces a *marker* key that contains its log index, and the count names that
//! index. A leader with a stale count deletes the wrong marker, and no replica that has a marker
//! confirms the stripe as garbage (I10).

use std::collections::BTreeMap;

use stripefold_protocol::metadata::StripeState;
use stripefold_protocol::{
    Errno, Error, Extent, ExtentData, Result, Stripe, StripeId, decode, encode,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::applier::Applier;
use crate::data::packs::build_members_key;
use crate::data::{backups, move_records};
use crate::namespace::usage::retention;
use crate::records::garbage_queues;
use crate::records::garbage_queues::GarbageQueue;
use crate::records::keys::{Prefix, build_key, build_stripe_key};
use crate::records::reader::Reader;
use crate::records::store::define_tables;

/// A stored count has a checksum in its low bits. The leader alone computes the next count, and the
/// followers would confirm a zero that came from damage in its store.
const CHECKSUM_BITS: u32 = 20;
/// Replaces a count that has turned out wrong. Such a stripe is never deleted.
const UNKNOWN_COUNT: u64 = u64::MAX >> CHECKSUM_BITS;

fn add_checksum(key: &[u8], count: u64) -> u64 {
    count << CHECKSUM_BITS | xxh3_64_with_seed(key, count) >> (u64::BITS - CHECKSUM_BITS)
}

pub(crate) fn encode_count(key: &[u8], count: u64) -> Vec<u8> {
    encode(&add_checksum(key, count))
}

/// `None` if the stored `value` is damaged.
pub(crate) fn decode_count(key: &[u8], value: u64) -> Option<u64> {
    Some(value >> CHECKSUM_BITS).filter(|count| add_checksum(key, *count) == value)
}

/// Returns the count, unless it is damaged, and the index of its marker.
pub(crate) fn decode_stripe_count(key: &[u8], bytes: &[u8]) -> Result<(Option<u64>, Option<u64>)> {
    // A varint ends with its first byte below 0x80.
    let length = bytes.iter().position(|byte| *byte < 0x80).map_or(0, |position| position + 1);
    let (value, marker_index) = bytes.split_at(length);
    let marker_index = (!marker_index.is_empty()).then(|| decode(marker_index)).transpose()?;
    Ok((decode_count(key, decode(value)?), marker_index))
}

fn build_marker_key(stripe: StripeId, index: u64) -> Vec<u8> {
    build_key(
        Prefix::IncreaseMarkers,
        &[],
        &[&stripe.to_bytes()[..], &index.to_be_bytes()].concat(),
    )
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StoredCount {
    /// The stripe was never committed or is deleted.
    Absent,
    Damaged,
    Bytes(u64),
}

/// The change of each stripe's referenced bytes within one log entry.
#[derive(Default)]
pub struct ReferenceChanges(BTreeMap<StripeId, ReferenceChange>);

struct ReferenceChange {
    stripe: Stripe,
    is_new: bool,
    byte_count: i64,
}

impl ReferenceChanges {
    /// Declares a stripe that is being committed. Returns false if its id was declared with
    /// another geometry.
    pub fn declare_stripe(&mut self, stripe: Stripe) -> bool {
        let change = ReferenceChange { stripe, is_new: true, byte_count: 0 };
        self.0.entry(stripe.id).or_insert(change).stripe == stripe
    }

    pub fn add_extent(&mut self, extent: &Extent, sign: i64) {
        if let ExtentData::Stripe { stripe, length, .. } = extent.data {
            self.add_bytes(stripe, sign * i64::from(length));
        }
    }

    /// A net increase needs a stripe that is declared or passes [`Reader::check_stripe_referenced`].
    pub fn add_bytes(&mut self, stripe: Stripe, byte_count: i64) {
        let change = ReferenceChange { stripe, is_new: false, byte_count: 0 };
        self.0.entry(stripe.id).or_insert(change).byte_count += byte_count;
    }
}

define_tables! {
    pub struct Stripes {
        /// One row: the number of stripes that are kept because their reference count was wrong.
        miscounted_count: Table<(), u64> = MiscountedStripeCount,
    }
}

impl Reader<'_> {
    /// Also returns the index of the count's marker.
    fn read_count(&self, stripe: StripeId) -> Result<(StoredCount, Option<u64>)> {
        let key = build_stripe_key(stripe);
        let Some(bytes) = self.store.store.get_or_record(&key, self.store.misses)? else {
            return Ok((StoredCount::Absent, None));
        };
        let (count, marker_index) = decode_stripe_count(&key, &bytes)?;
        Ok((count.map_or(StoredCount::Damaged, StoredCount::Bytes), marker_index))
    }

    /// A count that is absent or damaged exceeds any real one.
    pub(crate) fn read_reference_count(&self, stripe: StripeId) -> Result<u64> {
        Ok(if let StoredCount::Bytes(count) = self.read_count(stripe)?.0 {
            count
        } else {
            UNKNOWN_COUNT
        })
    }

    /// False if `stripe` was never committed in this state, or is deleted.
    pub fn has_stripe(&self, stripe: StripeId) -> Result<bool> {
        Ok(self.read_count(stripe)?.0 != StoredCount::Absent)
    }

    fn has_marker(&self, stripe: StripeId) -> Result<bool> {
        let (start, end) = (build_marker_key(stripe, 0), build_marker_key(stripe, u64::MAX));
        self.store.has_keys(&start, &end)
    }

    /// Fails with `Stale` unless `stripe` can get further references. Garbage stays garbage (I5).
    pub fn check_stripe_referenced(&self, stripe: StripeId) -> Result<()> {
        match self.read_count(stripe)?.0 {
            StoredCount::Bytes(1) if self.has_backup_reference(stripe)? => Err(Errno::Stale.into()),
            StoredCount::Bytes(1..) | StoredCount::Damaged => Ok(()),
            StoredCount::Bytes(0) | StoredCount::Absent => Err(Errno::Stale.into()),
        }
    }

    /// This replica's view. A garbage state needs a majority before anyone acts on it (I10).
    pub fn get_stripe_state(&self, stripe: StripeId) -> Result<StripeState> {
        if stripe.shard != self.state.id {
            return Err(Error::Invalid(format!(
                "stripe {stripe} is not in shard {}",
                self.state.id
            )));
        }
        let session = self.state.sessions.find_record(stripe.session);
        // A session id is a log index, so a session beyond this index can still be opened.
        let can_commit = stripe.get_writer().0 > self.index
            || self.state.stripe_sequences.is_packer(stripe.get_writer())
            || session.is_some_and(|session| stripe.sequence >= session.stripe_watermark);
        Ok(match self.read_count(stripe)?.0 {
            StoredCount::Bytes(1..) | StoredCount::Damaged => StripeState::Committed,
            StoredCount::Bytes(0) if self.has_marker(stripe)? => StripeState::Committed,
            // The deletion can have passed the asking node already, so that node has to ask again.
            StoredCount::Bytes(0) => StripeState::Unreferenced,
            // Another shard or a later backup can refer to a stripe that a rollback has forgotten.
            StoredCount::Absent if can_commit || self.state.needs_repair() => StripeState::Pending,
            StoredCount::Absent => StripeState::Dead,
        })
    }

    /// True if the operator has removed nodes without which the stripe cannot be rebuilt.
    pub fn is_stripe_abandoned(&self, stripe: StripeId) -> Result<bool> {
        Ok(self.read_abandonment(stripe)? == Some(true))
    }

    /// True if only backups keep the stripe, and silent nodes kept a restore from proving its loss.
    pub fn is_stripe_unverified(&self, stripe: StripeId) -> Result<bool> {
        Ok(self.read_abandonment(stripe)? == Some(false) && self.has_backup_reference(stripe)?)
    }

    /// The record is `false` until the loss of the stripe is verified.
    fn read_abandonment(&self, stripe: StripeId) -> Result<Option<bool>> {
        self.store.get_record(&build_abandonment_key(stripe))
    }

    pub(crate) fn count_miscounted_stripes(&self) -> u64 {
        self.state.stripes.miscounted_count.get(&()).copied().unwrap_or(0)
    }
}

pub(crate) fn build_abandonment_key(stripe: StripeId) -> Vec<u8> {
    build_key(Prefix::AbandonedStripes, &[], &stripe.to_bytes())
}

pub(crate) fn abandon_stripes(applier: &mut Applier, stripes: Vec<StripeId>) -> Result<()> {
    for stripe in stripes {
        if applier.get_reader().get_stripe_state(stripe)? == StripeState::Committed {
            applier.store.put(build_abandonment_key(stripe), encode(&true));
        }
    }
    Ok(())
}

/// Stores the new reference counts, and adds the stripes without references to `queue`.
pub(crate) fn apply_references(
    applier: &mut Applier,
    references: ReferenceChanges,
    queue: GarbageQueue,
) -> Result<()> {
    update_counts(applier, references, queue, u64::MAX)
}

/// Only backups that began before `backup_end_index` retain a stripe.
pub(crate) fn update_counts(
    applier: &mut Applier,
    references: ReferenceChanges,
    queue: GarbageQueue,
    backup_end_index: u64,
) -> Result<()> {
    for ReferenceChange { stripe, is_new, byte_count } in references.0.into_values() {
        // The attachment of the extent's inode keeps the stripes of other shards.
        if stripe.id.shard != applier.state.id {
            continue;
        }
        let (previous, previous_marker) = if is_new {
            (StoredCount::Absent, None)
        } else {
            applier.get_reader().read_count(stripe.id)?
        };
        let count = match previous {
            StoredCount::Absent if is_new => u64::try_from(byte_count).ok(),
            StoredCount::Bytes(UNKNOWN_COUNT) => continue,
            StoredCount::Bytes(count @ 1..) => count.checked_add_signed(byte_count),
            // An extent refers to the stripe, so a count of 0 is as wrong as an absent one.
            _ => None,
        };
        let count = count
            .filter(|count| *count < UNKNOWN_COUNT)
            .unwrap_or_else(|| report_wrong_count(applier, stripe.id, previous, byte_count));
        let is_retained =
            count == 0 && !is_new && backups::retain_for_backup(applier, stripe, backup_end_index);
        let count = count + u64::from(is_retained);
        if let StoredCount::Bytes(previous_count) = previous {
            retention::observe_reference_count(applier, stripe, previous_count, count)?;
        }
        let is_sparse = |count| count <= u64::from(stripe.length) / 2;
        let was_sparse = matches!(previous, StoredCount::Bytes(count) if is_sparse(count));
        let key = build_stripe_key(stripe.id);
        let is_increase = !is_new && byte_count > 0;
        let marker =
            if is_increase { Some(applier.index) } else { previous_marker.filter(|_| count > 0) };
        replace_marker(applier, stripe.id, previous_marker, marker);
        let mut value = encode_count(&key, count);
        value.extend(marker.iter().flat_map(encode));
        if is_new {
            applier.state.header.stripe_count += 1;
            let id = (stripe.id.get_writer(), stripe.id.sequence);
            applier.state.stripe_sequences.record_commit(applier.store, id);
            applier.store.put_new(key, value);
        } else {
            applier.store.put(key, value);
        }
        if count == 0 {
            garbage_queues::enqueue_stripe(applier, queue, stripe);
        } else if stripe.id.is_pack() && is_sparse(count) && !was_sparse && !is_retained {
            garbage_queues::enqueue_stripe(applier, GarbageQueue::SparsePacks, stripe);
        }
    }
    Ok(())
}

fn replace_marker(
    applier: &mut Applier,
    stripe: StripeId,
    previous: Option<u64>,
    next: Option<u64>,
) {
    if previous == next {
        return;
    }
    if let Some(index) = previous {
        applier.store.delete(build_marker_key(stripe, index));
    }
    if let Some(index) = next {
        applier.store.put_new(build_marker_key(stripe, index), encode(&()));
    }
}

/// Returns the count to store.
fn report_wrong_count(
    applier: &mut Applier,
    stripe: StripeId,
    count: StoredCount,
    change: i64,
) -> u64 {
    tracing::error!(%stripe, ?count, change, "keeping a stripe whose reference count is wrong");
    let total = applier.get_reader().count_miscounted_stripes() + 1;
    applier.state.stripes.miscounted_count.insert(applier.store, (), total);
    UNKNOWN_COUNT
}

/// For a stripe that has left its queue. `is_deleted` means that no holder has its fragments.
pub(crate) fn finish_stripe_deletion(
    applier: &mut Applier,
    stripe: Stripe,
    is_deleted: bool,
) -> Result<()> {
    if is_deleted {
        applier.state.header.stripe_count = applier.state.header.stripe_count.saturating_sub(1);
        applier.store.delete(build_stripe_key(stripe.id));
        if applier.get_reader().read_abandonment(stripe.id)?.is_some() {
            applier.store.delete(build_abandonment_key(stripe.id));
        }
        if stripe.id.is_pack() {
            applier.store.delete(build_members_key(stripe.id));
        }
        move_records::release_record(applier, stripe.id)?;
    } else if applier.get_reader().get_stripe_state(stripe.id)?.is_garbage() {
        garbage_queues::enqueue_stripe(applier, GarbageQueue::RetainedStripes, stripe);
    }
    Ok(())
}
