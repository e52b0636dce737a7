//! Passes the open files to the next process of a mount.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use stripefold_protocol::InodeId;

use super::revalidation::GrantVersions;
use super::{OpenFiles, OpenHandle, SavedPageBases};
use crate::data::SavedFile;
use crate::{FileHandle, Permissions};

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedHandle {
    id: u64,
    file: SavedFile,
    is_writable: bool,
    is_mappable: bool,
    /// See [`OpenFiles::record_direct_handle`].
    is_direct: bool,
    unconfirmed_version: Option<u64>,
    /// Only release 0.4.0 sets it.
    padding_start: u64,
    has_readers: bool,
    #[serde(default)]
    doubtful_ranges: Vec<Range<u64>>,
    #[serde(default)]
    grant_versions: GrantVersions,
    /// Unused. Release 0.4.0 refuses a state without it.
    permissions: Permissions,
}

impl OpenFiles {
    pub(crate) fn save_handles(&self) -> Vec<SavedHandle> {
        let save_handle = |(id, handle): (u64, Arc<OpenHandle>)| SavedHandle {
            id,
            file: handle.file.save_state(),
            is_writable: handle.is_writable,
            is_mappable: handle.is_mappable.load(SeqCst),
            is_direct: handle.inode.mappings.direct_handles.lock().contains(&FileHandle(id)),
            padding_start: 0,
            doubtful_ranges: handle.inode.mappings.doubtful_ranges.lock().clone(),
            grant_versions: handle.inode.revalidation.save_state(),
            has_readers: handle.inode.readers.has_readers(),
            unconfirmed_version: *handle.unconfirmed_version.lock(),
            permissions: Permissions::default(),
        };
        self.0.file_handles.list_entries().into_iter().map(save_handle).collect()
    }

    pub(crate) fn save_page_bases(&self, mappable_files: &FxHashSet<InodeId>) -> SavedPageBases {
        self.0.page_bases.save_state(|id| mappable_files.contains(&id))
    }

    pub(crate) fn get_last_handle(&self) -> u64 {
        self.0.file_handles.get_last_id()
    }

    pub(crate) fn restore_state(
        &self,
        last_handle: u64,
        handles: Vec<SavedHandle>,
        page_bases: SavedPageBases,
    ) {
        self.0.file_handles.restore_last_id(last_handle);
        handles.into_iter().for_each(|handle| self.restore_handle(handle));
        self.0.page_bases.restore_state(page_bases);
    }

    fn restore_handle(&self, saved: SavedHandle) {
        let file = self.0.files.restore_file(saved.file, saved.is_mappable);
        if saved.is_mappable {
            file.allow_mapping();
        }
        let attributes = file.get_overlaid_inode().0;
        let inode = self.0.open_inodes.add_handle(&attributes, &self.0.metadata);
        inode.readers.restored_size.store(saved.padding_start, SeqCst);
        inode.pin.is_required.store(true, SeqCst);
        inode.writable_handle_count.fetch_add(saved.is_writable.into(), SeqCst);
        inode.mappings.handle_count.fetch_add(saved.is_mappable.into(), SeqCst);
        inode
            .mappings
            .direct_handles
            .lock()
            .extend(saved.is_direct.then_some(FileHandle(saved.id)));
        // The saved inode can include commits of other clients that the kernel's pages lack.
        let page_version = self.0.metadata.page_cache.find_confirmed_version(inode.id);
        inode.mappings.min_page_version.fetch_min(page_version.unwrap_or(0), SeqCst);
        *inode.mappings.doubtful_ranges.lock() = saved.doubtful_ranges;
        if saved.is_mappable {
            self.0.page_bases.add_file(inode.id);
            inode
                .revalidation
                .restore_state(saved.grant_versions, self.retain_data_lease(inode.id));
        }
        if saved.has_readers {
            inode.readers.record_reader();
        }
        let handle = OpenHandle {
            file,
            inode,
            is_writable: saved.is_writable,
            is_mappable: saved.is_mappable.into(),
            unconfirmed_version: saved.unconfirmed_version.into(),
        };
        self.0.file_handles.restore_entry(saved.id, handle);
    }
}
