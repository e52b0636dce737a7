//! A process that runs each operation on a mount and on the local file system.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, BufRead, BufReader, Read, Seek, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FallocateFlags, FlockOperation, Mode, OFlags, SeekFrom, Timespec};
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags};
use rustix::pipe::SpliceFlags;
use rustix::time::{ClockId, clock_gettime};

use super::super::shared_mapping::SharedMapping;
use super::super::support::{close_file, generate_content};
use super::operation::*;

/// Holds the mount's directory and the local one, joined like `PATH`.
pub const ROOTS_VARIABLE: &str = "STRIPEFOLD_DIFFERENTIAL_ROOTS";

/// The process's state in one of the two file systems.
#[derive(Default)]
struct Side {
    directory: PathBuf,
    /// The source of file sizes, since asking the mount would refresh its caches.
    local_directory: PathBuf,
    /// Each with the index of its file.
    descriptors: [Option<(usize, File)>; SLOT_COUNT],
    mappings: [Option<(usize, SharedMapping)>; SLOT_COUNT],
    /// Stays open, so that its create can stay deferred.
    created_file: Option<File>,
}

/// Not a test: the differential test starts its own executable with this name.
#[test]
#[ignore = "a child process of the differential test"]
fn serve_operations() {
    let Some(roots) = std::env::var_os(ROOTS_VARIABLE) else { return };
    let roots: Vec<_> = std::env::split_paths(&roots).collect();
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned().unwrap());
    let mut sides: [Side; 2] = Default::default();
    for line in BufReader::new(&socket).lines() {
        let operation = serde_json::from_str(&line.unwrap()).unwrap();
        let outcomes = [0, 1].map(|index| {
            if let Operation::Reset { seed } = operation {
                let [directory, local_directory] =
                    [index, 1].map(|index| roots[index].join(seed.to_string()));
                sides[index] = Side { directory, local_directory, ..Side::default() };
            }
            let result = sides[index].run_operation(operation);
            result.unwrap_or_else(|error| Outcome::Errno(error.raw_os_error().unwrap()))
        });
        let line = serde_json::to_string(&outcomes).unwrap() + "\n";
        (&socket).write_all(line.as_bytes()).unwrap();
    }
}

pub fn get_file_path(directory: &Path, file: usize) -> PathBuf {
    directory.join(format!("file-{file}"))
}

fn summarize_bytes(bytes: &[u8]) -> Outcome {
    let mut hasher = DefaultHasher::new();
    bytes.hash(&mut hasher);
    Outcome::Bytes { length: bytes.len(), hash: hasher.finish() }
}

/// Calls `transfer` with the count so far, since file systems differ in where they stop short.
fn transfer_all(
    length: usize,
    mut transfer: impl FnMut(usize) -> io::Result<usize>,
) -> io::Result<usize> {
    let mut count = 0;
    while count < length {
        match transfer(count)? {
            0 => break,
            part_length => count += part_length,
        }
    }
    Ok(count)
}

fn read_sparsely(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let (mut position, end) = (offset, offset + buffer.len() as u64);
    while position < end {
        let start = match rustix::fs::seek(file, SeekFrom::Data(position)) {
            Err(Errno::NXIO) => break,
            result => result?.min(end),
        };
        position = if start < end { rustix::fs::seek(file, SeekFrom::Hole(start))? } else { end };
        let range = (start - offset) as usize..(position.min(end) - offset) as usize;
        file.read_exact_at(&mut buffer[range], start)?;
    }
    Ok(())
}

fn read_private_mapping(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let (hint, length) = (std::ptr::null_mut(), offset as usize + buffer.len() + 1);
    // SAFETY: the mapping is used only here, within the file's size, while no process writes.
    unsafe {
        let address = rustix::mm::mmap(hint, length, ProtFlags::READ, MapFlags::PRIVATE, file, 0)?;
        let source = address.cast::<u8>().add(offset as usize);
        buffer.copy_from_slice(std::slice::from_raw_parts(source, buffer.len()));
        Ok(rustix::mm::munmap(address, length)?)
    }
}

fn write_span(mut file: &File, offset: u64, data: &[u8], method: WriteMethod) -> io::Result<u64> {
    match method {
        WriteMethod::Pwrite => file.write_all_at(data, offset).map(|()| 0),
        WriteMethod::SeekEndAndWrite => {
            file.seek(io::SeekFrom::End(0))?;
            file.write_all(data)?;
            file.stream_position()
        }
        WriteMethod::Splice => {
            let ((reader, mut writer), mut offset) = (io::pipe()?, offset);
            for chunk in data.chunks(8192) {
                writer.write_all(chunk)?;
                transfer_all(chunk.len(), |count| {
                    let (length, flags) = (chunk.len() - count, SpliceFlags::empty());
                    Ok(rustix::pipe::splice(&reader, None, file, Some(&mut offset), length, flags)?)
                })?;
            }
            Ok(offset)
        }
    }
}

fn set_lock(file: &File, kind: LockKind, lock_type: i32, span: Span) -> io::Result<()> {
    let command = match (kind, lock_type) {
        (LockKind::Process, _) => libc::F_SETLK,
        (LockKind::Description, _) => libc::F_OFD_SETLK,
        (LockKind::Flock, _) => {
            // A refused conversion drops the old lock on some file systems only.
            rustix::fs::flock(file, FlockOperation::Unlock)?;
            let operation = match lock_type {
                libc::F_RDLCK => FlockOperation::NonBlockingLockShared,
                libc::F_WRLCK => FlockOperation::NonBlockingLockExclusive,
                _ => return Ok(()),
            };
            return Ok(rustix::fs::flock(file, operation)?);
        }
    };
    let (l_type, l_start, l_len) = (lock_type as i16, span.offset as i64, span.length as i64);
    let lock = libc::flock { l_type, l_whence: libc::SEEK_SET as i16, l_start, l_len, l_pid: 0 };
    // SAFETY: the descriptor is open, and both commands take a pointer to `flock`.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, &lock) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn set_mtime(path: &Path, seconds: Option<i64>) -> io::Result<()> {
    let last_access = Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_OMIT };
    let tv_nsec = if seconds.is_some() { 123 } else { rustix::fs::UTIME_NOW };
    let last_modification = Timespec { tv_sec: seconds.unwrap_or(0), tv_nsec };
    let times = rustix::fs::Timestamps { last_access, last_modification };
    Ok(rustix::fs::utimensat(CWD, path, &times, AtFlags::empty())?)
}

impl Side {
    fn is_local(&self) -> bool {
        self.directory == self.local_directory
    }

    fn get_descriptor(&self, slot: usize) -> &(usize, File) {
        self.descriptors[slot].as_ref().expect("the slot is open")
    }

    fn get_file(&self, slot: usize) -> &File {
        &self.get_descriptor(slot).1
    }

    fn get_mapping(&self, slot: usize) -> &(usize, SharedMapping) {
        self.mappings[slot].as_ref().expect("the slot is mapped")
    }

    fn get_path(&self, target: Target) -> PathBuf {
        match target {
            Target::Path { file } => get_file_path(&self.directory, file),
            Target::Descriptor { slot } => {
                format!("/proc/self/fd/{}", self.get_file(slot).as_raw_fd()).into()
            }
            Target::Directory => self.directory.clone(),
        }
    }

    /// The length of the part of `span` that is within the file and within a mapping.
    fn clip_length(&self, file: usize, span: Span) -> usize {
        let size = fs::metadata(get_file_path(&self.local_directory, file)).unwrap().len();
        span.length.min(size.min(MAPPING_LENGTH as u64).saturating_sub(span.offset) as usize)
    }

    fn run_operation(&mut self, operation: Operation) -> io::Result<Outcome> {
        match operation {
            Operation::Reset { .. } => {}
            Operation::Open { slot, file, mut flags } => {
                if self.is_local() {
                    // They change no result, but ext4 would demand alignment and wait for its disk.
                    flags &= !(libc::O_DIRECT | libc::O_SYNC);
                }
                let flags = OFlags::from_bits_retain(flags as u32);
                let path = get_file_path(&self.directory, file);
                let opened = rustix::fs::open(path, flags, Mode::RWXU)?;
                self.descriptors[slot] = Some((file, opened.into()));
            }
            Operation::Close { slot } => close_file(self.descriptors[slot].take().unwrap().1)?,
            Operation::Flush { slot } => close_file(self.get_file(slot).try_clone()?)?,
            Operation::Fsync { .. } | Operation::Msync { .. } if self.is_local() => {}
            Operation::Fsync { slot } => self.get_file(slot).sync_all()?,
            Operation::Msync { slot } => self.get_mapping(slot).1.sync_pages()?,
            Operation::SetAppend { slot, is_append } => {
                let mut flags = rustix::fs::fcntl_getfl(self.get_file(slot))?;
                flags.set(OFlags::APPEND, is_append);
                rustix::fs::fcntl_setfl(self.get_file(slot), flags)?;
            }
            Operation::Read { slot, span, method } => return self.read_span(slot, span, method),
            Operation::Write { slot, span, method, seed } => {
                let data = generate_content(seed, span.length);
                return write_span(self.get_file(slot), span.offset, &data, method)
                    .map(Outcome::Count);
            }
            Operation::Copy { source, span, target, mut target_offset, is_sendfile } => {
                let (source, mut target) = (self.get_file(source), self.get_file(target));
                target.seek(io::SeekFrom::Start(target_offset))?;
                let count = transfer_all(span.length, |count| {
                    let (offset, length) = (&mut (span.offset + count as u64), span.length - count);
                    let (offset, target_offset) = (Some(offset), Some(&mut target_offset));
                    Ok(match is_sendfile {
                        true => rustix::fs::sendfile(target, source, offset, length),
                        false => rustix::fs::copy_file_range(
                            source,
                            offset,
                            target,
                            target_offset,
                            length,
                        ),
                    }?)
                })?;
                return Ok(Outcome::Count(count as u64));
            }
            Operation::Truncate { target: Target::Descriptor { slot }, size } => {
                self.get_file(slot).set_len(size)?;
            }
            Operation::Truncate { target, size } => {
                let path = self.get_path(target).into_os_string().into_encoded_bytes();
                let path = std::ffi::CString::new(path)?;
                // SAFETY: `path` is terminated and outlives the call.
                if unsafe { libc::truncate(path.as_ptr(), size as i64) } != 0 {
                    return Err(io::Error::last_os_error());
                }
            }
            Operation::Allocate { slot, span, flags } => {
                let flags = FallocateFlags::from_bits_retain(flags);
                rustix::fs::fallocate(self.get_file(slot), flags, span.offset, span.length as u64)?;
            }
            Operation::Map { slot, is_writable } => {
                let (file, descriptor) = self.get_descriptor(slot);
                let mapping = SharedMapping::new(descriptor, MAPPING_LENGTH, is_writable)?;
                self.mappings[slot] = Some((*file, mapping));
            }
            Operation::Unmap { slot } => self.mappings[slot] = None,
            Operation::Load { slot, span } => {
                let (file, mapping) = self.get_mapping(slot);
                let length = self.clip_length(*file, span);
                return Ok(summarize_bytes(&mapping.load_bytes(span.offset as usize, length)));
            }
            Operation::Store { slot, span, seed } => {
                let (file, mapping) = self.get_mapping(slot);
                let data = generate_content(seed, self.clip_length(*file, span));
                mapping.store_bytes(span.offset as usize, &data);
                if self.is_local() && !data.is_empty() {
                    // ext4 dates only the store that makes a page dirty.
                    set_mtime(&get_file_path(&self.directory, *file), None)?;
                }
            }
            Operation::Lock { slot, kind, lock_type, span } => {
                set_lock(self.get_file(slot), kind, lock_type, span)?;
            }
            Operation::SetMode { target, mode } => {
                fs::set_permissions(self.get_path(target), fs::Permissions::from_mode(mode))?;
            }
            Operation::SetMtime { target, seconds } => set_mtime(&self.get_path(target), seconds)?,
            Operation::Stat { target } => return self.read_status(target),
            Operation::ChangeName { name, change } => self.change_name(name, change)?,
        }
        Ok(Outcome::Done)
    }

    fn read_span(&self, slot: usize, span: Span, method: ReadMethod) -> io::Result<Outcome> {
        let (index, file) = self.get_descriptor(slot);
        let (Span { offset, length }, mut file) = (span, file);
        let (mut buffer, clipped_length) = (vec![0; length], self.clip_length(*index, span));
        let count = match method {
            ReadMethod::Pread => file.read_at(&mut buffer, offset)?,
            ReadMethod::SeekAndRead => {
                file.seek(io::SeekFrom::Start(offset))?;
                file.read(&mut buffer)?
            }
            ReadMethod::Splice => {
                let ((mut reader, writer), mut offset) = (io::pipe()?, offset);
                transfer_all(length, |count| {
                    let (offset, flags) = (Some(&mut offset), SpliceFlags::empty());
                    let length =
                        rustix::pipe::splice(file, offset, &writer, None, length - count, flags)?;
                    reader.read_exact(&mut buffer[count..][..length]).map(|()| length)
                })?
            }
            ReadMethod::PrivateMapping => {
                read_private_mapping(file, offset, &mut buffer[..clipped_length])?;
                clipped_length
            }
            ReadMethod::Sparse => {
                // Fails for a write-only descriptor, whether or not the span has data.
                file.read_at(&mut [], 0)?;
                read_sparsely(file, offset, &mut buffer[..clipped_length])?;
                clipped_length
            }
        };
        Ok(summarize_bytes(&buffer[..count]))
    }

    fn read_status(&self, target: Target) -> io::Result<Outcome> {
        let status = match target {
            Target::Descriptor { slot } => self.get_file(slot).metadata()?,
            _ => fs::metadata(self.get_path(target))?,
        };
        let times = Times {
            mtime: status.mtime() * 1_000_000_000 + status.mtime_nsec(),
            ctime: status.ctime() * 1_000_000_000 + status.ctime_nsec(),
        };
        let change_time = Timespec { tv_sec: status.ctime(), tv_nsec: status.ctime_nsec() };
        // Before Linux 6.13, two changes within one tick get the same time.
        while self.is_local() && clock_gettime(ClockId::RealtimeCoarse) <= change_time {
            std::thread::sleep(std::time::Duration::from_micros(200));
        }
        let size = if status.is_file() { status.len() } else { 0 };
        let (mode, link_count) = (status.mode(), status.nlink());
        Ok(Outcome::Status { size, mode, link_count, times, block_count: status.blocks() })
    }

    fn change_name(&mut self, name: usize, change: NameChange) -> io::Result<()> {
        let get_path = |name: usize| self.directory.join(format!("name-{name}"));
        let path = get_path(name);
        match change {
            NameChange::Create => {
                let mut options = File::options();
                self.created_file = Some(options.append(true).create(true).open(path)?);
                Ok(())
            }
            NameChange::MakeDirectory => fs::create_dir(path),
            NameChange::Remove => fs::remove_file(&path).or_else(|_| fs::remove_dir(&path)),
            NameChange::RenameTo(target) => fs::rename(path, get_path(target)),
            NameChange::LinkFile(file) => fs::hard_link(get_file_path(&self.directory, file), path),
        }
    }
}
