//! Move records, by which a shard that was rolled back finds the bytes that it had moved since. See
//! docs/design/repacking.md.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stripefold_protocol::{Extent, ExtentData, InodeId, Result, Stripe, StripeId, encode};

use crate::applier::Applier;
use crate::data::extents::VersionedExtent;
use crate::data::packs::{FileRanges, Members};
use crate::data::stripes::ReferenceChanges;
use crate::data::{extent_moves, packs, stripes};
use crate::namespace::inodes::InodeRecord;
use crate::records::garbage_queues::GarbageQueue;
use crate::records::keys::{Prefix, build_key};
use crate::records::reader::Reader;
use crate::records::store::collect_reads;

/// What `stripe` contains. It is stored in a stripe of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveRecord {
    pub stripe: Stripe,
    files: Vec<MovedFile>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct MovedFile {
    inode: InodeId,
    /// A file has the same bytes in each state that has this version.
    data_version: u64,
    /// The offset in the file, the offset in the stripe, and the length.
    ranges: Vec<(u64, u32, u32)>,
}

/// The stripes that a move has written, each with the stripe of its record.
pub type RecordStripes = Vec<(StripeId, Stripe)>;

/// Points the extents in `replaced_stripes` to the copies that `content` lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveAdoption {
    pub record: Stripe,
    pub content: MoveRecord,
    pub replaced_stripes: BTreeSet<StripeId>,
}

impl MoveRecord {
    /// Returns one for each stripe that the extents of `files` refer to.
    pub fn describe_stripes(files: &[FileRanges]) -> Vec<Self> {
        let mut records = BTreeMap::new();
        for &FileRanges { inode, data_version, ref extents, .. } in files {
            for extent in extents {
                let ExtentData::Stripe { stripe, offset, length } = extent.data else { continue };
                let Self { files, .. } =
                    records.entry(stripe.id).or_insert(Self { stripe, files: Vec::new() });
                let range = (extent.offset, offset, length);
                match files.last_mut() {
                    Some(file) if (file.inode, file.data_version) == (inode, data_version) => {
                        file.ranges.push(range)
                    }
                    _ => files.push(MovedFile { inode, data_version, ranges: vec![range] }),
                }
            }
        }
        records.into_values().collect()
    }
}

fn build_record_key(stripe: StripeId) -> Vec<u8> {
    build_key(Prefix::MoveRecords, &[], &stripe.to_bytes())
}

/// Each row refers to the copy, and follows the stripe that has its bytes now.
type AdoptableRows = Vec<(Stripe, VersionedExtent)>;

impl Reader<'_> {
    /// The stripes whose bytes `content` can replace.
    pub fn list_move_sources(&self, content: &MoveRecord) -> Result<Vec<Stripe>> {
        if self.has_stripe(content.stripe.id)? {
            return Ok(Vec::new());
        }
        let reads = content.files.iter().map(|file| self.find_adoptable_rows(content.stripe, file));
        let rows = collect_reads(reads)?.into_iter().flatten().flat_map(|(_, rows)| rows);
        Ok(BTreeMap::from_iter(rows.map(|(source, _)| (source.id, source))).into_values().collect())
    }

    fn find_adoptable_rows(
        &self,
        stripe: Stripe,
        file: &MovedFile,
    ) -> Result<Option<(InodeRecord, AdoptableRows)>> {
        let record = self.find_inode(file.inode)?;
        let Some(record) = record.filter(|record| record.inode.data_version == file.data_version)
        else {
            return Ok(None);
        };
        let mut rows = Vec::new();
        for &(start, offset, length) in &file.ranges {
            let copy =
                Extent { offset: start, data: ExtentData::Stripe { stripe, offset, length } };
            self.scan_extents(&record, start, copy.get_end(), |row| {
                let part = copy.intersect(row.extent.offset, row.extent.get_end());
                let part = part.map(|extent| VersionedExtent { extent, version: row.version });
                rows.extend(row.extent.find_stripe().zip(part));
                true
            })?;
        }
        Ok(Some((record, rows)))
    }
}

/// Commits the records of a packer's stripes.
pub(crate) fn commit_records(
    applier: &mut Applier,
    records: RecordStripes,
    references: &mut ReferenceChanges,
) -> Result<()> {
    for (stripe, record) in records {
        packs::declare_packer_stripe(applier, record, references)?;
        store_record(applier, stripe, record, references);
    }
    Ok(())
}

fn store_record(
    applier: &mut Applier,
    stripe: StripeId,
    record: Stripe,
    references: &mut ReferenceChanges,
) {
    references.add_bytes(record, record.length.into());
    applier.store.put_new(build_record_key(stripe), encode(&record));
}

/// Call it once the fragments of `stripe` are deleted.
pub(crate) fn release_record(applier: &mut Applier, stripe: StripeId) -> Result<()> {
    if !stripe.is_pack() && !stripe.is_repacked() {
        return Ok(());
    }
    let (key, mut references) = (build_record_key(stripe), ReferenceChanges::default());
    if let Some(record) = applier.get_reader().store.get_record::<Stripe>(&key)? {
        applier.store.delete(key);
        references.add_bytes(record, -i64::from(record.length));
    }
    stripes::apply_references(applier, references, GarbageQueue::DeletableStripes)
}

pub(crate) fn adopt_move(applier: &mut Applier, adoption: MoveAdoption) -> Result<()> {
    let MoveAdoption { record, content: MoveRecord { stripe, files }, replaced_stripes } = adoption;
    let reader = applier.get_reader();
    // Otherwise the storage nodes can have swept these stripes (I5).
    if !applier.state.needs_repair()
        || reader.has_stripe(stripe.id)?
        || reader.has_stripe(record.id)?
    {
        return Ok(());
    }
    let (mut references, mut members) = (ReferenceChanges::default(), Members::new());
    references.declare_stripe(stripe);
    for file in files {
        let Some((inode, mut rows)) = applier.get_reader().find_adoptable_rows(stripe, &file)?
        else {
            continue;
        };
        rows.retain(|(source, _)| replaced_stripes.contains(&source.id));
        let rows = Vec::from_iter(rows.into_iter().map(|(_, row)| row));
        members
            .extend(rows.iter().map(|row| (file.inode, row.extent.offset..row.extent.get_end())));
        if !rows.is_empty() {
            extent_moves::replace_rows(applier, inode, rows, &mut references)?;
        }
    }
    if members.is_empty() {
        return Ok(());
    }
    if stripe.id.is_pack() {
        packs::store_members(applier, stripe.id, &members);
    }
    references.declare_stripe(record);
    store_record(applier, stripe.id, record, &mut references);
    stripes::apply_references(applier, references, GarbageQueue::RetainedStripes)
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", move_record: MoveRecord);
