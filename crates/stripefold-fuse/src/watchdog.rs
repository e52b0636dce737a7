//! A child process that aborts the kernel's connection when the mount is killed.
//!
//! A notification can wait uninterruptibly for a page or a directory whose request the dead process
//! will never answer. Its thread keeps `/dev/fuse` open, so the kernel would not end the connection.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::fs::{Mode, OFlags};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags};
use rustix::process::{Signal, set_parent_process_death_signal};

/// systemd sends SIGTERM to all processes of a unit.
const WATCHDOG_SCRIPT: &str = "trap '' TERM HUP; trap 'echo 1; exit' USR1; read line";

/// The control file of the connection whose file system has the device number `(major, minor)`.
fn open_abort_file((major, minor): (u32, u32)) -> rustix::io::Result<OwnedFd> {
    let (path, flags) =
        (format!("{}/abort", major << 20 | minor), OFlags::WRONLY | OFlags::CLOEXEC);
    // A container lacks this mount, and only root can make a private one.
    rustix::fs::open(format!("/sys/fs/fuse/connections/{path}"), flags, Mode::empty()).or_else(
        |_| {
            let context = rustix::mount::fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
            rustix::mount::fsconfig_create(&context)?;
            let attributes = MountAttrFlags::empty();
            let root = rustix::mount::fsmount(context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?;
            rustix::fs::openat(root, path, flags, Mode::empty())
        },
    )
}

/// The watchdog acts when the calling thread exits, since the process cannot exit before that.
pub fn start_watchdog(device: (u32, u32)) -> io::Result<()> {
    // The child holds both ends, so its `read` ends only by a signal.
    let (reader, writer) = io::pipe()?;
    let mut command = Command::new("/bin/sh");
    command.args(["-c", WATCHDOG_SCRIPT, "fuse-watchdog"]).current_dir("/").process_group(0);
    command.stdin(reader).stdout(open_abort_file(device)?).stderr(writer);
    // SAFETY: the closure makes one system call and allocates nothing.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::USR1))?)) };
    command.spawn().map(drop)
}
