//! Gives a helper a descriptor of a file without an `open`, which would raise `inotify` events and break
//! a lease of `F_SETLEASE`.

use std::fs;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use stripefold_coherence::{DescriptorIndex, ProcessDescriptors, ThreadId};

use crate::procfs::find_field;

/// For each file.
const MAX_CHECKED_DESCRIPTOR_COUNT: usize = 256;

/// The device and the inode number. Sends no request.
fn read_identity(directory: impl AsFd, path: impl AsRef<Path>) -> Option<(u32, u32, u64)> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let status = rustix::fs::statx(directory, path.as_ref(), flags, StatxFlags::INO).ok()?;
    Some((status.stx_dev_major, status.stx_dev_minor, status.stx_ino))
}

/// The inode number of a writable descriptor. Unlike `statx`, it does not call the file system of another file.
fn find_writable_inode(id: ThreadId, number: i32) -> Option<u64> {
    let fields = fs::read_to_string(format!("/proc/{id}/fdinfo/{number}")).ok()?;
    let flags = i32::from_str_radix(find_field(&fields, "flags:")?, 8).ok()?;
    find_field(&fields, "ino:").filter(|_| flags & libc::O_ACCMODE != libc::O_RDONLY)?.parse().ok()
}

fn list_descriptors(id: ThreadId, max_count: usize) -> ProcessDescriptors {
    let entries = fs::read_dir(format!("/proc/{id}/fdinfo")).into_iter().flatten().flatten();
    let numbers = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<i32>().ok());
    ProcessDescriptors { unread_numbers: numbers.take(max_count).collect(), ..Default::default() }
}

/// A duplicate of a writable descriptor that one of the threads has of `inode`. The `close` of such a
/// descriptor always sends a FLUSH, which has to wait until the duplicate is closed.
pub fn duplicate_descriptor(
    inode: &OwnedFd,
    thread_ids: &[ThreadId],
    index: &DescriptorIndex,
) -> Option<OwnedFd> {
    let (identity, mut checks) = (read_identity(inode, "")?, 0..MAX_CHECKED_DESCRIPTOR_COUNT);
    let duplicate = |id: ThreadId, process_id, number| {
        // The number can have been reused since `index` has got it.
        if find_writable_inode(id, number)? != identity.2
            || read_identity(CWD, format!("/proc/{id}/fd/{number}"))? != identity
        {
            return None;
        }
        let process = pidfd_open(Pid::from_raw(process_id)?, PidfdFlags::empty()).ok()?;
        let file = pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()?;
        (read_identity(&file, "")? == identity).then_some(file)
    };
    let max_count = MAX_CHECKED_DESCRIPTOR_COUNT * index.file_count.max(1);
    let mut take_candidate = |id, process_id| loop {
        let mut processes = index.processes.lock();
        let descriptors =
            processes.entry(process_id).or_insert_with(|| list_descriptors(id, max_count));
        if let Some(number) = descriptors.writable_numbers.get_mut(&identity.2).and_then(Vec::pop) {
            return Some(number);
        }
        let number = *descriptors.unread_numbers.front()?;
        checks.next()?;
        descriptors.unread_numbers.pop_front();
        if let Some(inode_number) = find_writable_inode(id, number) {
            descriptors.writable_numbers.entry(inode_number).or_default().push(number);
        }
    };
    thread_ids.iter().find_map(|&id| {
        let status = fs::read(format!("/proc/{id}/status")).ok()?;
        let process_id = find_field(&String::from_utf8_lossy(&status), "Tgid:")?.parse().ok()?;
        std::iter::from_fn(|| take_candidate(id, process_id))
            .find_map(|number| duplicate(id, process_id, number))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_of_write_backs_reads_each_descriptor_once() {
        const FILE_COUNT: usize = 2 * MAX_CHECKED_DESCRIPTOR_COUNT;
        let files = [(); FILE_COUNT].map(|()| OwnedFd::from(tempfile::tempfile().unwrap()));
        let thread_ids = [rustix::thread::gettid().as_raw_pid() as ThreadId];
        let index = DescriptorIndex { file_count: FILE_COUNT, ..Default::default() };
        // A search that began at the first descriptor would not reach the second half.
        for (file_index, file) in files.iter().enumerate() {
            let duplicate = duplicate_descriptor(file, &thread_ids, &index);
            let identity = duplicate.and_then(|duplicate| read_identity(duplicate, ""));
            assert_eq!(identity, read_identity(file, ""), "file {file_index} has no duplicate");
        }
    }
}
