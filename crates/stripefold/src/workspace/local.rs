//! The workspace of `--local-writes`: an overlay, or a copy where an overlay would be wrong.

use std::fs::{self, DirBuilder, File};
use std::io::{ErrorKind, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use rustix::mount::MoveMountFlags;
use rustix::time::{ClockId, clock_gettime};
use stripefold_fuse::commands::CommandChannel;
use stripefold_fuse::overlays::{LAYERS_NAME, UPPER_NAME, WORK_NAME};
use stripefold_protocol::Timestamp;

use super::Workspace;
use super::copy::copy_snapshot;
use super::overlay::LowerDirectory;
use super::processes::{Supervisor, print_message};
use crate::import::to_timestamp;

/// In a workspace that is not kept. It is locked while the workspace is in use.
const LOCK_FILE_NAME: &str = "stripefold-workspace.lock";
const MAX_CLOCK_DELAY: Duration = Duration::from_secs(300);

pub struct LocalWorkspace {
    path: PathBuf,
    /// Keeps its inode number from being reused.
    directory: File,
    /// `None` if the workspace is kept.
    lock_file: Option<File>,
    lower_directory: LowerDirectory,
    /// The mount. `None` if the workspace is a copy.
    overlay: Option<OwnedFd>,
    /// The newest ctime in the snapshot.
    newest_ctime: Timestamp,
}

impl LocalWorkspace {
    pub fn create(
        supervisor: &Supervisor,
        snapshot: &Path,
        path: &Path,
        is_kept: bool,
    ) -> Result<Self> {
        ensure!(
            CommandChannel::open_parent(path).is_err(),
            "with --local-writes it must be on a local disk"
        );
        let lower_directory = LowerDirectory::open(snapshot)?;
        remove_abandoned_workspaces(&path.with_file_name(""), &lower_directory);
        DirBuilder::new().mode(0o700).create(path)?;
        let directory = File::open(path)?;
        let (path, newest_ctime) = (path.into(), Timestamp(0));
        let mut workspace =
            Self { path, directory, lock_file: None, lower_directory, overlay: None, newest_ctime };
        match workspace.add_files(supervisor, is_kept) {
            Ok(newest_ctime) => Ok(Self { newest_ctime, ..workspace }),
            Err(error) => {
                drop(workspace.remove_directory());
                Err(error)
            }
        }
    }

    /// This machine dates the job's files, and the cluster has dated the snapshot's. Until the result
    /// is `None`, `make` would take a changed source for older than its outputs.
    pub fn compute_clock_delay(&self) -> Option<Duration> {
        let now = clock_gettime(ClockId::RealtimeCoarse);
        let nanoseconds = self.newest_ctime.0 - to_timestamp(now.tv_sec, now.tv_nsec).0;
        (nanoseconds >= 0).then(|| Duration::from_nanos(nanoseconds.try_into().unwrap_or(u64::MAX)))
    }

    pub fn wait_for_clock(&self, supervisor: &Supervisor) -> Result<()> {
        let Some(delay) = self.compute_clock_delay() else { return Ok(()) };
        let message = describe_clock_delay(delay);
        ensure!(delay <= MAX_CLOCK_DELAY, "{message}; set the clock, or omit --local-writes");
        if delay.as_secs() > 0 {
            print_message(format_args!("note: waiting, because {message}"));
        }
        // Unlike the supervisor, its child ends at a signal.
        let status = supervisor.run_child(|| {
            while let Some(delay) = self.compute_clock_delay() {
                std::thread::sleep(delay + Duration::from_millis(1));
            }
            Ok(0)
        })?;
        ensure!(status == 0, "a signal has ended the job before its start");
        Ok(())
    }

    /// Returns the newest ctime in the snapshot.
    fn add_files(&mut self, supervisor: &Supervisor, is_kept: bool) -> Result<Timestamp> {
        if !is_kept {
            let file = self.lock_file.insert(File::create_new(self.path.join(LOCK_FILE_NAME))?);
            file.lock()?;
            file.write_all(&describe_directory(&self.path, &self.directory.metadata()?))?;
            match self.lower_directory.create_overlay(&self.directory) {
                Ok(overlay) => {
                    self.overlay = Some(overlay.mount);
                    return Ok(overlay.newest_ctime);
                }
                Err(error) => {
                    print_message(format_args!("note: copying the whole snapshot: {error:#}"));
                    remove_layers(&self.path, &self.lower_directory)?;
                }
            }
        }
        let newest_ctime =
            copy_snapshot(supervisor, &self.lower_directory.path, &self.get_files_path());
        self.lower_directory.check_not_deleted().and(newest_ctime)
    }

    /// The copy, or the upper directory.
    fn get_files_path(&self) -> PathBuf {
        if self.lock_file.is_some() { self.path.join(UPPER_NAME) } else { self.path.clone() }
    }

    fn has_its_path(&self) -> Result<bool> {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let expected = get_identity(self.directory.metadata()?);
        match self.path.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            result => Ok(get_identity(result?) == expected),
        }
    }

    /// Spares a successor. A renamed workspace loses only its lock file, and so stays for good.
    pub fn remove_directory(mut self) -> Result<()> {
        // After a failure, the next snapshot only gets a new view.
        drop(self.overlay.take().map(|mount| self.lower_directory.close_overlay(mount)));
        if !self.has_its_path()? {
            _ = rustix::fs::unlinkat(&self.directory, LOCK_FILE_NAME, AtFlags::empty());
            return Ok(());
        }
        let result = match self.lock_file {
            Some(_) => remove_workspace(&self.path, &self.lower_directory),
            None => remove_directory_tree(&self.path),
        };
        result.with_context(|| format!("cannot remove {:?}", self.path))
    }
}

impl Workspace for LocalWorkspace {
    fn mount_at(&self, mountpoint: &Path) -> Result<()> {
        let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH;
        Ok(match &self.overlay {
            Some(mount) => rustix::mount::move_mount(mount, "", CWD, mountpoint, flags),
            None => rustix::mount::mount_bind(self.get_files_path(), mountpoint),
        }?)
    }

    fn open_channel(&self) -> Result<CommandChannel> {
        self.lower_directory.channel.reopen_directory()
    }

    fn check_not_removed(&self) -> Result<()> {
        let has_files = self.get_files_path().try_exists()?
            || self.overlay.is_some() && self.path.join(LAYERS_NAME).try_exists()?;
        let is_present = has_files && self.has_its_path()?;
        ensure!(is_present, "workspace {:?} was removed or renamed", self.path);
        self.overlay.iter().try_for_each(|_| self.lower_directory.check_not_deleted())
    }

    fn commit_changes(&self) -> Result<()> {
        Ok(())
    }

    fn release_resources(self: Box<Self>) -> Result<()> {
        if self.lock_file.is_some() { self.remove_directory() } else { Ok(()) }
    }
}

pub fn describe_clock_delay(delay: Duration) -> String {
    format!("this machine's clock is {delay:.1?} behind the snapshot's newest file")
}

/// The content of the lock file, which is wrong in a copied or renamed workspace.
fn describe_directory(path: &Path, metadata: &fs::Metadata) -> Vec<u8> {
    let suffix = format!("/ is a temporary workspace with inode {}\n", metadata.ino());
    [path.file_name().unwrap_or_default().as_bytes(), suffix.as_bytes()].concat()
}

/// Removes this user's workspaces whose supervisor has died, as after a power loss.
fn remove_abandoned_workspaces(parent: &Path, lower_directory: &LowerDirectory) {
    let remove_if_abandoned = |entry: fs::DirEntry| {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = rustix::fs::open(entry.path().join(LOCK_FILE_NAME), flags, Mode::empty())?;
        let (mut file, directory) = (File::from(file), entry.metadata()?);
        let expected = describe_directory(&entry.path(), &directory);
        // The content is written under the lock, so a workspace that is being created has none.
        let mut content = vec![0; expected.len()];
        file.read_exact(&mut content)?;
        let uids = [directory.uid(), file.metadata()?.uid()];
        if content == expected && uids == [rustix::process::geteuid().as_raw(); 2] {
            file.try_lock()?;
            // Its supervisor may just have removed it, and another job may have its name.
            if file.metadata()?.nlink() > 0 {
                remove_workspace(&entry.path(), lower_directory)?;
            }
        }
        anyhow::Ok(())
    };
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        drop(remove_if_abandoned(entry));
    }
}

/// The lock file is last, so that a later job finishes an interrupted removal.
fn remove_workspace(path: &Path, lower_directory: &LowerDirectory) -> Result<()> {
    remove_layers(path, lower_directory)?;
    remove_directory_tree(path)
}

fn remove_layers(workspace: &Path, lower_directory: &LowerDirectory) -> Result<()> {
    lower_directory.remove_private_layers(workspace)?;
    [UPPER_NAME, WORK_NAME].iter().try_for_each(|name| remove_directory_tree(&workspace.join(name)))
}

fn remove_directory_tree(directory: &Path) -> Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            Command::new("chmod").args(["-R", "u+rwX"]).arg(directory).output()?;
            Ok(fs::remove_dir_all(directory)?)
        }
        result => Ok(result?),
    }
}
