//! Purges unlinked inodes, finishes deletions of stripes, and sets the pins that delay purges.

use stripefold_protocol::metadata::MAX_BATCH_LENGTH;
use stripefold_protocol::{Error, FileKind, Inode, InodeId, Result, SessionId, Stripe};

use crate::applier::Applier;
use crate::data::stripes::ReferenceChanges;
use crate::data::{extent_generations, stripes};
use crate::namespace::file_uses::{self, UseChange};
use crate::namespace::leases::tree_leases;
use crate::namespace::usage::snapshot_extents;
use crate::namespace::{copies, usage};
use crate::records::garbage_queues;
use crate::records::garbage_queues::{GarbageItem, GarbageQueue};
use crate::records::keys::{build_inode_key, build_xattrs_key};
use crate::records::reader::Reader;
use crate::sessions::replay_baselines;
use crate::trees::{attachments, lazy_runs};

/// Limits the runs and marks of lazy directories that one entry deletes.
const MAX_PURGED_ROW_COUNT: usize = 16_384;

impl Reader<'_> {
    pub fn has_pin(&self, inode: InodeId, session: SessionId) -> bool {
        self.state.pins.has_pin(inode, session)
    }

    fn is_pinned(&self, inode: InodeId) -> bool {
        self.state.pins.is_pinned(inode)
    }

    /// False if `inode` only waits for its purge.
    pub(crate) fn is_linked_or_pinned(&self, inode: &Inode) -> bool {
        inode.link_count > 0 || self.is_pinned(inode.id)
    }

    /// True if a pinned inode is only in the runs of `directory`, which its purge would delete.
    fn has_pinned_lazy_inode(&self, directory: InodeId) -> Result<bool> {
        let Some(source) = self.find_image_source(directory)? else { return Ok(false) };
        let first_id = directory.0.saturating_sub(source.directory.inode_count);
        for id in self.state.pins.iterate_inodes(first_id..directory.0) {
            if self.find_inode(id)?.is_none()
                && self.find_run_by_id(id)?.is_some_and(|run| run.directory == directory)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// With `is_disk_full`, a lazy inode gets its pin without being materialized.
pub(crate) fn set_pinned(
    applier: &mut Applier,
    session: SessionId,
    inodes: Vec<InodeId>,
    is_pinned: bool,
    is_disk_full: bool,
) -> Result<()> {
    if inodes.len() > MAX_BATCH_LENGTH {
        return Err(Error::Invalid(format!("cannot pin {} inodes at once", inodes.len())));
    }
    for inode in inodes {
        let reader = applier.get_reader();
        if !is_pinned {
            unpin_inode(applier, inode, session)?;
        } else if is_disk_full && reader.find_run_by_id(inode)?.is_some()
            || reader.find_materialized_inode(inode)?.is_some()
        {
            applier.state.pins.add_pin(applier.store, inode, session);
        }
    }
    Ok(())
}

pub(crate) fn unpin_inode(applier: &mut Applier, inode: InodeId, session: SessionId) -> Result<()> {
    if !applier.state.pins.remove_pin(applier.store, inode, session)
        || applier.get_reader().is_pinned(inode)
    {
        return Ok(());
    }
    match applier.get_reader().find_inode(inode)? {
        Some(record) if record.inode.link_count > 0 => {
            return file_uses::record_unpin(applier, record);
        }
        Some(_) => garbage_queues::requeue_unlinked_inode(applier, inode)?,
        None => {}
    }
    if applier.is_format_1 { Ok(()) } else { release_lazy_directory(applier, inode) }
}

/// Call it after the last unpin of `inode`, which can be in the runs of a directory.
fn release_lazy_directory(applier: &mut Applier, inode: InodeId) -> Result<()> {
    let reader = applier.get_reader();
    let Some(run) = reader.find_run_by_id(inode)? else { return Ok(()) };
    if reader.find_inode(run.directory)?.is_some_and(|record| record.inode.link_count == 0) {
        return garbage_queues::requeue_unlinked_inode(applier, run.directory);
    }
    let attachments = Vec::from_iter(reader.find_unstored_attachment(inode)?);
    file_uses::change_uses(applier, UseChange::RecordCloneUses(attachments))
}

pub(crate) fn purge_inodes(applier: &mut Applier, items: Vec<GarbageItem<InodeId>>) -> Result<()> {
    let (mut references, mut row_count) = (ReferenceChanges::default(), 0);
    for item in items {
        // The last unpin adds a pinned inode to the queue again.
        if !applier.get_reader().is_pinned(item.value) {
            purge_inode(applier, item.value, &mut references, &mut row_count)?;
        }
        garbage_queues::dequeue_item(applier, &item, &item.value.0.to_be_bytes())?;
    }
    stripes::apply_references(applier, references, GarbageQueue::DeletableStripes)
}

fn purge_inode(
    applier: &mut Applier,
    id: InodeId,
    references: &mut ReferenceChanges,
    row_count: &mut usize,
) -> Result<()> {
    // The queue alone does not prove that the inode is unlinked (I10).
    let record = applier.get_reader().find_inode(id)?;
    let Some(mut record) = record.filter(|record| record.inode.link_count == 0) else {
        return Ok(());
    };
    if record.inode.kind == FileKind::Directory && record.batch.is_some() {
        // The last unpin of that inode adds the directory to the queue again.
        if applier.get_reader().has_pinned_lazy_inode(id)? {
            return Ok(());
        }
        if *row_count < MAX_PURGED_ROW_COUNT {
            *row_count += lazy_runs::delete_runs(applier, id, MAX_PURGED_ROW_COUNT)?
                + tree_leases::delete_tree_record(applier, id, MAX_PURGED_ROW_COUNT)?;
        }
        if *row_count >= MAX_PURGED_ROW_COUNT {
            garbage_queues::enqueue_unlinked_inode(applier, id);
            return Ok(());
        }
    }
    usage::close_account(applier, &mut record)?;
    copies::end_copies(applier, &mut record);
    applier.state.header.inode_count -= 1;
    applier.store.delete(build_inode_key(id));
    file_uses::delete_use_record(applier, id)?;
    replay_baselines::delete_baseline(applier, id)?;
    applier.state.locks.remove_inode_locks(applier.store, id);
    attachments::release_attachment(applier, &record)?;
    if record.inode.has_xattrs {
        applier.store.delete(build_xattrs_key(id));
    }
    if record.inode.is_from_image {
        snapshot_extents::remove_snapshot_extents(
            applier,
            id,
            record.inode.extents.iter().flatten(),
        )?;
    }
    match &record.inode.extents {
        Some(extents) => extents.iter().for_each(|extent| references.add_extent(extent, -1)),
        None => {
            extent_generations::enqueue_extents(applier, record.list_extent_ranges(0, u64::MAX))
        }
    }
    Ok(())
}

pub(crate) fn finish_deletions(
    applier: &mut Applier,
    items: Vec<(GarbageItem<Stripe>, bool)>,
) -> Result<()> {
    for (item, is_deleted) in items {
        if garbage_queues::dequeue_item(applier, &item, &item.value.id.to_bytes())? {
            stripes::finish_stripe_deletion(applier, item.value, is_deleted)?;
        }
    }
    Ok(())
}
