//! Creation, conversion and removal of a store's directory, each atomic in a crash.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::journal::Journal;
use super::tree::{END_KEY, POSITION_KEY, TREE_DIRECTORY, describe_damage, ingest_changes};
use super::{tree, version1};
use crate::LogPosition;
use crate::permissions::create_private_directory;

/// An empty file has the version in its name, so that no damaged byte can change it.
const MARKER_PREFIX: &str = "store-format-";
const STORE_VERSION: &str = "2";

/// Leaves a store of the current version at `path`. An unknown version fails with `Unsupported`.
pub fn prepare_store(path: &Path) -> io::Result<()> {
    let temporary_path = get_temporary_path(path);
    if !path.try_exists()? {
        create_store(&temporary_path, std::iter::empty())?;
        fs::rename(&temporary_path, path)?;
        return sync_parent(path);
    }
    match find_version(path)?.as_deref() {
        Some(STORE_VERSION) => {}
        Some(version) => {
            let message = format!(
                "the store has format version {version}, but this program reads 1 and {STORE_VERSION}"
            );
            return Err(io::Error::new(ErrorKind::Unsupported, message));
        }
        None => {
            let pairs = version1::read_pairs(path)?;
            tracing::info!(path = %path.display(), "converting a store of version 1");
            create_store(&temporary_path, pairs)?;
            renameat_with(CWD, &temporary_path, CWD, path, RenameFlags::EXCHANGE)?;
        }
    }
    // An earlier process can have ended between its rename and this sync.
    sync_parent(path)?;
    remove_directory(&temporary_path)
}

pub fn list_stores(parent: &Path) -> io::Result<Vec<String>> {
    let mut names = std::collections::BTreeSet::new();
    for entry in fs::read_dir(parent)? {
        let entry = entry?;
        if entry.path().is_dir() {
            names.insert(entry.file_name().to_string_lossy().trim_end_matches(".tmp").to_owned());
        }
    }
    Ok(Vec::from_iter(names))
}

pub fn remove_store(path: &Path) -> io::Result<()> {
    let temporary_path = get_temporary_path(path);
    remove_directory(&temporary_path)?;
    if path.try_exists()? {
        fs::rename(path, &temporary_path)?;
        sync_parent(path)?;
    }
    remove_directory(&temporary_path)
}

fn find_version(path: &Path) -> io::Result<Option<String>> {
    for entry in fs::read_dir(path)? {
        if let Some(version) = entry?.file_name().to_string_lossy().strip_prefix(MARKER_PREFIX) {
            return Ok(Some(version.to_owned()));
        }
    }
    match path.join(version1::MARKER_NAME).try_exists()? {
        true => Ok(None),
        false => Err(describe_damage("the format marker is missing")),
    }
}

/// `pairs` is in ascending order. A failure leaves nothing at `path`.
fn create_store(
    path: &Path,
    pairs: impl Iterator<Item = io::Result<(Bytes, Bytes)>>,
) -> io::Result<()> {
    remove_directory(path)?;
    let create_files = || {
        create_private_directory(path)?;
        let position = Journal::open(path, LogPosition::default(), drop)?.get_end();
        let first_pair = (Bytes::from_static(POSITION_KEY), tree::encode_position(position));
        let pairs = pairs.map(|pair| pair.and_then(|pair| tree::check_key(&pair.0).map(|()| pair)));
        let pairs = [Ok(first_pair)].into_iter().chain(pairs);
        let tree = tree::create_tree(&path.join(TREE_DIRECTORY), Default::default())?;
        ingest_changes(&tree, pairs.map(|pair| pair.map(|(key, value)| (key, Some(value)))))?;
        tree::move_to_last_level(&tree)?;
        // In a table of its own, so that ascending bulk writes overlap no table and are never rewritten.
        ingest_changes(&tree, [Ok((Bytes::from_static(END_KEY), Some(Bytes::new())))].into_iter())?;
        tree::move_to_last_level(&tree)?;
        File::create(path.join(format!("{MARKER_PREFIX}{STORE_VERSION}")))?;
        File::open(path)?.sync_all()
    };
    create_files().inspect_err(|_| drop(remove_directory(path)))
}

fn get_temporary_path(path: &Path) -> PathBuf {
    path.with_added_extension("tmp")
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

fn remove_directory(path: &Path) -> io::Result<()> {
    if path.try_exists()? { fs::remove_dir_all(path) } else { Ok(()) }
}
