//! Points extents to a copy of their bytes, by compare-and-swap. See docs/design/repacking.md.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{Extent, ExtentData, Inode, InodeId, Result, Stripe, encode};
use xxhash_rust::xxh3::xxh3_64;

use crate::applier::Applier;
use crate::data::extents::{MAX_EMBEDDED_EXTENT_COUNT, VersionedExtent};
use crate::data::move_records::{self, RecordStripes};
use crate::data::packs::{FileRanges, Members};
use crate::data::stripes::ReferenceChanges;
use crate::data::{extents, packs, stripes};
use crate::namespace::inodes;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::read_leases;
use crate::records::garbage_queues::GarbageQueue;
use crate::records::reader::Reader;
use crate::sessions::replay_baselines;

/// `stripe` has the bytes of the extents of `files`, in their order and without gaps.
#[derive(Clone, Debug, Deserialize)]
pub struct ExtentMove {
    pub stripe: Stripe,
    /// Their extents still refer to the previous stripes.
    pub files: Vec<FileRanges>,
    #[serde(default)]
    pub records: RecordStripes,
}

/// The records of one file that a move copies from the leader's store to all replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileRecords {
    inode: InodeId,
    ranges: Vec<Range<u64>>,
}

impl From<&FileRanges> for FileRecords {
    fn from(file: &FileRanges) -> Self {
        let ranges = file.extents.iter().map(|extent| extent.offset..extent.get_end());
        Self { inode: file.inode, ranges: ranges.collect() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDigest {
    pub inode_version: u64,
    hash: u64,
}

impl Reader<'_> {
    pub fn has_data_lease(&self, file: InodeId) -> bool {
        self.state.leases.is_in_use(LeaseKey::Contents(file))
    }

    /// Returns what can still be moved of `file`, which an earlier read has selected.
    pub fn select_movable_extents(&self, file: &FileRanges) -> Result<FileRanges> {
        let mut selection = FileRanges { index: self.index, extents: Vec::new(), ..*file };
        let record = self.find_inode(file.inode)?;
        if let Some(record) = record.filter(|record| self.is_linked_or_pinned(&record.inode)) {
            selection.data_version = record.inode.data_version;
            for extent in &file.extents {
                let version = self.find_movable_version(&record, extent)?;
                selection.extents.extend(version.map(|_| extent.clone()));
            }
        }
        Ok(selection)
    }

    /// The version of the row that contains `source`. Stripes are immutable (I1), so an equal extent has
    /// equal bytes. A move out of a held stripe would free nothing, and charge a snapshot for it.
    fn find_movable_version(&self, record: &InodeRecord, source: &Extent) -> Result<Option<u64>> {
        // A mount that maps the file reads the bases of its pages from these extents.
        if self.has_data_lease(record.inode.id) {
            return Ok(None);
        }
        let (start, end, mut version) = (source.offset, source.get_end(), None);
        self.scan_extents(record, start, end, |row| {
            let is_equal = row.extent.intersect(start, end).as_ref() == Some(source);
            version = is_equal.then_some(row.version);
            false
        })?;
        let Some(stripe) = version.and(source.find_stripe()) else { return Ok(None) };
        let referenced_bytes = self.read_reference_count(stripe.id)?;
        Ok(version.filter(|_| (1..=stripe.length.into()).contains(&referenced_bytes)))
    }

    pub fn compute_file_digest(&self, file: FileRecords) -> Result<Option<FileDigest>> {
        let Some(record) = self.find_inode(file.inode)? else { return Ok(None) };
        let mut rows = Vec::new();
        for range in file.ranges {
            self.scan_extents(&record, range.start, range.end, |row| {
                rows.push(row);
                true
            })?;
        }
        // An access changes no version.
        let inode = Inode { atime: Default::default(), ..record.inode };
        Ok(Some(FileDigest {
            inode_version: inode.version,
            hash: xxh3_64(&encode(&(inode, rows))),
        }))
    }
}

pub(crate) fn revoke_data_leases(applier: &mut Applier, files: Vec<InodeId>) {
    for file in files {
        read_leases::revoke_holders(applier, LeaseKey::Contents(file), None);
    }
}

pub(crate) fn move_extents(
    applier: &mut Applier,
    ExtentMove { stripe, files, records }: ExtentMove,
) -> Result<()> {
    let (mut references, mut members) = (ReferenceChanges::default(), Members::new());
    packs::declare_packer_stripe(applier, stripe, &mut references)?;
    move_records::commit_records(applier, records, &mut references)?;
    let mut position = 0;
    for file in files {
        let start = position;
        position += file.count_bytes() as u32;
        let record = applier.get_reader().find_inode(file.inode)?;
        // The followers have confirmed the records as of `file.index`.
        let Some(record) = record.filter(|record| record.inode.version <= file.index) else {
            continue;
        };
        let rows = list_moved_rows(applier, &record, &file.extents, stripe, start)?;
        if !rows.is_empty() && applier.state.captures.check_not_frozen(file.inode).is_ok() {
            let ranges = rows.iter().map(|row| row.extent.offset..row.extent.get_end());
            members.extend(ranges.map(|range| (file.inode, range)));
            replace_rows(applier, record, rows, &mut references)?;
        }
    }
    if stripe.id.is_pack() {
        packs::store_members(applier, stripe.id, &members);
    }
    // No client has changed these directories, so their leases can be granted again at once.
    applier.events.contention.clear();
    stripes::apply_references(applier, references, GarbageQueue::RetainedStripes)
}

/// The bytes of `sources` are at `position` of `stripe`. Each keeps its version, since a higher one
/// would fail a client's conditional write.
fn list_moved_rows(
    applier: &Applier,
    record: &InodeRecord,
    sources: &[Extent],
    stripe: Stripe,
    mut position: u32,
) -> Result<Vec<VersionedExtent>> {
    let mut rows = Vec::<VersionedExtent>::new();
    for source in sources {
        let (offset, length) = (position, source.data.get_length() as u32);
        position += length;
        let Some(version) = applier.get_reader().find_movable_version(record, source)? else {
            continue;
        };
        match rows.last_mut().filter(|last| last.extent.get_end() == source.offset) {
            Some(VersionedExtent {
                extent: Extent { data: ExtentData::Stripe { length: last_length, .. }, .. },
                version: last_version,
            }) if *last_version == version => *last_length += length,
            _ => {
                let data = ExtentData::Stripe { stripe, offset, length };
                let extent = Extent { offset: source.offset, data };
                rows.push(VersionedExtent { extent, version });
            }
        }
    }
    Ok(rows)
}

pub(crate) fn replace_rows(
    applier: &mut Applier,
    mut record: InodeRecord,
    rows: Vec<VersionedExtent>,
    references: &mut ReferenceChanges,
) -> Result<()> {
    // Embedded extents have the file's data version, so only separate keys can keep another one.
    let was_embedded = record.inode.extents.is_some();
    for row in rows {
        extents::remove_range(
            applier,
            &mut record,
            row.extent.offset,
            row.extent.get_end(),
            references,
        )?;
        record.inode.extents.take_if(|_| !was_embedded);
        extents::insert_extent(applier, &mut record, row, references);
    }
    let is_short = record.inode.extent_count <= MAX_EMBEDDED_EXTENT_COUNT as u64;
    if record.inode.extents.is_none() && (was_embedded || is_short) {
        let (version, mut rows) = (record.inode.data_version, Vec::new());
        applier.get_reader().scan_extents(&record, 0, u64::MAX, |row| {
            rows.push(row);
            true
        })?;
        // `insert_extent` gives the extents that leave the record the index of this entry.
        for row in rows.iter_mut().filter(|row| was_embedded && row.version != version) {
            row.version = version;
            applier.store.put(record.build_extent_key(row.extent.get_end()), encode(row));
        }
        if rows.iter().all(|row| row.version == version) {
            extents::embed_extents(applier, &mut record)?;
        }
    }
    inodes::revoke_inode_lease(applier, &record.inode);
    replay_baselines::preserve_baseline(applier, &record.inode)?;
    inodes::write_inode(applier, record);
    Ok(())
}
