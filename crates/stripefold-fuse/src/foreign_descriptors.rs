//! Gives a helper a descriptor of a file without an `open`, which would raise `inotify` events and break
//! a lease of `F_SETLEASE`.

use std::ffi::OsStr;
use std::fs;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use stripefold_coherence::ThreadId;

use crate::procfs::find_field;

const MAX_CHECKED_DESCRIPTOR_COUNT: usize = 256;

/// The device and the inode number. Sends no request.
fn read_identity(directory: impl AsFd, path: impl AsRef<Path>) -> Option<(u32, u32, u64)> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let status = rustix::fs::statx(directory, path.as_ref(), flags, StatxFlags::INO).ok()?;
    Some((status.stx_dev_major, status.stx_dev_minor, status.stx_ino))
}

/// A duplicate of a writable descriptor that one of the threads has of `inode`. The `close` of such a
/// descriptor always sends a FLUSH, which has to wait until the duplicate is closed.
pub fn duplicate_descriptor(inode: &OwnedFd, thread_ids: &[ThreadId]) -> Option<OwnedFd> {
    let identity = read_identity(inode, "")?;
    let duplicate = |id: ThreadId, name: &OsStr| {
        let number: i32 = name.to_str()?.parse().ok()?;
        // Unlike `statx`, it does not call the file system of another file.
        let fields = fs::read_to_string(format!("/proc/{id}/fdinfo/{number}")).ok()?;
        let flags = i32::from_str_radix(find_field(&fields, "flags:")?, 8).ok()?;
        if flags & libc::O_ACCMODE == libc::O_RDONLY
            || find_field(&fields, "ino:")?.parse() != Ok(identity.2)
            || read_identity(CWD, format!("/proc/{id}/fd/{number}"))? != identity
        {
            return None;
        }
        let status =
            String::from_utf8_lossy(&fs::read(format!("/proc/{id}/status")).ok()?).into_owned();
        let process_id = Pid::from_raw(find_field(&status, "Tgid:")?.parse().ok()?)?;
        let process = pidfd_open(process_id, PidfdFlags::empty()).ok()?;
        let file = pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()?;
        (read_identity(&file, "")? == identity).then_some(file)
    };
    let list_descriptors = |id: &ThreadId| {
        let (id, entries) = (*id, fs::read_dir(format!("/proc/{id}/fdinfo")));
        entries.into_iter().flatten().flatten().map(move |entry| (id, entry.file_name()))
    };
    let descriptors = thread_ids.iter().flat_map(list_descriptors);
    descriptors.take(MAX_CHECKED_DESCRIPTOR_COUNT).find_map(|(id, name)| duplicate(id, &name))
}
