//! Unnamed local files for the delayed stores that exceed the write buffer.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use memmap2::Mmap;
use stripefold_client::SpillStorage;

/// Unlike `/tmp`, it is rarely in memory.
const DEFAULT_DIRECTORY: &str = "/var/tmp";

struct SpillFile {
    mapping: Mmap,
    /// Of all files of the mount.
    total_length: Arc<AtomicU64>,
}

impl AsRef<[u8]> for SpillFile {
    fn as_ref(&self) -> &[u8] {
        &self.mapping
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.total_length.fetch_sub(self.mapping.len() as u64, Relaxed);
    }
}

pub fn create_spill_storage() -> SpillStorage {
    let directory = std::env::var_os("TMPDIR").filter(|path| !path.is_empty());
    let directory = PathBuf::from(directory.unwrap_or(DEFAULT_DIRECTORY.into()));
    let total_length = Arc::default();
    Arc::new(move |parts| {
        write_spill_file(&directory, &total_length, parts)
            .map_err(|error| io::Error::new(error.kind(), format!("{directory:?}: {error}")))
    })
}

fn write_spill_file(
    directory: &Path,
    total_length: &Arc<AtomicU64>,
    parts: &[Bytes],
) -> io::Result<Bytes> {
    let status = rustix::fs::statfs(directory)?;
    // It can be this mount, whose threads would then wait for their own page faults.
    if status.f_type == libc::FUSE_SUPER_MAGIC {
        return Err(io::Error::other("the directory is on a FUSE file system"));
    }
    let length: u64 = parts.iter().map(|part| part.len() as u64).sum();
    let free_bytes = status.f_bavail.saturating_mul(status.f_bsize as u64);
    if free_bytes < total_length.load(Relaxed) + 2 * length {
        return Err(io::Error::other("the stores would take over half of the free space"));
    }
    let mut writer = BufWriter::new(tempfile::tempfile_in(directory)?);
    parts.iter().try_for_each(|part| writer.write_all(part))?;
    let file = writer.into_inner()?;
    // After a failed write-back, an evicted page would read as zeros.
    file.sync_data()?;
    // SAFETY: the file has no name, and this function closes its only descriptor, so nothing changes it.
    let mapping = unsafe { Mmap::map(&file)? };
    total_length.fetch_add(length, Relaxed);
    Ok(Bytes::from_owner(SpillFile { mapping, total_length: total_length.clone() }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spill_file_has_no_name_and_counts_until_its_last_slice_is_dropped() {
        let (directory, total_length) = (tempfile::tempdir().unwrap(), Arc::default());
        let parts = ["first", "second"].map(Bytes::from);
        let tail = write_spill_file(directory.path(), &total_length, &parts).unwrap().slice(3..);
        assert_eq!((&tail[..], total_length.load(Relaxed)), (&b"stsecond"[..], 11));
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
        drop(tail);
        assert_eq!(total_length.load(Relaxed), 0);
    }

    #[test]
    fn spill_files_take_at_most_half_of_the_free_space() {
        let (directory, total_length) = (tempfile::tempdir().unwrap(), Arc::new((1 << 60).into()));
        let error =
            write_spill_file(directory.path(), &total_length, &["data".into()]).unwrap_err();
        assert!(error.to_string().contains("half of the free space"), "{error}");
    }
}
