//! Notices that a directory of a source has lost its path. Its removal then empties it, so an entry
//! that it lacks can still be in the source.

use std::ffi::CStr;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;

use super::reading::{OpenInode, has_entry};
use crate::import::check_not_removed;

pub enum SourceLocation<'a> {
    Root(&'a Path),
    Entry(&'a SourceDirectory<'a>, &'a CStr),
}

pub struct SourceDirectory<'a> {
    pub inode: &'a OpenInode,
    location: SourceLocation<'a>,
    /// Stays set if the directory gets its name back, because entries have been skipped.
    is_detached: AtomicBool,
}

impl<'a> SourceDirectory<'a> {
    pub fn new(inode: &'a OpenInode, location: SourceLocation<'a>) -> Self {
        Self { inode, location, is_detached: AtomicBool::new(false) }
    }

    /// Starts with `self`.
    fn list_ancestors(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |directory| match directory.location {
            SourceLocation::Root(_) => None,
            SourceLocation::Entry(parent, _) => Some(parent),
        })
    }

    /// False once the directory has been seen without its name.
    pub fn has_kept_name(&self) -> Result<bool> {
        let has_name = match self.location {
            SourceLocation::Root(path) => check_not_removed(&self.inode.file, path).is_ok(),
            SourceLocation::Entry(parent, name) => {
                has_entry(&parent.inode.file, name, &self.inode.metadata)?
            }
        };
        Ok(!self.is_detached.fetch_or(!has_name, Relaxed) && has_name)
    }

    /// Call it after a read of the directory, to learn whether that has read the source.
    pub fn has_kept_path(&self) -> Result<bool> {
        let mut results = self.list_ancestors().map(Self::has_kept_name);
        results.find(|result| !matches!(result, Ok(true))).unwrap_or(Ok(true))
    }

    /// Makes no system call.
    pub fn is_known_detached(&self) -> bool {
        self.list_ancestors().any(|directory| directory.is_detached.load(Relaxed))
    }
}
