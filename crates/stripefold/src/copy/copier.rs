//! Makes a target directory equal to a source. Each step can be repeated, so a second run resumes a first.

use std::collections::{BTreeMap, HashMap};
use std::ffi::{CStr, CString, OsStr};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, Mode};
use rustix::io::Errno;

use super::MARKER_FILE_NAME;
use super::attributes::Caller;
use super::files::{
    create_copy, has_equal_content, is_temporary_name, remove_entry, replace_entry,
};
use super::reading::{OpenInode, get_descriptor_path, list_entries};
use crate::import::{STACK_BYTES, check_not_removed};
use crate::tree::create_transfer_progress;

/// The threads mostly wait for round trips and disks.
const THREAD_COUNT: usize = 32;
/// A full disk would otherwise fail each remaining file.
const MAX_FAILURE_COUNT: usize = 100;

/// The entries of a directory that can differ, each with those of its own.
#[derive(Default)]
pub struct Selection(pub BTreeMap<CString, Selection>);

#[derive(Clone, Copy)]
pub struct CopyOptions {
    pub should_delete: bool,
    pub should_compare_bytes: bool,
    /// Syncs each changed inode. Otherwise the caller must sync the target's file system.
    pub should_sync_inodes: bool,
}

/// A device and an inode number.
type FileId = (u64, u64);
/// The path and the id of a file in the target.
type LinkedCopy = (PathBuf, FileId);

pub struct Copier<'a> {
    source_path: &'a Path,
    source_root: &'a OpenInode,
    target_root: &'a OpenInode,
    options: CopyOptions,
    caller: Caller,
    /// For each source with several names. The lock is held while its first name is copied.
    linked_copies: Mutex<HashMap<FileId, Arc<Mutex<Option<LinkedCopy>>>>>,
    /// For each kept target with several names, the only source that it stands for.
    claimed_targets: Mutex<HashMap<FileId, FileId>>,
    progress: ProgressBar,
    entry_count: AtomicUsize,
    failure_count: AtomicUsize,
}

impl<'a> Copier<'a> {
    /// Both roots are open for reading.
    pub fn new(
        (source_path, source_root): (&'a Path, &'a OpenInode),
        target_root: &'a OpenInode,
        options: CopyOptions,
    ) -> Result<Self> {
        let (linked_copies, claimed_targets, entry_count, failure_count) = Default::default();
        Ok(Self {
            source_path,
            source_root,
            target_root,
            options,
            caller: Caller::read_credentials()?,
            linked_copies,
            claimed_targets,
            progress: create_transfer_progress(None).with_finish(ProgressFinish::AndClear),
            entry_count,
            failure_count,
        })
    }

    /// Copies all but the attributes of the root. Reports each entry that fails, and continues.
    pub fn copy_tree(&self, selection: Option<&Selection>) -> Result<()> {
        crate::daemon::raise_open_file_limit()?;
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).stack_size(STACK_BYTES);
        pool.build()?.install(|| {
            self.copy_entries([self.source_root, self.target_root], Path::new(""), selection)
        })?;
        self.check_source_exists()?;
        let failure_count = self.failure_count.load(Relaxed);
        ensure!(
            failure_count == 0,
            "{failure_count} entries failed; repeat the command to resume it"
        );
        Ok(())
    }

    /// Also makes all changes durable on a mount, and those of the root on any file system.
    pub fn finish_root(&self) -> Result<()> {
        self.caller.copy_attributes(self.source_root, &self.target_root.file)?;
        self.target_root.file.sync_all()?;
        match self.caller.clamped_mtime.get() {
            Some(mtime) => anyhow::bail!(
                "the target's file system has clamped mtimes that it cannot store, such as @{mtime}"
            ),
            None => Ok(()),
        }
    }

    fn check_source_exists(&self) -> Result<()> {
        check_not_removed(&self.source_root.file, self.source_path).context("the source is gone")
    }

    fn copy_entries(
        &self,
        [source, target]: [&OpenInode; 2],
        path: &Path,
        selection: Option<&Selection>,
    ) -> Result<()> {
        self.caller.grant_owner_access(&target.file)?;
        let mut entries = BTreeMap::new();
        if let Some(Selection(selected)) = selection {
            for (name, selection) in selected {
                entries.insert(name.clone(), Some(selection));
            }
        } else {
            let source_entries = list_entries(&source.open_for_reading()?)?.into_iter();
            entries.extend(source_entries.map(|(_, _, name)| (name, None)));
        }
        for (_, _, name) in list_entries(&target.open_for_reading()?)? {
            if is_temporary_name(&name) {
                remove_entry(&self.caller, &target.file, &name)?;
            } else if self.options.should_delete && selection.is_none() {
                entries.insert(name, None);
            }
        }
        // The source can be the target of another copy. Its temporary files are incomplete.
        entries.retain(|name, _| !is_temporary_name(name));
        if path.as_os_str().is_empty() {
            entries.remove(MARKER_FILE_NAME);
        }
        Vec::from_iter(entries).into_par_iter().for_each(|(name, selection)| {
            if self.failure_count.load(Relaxed) >= MAX_FAILURE_COUNT {
                return;
            }
            let path = path.join(OsStr::from_bytes(name.to_bytes()));
            if let Err(error) =
                self.copy_entry([&source.file, &target.file], &name, &path, selection)
            {
                self.failure_count.fetch_add(1, Relaxed);
                self.progress.suspend(|| eprintln!("cannot copy {path:?}: {error:#}"));
            }
            let entry_count = self.entry_count.fetch_add(1, Relaxed) + 1;
            self.progress.set_message(format!("({entry_count} entries)"));
        });
        Ok(())
    }

    fn copy_entry(
        &self,
        [source_directory, directory]: [&File; 2],
        name: &CStr,
        path: &Path,
        selection: Option<&Selection>,
    ) -> Result<()> {
        let Some(source) = OpenInode::find_entry(source_directory, name)? else {
            if !self.options.should_delete {
                return Ok(());
            }
            // A removed source loses its path before its entries.
            self.check_source_exists()?;
            return remove_entry(&self.caller, directory, name);
        };
        let is_directory = source.metadata.is_dir();
        let mut target = OpenInode::find_entry(directory, name)?;
        if target.take_if(|target| target.metadata.is_dir() != is_directory).is_some() {
            match is_directory || self.options.should_delete {
                true => remove_entry(&self.caller, directory, name)?,
                false => rustix::fs::unlinkat(directory, name, AtFlags::REMOVEDIR)
                    .context("cannot replace a directory without --delete")?,
            }
        }
        if is_directory {
            self.copy_directory(&source, (directory, name), target, path, selection)
        } else if source.metadata.nlink() > 1 {
            self.copy_hard_link(&source, (directory, name), target, path)
        } else {
            self.copy_file(&source, (directory, name), target).map(drop)
        }
    }

    fn copy_directory(
        &self,
        source: &OpenInode,
        (directory, name): (&File, &CStr),
        target: Option<OpenInode>,
        path: &Path,
        selection: Option<&Selection>,
    ) -> Result<()> {
        ensure!(source.get_id() != self.target_root.get_id(), "it is the target");
        let target = match target {
            Some(target) => target,
            None => {
                rustix::fs::mkdirat(directory, name, Mode::RWXU)?;
                OpenInode::open_entry(directory, name)?
            }
        };
        ensure!(target.metadata.is_dir(), Errno::NOTDIR);
        self.copy_entries([source, &target], path, selection)?;
        let target = target.open_for_reading()?;
        self.caller.copy_attributes(source, &target)?;
        self.sync_inode(&target)
    }

    fn sync_inode(&self, file: &File) -> Result<()> {
        if self.options.should_sync_inodes { Ok(file.sync_all()?) } else { Ok(()) }
    }

    /// False if a change of `target` would also affect a name that is not a name of `source`.
    fn claim_target(&self, source: &OpenInode, target: &OpenInode) -> bool {
        let (link_count, source_id) = (target.metadata.nlink(), source.get_id());
        link_count == 1
            || link_count <= source.metadata.nlink()
                && *self.claimed_targets.lock().entry(target.get_id()).or_insert(source_id)
                    == source_id
    }

    /// Returns the id of the copy.
    fn copy_file(
        &self,
        source: &OpenInode,
        (directory, name): (&File, &CStr),
        target: Option<OpenInode>,
    ) -> Result<FileId> {
        if let Some(target) = target
            && has_equal_content(source, &target, self.options.should_compare_bytes)?
            && self.claim_target(source, &target)
        {
            match self.caller.copy_attributes(source, &target.file) {
                // Another user's file can still be replaced.
                Err(_) if !self.caller.is_owner(&target) => {}
                Err(error) => return Err(error),
                Ok(false) => return Ok(target.get_id()),
                Ok(true) if !self.options.should_sync_inodes => return Ok(target.get_id()),
                // Any other inode cannot be opened for `fsync`, so it is replaced as well.
                Ok(true) => {
                    if let Some(Ok(file)) =
                        target.metadata.is_file().then(|| target.open_for_reading())
                    {
                        return self.sync_inode(&file).map(|()| target.get_id());
                    }
                }
            }
        }
        let mut id = FileId::default();
        replace_entry(directory, name, |temporary_name| {
            let copy = create_copy(source, directory, temporary_name, &self.progress)?;
            self.caller.copy_attributes(source, &copy)?;
            if source.metadata.is_file() {
                self.sync_inode(&copy)?;
            }
            id = OpenInode::new(copy)?.get_id();
            Ok(())
        })?;
        Ok(id)
    }

    fn copy_hard_link(
        &self,
        source: &OpenInode,
        (directory, name): (&File, &CStr),
        target: Option<OpenInode>,
        path: &Path,
    ) -> Result<()> {
        let linked_copy = self.linked_copies.lock().entry(source.get_id()).or_default().clone();
        let mut linked_copy = linked_copy.lock();
        let Some((first_path, id)) = &*linked_copy else {
            *linked_copy = Some((path.into(), self.copy_file(source, (directory, name), target)?));
            return Ok(());
        };
        if target.is_some_and(|target| target.get_id() == *id) {
            return Ok(());
        }
        let mut copy = OpenInode::new(self.target_root.file.try_clone()?)?;
        for name in first_path {
            copy = OpenInode::open_entry(&copy.file, &CString::new(name.as_bytes())?)?;
        }
        ensure!(copy.get_id() == *id, "another process has replaced the copy {first_path:?}");
        replace_entry(directory, name, |name| {
            let path = get_descriptor_path(&copy.file);
            Ok(rustix::fs::linkat(CWD, path, directory, name, AtFlags::SYMLINK_FOLLOW)?)
        })
    }
}
