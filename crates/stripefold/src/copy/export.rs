//! `snapshot export`, and the marker that records which snapshot a directory holds.

use std::ffi::{CString, OsStr};
use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use stripefold_fuse::commands::{CommandChannel, DiffEntry, IdentifySnapshot};

use super::copier::{Copier, CopyOptions, Selection, is_copied_name};
use super::diff::{check_diff_complete, fetch_diff};
use super::files::replace_entry;
use super::lock::TargetLock;
use super::reading::{OpenInode, list_names};
use super::{MARKER_FILE_NAME, MARKER_XATTR_NAME, open_directory, open_target, resolve_target};

const MAX_MARKER_LENGTH: usize = 1024;
/// Beyond it, one `syncfs` is cheaper, although it also waits for the writes of other programs.
const MAX_SYNCED_ENTRY_COUNT: usize = 2000;

/// The snapshots are replies to [`IdentifySnapshot`].
#[derive(PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum Marker {
    /// Each entry is that of `snapshot` or, if it differs there, that of `since` or a step between.
    Partial {
        snapshot: String,
        since: Option<String>,
    },
    Complete {
        snapshot: String,
    },
}

fn read_marker(root: &File) -> Result<Option<Marker>> {
    let mut bytes = Vec::new();
    if let Some(entry) = OpenInode::find_entry(root, MARKER_FILE_NAME)? {
        ensure!(entry.metadata.is_file(), "{MARKER_FILE_NAME:?} is not a regular file");
        entry.open_for_reading()?.take(MAX_MARKER_LENGTH as u64).read_to_end(&mut bytes)?;
    } else {
        bytes.resize(MAX_MARKER_LENGTH, 0);
        match rustix::fs::fgetxattr(root, MARKER_XATTR_NAME, &mut bytes[..]) {
            Err(Errno::NODATA | Errno::NOTSUP) => return Ok(None),
            length => bytes.truncate(length?),
        }
    }
    serde_json::from_slice(&bytes).context("its marker is not valid")
}

fn write_marker_file(root: &File, bytes: &[u8]) -> Result<()> {
    replace_entry(root, MARKER_FILE_NAME, |name| {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::openat(root, name, flags, Mode::from(0o644))?);
        file.write_all(bytes)?;
        Ok(file.sync_all()?)
    })
}

fn write_marker(root: &File, marker: &Marker) -> Result<()> {
    let bytes = serde_json::to_vec(marker)?;
    // An export that was moved here from another file system keeps its file.
    let result = match OpenInode::find_entry(root, MARKER_FILE_NAME)? {
        Some(_) => Err(Errno::NOTSUP),
        None => rustix::fs::fsetxattr(root, MARKER_XATTR_NAME, &bytes, XattrFlags::empty()),
    };
    match result {
        Err(Errno::NOTSUP) => write_marker_file(root, &bytes)?,
        result => result.context("cannot write its marker")?,
    }
    Ok(root.sync_all()?)
}

/// The channel keeps the snapshot's data.
fn identify_snapshot(path: &Path) -> Result<(String, CommandChannel)> {
    let channel = CommandChannel::open_directory(path)?;
    let id = channel
        .run_command(&IdentifySnapshot, drop)
        .with_context(|| format!("cannot use {path:?}"))?;
    Ok((id, channel))
}

fn build_selection(entries: Vec<DiffEntry>) -> Result<Selection> {
    let mut selections = Vec::from_iter(entries.iter().map(|_| Selection::default()));
    for entry in entries.into_iter().skip(1).rev() {
        let (mut selection, (parent_index, name)) =
            selections.pop().zip(entry.location).context("the diff has two roots")?;
        // A name that is both removed and added is a directory at most once.
        let siblings = &mut selections[parent_index].0;
        siblings.entry(CString::new(name.as_bytes())?).or_default().0.append(&mut selection.0);
    }
    selections.pop().context("the diff has no root")
}

fn has_copied_entries(root: &OpenInode) -> Result<bool> {
    Ok(list_names(root)?.iter().any(|name| is_copied_name(name, true)))
}

/// Fails if `target`, which is at `path` in the export, lacks a name of `source`.
fn check_names([source, target]: [&OpenInode; 2], path: &Path, is_recursive: bool) -> Result<()> {
    let (target_names, is_root) = (list_names(target)?, path.as_os_str().is_empty());
    for name in list_names(source)?.iter().filter(|name| is_copied_name(name, is_root)) {
        let path = path.join(OsStr::from_bytes(name.to_bytes()));
        ensure!(target_names.contains(name), "{path:?} was removed from the export; use --rescan");
        if is_recursive
            && let source = OpenInode::open_entry(&source.file, name)?
            && source.metadata.is_dir()
        {
            let target = OpenInode::open_entry(&target.file, name)?;
            ensure!(target.metadata.is_dir(), "{path:?} was replaced in the export; use --rescan");
            check_names([&source, &target], &path, true)?;
        }
    }
    Ok(())
}

/// Fails unless the run that `partial` describes may change the directory `root` with its `marker`.
fn check_marker(
    root: &OpenInode,
    marker: Option<&Marker>,
    partial: &Marker,
    is_rescan: bool,
) -> Result<()> {
    let since = if let Marker::Partial { since, .. } = partial { since.as_ref() } else { None };
    match marker {
        None => {
            ensure!(!has_copied_entries(root)?, "the directory is not empty, and is not an export");
            ensure!(since.is_none(), "the directory is empty; export without --since");
        }
        Some(marker) if is_rescan || marker == partial => {}
        Some(Marker::Partial { .. }) => {
            bail!(
                "another export to the directory is incomplete; repeat its command, or use --rescan"
            )
        }
        Some(Marker::Complete { snapshot }) => ensure!(
            since == Some(snapshot),
            "the directory is an export of another snapshot; name that one with --since, or use --rescan"
        ),
    }
    Ok(())
}

pub fn export_snapshot(
    path: &Path,
    directory: &Path,
    old_path: Option<&Path>,
    is_rescan: bool,
) -> Result<()> {
    let (source, (snapshot, _channel)) = (open_directory(path)?, identify_snapshot(path)?);
    let since = old_path.map(identify_snapshot).transpose()?.map(|(id, _)| id);
    let directory = resolve_target(directory)?;
    ensure!(
        since.is_none() || directory.exists(),
        "the directory is absent; export without --since"
    );
    ensure!(
        OpenInode::find_entry(&source.file, MARKER_FILE_NAME)?.is_none(),
        "the snapshot has an entry with the reserved name {MARKER_FILE_NAME:?}"
    );
    let target = open_target(path, &directory)?;
    let partial = Marker::Partial { snapshot: snapshot.clone(), since };
    let complete = Marker::Complete { snapshot };
    let read_usable_marker = || {
        let marker = read_marker(&target.file)?;
        // The marker outlasts `rm -rf DIRECTORY/*`.
        let is_stale = !has_copied_entries(&target)?
            && match (old_path, &marker) {
                (None, _) => true,
                (Some(_), Some(marker)) if *marker == complete => has_copied_entries(&source)?,
                (Some(old_path), Some(Marker::Complete { .. })) => {
                    has_copied_entries(&open_directory(old_path)?)?
                }
                (Some(_), _) => false,
            };
        let marker = marker.filter(|_| !is_stale);
        if marker.as_ref() != Some(&complete) {
            check_marker(&target, marker.as_ref(), &partial, is_rescan)?;
        }
        anyhow::Ok(marker)
    };
    // A refused directory gets no lock file.
    read_usable_marker()?;
    let lock = TargetLock::acquire_lock(&target.file)?;
    let marker = read_usable_marker()?;
    let mut options = CopyOptions {
        should_delete: true,
        should_compare_bytes: true,
        should_sync_inodes: false,
        should_verify_names: true,
    };
    if marker.as_ref() == Some(&complete) && !is_rescan {
        crate::daemon::raise_open_file_limit()?;
        let result = check_names([&source, &target], Path::new(""), old_path.is_none());
        drop(lock);
        // A kill can have come before this last step.
        return result.and(Copier::new((path, &source), &target, options)?.finish_root());
    }
    let mut selection = None;
    if let Some(old_path) = old_path {
        let entries = fetch_diff(old_path, path)?;
        check_diff_complete(&entries)?;
        // A resumed run finds files that are equal, but not durable.
        options.should_sync_inodes =
            entries.len() <= MAX_SYNCED_ENTRY_COUNT && marker.as_ref() != Some(&partial);
        selection = Some(build_selection(entries)?);
    }
    write_marker(&target.file, &partial)?;
    // The kernel does not forward `syncfs` to most FUSE servers.
    options.should_sync_inodes |=
        rustix::fs::fstatfs(&target.file)?.f_type == nix::libc::FUSE_SUPER_MAGIC;
    let copier = Copier::new((path, &source), &target, options)?;
    copier.copy_tree(selection.as_ref())?;
    match options.should_sync_inodes {
        true => target.file.sync_all()?,
        false => rustix::fs::syncfs(&target.file)?,
    }
    write_marker(&target.file, &complete)?;
    drop(lock);
    copier.finish_root()
}
