//! The kinds of file in a data directory, and the faults that can hit them.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use fuser::Errno;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use super::faulty_disk::{BLOCK_LENGTH, FaultyDisk};

const OLD_COPIES_PER_KIND: usize = 8;
const LAST_SEGMENT_SUFFIX: &str = " (last)";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    FlippedBit,
    Truncation,
    Deletion,
    /// An earlier content of the file, or else of another one of its kind.
    OldCopy,
    /// `EIO` for reads of one block, for as long as the node keeps it.
    BadBlock,
    /// `EIO` for writes and syncs of all files of the kind, for a while.
    WriteError,
    /// `ENOSPC` for the files of the kind, for a while, although the disk reports free space.
    NoSpace,
    /// `ENOSPC` for all files, for a while.
    FullDisk,
}

pub const FAULTS: [Fault; 8] = {
    use Fault::*;
    [FlippedBit, Truncation, Deletion, OldCopy, BadBlock, WriteError, NoSpace, FullDisk]
};

/// Replaces the numbers and ids in a relative path with `#`.
fn generalize_name(name: &Path) -> String {
    let generalize_part = |part: &str| {
        let word = part.trim_end_matches(['-', '/', '.']);
        let digits = word.strip_prefix('v').unwrap_or(word);
        let is_number = !digits.is_empty() && digits.chars().all(|digit| digit.is_ascii_hexdigit());
        if is_number { part.replace(digits, "#") } else { part.to_owned() }
    };
    name.to_str().unwrap().split_inclusive(['-', '/', '.']).map(generalize_part).collect()
}

/// The files by kind. The last segment of a log is a kind of its own.
pub fn list_files(disk: &FaultyDisk) -> BTreeMap<String, Vec<PathBuf>> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    let entries = walkdir::WalkDir::new(&disk.path).sort_by_file_name().into_iter().flatten();
    for path in entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()) {
        let kind = generalize_name(path.strip_prefix(&disk.path).unwrap());
        if !kind.contains(".tmp") {
            kinds.entry(kind).or_default().push(path);
        }
    }
    for kind in Vec::from_iter(kinds.keys().filter(|kind| kind.ends_with(".v#")).cloned()) {
        let last = kinds.get_mut(&kind).unwrap().pop().unwrap();
        kinds.insert(kind + LAST_SEGMENT_SUFFIX, vec![last]);
    }
    kinds
}

/// Earlier files of one node, by kind.
#[derive(Default)]
pub struct OldCopies(BTreeMap<String, VecDeque<(PathBuf, Vec<u8>)>>);

impl OldCopies {
    pub fn copy_files(&mut self, disk: &FaultyDisk) {
        for (kind, paths) in list_files(disk) {
            let copies = self.0.entry(kind.replace(LAST_SEGMENT_SUFFIX, "")).or_default();
            let copy = paths.last().and_then(|path| Some((path.clone(), fs::read(path).ok()?)));
            copies.extend(copy.filter(|copy| !copies.contains(copy)));
            copies.drain(..copies.len().saturating_sub(OLD_COPIES_PER_KIND));
        }
    }
}

/// Returns the damaged file, or `None` if the fault cannot apply to this kind now.
pub fn inject_fault(
    disk: &FaultyDisk,
    old_copies: &OldCopies,
    (kind, fault): (&str, Fault),
    random: &mut StdRng,
) -> io::Result<Option<PathBuf>> {
    let Some(path) = list_files(disk).remove(kind).into_iter().flatten().choose(random) else {
        return Ok(None);
    };
    let (file, content) = (File::options().write(true).open(&path)?, fs::read(&path)?);
    // Log segments end in zeros, and have their newest records before them.
    let length = content.iter().rposition(|byte| *byte != 0).map_or(content.len(), |last| last + 1);
    let start = if random.random() { 0 } else { length.saturating_sub(2000) };
    let offset = (length > 0).then(|| random.random_range(start..length));
    let kind = kind.replace(LAST_SEGMENT_SUFFIX, "");
    let mut faults = disk.faults.lock().unwrap();
    match (fault, offset) {
        (Fault::Deletion, _) => fs::remove_file(&path)?,
        (_, None) => return Ok(None),
        (Fault::FlippedBit, Some(offset)) => {
            file.write_all_at(&[content[offset] ^ 1 << random.random_range(0..8)], offset as u64)?
        }
        (Fault::Truncation, Some(offset)) => file.set_len(offset as u64)?,
        (Fault::OldCopy, _) => {
            let copies = old_copies.0.get(&kind).into_iter().flatten();
            let copies = copies.filter(|copy| copy.1 != content);
            let own_copy = copies.clone().filter(|copy| copy.0 == path).choose(random);
            let Some((_, copy)) = own_copy.or_else(|| copies.choose(random)) else {
                return Ok(None);
            };
            file.write_all_at(copy, 0)?;
            file.set_len(copy.len() as u64)?;
        }
        (Fault::BadBlock, Some(offset)) => {
            faults.bad_block =
                Some((file.metadata()?.ino(), offset as u64 / BLOCK_LENGTH * BLOCK_LENGTH));
        }
        (Fault::WriteError | Fault::NoSpace | Fault::FullDisk, _) => {
            let error = if fault == Fault::WriteError { Errno::EIO } else { Errno::ENOSPC };
            let root = disk.path.clone();
            faults.is_full = fault == Fault::FullDisk;
            // A file that is replaced as a whole is written under a temporary name.
            let is_selected = move |path: &Path| {
                let name = generalize_name(path.strip_prefix(&root).unwrap());
                let is_temporary = kind.ends_with("current") && name.contains("tree/.tmp");
                fault == Fault::FullDisk || name.trim_end_matches(".tmp") == kind || is_temporary
            };
            faults.write_error = Some((error, Box::new(is_selected)));
        }
    }
    Ok(Some(path))
}
