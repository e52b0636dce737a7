//! The charge that the holds of each snapshot should have. The root directory's leader sends it to
//! all shards.

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageId, PinId};
use stripefold_protocol::{InodeId, Result, decode};

use super::UsageTables;
use super::retention::{HoldCharge, ImageCharge};
use crate::images::{build_encoded_end, build_encoded_key};
use crate::keys::Prefix;
use crate::{Applier, ShardState};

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

impl Applier<'_> {
    pub(crate) fn begin_snapshot_charge(
        &mut self,
        number: u64,
        image: ImageId,
        directories: Vec<InodeId>,
    ) -> Result<()> {
        if self.state.usage.snapshot_charges.contains_key(&number) {
            return Ok(());
        }
        self.store_snapshot_charge(number, image, directories)
    }

    /// Call it after the deletion of a snapshot, or a change of its image's pins.
    pub(crate) fn update_snapshot_charge(
        &mut self,
        is_affected: impl Fn(u64, ImageId) -> bool,
    ) -> Result<()> {
        let mut rows = self.state.usage.snapshot_charges.iter();
        let Some((&number, row)) =
            rows.find(|(number, row)| is_affected(**number, row.charge.image))
        else {
            return Ok(());
        };
        self.store_snapshot_charge(
            number,
            row.charge.image,
            row.charge.hold_charge.directories.clone(),
        )
    }

    fn store_snapshot_charge(
        &mut self,
        number: u64,
        image: ImageId,
        mut directories: Vec<InodeId>,
    ) -> Result<()> {
        if !self.state.snapshots.get_records().contains_key(&number) {
            directories.clear();
        }
        let mut hold_charge = HoldCharge { directories, is_snapshot_only: true };
        let snapshot_pin = PinId { shard: self.state.id, index: number };
        let start = build_encoded_key(Prefix::ImagePins, image);
        self.get_reader().store.scan_values(&start, &build_encoded_end(&start), |key, _| {
            hold_charge.is_snapshot_only = decode::<(ImageId, PinId)>(&key[1..])?.1 == snapshot_pin;
            Ok(hold_charge.is_snapshot_only)
        })?;
        let charges = &mut self.state.usage.snapshot_charges;
        if charges.get(&number).is_none_or(|row| row.charge.hold_charge != hold_charge) {
            let charge = ImageCharge { image, index: self.index, hold_charge };
            charges.insert(self.store, number, SnapshotCharge { charge, is_confirmed: false });
        }
        self.remove_finished_charge(number)
    }

    pub(crate) fn confirm_snapshot_charge(&mut self, number: u64, index: u64) -> Result<()> {
        let charges = &mut self.state.usage.snapshot_charges;
        if let Some(row) = charges.get(&number).filter(|row| row.charge.index == index).cloned() {
            charges.insert(self.store, number, SnapshotCharge { is_confirmed: true, ..row });
        }
        self.remove_finished_charge(number)
    }

    /// A deleted snapshot's row stays while a late clone can still end its `is_snapshot_only`.
    fn remove_finished_charge(&mut self, number: u64) -> Result<()> {
        let row = self.state.usage.snapshot_charges.get(&number);
        let is_deleted = !self.state.snapshots.get_records().contains_key(&number);
        let Some(SnapshotCharge { charge, .. }) = row.filter(|row| row.is_confirmed && is_deleted)
        else {
            return Ok(());
        };
        let start = build_encoded_key(Prefix::ImagePins, charge.image);
        let has_pins = self.get_reader().store.has_keys(&start, &build_encoded_end(&start))?;
        if !(has_pins && charge.hold_charge.is_snapshot_only) {
            self.state.usage.snapshot_charges.remove(self.store, number);
        }
        Ok(())
    }
}
