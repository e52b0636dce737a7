//! Runs the job in a mount namespace of its own, in which the workspace covers the base.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use nix::sched::{CloneFlags, unshare};
use nix::unistd::{Pid, getegid, geteuid, getgroups};
use rustix::event::{PollFd, PollFlags};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxAttributes, StatxFlags};
use rustix::io::Errno;
use rustix::mount::MountPropagationFlags;
use rustix::thread::CapabilitySet;
use stripefold_fuse::commands::{CommandChannel, EndJobGuard, MapOwnGroups, StartJobGuard};
use stripefold_protocol::Name;

use super::processes::{Supervisor, execute_command};
use super::{Workspace, get_descriptor_path};

const READY_MESSAGE: &str = "ready";
/// `openat2` fails if any rename on the machine overlaps its lookup of a `..`.
const MAX_OPEN_ATTEMPTS: usize = 100;

/// The files as the job sees them. It stays valid after the job's end.
pub struct JobView {
    _namespace: File,
    mount_table: File,
    root: OwnedFd,
    workspace: OwnedFd,
    mountpoint: PathBuf,
    /// Differs from `mountpoint` in a chroot.
    initial_link: PathBuf,
}

impl JobView {
    fn open(job: Pid, mountpoint: &Path) -> Result<Self> {
        let process = PathBuf::from(format!("/proc/{job}"));
        let open_directory = |name| {
            rustix::fs::open(process.join(name), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
        };
        let workspace = open_directory("cwd")?;
        Ok(Self {
            _namespace: File::open(process.join("ns/mnt"))?,
            mount_table: File::open(process.join("mountinfo"))?,
            root: open_directory("root")?,
            initial_link: get_descriptor_path(&workspace).read_link()?,
            workspace,
            mountpoint: mountpoint.into(),
        })
    }

    /// The kernel detaches a mount whose mount point is removed, replaced or fails a lookup. This
    /// check needs no lookup, so it cannot cause that.
    pub fn check_mounted(&self) -> Result<()> {
        let link = get_descriptor_path(&self.workspace).read_link()?;
        ensure!(link == self.initial_link, describe_detachment(&self.mountpoint));
        Ok(())
    }

    /// Follows symlinks as the job would.
    pub fn open_file(&self, relative_path: &Path) -> Result<File> {
        let path = self.mountpoint.join(relative_path);
        let flags = OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let mut attempts = (0..MAX_OPEN_ATTEMPTS).map(|_| {
            rustix::fs::openat2(&self.root, &path, flags, Mode::empty(), ResolveFlags::IN_ROOT)
        });
        let result = attempts.find(|result| !matches!(result, Err(Errno::AGAIN)));
        Ok(result.unwrap_or(Err(Errno::AGAIN))?.into())
    }
}

fn describe_detachment(mountpoint: &Path) -> String {
    format!(
        "the workspace is no longer at {mountpoint:?}, because one of the two was removed, moved or \
         unreachable"
    )
}

/// Stops the job once its absolute paths lead past the workspace.
enum PathGuard {
    /// The mount of the path refuses the job's calls.
    Mount {
        channel: CommandChannel,
        /// Opened in advance, because the directory can become unreadable.
        end_channel: CommandChannel,
    },
    Notifications {
        /// An inotify instance, which becomes readable when the path is moved. `None` if the user has
        /// too many. The supervisor then notices the move at its next regular check.
        instance: Option<OwnedFd>,
        /// After a detachment, a mount that cannot see the job delays its calls until this is closed.
        _channel: Option<CommandChannel>,
    },
}

impl PathGuard {
    fn start_guard(mountpoint: &Path) -> Result<Self> {
        // Renaming the source of a bind mount, or an ancestor of that, does not change the path.
        let movable_paths = mountpoint.ancestors().take_while(|path| !is_mount_root(path));
        let names = movable_paths.filter_map(|path| Name::new(path.file_name()?.as_bytes()).ok());
        let mut names: Vec<_> = names.collect();
        names.reverse();
        // The user need not be able to read the directory.
        let readable_ancestor = (mountpoint.ancestors().take(names.len() + 1).enumerate())
            .find_map(|(depth, path)| Some((depth, CommandChannel::open_directory(path).ok()?)));
        let mut hidden_channel = None;
        if let Some((depth, channel)) = readable_ancestor {
            let relative_names = names[names.len() - depth..].to_vec();
            let command = StartJobGuard { expected_names: names, relative_names };
            if channel.run_command(&command, drop)? {
                return Ok(Self::Mount { end_channel: channel.reopen_directory()?, channel });
            }
            hidden_channel = Some(channel);
        }
        let add_watches = |instance: &OwnedFd| {
            for directory in mountpoint.ancestors().filter(|path| !is_mount_root(path)) {
                _ = inotify::add_watch(instance, directory, WatchFlags::MOVE_SELF);
            }
        };
        let instance = inotify::init(CreateFlags::CLOEXEC).ok().inspect(add_watches);
        Ok(Self::Notifications { instance, _channel: hidden_channel })
    }

    fn get_events(&self) -> Option<PollFd<'_>> {
        let Self::Notifications { instance: Some(instance), .. } = self else { return None };
        Some(PollFd::new(instance, PollFlags::IN))
    }

    /// Also fails if the directory has been moved back.
    fn check_not_moved(&self, mountpoint: &Path) -> Result<()> {
        if let Self::Notifications { instance: Some(instance), .. } = self {
            ensure!(rustix::io::ioctl_fionread(instance)? == 0, describe_detachment(mountpoint));
        }
        Ok(())
    }

    fn end_guard(self, mountpoint: &Path) -> Result<()> {
        let Self::Mount { channel, end_channel } = self else {
            return self.check_not_moved(mountpoint);
        };
        let result = end_channel.run_command(&EndJobGuard(channel.get_token()), drop);
        let is_attached = result.with_context(|| describe_detachment(mountpoint))?;
        ensure!(is_attached, describe_detachment(mountpoint));
        Ok(())
    }
}

fn is_mount_root(path: &Path) -> bool {
    rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// Otherwise the job needs a user namespace.
pub fn can_mount() -> Result<bool> {
    Ok(rustix::thread::capabilities(None)?.effective.contains(CapabilitySet::SYS_ADMIN))
}

fn enter_namespaces(workspace: &dyn Workspace) -> Result<()> {
    if !can_mount()? {
        // The job keeps its ids, and `exec` ends the capabilities that this grants.
        let (uid, gid) = (geteuid(), getegid());
        let has_other_groups = getgroups()?.iter().any(|group| *group != gid);
        unshare(CloneFlags::CLONE_NEWUSER)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{uid} {uid} 1"))?;
        // It fails if the mount does not run as root, or cannot see this process.
        let map_all_groups = || workspace.open_channel()?.run_command(&MapOwnGroups, drop);
        if !has_other_groups || map_all_groups().is_err() {
            fs::write("/proc/self/gid_map", format!("{gid} {gid} 1"))?;
        }
    }
    unshare(CloneFlags::CLONE_NEWNS)?;
    let flags = MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC;
    Ok(rustix::mount::mount_change("/", flags)?)
}

fn enter_workspace(workspace: &dyn Workspace, mountpoint: &Path) -> Result<()> {
    enter_namespaces(workspace).context(
        "cannot create a mount namespace, which needs CAP_SYS_ADMIN or unprivileged user namespaces",
    )?;
    let result = workspace.mount_at(mountpoint);
    result.with_context(|| format!("cannot mount the workspace at {mountpoint:?}"))?;
    std::env::set_current_dir(mountpoint).with_context(|| format!("cannot enter {mountpoint:?}"))
}

/// Returns the exit status of `command` once all of the job's processes have ended.
pub fn run_job(
    supervisor: &Supervisor,
    workspace: &dyn Workspace,
    mountpoint: &Path,
    command: &[OsString],
) -> Result<(i32, JobView)> {
    let guard = PathGuard::start_guard(mountpoint)?;
    // In a user namespace, `chown` to root fails with `EINVAL`, and fakeroot tolerates only `EPERM`.
    let fakeroot_variable = (!can_mount()?).then_some(("FAKEROOTDONTTRYCHOWN", "1"));
    // The job reports the result of its mount, and waits until the supervisor has opened the view.
    let (mut socket, job_socket) = UnixStream::pair()?;
    let job = supervisor.start_job(|| {
        let mut socket = job_socket;
        let result = enter_workspace(workspace, mountpoint);
        let message = result.map_or_else(|error| format!("{error:#}"), |()| READY_MESSAGE.into());
        socket.write_all(message.as_bytes())?;
        socket.shutdown(Shutdown::Write)?;
        socket.read_exact(&mut [0])?;
        let mut process = Command::new(&command[0]);
        Ok(execute_command(
            process.args(&command[1..]).env("PWD", mountpoint).envs(fakeroot_variable),
        ))
    })?;
    let mut start_command = || {
        let message = std::io::read_to_string(&socket)?;
        ensure!(!message.is_empty(), "a signal has ended the job before its start");
        ensure!(message == READY_MESSAGE, message);
        let view = JobView::open(job, mountpoint).context("cannot find the job in /proc")?;
        socket.write_all(&[0])?;
        Ok(view)
    };
    let view = start_command();
    let mount_events = view.iter().map(|view| PollFd::new(&view.mount_table, PollFlags::PRI));
    let events = mount_events.chain(guard.get_events()).collect();
    let status = supervisor.wait_for_child(job, events, || match &view {
        Ok(view) => view.check_mounted().and_then(|()| guard.check_not_moved(mountpoint)),
        Err(error) => bail!("{error:#}"),
    })?;
    let view = view?;
    guard.end_guard(mountpoint).map(|()| (status, view))
}
