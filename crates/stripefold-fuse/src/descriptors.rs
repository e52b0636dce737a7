//! The read-only descriptors of a process that holds a POSIX lock.
//!
//! Their `close` must release the lock, but the kernel does not report it for a handle with
//! `NOFLUSH`. RELEASE names no process, so the adapter compares descriptor tables in `/proc`.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, StatxFlags};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use rustix::thread::CapabilitySet;
use stripefold_protocol::InodeId;

/// `F_SETLK` and `F_SETLKW`, and their 64-bit forms in a 32-bit process.
const POSIX_LOCK_COMMANDS: [u64; 4] = [6, 7, 13, 14];
/// How long a thread may take to fall asleep after it has sent its request.
const SLEEP_TIMEOUT: Duration = Duration::from_millis(100);
/// The kernel's `PROC_PID_INIT_INO`.
const INITIAL_PID_NAMESPACE_INODE: u64 = 0xEFFF_FFFC;

/// True if this process can read the descriptors and system call arguments of any other.
pub fn can_inspect_all_processes() -> bool {
    let required = CapabilitySet::SYS_PTRACE | CapabilitySet::DAC_OVERRIDE;
    let is_tracing_disabled = fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope")
        .is_ok_and(|scope| scope.trim() == "3");
    rustix::thread::capabilities(None).is_ok_and(|sets| sets.effective.contains(required))
        && fs::metadata("/proc/self/ns/pid")
            .is_ok_and(|namespace| namespace.ino() == INITIAL_PID_NAMESPACE_INODE)
        && !is_tracing_disabled
}

/// The fields of `fdinfo` that identify a file.
#[derive(Clone, Copy, PartialEq, Eq)]
struct FileIdentity {
    mount_id: u64,
    inode: InodeId,
}

pub struct ReadOnlyDescriptors {
    pub pid: u32,
    /// Each with its number.
    files: Vec<(u64, FileIdentity)>,
}

fn list_numbers(directory: &str) -> io::Result<Vec<u64>> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
}

/// Returns the file and whether it is open for reading only, or `None` for a closed descriptor.
fn read_descriptor(
    pid: u32,
    thread_id: u64,
    number: u64,
) -> io::Result<Option<(FileIdentity, bool)>> {
    let text = match fs::read_to_string(format!("/proc/{pid}/task/{thread_id}/fdinfo/{number}")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let get_field = |key: &str, radix| {
        let value = text.lines().find_map(|line| line.strip_prefix(key));
        let value = value.and_then(|value| u64::from_str_radix(value.trim(), radix).ok());
        value.ok_or_else(|| io::Error::other(format!("fdinfo has no field {key}")))
    };
    let file = FileIdentity {
        mount_id: get_field("mnt_id:", 10)?,
        inode: InodeId(get_field("ino:", 10)?),
    };
    let access_flags = get_field("flags:", 8)? as i32 & (libc::O_ACCMODE | libc::O_PATH);
    Ok(Some((file, access_flags == libc::O_RDONLY)))
}

/// Unlike the mount id, the device is the same in all bind mounts. This sends no FUSE request.
fn read_device(pid: u32, thread_id: u32, number: u64) -> io::Result<(u32, u32)> {
    let path = format!("/proc/{pid}/task/{thread_id}/fd/{number}");
    let status = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((status.stx_dev_major, status.stx_dev_minor))
}

/// The descriptor and the command of the `fcntl` in which a thread is blocked.
fn read_fcntl_arguments(pid: u32, thread_id: u32) -> io::Result<(u64, u64)> {
    let deadline = Instant::now() + SLEEP_TIMEOUT;
    loop {
        let text = fs::read_to_string(format!("/proc/{pid}/task/{thread_id}/syscall"))?;
        let mut arguments = text
            .split(' ')
            .filter_map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
        match arguments.next().zip(arguments.next()) {
            Some(arguments) => return Ok(arguments),
            None if Instant::now() >= deadline => return Err(ErrorKind::TimedOut.into()),
            None => std::thread::sleep(Duration::from_millis(1)),
        }
    }
}

impl ReadOnlyDescriptors {
    /// Blocks. The thread must be waiting for a range lock on `inode`. The result has no descriptor
    /// for an open file description lock, which FUSE does not tell from a POSIX lock.
    pub fn list(pid: u32, thread_id: u32, inode: InodeId) -> io::Result<Self> {
        let (locking_number, command) = read_fcntl_arguments(pid, thread_id)?;
        let read = |number| read_descriptor(pid, thread_id.into(), number);
        let (file, _) = read(locking_number)?
            .filter(|(file, _)| file.inode == inode)
            .ok_or_else(|| io::Error::other("the locking descriptor refers to another file"))?;
        let numbers = match POSIX_LOCK_COMMANDS.contains(&command) {
            true => list_numbers(&format!("/proc/{pid}/task/{thread_id}/fdinfo"))?,
            false => Vec::new(),
        };
        let device = read_device(pid, thread_id, locking_number)?;
        let find_read_only_file = |number| {
            let (found, is_read_only) = read(number).ok()??;
            let is_match = is_read_only
                && found.inode == file.inode
                && read_device(pid, thread_id, number).ok()? == device;
            is_match.then_some((number, found))
        };
        Ok(Self { pid, files: numbers.into_iter().filter_map(find_read_only_file).collect() })
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// False if that cannot be determined, so a lock is never released too early.
    pub fn is_any_closed(&self) -> bool {
        // One pass can miss the only live thread, whose id changes during `execve`.
        let is_closed =
            |(number, file)| (0..2).all(|_| matches!(self.is_open(number, file), Ok(false)));
        self.files.iter().copied().any(is_closed)
    }

    /// The main thread can have exited, so any thread counts.
    fn is_open(&self, number: u64, file: FileIdentity) -> io::Result<bool> {
        let is_open_in = |thread_id| {
            read_descriptor(self.pid, thread_id, number).map(|found| found == Some((file, true)))
        };
        if is_open_in(self.pid.into()).unwrap_or(false) {
            return Ok(true);
        }
        if Pid::from_raw(self.pid as i32).map(test_kill_process) == Some(Err(Errno::SRCH)) {
            return Ok(false);
        }
        let thread_ids = list_numbers(&format!("/proc/{}/task", self.pid))?;
        thread_ids.into_iter().try_fold(false, |is_open, id| Ok(is_open || is_open_in(id)?))
    }
}
