//! Makes a target directory equal to a source. Each step can be repeated, so a second run resumes a first.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::{CStr, CString, OsStr};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, Mode};
use rustix::io::Errno;

use super::attributes::Caller;
use super::files::{
    create_copy, has_equal_content, is_state_file_name, is_temporary_name, remove_entry,
    replace_entry,
};
use super::reading::{FileVersion, OpenInode, get_descriptor_path, list_entries, list_names};
use super::source::{SourceDirectory, SourceLocation};
use crate::import::STACK_BYTES;
use crate::tree::create_transfer_progress;

/// The threads mostly wait for round trips and disks.
const THREAD_COUNT: usize = 32;
/// A full disk would otherwise fail each remaining file.
const MAX_FAILURE_COUNT: usize = 100;
/// For a source directory that is replaced during its copy.
const MAX_ATTEMPT_COUNT: usize = 5;

/// The entries of a directory that can differ, each with those of its own.
#[derive(Default)]
pub struct Selection(pub BTreeMap<CString, Selection>);

#[derive(Clone, Copy)]
pub struct CopyOptions {
    pub should_delete: bool,
    pub should_compare_bytes: bool,
    /// Syncs each changed inode. Otherwise the caller must sync the target's file system.
    pub should_sync_inodes: bool,
    /// Reports each name that a directory lacks after its copy. Only for an immutable source.
    pub should_verify_names: bool,
}

/// A device and an inode number.
type FileId = (u64, u64);
/// The path and the id of a file in the target.
type LinkedCopy = (PathBuf, FileId);

pub struct Copier<'a> {
    source_root: SourceDirectory<'a>,
    target_root: &'a OpenInode,
    options: CopyOptions,
    caller: Caller,
    /// For each source with several names. The lock is held while its first name is copied.
    linked_copies: Mutex<HashMap<FileVersion, Arc<Mutex<Option<LinkedCopy>>>>>,
    /// For each kept target with several names, the only source that it stands for.
    claimed_targets: Mutex<HashMap<FileId, FileVersion>>,
    progress: ProgressBar,
    entry_count: AtomicUsize,
    failure_count: AtomicUsize,
    has_exceeded_quota: AtomicBool,
}

pub fn is_copied_name(name: &CStr, is_in_root: bool) -> bool {
    !(is_temporary_name(name) || is_in_root && is_state_file_name(name))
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
            source_root: SourceDirectory::new(source_root, SourceLocation::Root(source_path)),
            target_root,
            options,
            caller: Caller::read_credentials()?,
            linked_copies,
            claimed_targets,
            progress: create_transfer_progress(None).with_finish(ProgressFinish::AndClear),
            entry_count,
            failure_count,
            has_exceeded_quota: false.into(),
        })
    }

    /// Copies all but the attributes of the root. Reports each entry that fails, and continues.
    pub fn copy_tree(&self, selection: Option<&Selection>) -> Result<()> {
        crate::daemon::raise_open_file_limit()?;
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).stack_size(STACK_BYTES);
        let result = pool.build()?.install(|| {
            self.copy_entries(&self.source_root, self.target_root, Path::new(""), selection)
        });
        ensure!(
            self.source_root.has_kept_name()?,
            "the source is gone: it was removed or replaced, or another mount has changed its path"
        );
        result?;
        let failure_count = self.failure_count.load(Relaxed);
        ensure!(
            failure_count == 0,
            "{failure_count} entries failed; repeat the command to resume it"
        );
        Ok(())
    }

    /// Also makes all changes durable on a mount, and those of the root on any file system.
    pub fn finish_root(&self) -> Result<()> {
        self.caller.copy_attributes(self.source_root.inode, &self.target_root.file)?;
        self.target_root.file.sync_all()?;
        if let Some(mtime) = self.caller.clamped_mtime.get() {
            bail!(
                "the target's file system has clamped mtimes that it cannot store, such as @{mtime}"
            );
        }
        if let Some(permissions) = self.caller.ignored_permissions.get() {
            bail!("the target's file system has ignored owners or modes, such as {permissions}");
        }
        Ok(())
    }

    pub fn has_exceeded_quota(&self) -> bool {
        self.has_exceeded_quota.load(Relaxed)
    }

    fn report_failure(&self, path: &Path, error: &anyhow::Error) {
        let errno = error.downcast_ref().copied();
        let errno =
            errno.or_else(|| error.downcast_ref().and_then(rustix::io::Errno::from_io_error));
        self.has_exceeded_quota.fetch_or(errno == Some(rustix::io::Errno::DQUOT), Relaxed);
        self.failure_count.fetch_add(1, Relaxed);
        self.progress.suspend(|| eprintln!("cannot copy {path:?}: {error:#}"));
    }

    fn has_too_many_failures(&self) -> bool {
        self.failure_count.load(Relaxed) >= MAX_FAILURE_COUNT
    }

    fn copy_entries(
        &self,
        source: &SourceDirectory,
        target: &OpenInode,
        path: &Path,
        selection: Option<&Selection>,
    ) -> Result<()> {
        self.caller.grant_owner_access(&target.file)?;
        self.caller.restrict_access(source.inode, &target.file)?;
        let is_root = path.as_os_str().is_empty();
        let mut source_names = list_names(source.inode)?;
        // The source can be the target of another copy. Its temporary files are incomplete.
        source_names.retain(|name| is_copied_name(name, is_root));
        let mut entries = match selection {
            Some(Selection(selected)) => BTreeMap::from_iter(
                selected.iter().map(|(name, inner)| (name.clone(), Some(inner))),
            ),
            None => BTreeMap::from_iter(source_names.iter().map(|name| (name.clone(), None))),
        };
        for (_, _, name) in list_entries(&target.open_for_reading()?)? {
            if is_temporary_name(&name) {
                remove_entry(&self.caller, &target.file, &name)?;
            } else if self.options.should_delete && selection.is_none() {
                entries.insert(name, None);
            }
        }
        entries.retain(|name, _| is_copied_name(name, is_root));
        // Removals come first: on a case-insensitive target, an old name leads to the new one's copy.
        let (copies, removals): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|(name, _)| source_names.contains(name));
        let failed_names = Mutex::new(BTreeSet::new());
        let get_path = |name: &CStr| path.join(OsStr::from_bytes(name.to_bytes()));
        let copy_entry = |(name, selection): (CString, _)| {
            if self.has_too_many_failures() || source.is_known_detached() {
                return;
            }
            let path = get_path(&name);
            // The copy of a detached directory is repeated.
            if let Err(error) = self.copy_entry(source, (&target.file, &name), &path, selection)
                && source.has_kept_path().unwrap_or(true)
            {
                self.report_failure(&path, &error);
                failed_names.lock().insert(name);
            }
            let entry_count = self.entry_count.fetch_add(1, Relaxed) + 1;
            self.progress.set_message(format!("({entry_count} entries)"));
        };
        removals.into_par_iter().for_each(copy_entry);
        copies.into_par_iter().for_each(copy_entry);
        if self.options.should_verify_names && !source.is_known_detached() {
            let mut names = list_names(target)?;
            names.append(&mut failed_names.into_inner());
            let error = anyhow!(
                "the target lacks this name; use --rescan, unless its file system ignores letter case"
            );
            (source_names.difference(&names).take_while(|_| !self.has_too_many_failures()))
                .for_each(|name| self.report_failure(&get_path(name), &error));
        }
        Ok(())
    }

    fn copy_entry(
        &self,
        parent: &SourceDirectory,
        (directory, name): (&File, &CStr),
        path: &Path,
        selection: Option<&Selection>,
    ) -> Result<()> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let Some(source) = OpenInode::find_entry(&parent.inode.file, name)? else {
                // A removed directory loses its path before its entries.
                if self.options.should_delete && parent.has_kept_path()? {
                    remove_entry(&self.caller, directory, name)?;
                }
                return Ok(());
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
            if !is_directory {
                return match source.metadata.nlink() > 1 {
                    true => self.copy_hard_link(&source, (directory, name), target, path),
                    false => self.copy_file(&source, (directory, name), target).map(drop),
                };
            }
            let source = SourceDirectory::new(&source, SourceLocation::Entry(parent, name));
            let result = self.copy_directory(&source, (directory, name), target, path, selection);
            if source.has_kept_name()? {
                return result;
            }
        }
        bail!("it was replaced during each of {MAX_ATTEMPT_COUNT} attempts")
    }

    fn copy_directory(
        &self,
        source: &SourceDirectory,
        (directory, name): (&File, &CStr),
        target: Option<OpenInode>,
        path: &Path,
        selection: Option<&Selection>,
    ) -> Result<()> {
        ensure!(source.inode.get_id() != self.target_root.get_id(), "it is the target");
        let target = match target {
            Some(target) => target,
            None => {
                rustix::fs::mkdirat(directory, name, Mode::RWXU)?;
                OpenInode::open_entry(directory, name)?
            }
        };
        ensure!(target.metadata.is_dir(), Errno::NOTDIR);
        self.copy_entries(source, &target, path, selection)?;
        let target = target.open_for_reading()?;
        self.caller.copy_attributes(source.inode, &target)?;
        self.sync_inode(&target)
    }

    fn sync_inode(&self, file: &File) -> Result<()> {
        if self.options.should_sync_inodes { Ok(file.sync_all()?) } else { Ok(()) }
    }

    /// False if `target` cannot be kept as the copy of `source`. Its other names can be outside the
    /// tree, so a file with several is never changed.
    fn claim_target(&self, source: &OpenInode, target: &OpenInode) -> Result<bool> {
        let link_count = target.metadata.nlink();
        if link_count == 1 {
            return Ok(true);
        }
        let version = FileVersion::new(&source.file, &source.metadata);
        Ok(link_count <= source.metadata.nlink()
            && self.caller.has_equal_attributes(source, target)?
            && *self.claimed_targets.lock().entry(target.get_id()).or_insert(version) == version)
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
            && self.claim_target(source, &target)?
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
        let version = FileVersion::new(&source.file, &source.metadata);
        let linked_copy = self.linked_copies.lock().entry(version).or_default().clone();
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
