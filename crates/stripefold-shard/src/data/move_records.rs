//! Move records, by which a shard that was rolled back finds the bytes that it had moved since. See
//! docs/design/repacking.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::CompactionRecords;
use stripefold_protocol::{
    Error, Extent, ExtentData, InodeId, MAX_FRAGMENT_LENGTH, Result, Stripe, StripeId, encode,
};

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

/// A record is one stripe at any k, even if zstd cannot compress it.
const MAX_FILES_LENGTH: usize = MAX_FRAGMENT_LENGTH as usize - (16 << 10);
/// A client merges at most one page of extents, which is far fewer.
const MAX_COMPACTED_EXTENT_COUNT: usize = 8192;

/// What `stripe` contains. It is stored in a stripe of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveRecord {
    pub stripe: Stripe,
    /// A file has a further entry for each earlier move of its bytes.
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

impl MovedRange {
    fn get_end(&self) -> u64 {
        self.file_offset + u64::from(self.length)
    }

    /// The part whose bytes `next` has moved on, at their new offset. The source of `next` is in
    /// the stripe of this range.
    fn follow_move(&self, next: &Self) -> Option<Self> {
        let (start, end) =
            (self.file_offset.max(next.file_offset), self.get_end().min(next.get_end()));
        let length = end.checked_sub(start).filter(|length| *length > 0)? as u32;
        let [distance, next_distance] = [self, next].map(|row| (start - row.file_offset) as u32);
        (self.stripe_offset + distance == next.source.1 + next_distance).then_some(Self {
            file_offset: start,
            stripe_offset: next.stripe_offset + next_distance,
            length,
            source: (self.source.0, self.source.1 + distance),
        })
    }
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

    pub fn list_source_stripes(&self) -> BTreeSet<StripeId> {
        self.files.iter().flat_map(|file| &file.ranges).map(|range| range.source.0).collect()
    }

    /// Returns what `previous`, the record of a source, says about the bytes of this stripe.
    pub fn trace_earlier_moves(&self, previous: &Self) -> Self {
        let mut next_ranges = BTreeMap::new();
        for file in &self.files {
            let ranges = file.ranges.iter().filter(|range| range.source.0 == previous.stripe.id);
            next_ranges.extend(ranges.map(|range| ((file.inode, range.get_end()), range)));
        }
        let trace_file = |&MovedFile { inode, data_version, ref ranges }| {
            let ranges = Vec::from_iter(ranges.iter().flat_map(|range| {
                let candidates =
                    next_ranges.range((inode, range.file_offset + 1)..=(inode, u64::MAX));
                candidates
                    .take_while(|(_, next)| next.file_offset < range.get_end())
                    .filter_map(|(_, next)| range.follow_move(next))
            }));
            (!ranges.is_empty()).then_some(MovedFile { inode, data_version, ranges })
        };
        Self { stripe: self.stripe, files: previous.files.iter().filter_map(trace_file).collect() }
    }

    /// Adds the results of [`Self::trace_earlier_moves`]. Omits the oldest moves if they do not fit.
    pub fn add_earlier_moves(&mut self, traces: Vec<Self>) {
        let mut files = Vec::from_iter(traces.into_iter().flat_map(|trace| trace.files));
        files.sort_by_key(|file| Reverse(file.data_version));
        let mut length = encode(&self.files).len();
        self.files.extend(files.into_iter().take_while(|file| {
            length += encode(file).len();
            length <= MAX_FILES_LENGTH
        }));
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
    /// The stripe of the record that describes `stripe`.
    pub fn find_move_record(&self, stripe: StripeId) -> Result<Option<Stripe>> {
        self.store.get_record(&build_record_key(stripe))
    }

    /// Returns the extents that have the same bytes as `copies`, which a client has read at their
    /// data version. Fails with `Conflict` if they are too many.
    pub fn list_compacted_extents(&self, copies: &FileRanges) -> Result<FileRanges> {
        let record = self.get_inode(copies.inode)?;
        let (mut extents, mut row_count) = (Vec::new(), 0);
        for copy in &copies.extents {
            self.scan_extents(&record, copy.offset, copy.get_end(), |row| {
                if row.version <= copies.data_version && row.extent.find_stripe().is_some() {
                    extents.push(row.extent);
                }
                row_count += 1;
                row_count <= MAX_COMPACTED_EXTENT_COUNT
            })?;
        }
        match row_count <= MAX_COMPACTED_EXTENT_COUNT {
            true => Ok(FileRanges { extents, ..*copies }),
            false => Err(Error::Conflict),
        }
    }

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

/// Commits `records` if `compact`, which commits their stripes, succeeds.
pub(crate) fn compact_with_records(
    applier: &mut Applier,
    records: CompactionRecords,
    compact: impl FnOnce(&mut Applier) -> Result<()>,
) -> Result<()> {
    if records.has_failed {
        return Err(Error::Conflict);
    }
    let mut references = ReferenceChanges::default();
    for (_, record) in &records.stripes {
        packs::declare_packer_stripe(applier, *record, &mut references).or(Err(Error::Conflict))?;
    }
    compact(applier)?;
    for (stripe, record) in records.stripes {
        store_record(applier, stripe, record, &mut references);
    }
    stripes::apply_references(applier, references, GarbageQueue::RetainedStripes)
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
    let Some(record) = applier.get_reader().find_move_record(stripe)? else { return Ok(()) };
    applier.store.delete(build_record_key(stripe));
    let mut references = ReferenceChanges::default();
    references.add_bytes(record, -i64::from(record.length));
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
        // A file can have several entries.
        members.sort_by_key(|(inode, range)| (*inode, range.start));
        packs::store_members(applier, stripe.id, &members);
    }
    references.declare_stripe(record);
    store_record(applier, stripe.id, record, &mut references);
    stripes::apply_references(applier, references, GarbageQueue::RetainedStripes)
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", move_record: MoveRecord);

#[cfg(test)]
mod tests {
    use stripefold_protocol::{Codec, PlacementGroupId, SessionId, ShardId};

    use super::*;

    fn create_id(sequence: u64) -> StripeId {
        StripeId { shard: ShardId(0), session: SessionId(1), sequence }
    }

    /// Moves from stripe `number - 1` to stripe `number`. Each range is its offset in the file, its
    /// length, and its offsets in those stripes.
    fn create_record(number: u64, ranges: &[(u64, u32, u32, u32)]) -> MoveRecord {
        let stripe = Stripe {
            id: create_id(number),
            group: PlacementGroupId(0),
            codec: Codec::CauchyReedSolomon,
            data_count: 1,
            parity_count: 2,
            slot_mask: 7,
            rotation: 0,
            length: MAX_FRAGMENT_LENGTH,
        };
        let mut record = MoveRecord { stripe, files: Vec::new() };
        for &(file_offset, length, source_offset, stripe_offset) in ranges {
            let source = (create_id(number - 1), source_offset);
            let range = MovedRange { file_offset, stripe_offset, length, source };
            record.add_range(InodeId::ROOT, number, range);
        }
        record
    }

    #[test]
    fn earlier_moves_keep_only_the_bytes_that_have_moved_on() {
        let previous = create_record(1, &[(0, 100, 1000, 50), (100, 100, 2000, 150)]);
        // The second range is a copy of other bytes of the same stripe.
        let next = create_record(2, &[(10, 20, 60, 0), (30, 10, 50, 20), (90, 30, 140, 30)]);
        let expected =
            create_record(1, &[(10, 20, 1010, 0), (90, 10, 1090, 30), (100, 20, 2000, 40)]);
        assert_eq!(encode(&next.trace_earlier_moves(&previous).files), encode(&expected.files));
    }

    #[test]
    fn record_omits_the_oldest_moves_that_exceed_a_fragment() {
        let ranges = Vec::from_iter((0..4096).map(|index| (index.into(), 1, index, index)));
        let mut previous = create_record(1, &ranges);
        for number in 2..=40 {
            let mut next = create_record(number, &ranges);
            next.add_earlier_moves(vec![next.trace_earlier_moves(&previous)]);
            previous = next;
        }
        let versions = Vec::from_iter(previous.files.iter().map(|file| file.data_version));
        assert!((10..40).contains(&versions.len()), "{versions:?}");
        assert_eq!(versions, Vec::from_iter((1..=40).rev().take(versions.len())));
        assert!(encode(&previous).len() <= MAX_FRAGMENT_LENGTH as usize);
    }
}
