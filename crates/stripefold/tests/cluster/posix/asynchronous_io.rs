//! Reads and writes with Linux AIO and `io_uring`, each of which returns when it is complete.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};
use rustix::io::ReadWriteFlags;

const IOCB_CMD_PREAD: u16 = 0;
const IOCB_CMD_PWRITE: u16 = 1;

/// Creating and destroying one takes milliseconds, so a test keeps it.
pub struct AioContext(libc::c_ulong);

fn check_result(result: libc::c_long) -> io::Result<libc::c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn build_control_block(file: &File, opcode: u16, buffer: *const [u8], offset: u64) -> libc::iocb {
    // SAFETY: all fields are integers.
    let mut block: libc::iocb = unsafe { std::mem::zeroed() };
    (block.aio_lio_opcode, block.aio_fildes) = (opcode, file.as_raw_fd() as u32);
    (block.aio_buf, block.aio_nbytes) = (buffer.expose_provenance() as u64, buffer.len() as u64);
    block.aio_offset = offset as i64;
    block
}

impl AioContext {
    pub fn create() -> Self {
        let mut id = 0;
        // SAFETY: the call writes only `id`.
        check_result(unsafe { libc::syscall(libc::SYS_io_setup, 8_usize, &raw mut id) }).unwrap();
        Self(id)
    }

    /// Returns the sum of the transferred lengths.
    fn run_transfers(&self, blocks: &mut [libc::iocb]) -> io::Result<usize> {
        let pointers = Vec::from_iter(blocks.iter_mut().map(std::ptr::from_mut));
        // `io_event` has the result in its third field.
        let (count, mut events) = (blocks.len(), vec![[0_i64; 4]; blocks.len()]);
        // SAFETY: the buffers of `blocks` outlive the wait for all `count` events, for which `events` has room.
        unsafe {
            let submission = libc::syscall(libc::SYS_io_submit, self.0, count, pointers.as_ptr());
            assert_eq!(check_result(submission)?, count as libc::c_long);
            let (events, timeout) = (events.as_mut_ptr(), 0_usize);
            let wait = libc::syscall(libc::SYS_io_getevents, self.0, count, count, events, timeout);
            assert_eq!(wait, count as libc::c_long);
        }
        let get_length = |&[_, _, result, _]: &[i64; 4]| {
            usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32))
        };
        events.iter().map(get_length).sum()
    }

    pub fn read_range(&self, file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut data = vec![0; length];
        let block = build_control_block(file, IOCB_CMD_PREAD, &raw mut data[..], offset);
        let length = self.run_transfers(&mut [block])?;
        Ok(data[..length].to_vec())
    }

    /// Submits all `writes` in one call. Each has its bytes, its offset and its flags.
    pub fn write_ranges(
        &self,
        file: &File,
        writes: &[(&[u8], u64, ReadWriteFlags)],
    ) -> io::Result<usize> {
        let build_block = |&(data, offset, flags): &(&[u8], u64, ReadWriteFlags)| {
            let mut block = build_control_block(file, IOCB_CMD_PWRITE, data, offset);
            block.aio_rw_flags = flags.bits() as i32;
            block
        };
        self.run_transfers(&mut Vec::from_iter(writes.iter().map(build_block)))
    }
}

impl Drop for AioContext {
    fn drop(&mut self) {
        // SAFETY: the call takes no pointer.
        check_result(unsafe { libc::syscall(libc::SYS_io_destroy, self.0) }).unwrap();
    }
}

pub fn write_with_ring(
    file: &File,
    data: &[u8],
    offset: u64,
    flags: ReadWriteFlags,
) -> io::Result<()> {
    let mut ring = IoUring::new(1)?;
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), data.as_ptr(), data.len() as u32);
    // SAFETY: `file` and `data` outlive the wait for the completion.
    unsafe { ring.submission().push(&write.offset(offset).rw_flags(flags.bits() as _).build()) }
        .unwrap();
    while ring.completion().is_empty() {
        drop(ring.submit_and_wait(1));
    }
    match ring.completion().next().unwrap().result() {
        error @ ..0 => Err(io::Error::from_raw_os_error(-error)),
        length if length as usize == data.len() => Ok(()),
        _ => Err(io::ErrorKind::WriteZero.into()),
    }
}
