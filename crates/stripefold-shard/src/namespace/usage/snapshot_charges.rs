//! The charge that the holds of each snapshot should have. The root directory's leader sends it to
//! all shards.

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageId, PinId};
use stripefold_protocol::{InodeId, Result, decode};

use crate::ShardState;
use crate::applier::Applier;
use crate::namespace::usage::UsageTables;
use crate::namespace::usage::retention::{HoldCharge, ImageCharge};
use crate::records::keys::{Prefix, build_encoded_end, build_encoded_key};

#[derive(Clone, Serialize, Deserialize)]
pub struct SnapshotCharge {
    charge: ImageCharge,
    is_confirmed: bool,
}

impl ShardState {
    pub fn list_uncharged_snapshots(&self) -> Vec<u64> {
        let numbers = self.snapshots.get_records().keys().copied();
        numbers.filter(|number| !self.usage.snapshot_charges.contains_key(number)).collect()
    }
}

impl UsageTables {
    pub fn list_unconfirmed_charges(&self) -> impl Iterator<Item = (u64, ImageCharge)> {
        let rows = self.snapshot_charges.iter().filter(|(_, row)| !row.is_confirmed);
        rows.map(|(number, row)| (*number, row.charge.clone()))
    }
}

pub(crate) fn begin_snapshot_charge(
    applier: &mut Applier,
    number: u64,
    image: ImageId,
    directories: Vec<InodeId>,
) -> Result<()> {
    if applier.state.usage.snapshot_charges.contains_key(&number) {
        return Ok(());
    }
    store_snapshot_charge(applier, number, image, directories)
}

/// Call it after the deletion of a snapshot, or a change of its image's pins.
pub(crate) fn update_snapshot_charge(
    applier: &mut Applier,
    is_affected: impl Fn(u64, ImageId) -> bool,
) -> Result<()> {
    let mut rows = applier.state.usage.snapshot_charges.iter();
    let Some((&number, row)) = rows.find(|(number, row)| is_affected(**number, row.charge.image))
    else {
        return Ok(());
    };
    store_snapshot_charge(
        applier,
        number,
        row.charge.image,
        row.charge.hold_charge.directories.clone(),
    )
}

fn store_snapshot_charge(
    applier: &mut Applier,
    number: u64,
    image: ImageId,
    mut directories: Vec<InodeId>,
) -> Result<()> {
    if !applier.state.snapshots.get_records().contains_key(&number) {
        directories.clear();
    }
    let mut hold_charge = HoldCharge { directories, is_snapshot_only: true };
    let snapshot_pin = PinId { shard: applier.state.id, index: number };
    let start = build_encoded_key(Prefix::ImagePins, image);
    applier.get_reader().store.scan_values(&start, &build_encoded_end(&start), |key, _| {
        hold_charge.is_snapshot_only = decode::<(ImageId, PinId)>(&key[1..])?.1 == snapshot_pin;
        Ok(hold_charge.is_snapshot_only)
    })?;
    let charges = &mut applier.state.usage.snapshot_charges;
    if charges.get(&number).is_none_or(|row| row.charge.hold_charge != hold_charge) {
        let charge = ImageCharge { image, index: applier.index, hold_charge };
        charges.insert(applier.store, number, SnapshotCharge { charge, is_confirmed: false });
    }
    remove_finished_charge(applier, number)
}

pub(crate) fn confirm_snapshot_charge(
    applier: &mut Applier,
    number: u64,
    index: u64,
) -> Result<()> {
    let charges = &mut applier.state.usage.snapshot_charges;
    if let Some(row) = charges.get(&number).filter(|row| row.charge.index == index).cloned() {
        charges.insert(applier.store, number, SnapshotCharge { is_confirmed: true, ..row });
    }
    remove_finished_charge(applier, number)
}

/// A deleted snapshot's row stays while a late clone can still end its `is_snapshot_only`.
fn remove_finished_charge(applier: &mut Applier, number: u64) -> Result<()> {
    let row = applier.state.usage.snapshot_charges.get(&number);
    let is_deleted = !applier.state.snapshots.get_records().contains_key(&number);
    let Some(SnapshotCharge { charge, .. }) = row.filter(|row| row.is_confirmed && is_deleted)
    else {
        return Ok(());
    };
    let start = build_encoded_key(Prefix::ImagePins, charge.image);
    let has_pins = applier.get_reader().store.has_keys(&start, &build_encoded_end(&start))?;
    if !(has_pins && charge.hold_charge.is_snapshot_only) {
        applier.state.usage.snapshot_charges.remove(applier.store, number);
    }
    Ok(())
}
