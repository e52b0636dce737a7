//! The directory of a mount's disk cache.

use std::fs::{self, DirBuilder};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::Mode;
use stripefold_client::Client;
use stripefold_disk::SystemDisk;
use xxhash_rust::xxh3::xxh3_64;

/// The previous process of a mountpoint keeps its lock until it has closed its sessions.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A mount works without its cache, so a failure is only logged.
pub async fn open_disk_cache(client: &Client, directory: &Path, mountpoint: &Path) {
    let open_cache = async {
        let (path, runtime) = (prepare_directory(directory, mountpoint)?, client.get_runtime());
        let deadline = runtime.now() + LOCK_TIMEOUT;
        let disk = loop {
            match SystemDisk::open(&path) {
                Err(error)
                    if error.kind() == ErrorKind::ResourceBusy && runtime.now() < deadline =>
                {
                    runtime.sleep(LOCK_RETRY_INTERVAL).await;
                }
                result => break result?,
            }
        };
        anyhow::Ok(client.open_disk_cache(disk).await?)
    };
    if let Err(error) = open_cache.await {
        tracing::warn!(?directory, "mounting without the disk cache: {error:#}");
    }
}

/// Returns the subdirectory of this user and `mountpoint`. Checksums detect damage but no forgery,
/// so no other user may be able to supply or replace it.
fn prepare_directory(directory: &Path, mountpoint: &Path) -> Result<PathBuf> {
    let (uid, mountpoint) = (rustix::process::geteuid().as_raw(), mountpoint.canonicalize()?);
    let create_directory = |path: &Path, mode| {
        let result = DirBuilder::new().recursive(true).mode(mode).create(path);
        result.with_context(|| format!("cannot create {}", path.display()))
    };
    let absolute_path = std::path::absolute(directory)?;
    ensure!(!absolute_path.starts_with(&mountpoint), "the directory is below the mountpoint");
    create_directory(directory, 0o755)?;
    let directory = directory.canonicalize()?;
    for ancestor in directory.ancestors() {
        let metadata = ancestor.metadata()?;
        let mode = Mode::from_raw_mode(metadata.mode());
        let is_protected = !mode.intersects(Mode::WGRP | Mode::WOTH) || mode.contains(Mode::SVTX);
        ensure!(
            is_protected && [0, uid].contains(&metadata.uid()),
            "other users can replace the entries of {}, which has owner {} and mode {:o}",
            ancestor.display(),
            metadata.uid(),
            mode.bits()
        );
    }
    let path = directory.join(format!("{uid}-{:016x}", xxh3_64(mountpoint.as_os_str().as_bytes())));
    create_directory(&path, 0o700)?;
    let metadata = fs::symlink_metadata(&path)?;
    ensure!(
        metadata.is_dir() && metadata.uid() == uid,
        "{} is not a directory of user {uid}",
        path.display()
    );
    Ok(path)
}
