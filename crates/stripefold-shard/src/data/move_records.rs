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
    ranges: Vec<MovedRange>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct MovedRange {
    file_offset: u64,
    stripe_offset: u32,
    length: u32,
    /// The stripe and the offset that had these bytes. They identify them after a change of the file.
    source: (StripeId, u32),
}

fn find_location(extent: &Extent) -> Option<(StripeId, u32)> {
    let ExtentData::Stripe { stripe, offset, .. } = extent.data else { return None };
    Some((stripe.id, offset))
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
    /// Returns one for each stripe of `copies`. `sources` has their previous extents, from the same reads.
    pub fn describe_stripes(copies: &[FileRanges], sources: &[FileRanges]) -> Vec<Self> {
        let sources = BTreeMap::from_iter(sources.iter().flat_map(|file| {
            file.extents.iter().map(|source| ((file.inode, file.index, source.get_end()), source))
        }));
        let mut records = BTreeMap::new();
        for &FileRanges { inode, index, data_version, ref extents, .. } in copies {
            for copy in extents {
                let keys = (inode, index, copy.offset + 1)..=(inode, index, u64::MAX);
                let parts = sources.range(keys).map_while(|(_, source)| {
                    let part = copy.intersect(source.offset, source.get_end())?;
                    Some((part, find_location(&source.intersect(copy.offset, copy.get_end())?)?))
                });
                for (Extent { offset: file_offset, data }, source) in parts {
                    let ExtentData::Stripe { stripe, offset, length } = data else { continue };
                    let range = MovedRange { file_offset, stripe_offset: offset, length, source };
                    let record = records.entry(stripe.id).or_insert(Self { stripe, files: vec![] });
                    record.add_range(inode, data_version, range);
                }
            }
        }
        records.into_values().collect()
    }

    fn add_range(&mut self, inode: InodeId, data_version: u64, range: MovedRange) {
        match self.files.last_mut() {
            Some(file) if (file.inode, file.data_version) == (inode, data_version) => {
                file.ranges.push(range)
            }
            _ => self.files.push(MovedFile { inode, data_version, ranges: vec![range] }),
        }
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
        let Some(record) = self.find_inode(file.inode)? else { return Ok(None) };
        let (mut rows, is_unchanged) = (Vec::new(), record.inode.data_version == file.data_version);
        for &MovedRange { file_offset, stripe_offset, length, source } in &file.ranges {
            let data = ExtentData::Stripe { stripe, offset: stripe_offset, length };
            let copy = Extent { offset: file_offset, data };
            self.scan_extents(&record, copy.offset, copy.get_end(), |row| {
                let part = row.extent.intersect(copy.offset, copy.get_end()).filter(|part| {
                    let source_offset = source.1 + (part.offset - file_offset) as u32;
                    is_unchanged || find_location(part) == Some((source.0, source_offset))
                });
                let extent = part.and_then(|part| copy.intersect(part.offset, part.get_end()));
                let new_row = extent.map(|extent| VersionedExtent { extent, version: row.version });
                rows.extend(row.extent.find_stripe().zip(new_row));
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
