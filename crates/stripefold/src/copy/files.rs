//! Compares, creates and removes single entries of a target, without following symlinks.

use std::ffi::{CStr, CString};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use itertools::Itertools;
use rustix::fs::{Advice, AtFlags, FileType, Mode, OFlags};
use rustix::io::Errno;

use super::MARKER_FILE_NAME;
use super::attributes::Caller;
use super::lock::LOCK_FILE_NAME;
use super::reading::{
    OpenInode, list_data_ranges, list_entries, read_block, read_data_blocks, split_into_blocks,
};

const TEMPORARY_PREFIX: &str = ".stripefold-partial-";

pub fn is_temporary_name(name: &CStr) -> bool {
    let digits = name.to_bytes().strip_prefix(TEMPORARY_PREFIX.as_bytes());
    digits.is_some_and(|digits| digits.len() == 16 && digits.iter().all(u8::is_ascii_hexdigit))
}

/// True for the files that a copy keeps in the root of its target.
pub fn is_state_file_name(name: &CStr) -> bool {
    [MARKER_FILE_NAME, LOCK_FILE_NAME].contains(&name)
}

/// It is random, so a run never renames the temporary file of a concurrent run on another mount.
fn generate_temporary_name() -> CString {
    CString::new(format!("{TEMPORARY_PREFIX}{:016x}", rand::random::<u64>()))
        .expect("it has no NUL")
}

/// Replaces the entry `name` at once with what `create` makes under a temporary name.
pub fn replace_entry(
    directory: &File,
    name: &CStr,
    create: impl FnOnce(&CStr) -> Result<()>,
) -> Result<()> {
    let temporary_name = generate_temporary_name();
    (create(&temporary_name))
        .and_then(|()| Ok(rustix::fs::renameat(directory, &temporary_name, directory, name)?))
        .inspect_err(|_| _ = rustix::fs::unlinkat(directory, &temporary_name, AtFlags::empty()))
}

/// Creates `name` with the content of `source`, which is no directory. Only the caller can access it.
pub fn create_copy(
    source: &OpenInode,
    directory: &File,
    name: &CStr,
    progress: &ProgressBar,
) -> Result<File> {
    let (metadata, mode) = (&source.metadata, Mode::RUSR | Mode::WUSR);
    match FileType::from_raw_mode(metadata.mode()) {
        FileType::RegularFile => {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let (input, mut end) = (source.open_for_reading()?, 0);
            let output = File::from(rustix::fs::openat(directory, name, flags, mode)?);
            read_data_blocks(&input, metadata.len(), |offset, bytes| {
                progress.inc(bytes.len() as u64);
                end = offset + bytes.len() as u64;
                Ok(output.write_all_at(&bytes, offset)?)
            })?;
            if end < metadata.len() {
                output.set_len(metadata.len())?;
            }
            return Ok(output);
        }
        FileType::Symlink => rustix::fs::symlinkat(read_symlink(source)?, directory, name)?,
        file_type => rustix::fs::mknodat(directory, name, file_type, mode, metadata.rdev())?,
    }
    let copy = OpenInode::open_entry(directory, name)?;
    let is_own_copy =
        copy.metadata.file_type() == metadata.file_type() && copy.metadata.nlink() == 1;
    ensure!(is_own_copy, "another process has replaced its copy");
    Ok(copy.file)
}

fn read_symlink(inode: &OpenInode) -> Result<CString> {
    Ok(rustix::fs::readlinkat(&inode.file, c"", Vec::new())?)
}

/// Without `should_compare_bytes`, regular files with the same size and mtime count as equal.
pub fn has_equal_content(
    source: &OpenInode,
    target: &OpenInode,
    should_compare_bytes: bool,
) -> Result<bool> {
    let (expected, actual) = (&source.metadata, &target.metadata);
    if expected.file_type() != actual.file_type() {
        Ok(false)
    } else if expected.is_symlink() {
        Ok(read_symlink(source)? == read_symlink(target)?)
    } else if !expected.is_file() {
        Ok(expected.rdev() == actual.rdev())
    } else if expected.len() != actual.len() {
        Ok(false)
    } else if should_compare_bytes {
        // A target that cannot be read is replaced.
        let Ok(target) = target.open_for_reading() else { return Ok(false) };
        // After a failed write-back, the cached pages are clean and have bytes that the disk lacks.
        rustix::fs::fadvise(&target, 0, None, Advice::DontNeed)?;
        has_equal_bytes([source.open_for_reading()?, target], expected.len())
    } else {
        Ok(expected.modified()? == actual.modified()?)
    }
}

/// Joins those of the sorted `ranges` that overlap or adjoin.
fn coalesce_ranges(ranges: impl Iterator<Item = Range<u64>>) -> impl Iterator<Item = Range<u64>> {
    ranges.coalesce(|left, right| match right.start <= left.end {
        true => Ok(left.start..left.end.max(right.end)),
        false => Err((left, right)),
    })
}

/// True if a new copy of `source_ranges` would allocate each block of `target_ranges` too.
fn has_no_excess_blocks(
    source_ranges: &[Range<u64>],
    target_ranges: &[Range<u64>],
    block_length: u64,
) -> bool {
    let allocated_ranges = Vec::from_iter(coalesce_ranges(source_ranges.iter().map(|range| {
        range.start - range.start % block_length..range.end.next_multiple_of(block_length)
    })));
    target_ranges.iter().all(|range| {
        let index = allocated_ranges.partition_point(|allocated| allocated.end < range.end);
        allocated_ranges.get(index).is_some_and(|allocated| allocated.start <= range.start)
    })
}

/// Zeros in `target` do not equal a hole in `source`, because they take space.
fn has_equal_bytes([source, target]: [File; 2], size: u64) -> Result<bool> {
    let source_ranges = list_data_ranges(&source, size)?;
    let Ok(target_ranges) = list_data_ranges(&target, size) else { return Ok(false) };
    if !has_no_excess_blocks(&source_ranges, &target_ranges, target.metadata()?.blksize().max(1)) {
        return Ok(false);
    }
    let ranges =
        source_ranges.into_iter().merge_by(target_ranges, |left, right| left.start <= right.start);
    for block in coalesce_ranges(ranges).flat_map(split_into_blocks) {
        if Some(read_block(&source, block.clone())?) != read_block(&target, block).ok() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Removes `name` with all below it, but nothing on another file system.
pub fn remove_entry(caller: &Caller, directory: &File, name: &CStr) -> Result<()> {
    let Some(entry) = OpenInode::find_entry(directory, name)? else { return Ok(()) };
    let mut flags = AtFlags::empty();
    if entry.metadata.is_dir() {
        flags = AtFlags::REMOVEDIR;
        // This fails with `EBUSY` for a mount point, even if it is not empty.
        match rustix::fs::unlinkat(directory, name, flags) {
            Err(Errno::NOTEMPTY | Errno::EXIST) => {}
            result => return result.with_context(|| format!("cannot remove {name:?}")),
        }
        caller.grant_owner_access(&entry.file)?;
        for (_, _, name) in list_entries(&entry.open_for_reading()?)? {
            remove_entry(caller, &entry.file, &name)?;
        }
    }
    rustix::fs::unlinkat(directory, name, flags).with_context(|| format!("cannot remove {name:?}"))
}
