//! The threads in which a real mount makes system calls on itself.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, Statx, StatxFlags, Timespec, Timestamps};
use rustix::thread::CapabilitySet;
use stripefold_coherence::{HelperAction, HelperCall, HelperThread};
use stripefold_platform::start_thread_with_retries;
use stripefold_protocol::{Name, Timestamp};

use crate::foreign_descriptors::duplicate_descriptor;
use crate::helper_directory;
use crate::root_binding::RootBinding;
use crate::wire::INodeNo;

/// `FILEID_INO64_GEN`.
const FUSE_HANDLE_TYPE: u32 = 0x81;
/// `restart-mount` waits for each helper.
const MAX_REPETITION_DURATION: Duration = Duration::from_millis(50);

/// Even SIGKILL does not end the wait for a reply. A killed mount would never exit if the thread of `job` kept
/// `/dev/fuse` open. So `job` must use no descriptor that it has not opened, and wake no task.
pub fn start_without_descriptors(
    job: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<JoinHandle<io::Result<()>>> {
    let run = || {
        // SAFETY: it gives the thread its own descriptor table, and the thread uses no older descriptor.
        match unsafe {
            libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE)
        } {
            0 => job(),
            _ => Err(io::Error::last_os_error()),
        }
    };
    let sleep = async |duration| std::thread::sleep(duration);
    futures::executor::block_on(start_thread_with_retries("fuse-helper", run, sleep))
}

fn run_without_descriptors(
    job: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    join_thread(start_without_descriptors(job)?)
}

fn join_thread(thread: JoinHandle<io::Result<()>>) -> io::Result<()> {
    thread.join().map_err(|_| io::Error::other("the helper thread has panicked"))?
}

/// Fails if the kernel or a seccomp filter refuses a system call that helpers need.
pub fn check_helper_calls() -> io::Result<()> {
    let open_root = || {
        let root = rustix::fs::open("/", OFlags::PATH, Mode::empty())?;
        read_status(&open_name(&root, b".")?, AtFlags::STATX_DONT_SYNC).map(drop)
    };
    run_without_descriptors(open_root).map_err(|error| {
        let message = format!(
            "cannot call close_range, openat2 or statx: {error}; use Linux 5.9 or later, and allow these calls in the seccomp filter"
        );
        io::Error::new(error.kind(), message)
    })
}

/// Blocks until `call` has ended.
pub fn run_helper(binding: RootBinding, node: INodeNo, call: HelperCall) -> io::Result<()> {
    run_without_descriptors(move || run_call(&binding, node, call))
}

/// Needs a thread from [`start_without_descriptors`].
pub fn run_call(binding: &RootBinding, node: INodeNo, call: HelperCall) -> io::Result<()> {
    let id = rustix::thread::gettid().as_raw_pid() as u32;
    let proc_path = std::fs::read_link("/proc/thread-self").unwrap_or_default();
    let _registration =
        (call.register_thread)(HelperThread { id, proc_path: proc_path.display().to_string() });
    run_action(&open_inode(binding, node, call.path, call.is_temporary)?, call.action)
}

/// Blocks until `names` below `root` is open, and keeps it open for `duration` in the background.
pub fn hold_path(root: PathBuf, names: Vec<Name>, duration: Duration) -> io::Result<()> {
    let (sender, receiver) = std::sync::mpsc::channel();
    let thread = start_without_descriptors(move || {
        let _file = open_names(rustix::fs::open(root, OFlags::PATH, Mode::empty())?, &names)?;
        let _ = sender.send(());
        std::thread::sleep(duration);
        Ok(())
    })?;
    receiver.recv().or_else(|_| join_thread(thread))
}

fn open_inode(
    binding: &RootBinding,
    node: INodeNo,
    path: Option<Vec<Name>>,
    is_temporary: bool,
) -> io::Result<OwnedFd> {
    let root = rustix::fs::open(&binding.mountpoint, OFlags::PATH, Mode::empty())?;
    let status = read_status(&root, AtFlags::STATX_DONT_SYNC)?;
    if (status.stx_dev_major, status.stx_dev_minor) != binding.device {
        return Err(io::Error::other(format!(
            "the mount is no longer at {:?}",
            binding.mountpoint
        )));
    }
    let capabilities = rustix::thread::capabilities(None)?.effective;
    if capabilities.contains(CapabilitySet::DAC_READ_SEARCH)
        && let Ok(inode) = open_handle(&root, node)
    {
        return Ok(inode);
    }
    let path = path.ok_or_else(|| io::Error::other("the kernel has no path to the directory"))?;
    let start = match is_temporary {
        true => open_name(&root, helper_directory::get_name().as_bytes())?,
        false => root,
    };
    open_names(start, &path)
}

fn open_names(start: OwnedFd, names: &[Name]) -> io::Result<OwnedFd> {
    names.iter().try_fold(start, |directory, name| open_name(&directory, name.as_bytes()))
}

/// Unlike a path, a handle also reaches a directory that is unhashed or covered by a mount.
fn open_handle(root: &OwnedFd, INodeNo(node): INodeNo) -> io::Result<OwnedFd> {
    let root = rustix::fs::openat(root, ".", OFlags::DIRECTORY, Mode::empty())?;
    // `file_handle`: the length, the type, the node id and the generation.
    let handle = [12, FUSE_HANDLE_TYPE, (node >> 32) as u32, node as u32, 0];
    // SAFETY: the kernel only reads `handle`, whose first word is the length of its payload.
    match unsafe {
        libc::syscall(libc::SYS_open_by_handle_at, root.as_raw_fd(), &handle, libc::O_PATH)
    } {
        -1 => Err(io::Error::last_os_error()),
        // SAFETY: the descriptor is new.
        descriptor => Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) }),
    }
}

fn open_name(directory: &OwnedFd, name: &[u8]) -> io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW;
    Ok(rustix::fs::openat2(directory, name, flags, Mode::empty(), ResolveFlags::NO_XDEV)?)
}

fn read_status(inode: &OwnedFd, flags: AtFlags) -> io::Result<Statx> {
    Ok(rustix::fs::statx(inode, "", AtFlags::EMPTY_PATH | flags, StatxFlags::BASIC_STATS)?)
}

fn write_back_pages(file: &OwnedFd) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointer.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn run_action(inode: &OwnedFd, action: HelperAction) -> io::Result<()> {
    match action {
        HelperAction::OpenName(name) => open_name(inode, name.as_bytes()).map(drop),
        HelperAction::RefreshPermissions => {
            let [replied, cached] =
                [AtFlags::STATX_FORCE_SYNC, AtFlags::STATX_DONT_SYNC].map(|flags| {
                    read_status(inode, flags)
                        .map(|status| (status.stx_mode, status.stx_uid, status.stx_gid))
                });
            if replied? == cached? { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
        }
        HelperAction::RefreshLinkCount => {
            let [replied, cached] = [AtFlags::STATX_FORCE_SYNC, AtFlags::STATX_DONT_SYNC]
                .map(|flags| read_status(inode, flags).map(|status| status.stx_nlink));
            if replied? == cached? { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
        }
        HelperAction::ReadSize(size) => {
            let Statx { stx_size, stx_ctime: ctime, .. } =
                read_status(inode, AtFlags::STATX_DONT_SYNC)?;
            let nanoseconds = i128::from(ctime.tv_sec) * 1_000_000_000 + i128::from(ctime.tv_nsec);
            let _ = size.set((stx_size, Timestamp(nanoseconds)));
            Ok(())
        }
        HelperAction::WriteBack(call) => {
            let path = format!("/proc/thread-self/fd/{}", inode.as_raw_fd());
            let duplicate = duplicate_descriptor(inode, &call.thread_ids, &call.descriptors);
            // No `close` would wait for a descriptor of its own, which makes `umount` fail.
            let queue = call.queue.as_ref().filter(|_| duplicate.is_some());
            let file = match duplicate {
                Some(file) => file,
                None => rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK, Mode::empty())?,
            };
            let _ = call.is_open.set(());
            write_back_pages(&file)?;
            let _ = call.is_written.set(());
            queue.map_or(Ok(()), |queue| {
                queue.serve_requests(MAX_REPETITION_DURATION, || write_back_pages(&file))
            })
        }
        HelperAction::LockInode => {
            // The kernel checks no permission for this namespace, so it sends no GETATTR under the lock.
            let path = format!("/proc/thread-self/fd/{}", inode.as_raw_fd());
            match rustix::fs::removexattr(path, "system.stripefold.unsupported") {
                Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
                result => Ok(result?),
            }
        }
        HelperAction::SetTimes => {
            let now = Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_NOW };
            let times = Timestamps { last_access: now, last_modification: now };
            Ok(rustix::fs::utimensat(inode, "", &times, AtFlags::EMPTY_PATH)?)
        }
    }
}
