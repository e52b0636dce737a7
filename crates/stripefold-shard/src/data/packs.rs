//! Packs: stripes that hold ranges of many files. See docs/design/data-path.md.
//!
//! Compaction moves only the ranges that the pack was committed with. Later references keep it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefold_protocol::{
    Error, Extent, Inode, InodeId, Result, SessionId, Stripe, StripeId, encode,
};

use crate::applier::Applier;
use crate::data::extents::VersionedExtent;
use crate::data::move_records::{self, RecordStripes};
use crate::data::stripes::ReferenceChanges;
use crate::data::{extents, staging, stripes};
use crate::namespace::inodes;
use crate::namespace::inodes::InodeRecord;
use crate::records::garbage_queues;
use crate::records::garbage_queues::{GarbageItem, GarbageQueue};
use crate::records::keys::{Prefix, build_key};
use crate::records::reader::Reader;
use crate::records::store::collect_reads;
use crate::sessions::replay_baselines;

/// The reverse index of a pack: the file ranges that referred to it when it was committed.
pub(crate) type Members = Vec<(InodeId, Range<u64>)>;

/// Each source has its own packer on the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PackSource {
    StagedExtents,
    SparsePacks,
    ColdFiles,
}

/// Ranges of one file, with the bytes that they had at `index`.
#[derive(Clone, Debug, Deserialize)]
pub struct FileRanges {
    pub inode: InodeId,
    pub index: u64,
    /// The directory whose lease covers the file.
    #[serde(default)]
    pub directory: InodeId,
    /// Set only for a move out of a stripe.
    #[serde(default)]
    pub data_version: u64,
    pub is_unlinked: bool,
    /// The staged window that contains the ranges.
    pub window: Option<u64>,
    pub extents: Vec<Extent>,
}

impl FileRanges {
    pub(crate) fn new(inode: InodeId, index: u64) -> Self {
        let directory = InodeId::default();
        Self {
            inode,
            index,
            directory,
            data_version: 0,
            is_unlinked: false,
            window: None,
            extents: Vec::new(),
        }
    }

    pub(crate) fn from_inode(inode: &Inode, index: u64) -> Self {
        Self { directory: inode.parent, ..Self::new(inode.id, index) }
    }

    pub fn count_bytes(&self) -> u64 {
        self.extents.iter().map(|extent| extent.data.get_length()).sum()
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct PackCommit {
    /// Their extents refer to the new stripes.
    pub files: Vec<FileRanges>,
    /// The packs that `files` were copied from.
    pub sparse_packs: Vec<GarbageItem<Stripe>>,
    /// `files` lacks ranges of `sparse_packs`, which therefore move to the end of their queue.
    pub is_incomplete: bool,
    #[serde(default)]
    pub records: RecordStripes,
}

pub(crate) fn build_members_key(pack: StripeId) -> Vec<u8> {
    build_key(Prefix::PackMembers, &[], &pack.to_bytes())
}

impl Reader<'_> {
    pub fn find_packer(&self, source: PackSource) -> Option<SessionId> {
        self.state.stripe_sequences.find_packer(source)
    }

    /// The extents that still refer to `pack`, except those of files that only wait for their purge.
    pub fn list_pack_extents(&self, pack: StripeId) -> Result<Vec<FileRanges>> {
        let members: Members = self.store.get_record(&build_members_key(pack))?.unwrap_or_default();
        let read_file = |members: &[(InodeId, Range<u64>)]| {
            let mut file = FileRanges::new(members[0].0, self.index);
            let record = self.find_inode(file.inode)?;
            let Some(record) = record.filter(|record| self.is_linked_or_pinned(&record.inode))
            else {
                return Ok(file);
            };
            (file.directory, file.is_unlinked) =
                (record.inode.parent, record.inode.link_count == 0);
            file.data_version = record.inode.data_version;
            for (_, range) in members {
                self.scan_extents(&record, range.start, range.end, |row| {
                    if row.extent.find_stripe().is_some_and(|stripe| stripe.id == pack) {
                        file.extents.extend(row.extent.intersect(range.start, range.end));
                    }
                    true
                })?;
            }
            Ok(file)
        };
        let files = members.chunk_by(|left, right| left.0 == right.0).map(read_file);
        let mut files = collect_reads(files)?;
        files.retain(|file| !file.extents.is_empty());
        Ok(files)
    }
}

/// What the files of one entry add to its stripes.
#[derive(Default)]
struct PackChanges {
    references: ReferenceChanges,
    members: BTreeMap<StripeId, Members>,
    has_conflict: bool,
}

pub(crate) fn begin_packing(applier: &mut Applier, source: PackSource) {
    applier.state.stripe_sequences.replace_packer(applier.store, source, SessionId(applier.index));
}

pub(crate) fn declare_packer_stripe(
    applier: &Applier,
    stripe: Stripe,
    references: &mut ReferenceChanges,
) -> Result<()> {
    let (session, sequence) = (stripe.id.get_writer(), stripe.id.sequence);
    if !applier.state.stripe_sequences.is_packer(session)
        || applier.state.stripe_sequences.is_committed(session, sequence)
    {
        return Err(Error::Invalid(format!("pack {} is fenced or committed", stripe.id)));
    }
    references.declare_stripe(stripe);
    Ok(())
}

pub(crate) fn store_members(applier: &mut Applier, pack: StripeId, members: &Members) {
    applier.store.put_new(build_members_key(pack), encode(members));
}

pub(crate) fn commit_pack(applier: &mut Applier, pack: PackCommit) -> Result<()> {
    let mut changes = PackChanges::default();
    for stripe in pack.files.iter().flat_map(|file| &file.extents).filter_map(Extent::find_stripe) {
        declare_packer_stripe(applier, stripe, &mut changes.references)?;
    }
    move_records::commit_records(applier, pack.records, &mut changes.references)?;
    for file in pack.files {
        switch_file(applier, file, &mut changes)?;
    }
    staging::load_overflow_windows(applier)?;
    for (stripe, members) in changes.members {
        store_members(applier, stripe, &members);
    }
    for item in pack.sparse_packs {
        let is_queued = garbage_queues::dequeue_item(applier, &item, &item.value.id.to_bytes())?;
        if is_queued && (pack.is_incomplete || changes.has_conflict) {
            garbage_queues::enqueue_stripe(applier, GarbageQueue::SparsePacks, item.value);
        }
    }
    stripes::apply_references(applier, changes.references, GarbageQueue::RetainedStripes)
}

fn switch_file(applier: &mut Applier, file: FileRanges, changes: &mut PackChanges) -> Result<()> {
    // A mount that maps the file reads the bases of its pages from the sparse pack.
    if file.window.is_none() && applier.get_reader().has_data_lease(file.inode) {
        changes.has_conflict = true;
        return Ok(());
    }
    let mut record = applier.get_reader().find_inode(file.inode)?;
    if let Some(record) = &mut record {
        for extent in &file.extents {
            switch_extent(applier, record, extent, file.index, changes)?;
        }
        extents::embed_extents(applier, record)?;
    }
    if let Some(window) = file.window {
        staging::release_window(applier, file.inode, record.as_ref(), window)?;
    }
    if let Some(record) = record {
        // Cached inline bytes stay correct, whereas a sparse pack will be deleted.
        if file.window.is_none() {
            inodes::revoke_inode_lease(applier, &record.inode);
        }
        replay_baselines::preserve_baseline(applier, &record.inode)?;
        inodes::write_inode(applier, record);
    }
    Ok(())
}

/// Replaces the parts of the range of `packed` whose bytes have not changed after `index`.
fn switch_extent(
    applier: &mut Applier,
    record: &mut InodeRecord,
    packed: &Extent,
    index: u64,
    changes: &mut PackChanges,
) -> Result<()> {
    let mut runs = Vec::<Vec<VersionedExtent>>::new();
    applier.get_reader().scan_extents(record, packed.offset, packed.get_end(), |row| {
        let is_adjacent = |last: &VersionedExtent| last.extent.get_end() == row.extent.offset;
        match runs.last_mut() {
            _ if row.version > index => changes.has_conflict = true,
            Some(run) if run.last().is_some_and(is_adjacent) => run.push(row),
            _ => runs.push(vec![row]),
        }
        true
    })?;
    for rows in runs {
        let (start, end) = (rows[0].extent.offset, rows[rows.len() - 1].extent.get_end());
        let Some(extent) = packed.intersect(start, end) else { continue };
        let version = rows.iter().map(|row| row.version).max().unwrap_or(index);
        let range = extent.offset..extent.get_end();
        if let Some(stripe) = extent.find_stripe() {
            let members = changes.members.entry(stripe.id).or_default();
            members.push((record.inode.id, range.clone()));
        }
        extents::remove_rows(applier, record, rows, range, &mut changes.references);
        extents::insert_extent(
            applier,
            record,
            VersionedExtent { extent, version },
            &mut changes.references,
        );
    }
    Ok(())
}
