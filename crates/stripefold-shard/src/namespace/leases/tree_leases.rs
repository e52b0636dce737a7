//! Tree leases, under which clients read the unchanged directories of an attachment from its image.
//!
//! The first revocation in a directory marks it as changed, and first turns the leases that the tree
//! lease has implied there into granted ones (I7).

use std::ops::Range;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{
    AttachOptions, AttachedTree, CloneOrigin, FoundTree, IMAGE_ID_FLAG, ImageId,
    MAX_IMAGE_ENTRY_COUNT, PinId, get_tree_lease_key, is_image_id,
};
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{InodeId, Result, encode};

use crate::applier::Applier;
use crate::namespace::leases::read_leases;
use crate::records::keys::{Prefix, build_key, parse_key};
use crate::records::reader::Reader;

/// Clients read an attachment with more changed directories from the shard.
const MAX_CHANGE_COUNT: usize = 16_384;
const MAX_SCANNED_TREE_COUNT: usize = 1024;

/// Stored under the id of the root.
#[derive(Serialize, Deserialize)]
pub struct TreeRecord {
    pub attachment: PinId,
    pub first_id: u64,
    /// The records of the root directory.
    pub range: Range<u64>,
}

impl TreeRecord {
    fn describe_tree(&self, root: InodeId, attachment: Attachment) -> AttachedTree {
        let (first_id, Attachment { image, options }) = (InodeId(self.first_id), attachment);
        AttachedTree { first_id, root, image, range: self.range.clone(), options }
    }
}

pub(crate) fn build_tree_key(root: u64) -> Vec<u8> {
    build_key(Prefix::AttachedTrees, &[root], &[])
}

/// Its value is the first id of the changed range, which ends with `directory`.
pub(crate) fn build_change_key(directory: u64) -> Vec<u8> {
    build_key(Prefix::ChangedDirectories, &[directory], &[])
}

impl Reader<'_> {
    /// The root and the record of the attachment that has reserved `id`. Release 0.2.0 wrote none.
    pub(crate) fn find_tree_record(&self, id: InodeId) -> Result<Option<(InodeId, TreeRecord)>> {
        if !is_image_id(id) {
            return Ok(None);
        }
        let row = self.find_next_record::<TreeRecord>(Prefix::AttachedTrees, id.0)?;
        Ok(row.filter(|(_, tree)| tree.first_id <= id.0))
    }

    pub fn find_attached_tree(&self, id: InodeId) -> Result<FoundTree> {
        let Some((root, record)) = self.find_tree_record(id)? else {
            return self.find_ids_without_tree(id).map(FoundTree::Absent);
        };
        let ids = record.first_id..root.0 + 1;
        let changes = self.list_changes(ids.clone(), MAX_CHANGE_COUNT)?;
        let is_linked = self.find_partition(root)?.is_some();
        Ok(match self.find_attachment(record.attachment)? {
            Some(attachment) if is_linked && changes.len() < MAX_CHANGE_COUNT => {
                FoundTree::Present(record.describe_tree(root, attachment), changes)
            }
            _ => FoundTree::Absent(ids),
        })
    }

    pub fn find_clone_origin(&self, id: InodeId) -> Result<CloneOrigin> {
        let Some((root, record)) = self.find_tree_record(id)? else {
            return self.find_ids_without_tree(id).map(CloneOrigin::Absent);
        };
        Ok(match self.find_attachment(record.attachment)? {
            Some(attachment) if !attachment.options.is_read_only => {
                CloneOrigin::Present(record.describe_tree(root, attachment), record.attachment)
            }
            _ => CloneOrigin::Absent(record.first_id..root.0 + 1),
        })
    }

    pub fn has_attachment(&self, pin: PinId) -> Result<bool> {
        Ok(self.find_attachment(pin)?.is_some())
    }

    /// A range around `id`, which has no tree record, so that the client need not ask for each id.
    fn find_ids_without_tree(&self, id: InodeId) -> Result<Range<u64>> {
        let last_id =
            InodeId::new(self.state.id, self.state.header.last_inode_number).0 | IMAGE_ID_FLAG;
        let mut ids =
            id.0.saturating_sub(MAX_IMAGE_ENTRY_COUNT as u64)..last_id.max(id.0).saturating_add(1);
        let (start, end, mut count) = (build_tree_key(ids.start), build_tree_key(u64::MAX), 0);
        self.store.scan_records(&start, &end, |key, tree: TreeRecord| {
            let ([root], _) = parse_key(key)?;
            count += 1;
            ids = match count {
                _ if root > id.0 => ids.start..tree.first_id,
                MAX_SCANNED_TREE_COUNT => id.0..id.0.saturating_add(1),
                _ => root + 1..ids.end,
            };
            Ok(root < id.0 && count < MAX_SCANNED_TREE_COUNT)
        })?;
        Ok(ids)
    }

    fn list_changes(&self, ids: Range<u64>, max_count: usize) -> Result<Vec<Range<u64>>> {
        let mut changes = Vec::new();
        self.store.scan_records(
            &build_change_key(ids.start),
            &build_change_key(ids.end),
            |key, first_id| {
                changes.push(first_id..parse_key::<1>(key)?.0[0] + 1);
                Ok(changes.len() < max_count)
            },
        )?;
        Ok(changes)
    }
}

/// Call it at the end of a command. Repeats its revocations for the holders of tree leases.
pub(crate) fn revoke_implied_leases(applier: &mut Applier) -> Result<()> {
    let revocations = std::mem::take(&mut applier.revoked_image_keys);
    // Only the first key of a directory marks it, which copies the holders for all of its keys.
    let mut marked_directories = FxHashSet::default();
    for (key, exempt_cache) in revocations {
        if mark_directory_changed(applier, key)? {
            marked_directories.insert(key.get_directory());
        }
        if marked_directories.contains(&key.get_directory()) {
            read_leases::revoke_holders(applier, key, exempt_cache);
        }
    }
    Ok(())
}

/// Returns true if a tree lease has implied `key` until now.
pub(crate) fn mark_directory_changed(applier: &mut Applier, key: LeaseKey) -> Result<bool> {
    let (reader, directory) = (applier.get_reader(), key.get_directory());
    if !is_image_id(directory)
        || reader.store.get_record::<u64>(&build_change_key(directory.0))?.is_some()
    {
        return Ok(false);
    }
    let Some((root, _)) = reader.find_tree_record(directory)? else { return Ok(false) };
    let root_key = LeaseKey::Attributes(root);
    if key == root_key {
        return Ok(false);
    }
    for key in [LeaseKey::Contents(directory), LeaseKey::Attributes(directory)] {
        if key != root_key {
            read_leases::copy_holders(applier, get_tree_lease_key(root), key);
        }
    }
    write_change(applier, root, directory.0, directory);
    Ok(true)
}

fn write_change(applier: &mut Applier, root: InodeId, first_id: u64, directory: InodeId) {
    applier.store.put(build_change_key(directory.0), encode(&first_id));
    applier.state.leases.record_change(get_tree_lease_key(root), applier.index);
}

/// Call it when `directory` is removed, with its descendants from `first_id` on.
pub(crate) fn revoke_tree_lease(
    applier: &mut Applier,
    first_id: u64,
    directory: InodeId,
) -> Result<()> {
    if let Some((root, _)) = applier.get_reader().find_tree_record(directory)? {
        mark_directory_changed(applier, LeaseKey::Contents(directory))?;
        write_change(applier, root, first_id, directory);
        read_leases::revoke_holders(applier, get_tree_lease_key(root), None);
    }
    Ok(())
}

/// Deletes the marks of the attachment at `root`, if there is one, and returns their number. If
/// that is below `max_count`, it deletes the tree record too.
pub(crate) fn delete_tree_record(
    applier: &mut Applier,
    root: InodeId,
    max_count: usize,
) -> Result<usize> {
    let (reader, key) = (applier.get_reader(), build_tree_key(root.0));
    let Some(tree) = reader.store.get_record::<TreeRecord>(&key)? else { return Ok(0) };
    let changes = reader.list_changes(tree.first_id..root.0 + 1, max_count)?;
    changes.iter().for_each(|ids| applier.store.delete(build_change_key(ids.end - 1)));
    if changes.len() < max_count {
        applier.store.delete(key);
    }
    Ok(changes.len())
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attachment {
    pub image: ImageId,
    pub options: AttachOptions,
}
