//! The temporary mountpoint of a connection. A child process, the *cleaner*, removes it when its
//! standard input closes, and so also after `SIGKILL` of the mount. It holds a lock file, by which the
//! next connection finds the mountpoints whose cleaner was killed too.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use parking_lot::Mutex;
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Pid, WaitOptions, geteuid, waitpid};
use serde::{Deserialize, Serialize};

use crate::root_binding::read_device;

/// systemd sends SIGTERM to the remaining processes of a unit.
const CLEANER_SCRIPT: &str = r#"trap "" TERM HUP; read line; umount -l "$1" || fusermount3 -uz "$1"; rmdir "$1"; rm "$1.lock""#;
const NAME_PREFIX: &str = "stripefold-snapshots-";

pub struct Mountpoint {
    pub path: PathBuf,
    /// Its process id and standard input.
    cleaner: Mutex<Option<(i32, OwnedFd)>>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedMountpoint {
    path: PathBuf,
    cleaner_id: i32,
    cleaner_input: RawFd,
}

/// Call it once for a descriptor that the previous process of the mount has left open.
pub fn take_descriptor(number: RawFd) -> io::Result<OwnedFd> {
    std::fs::read_link(format!("/proc/self/fd/{number}"))?;
    // SAFETY: the descriptor has been open since `execve`, so nothing else in this process owns it.
    let descriptor = unsafe { OwnedFd::from_raw_fd(number) };
    fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
    Ok(descriptor)
}

fn build_cleaner_command(mountpoint: &Path, lock_file: File) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", CLEANER_SCRIPT, "stripefold-cleaner"]).arg(mountpoint);
    command.stdout(lock_file).stderr(Stdio::null()).current_dir("/").process_group(0);
    command
}

/// A request would not tell them from those of a paused mount.
fn remove_abandoned_mountpoints(parent: &Path) {
    let remove_if_abandoned = |entry: fs::DirEntry| {
        let name = entry.file_name();
        let name =
            name.to_str()?.strip_suffix(".lock").filter(|name| name.starts_with(NAME_PREFIX))?;
        entry.metadata().ok().filter(|file| file.is_file() && file.uid() == geteuid().as_raw())?;
        let lock_file = File::open(entry.path()).ok().filter(|file| file.try_lock().is_ok())?;
        build_cleaner_command(&parent.join(name), lock_file).stdin(Stdio::null()).status().ok()
    };
    fs::read_dir(parent)
        .into_iter()
        .flatten()
        .flatten()
        .for_each(|entry| _ = remove_if_abandoned(entry));
}

impl Mountpoint {
    pub fn create_directory() -> io::Result<Self> {
        // Root's TMPDIR can be closed to other users.
        let parent = if geteuid().is_root() { "/run".into() } else { std::env::temp_dir() };
        if parent.to_str().is_none() {
            return Err(io::Error::other(format!("TMPDIR {parent:?} is not UTF-8")));
        }
        remove_abandoned_mountpoints(&parent);
        let directory = tempfile::TempDir::with_prefix_in(NAME_PREFIX, &parent)?;
        let (lock_file, (reader, writer)) = (tempfile::NamedTempFile::new_in(parent)?, io::pipe()?);
        lock_file.as_file().lock()?;
        let lock_file = lock_file.persist_noclobber(directory.path().with_extension("lock"))?;
        let id = build_cleaner_command(directory.path(), lock_file).stdin(reader).spawn()?.id();
        Ok(Self { path: directory.keep(), cleaner: Some((id as i32, writer.into())).into() })
    }

    pub fn is_attached(&self) -> bool {
        let parent_device = self.path.parent().and_then(|parent| read_device(parent).ok());
        read_device(&self.path).is_ok_and(|device| Some(device) != parent_device)
    }

    pub fn detach_mount(&self) {
        let Some((id, input)) = self.cleaner.lock().take() else { return };
        drop(input);
        let _ = waitpid(Pid::from_raw(id), WaitOptions::empty());
    }

    pub fn set_descriptor_flags(&self, flags: FdFlags) -> io::Result<()> {
        Ok(self.cleaner.lock().iter().try_for_each(|(_, input)| fcntl_setfd(input, flags))?)
    }

    pub fn save_state(&self) -> Option<SavedMountpoint> {
        self.cleaner.lock().as_ref().map(|(id, input)| SavedMountpoint {
            path: self.path.clone(),
            cleaner_id: *id,
            cleaner_input: input.as_raw_fd(),
        })
    }

    pub fn restore_state(saved: SavedMountpoint) -> io::Result<Self> {
        let cleaner = (saved.cleaner_id, take_descriptor(saved.cleaner_input)?);
        Ok(Self { path: saved.path, cleaner: Some(cleaner).into() })
    }
}

impl Drop for Mountpoint {
    fn drop(&mut self) {
        self.detach_mount();
    }
}
