//! The workspace of `--local-writes`: an overlay, or a copy where an overlay would be wrong.

use std::fs::{self, DirBuilder, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use stripefold_fuse::commands::CommandChannel;

use super::Workspace;
use super::overlay::LowerDirectory;
use super::processes::{Supervisor, execute_command, print_message};

/// In a workspace that is not kept. It is locked while the workspace is in use.
const LOCK_FILE_NAME: &str = "stripefold-workspace.lock";

pub struct LocalWorkspace {
    path: PathBuf,
    /// `None` if the workspace is kept.
    lock_file: Option<File>,
    /// `None` if the workspace is a copy.
    lower_directory: Option<LowerDirectory>,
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
        remove_abandoned_workspaces(&path.with_file_name(""));
        DirBuilder::new().mode(0o700).create(path)?;
        let mut workspace = Self { path: path.into(), lock_file: None, lower_directory: None };
        let result = workspace.add_files(supervisor, lower_directory, is_kept);
        result.map(|()| workspace).inspect_err(|_| drop(remove_workspace(path)))
    }

    fn add_files(
        &mut self,
        supervisor: &Supervisor,
        lower_directory: LowerDirectory,
        is_kept: bool,
    ) -> Result<()> {
        if !is_kept {
            let file = self.lock_file.insert(File::create_new(self.path.join(LOCK_FILE_NAME))?);
            file.lock()?;
            file.write_all(describe_directory(&self.path.metadata()?).as_bytes())?;
            let Some(reason) = lower_directory.get_conflict() else {
                self.lower_directory = Some(lower_directory);
                return Ok(());
            };
            print_message(format_args!("note: copying the whole snapshot, because {reason}"));
        }
        let mut command = Command::new("cp");
        command.arg("-aT").args([&lower_directory.path, &self.get_files_path()]);
        let status = supervisor.run_child(|| Ok(execute_command(&mut command)))?;
        ensure!(status == 0, "{command:?} ended with status {status}");
        lower_directory.check_not_deleted()
    }

    /// The copy, or the upper directory.
    fn get_files_path(&self) -> PathBuf {
        if self.lock_file.is_some() { self.path.join("files") } else { self.path.clone() }
    }
}

impl Workspace for LocalWorkspace {
    fn mount_at(&self, mountpoint: &Path) -> Result<()> {
        let files = self.get_files_path();
        match &self.lower_directory {
            Some(lower) => lower.mount_overlay(&files, &self.path.join("overlay"), mountpoint),
            None => Ok(rustix::mount::mount_bind(&files, mountpoint)?),
        }
    }

    fn check_not_removed(&self) -> Result<()> {
        ensure!(self.get_files_path().try_exists()?, "workspace {:?} was removed", self.path);
        self.lower_directory.iter().try_for_each(LowerDirectory::check_not_deleted)
    }

    fn release_resources(self: Box<Self>) -> Result<()> {
        let result = self.lock_file.as_ref().map_or(Ok(()), |_| remove_workspace(&self.path));
        result.with_context(|| format!("cannot remove {:?}", self.path))
    }
}

/// The content of the lock file, which is wrong in a copy of the workspace.
fn describe_directory(metadata: &fs::Metadata) -> String {
    format!("temporary workspace with inode {}\n", metadata.ino())
}

/// Removes this user's workspaces whose supervisor has died, as after a power loss.
fn remove_abandoned_workspaces(parent: &Path) {
    let remove_if_abandoned = |entry: fs::DirEntry| {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = rustix::fs::open(entry.path().join(LOCK_FILE_NAME), flags, Mode::empty())?;
        let (mut file, directory) = (File::from(file), entry.metadata()?);
        let expected = describe_directory(&directory).into_bytes();
        // The content is written under the lock, so a workspace that is being created has none.
        let mut content = vec![0; expected.len()];
        file.read_exact(&mut content)?;
        let uids = [directory.uid(), file.metadata()?.uid()];
        if content == expected && uids == [rustix::process::geteuid().as_raw(); 2] {
            file.try_lock()?;
            // Its supervisor may just have removed it, and another job may have its name.
            if file.metadata()?.nlink() > 0 {
                remove_workspace(&entry.path())?;
            }
        }
        anyhow::Ok(())
    };
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        drop(remove_if_abandoned(entry));
    }
}

/// The lock file is last, so that a later job finishes an interrupted removal.
fn remove_workspace(path: &Path) -> Result<()> {
    // The kernel gives it mode 0.
    drop(fs::set_permissions(path.join("overlay/work"), PermissionsExt::from_mode(0o700)));
    for directory in [&path.join("files"), &path.join("overlay"), path] {
        match fs::remove_dir_all(directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                Command::new("chmod").args(["-R", "u+rwX"]).arg(directory).output()?;
                fs::remove_dir_all(directory)?;
            }
            result => result?,
        }
    }
    Ok(())
}
