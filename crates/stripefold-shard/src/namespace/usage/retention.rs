//! Counts this shard's stripes that snapshots hold, for the directories of the snapshots' sources.
//!
//! A hold counts as a reference to every byte, so a stripe is *retained* by snapshots alone if its
//! reference count, without their own files, is its length times the number of their holds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::ImageId;
use stripefold_protocol::usage::TreeUsage;
use stripefold_protocol::{InodeId, Result, Stripe, encode};

use crate::applier::Applier;
use crate::namespace::usage;
use crate::namespace::usage::ChangeKind;
use crate::records::keys::{Prefix, build_encoded_end, build_encoded_key};
use crate::records::reader::Reader;

/// Limits the time for which one entry occupies the state machine.
const MAX_CHARGED_HOLD_COUNT: usize = 256;

/// How each hold of a snapshot's image counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldCharge {
    /// Empty once the snapshot is deleted.
    pub directories: Vec<InodeId>,
    /// False while a clone uses the image, and with it all its stripes.
    pub is_snapshot_only: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImageCharge {
    pub(super) image: ImageId,
    /// In the log of the root directory's shard. The larger index is the newer charge.
    pub index: u64,
    pub(super) hold_charge: HoldCharge,
}

/// Exists as long as the holds of its image in this shard.
#[derive(Default, Serialize, Deserialize)]
pub struct ChargedImage {
    index: u64,
    hold_charge: HoldCharge,
    /// The key of the first hold that still has the previous charge, and that charge.
    remainder: Option<(Vec<u8>, HoldCharge)>,
}

/// The sum over the charges of a stripe's holds.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChargedStripe {
    directory_hold_counts: BTreeMap<InodeId, i64>,
    snapshot_only_hold_count: i64,
    is_retained: bool,
}

impl ChargedStripe {
    fn add_charge(&mut self, charge: &HoldCharge, sign: i64) {
        for directory in &charge.directories {
            *self.directory_hold_counts.entry(*directory).or_default() += sign;
        }
        self.directory_hold_counts.retain(|_, count| *count != 0);
        self.snapshot_only_hold_count += sign * i64::from(charge.is_snapshot_only);
    }
}

impl Reader<'_> {
    pub(super) fn read_snapshot_total(&self, key: (InodeId, ChangeKind)) -> Result<TreeUsage> {
        Ok(self
            .store
            .get_record(&build_encoded_key(Prefix::SnapshotTotals, key))?
            .unwrap_or_default())
    }

    fn read_charged_image(&self, image: ImageId) -> Result<ChargedImage> {
        Ok(self
            .store
            .get_record(&build_encoded_key(Prefix::ChargedImages, image))?
            .unwrap_or_default())
    }

    /// See [`stripefold_protocol::usage::GetRetainedBytes`].
    pub fn sum_retained_bytes(&self, image: ImageId, directory: InodeId) -> Result<u64> {
        let (start, mut byte_count) = (build_encoded_key(Prefix::StripeHolds, image), 0);
        self.store.scan_records(&start, &build_encoded_end(&start), |_, stripe: Stripe| {
            let key = build_encoded_key(Prefix::ChargedStripes, stripe.id);
            let record: ChargedStripe = self.store.get_record(&key)?.unwrap_or_default();
            if record.is_retained && record.directory_hold_counts.contains_key(&directory) {
                byte_count += u64::from(stripe.length);
            }
            Ok(true)
        })?;
        Ok(byte_count)
    }

    /// True if each hold of the image in this shard has `charge` or a newer one.
    pub fn is_charge_applied(&self, charge: &ImageCharge) -> Result<bool> {
        let ChargedImage { index, remainder, .. } = self.read_charged_image(charge.image)?;
        let start = build_encoded_key(Prefix::StripeHolds, charge.image);
        Ok(index >= charge.index && remainder.is_none()
            || !self.store.has_keys(&start, &build_encoded_end(&start))?)
    }
}

/// A total does not depend on its directory's inode, which a snapshot can outlive.
pub(crate) fn add_snapshot_total(
    applier: &mut Applier,
    key: (InodeId, ChangeKind),
    change: TreeUsage,
) -> Result<()> {
    let stored_key = build_encoded_key(Prefix::SnapshotTotals, key);
    match applier.get_reader().read_snapshot_total(key)? + change {
        TreeUsage::ZERO => applier.store.delete(stored_key),
        total => applier.store.put(stored_key, encode(&total)),
    }
    Ok(())
}

/// Continues an unfinished charge of the image, or else starts `charge`.
pub(crate) fn charge_holds(applier: &mut Applier, charge: ImageCharge) -> Result<()> {
    if applier.get_reader().is_charge_applied(&charge)? {
        return Ok(());
    }
    let mut row = applier.get_reader().read_charged_image(charge.image)?;
    let first_key = build_encoded_key(Prefix::StripeHolds, charge.image);
    let (end, mut stripes) = (build_encoded_end(&first_key), Vec::new());
    let (start, previous_charge) = row.remainder.take().unwrap_or_else(|| {
        row.index = charge.index;
        (first_key, std::mem::replace(&mut row.hold_charge, charge.hold_charge))
    });
    applier.get_reader().store.scan_records(&start, &end, |key, stripe: Stripe| {
        match stripes.len() {
            MAX_CHARGED_HOLD_COUNT => row.remainder = Some((key.to_vec(), previous_charge.clone())),
            _ => stripes.push(stripe),
        }
        Ok(row.remainder.is_none())
    })?;
    for stripe in stripes {
        let reference_count = applier.get_reader().read_reference_count(stripe.id)?;
        change_charged_stripe(applier, stripe, Some(reference_count), |record| {
            record.add_charge(&previous_charge, -1);
            record.add_charge(&row.hold_charge, 1);
        })?;
    }
    applier.store.put(build_encoded_key(Prefix::ChargedImages, charge.image), encode(&row));
    Ok(())
}

/// Call it with the keys and stripes of `holds` that are being purged, before their references fall.
pub(crate) fn remove_hold_charges(
    applier: &mut Applier,
    image: ImageId,
    holds: &[(Vec<u8>, Stripe)],
    is_last_batch: bool,
) -> Result<()> {
    let row @ ChargedImage { index: 1.., .. } = applier.get_reader().read_charged_image(image)?
    else {
        return Ok(());
    };
    for (key, stripe) in holds {
        let remainder = row.remainder.as_ref().filter(|(start, _)| key >= start);
        let charge = remainder.map_or(&row.hold_charge, |(_, previous_charge)| previous_charge);
        change_charged_stripe(applier, *stripe, None, |record| record.add_charge(charge, -1))?;
    }
    if is_last_batch {
        applier.store.delete(build_encoded_key(Prefix::ChargedImages, image));
    }
    Ok(())
}

/// Call it when the reference count of `stripe` changes.
pub(crate) fn observe_reference_count(
    applier: &mut Applier,
    stripe: Stripe,
    previous_count: u64,
    count: u64,
) -> Result<()> {
    // This saves the read for a stripe without a hold.
    if previous_count.min(count) < stripe.length.into() {
        return Ok(());
    }
    change_charged_stripe(applier, stripe, Some(count), |_| {})
}

fn change_charged_stripe(
    applier: &mut Applier,
    stripe: Stripe,
    reference_count: Option<u64>,
    change: impl FnOnce(&mut ChargedStripe),
) -> Result<()> {
    let key = build_encoded_key(Prefix::ChargedStripes, stripe.id);
    let previous: ChargedStripe = applier.get_reader().store.get_record(&key)?.unwrap_or_default();
    let mut record = previous.clone();
    change(&mut record);
    if let Some(count) = reference_count.filter(|_| record != ChargedStripe::default()) {
        let extent_bytes = applier.get_reader().read_snapshot_extent_bytes(stripe.id)?;
        record.is_retained = count as i64
            == extent_bytes + record.snapshot_only_hold_count * i64::from(stripe.length);
    }
    if record == previous {
        return Ok(());
    }
    let usage = TreeUsage::from_bytes(stripe.length.into());
    for (sum, sign) in [(&record, 1), (&previous, -1)] {
        for &directory in sum.directory_hold_counts.keys() {
            for (kind, is_counted) in [
                (ChangeKind::RetainedBytes, sum.is_retained),
                (ChangeKind::HeldBytes, !stripe.id.is_pack()),
            ] {
                usage::queue_change(
                    applier,
                    (directory, kind),
                    usage * (sign * i64::from(is_counted)),
                );
            }
        }
    }
    match record.directory_hold_counts.is_empty() && record.snapshot_only_hold_count == 0 {
        true => applier.store.delete(key),
        false => applier.store.put(key, encode(&record)),
    }
    Ok(())
}
