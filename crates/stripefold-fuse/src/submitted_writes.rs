//! Finds the flags and the length of a write of Linux AIO, which are in the caller's memory.

use crate::adapter::Adapter;
use crate::file_data::WriteRequest;
use crate::procfs::Registers;

const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_CMD_PWRITEV: u16 = 8;
/// The default of `fs.aio-max-nr`.
const MAX_CONTROL_BLOCK_COUNT: u64 = 65_536;

/// Reads the given number of bytes at an address of the caller.
pub type MemoryReader<'a> = &'a dyn Fn(u64, usize) -> Option<Vec<u8>>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SubmittedWrite {
    descriptor: u32,
    offset: u64,
    /// `RWF_APPEND` or `RWF_NOAPPEND`, or 0.
    pub flags: i32,
    pub length: u64,
}

/// The sum of the lengths in the `count` buffers that the vector at `address` describes.
pub fn sum_vector_lengths(read_memory: MemoryReader, address: u64, count: u64) -> Option<u64> {
    (count <= libc::UIO_MAXIOV as u64).then_some(())?;
    let bytes = read_memory(address, count as usize * size_of::<libc::iovec>())?;
    let mut lengths = bytes.as_chunks().0.iter().skip(1).step_by(2);
    lengths.try_fold(0_u64, |sum, length| sum.checked_add(u64::from_ne_bytes(*length)))
}

/// `None` unless the control block at `address` is a readable write.
fn read_control_block(read_memory: MemoryReader, address: u64) -> Option<SubmittedWrite> {
    let bytes = read_memory(address, size_of::<libc::iocb>())?;
    // SAFETY: `bytes` has the length of an `iocb`, whose fields are all integers.
    let block = unsafe { bytes.as_ptr().cast::<libc::iocb>().read_unaligned() };
    let length = match block.aio_lio_opcode {
        IOCB_CMD_PWRITE => block.aio_nbytes,
        IOCB_CMD_PWRITEV => sum_vector_lengths(read_memory, block.aio_buf, block.aio_nbytes)?,
        _ => return None,
    };
    let flags = block.aio_rw_flags & (libc::RWF_APPEND | libc::RWF_NOAPPEND);
    let (descriptor, offset) = (block.aio_fildes, block.aio_offset as u64);
    Some(SubmittedWrite { descriptor, offset, flags, length })
}

fn list_writes(read_memory: MemoryReader, call: Registers) -> Option<Vec<SubmittedWrite>> {
    let [_, count, address, ..] = call.arguments;
    let length = count.min(MAX_CONTROL_BLOCK_COUNT) as usize * size_of::<u64>();
    let pointers = read_memory(address, length)?;
    let addresses = pointers.as_chunks().0.iter().map(|bytes| u64::from_ne_bytes(*bytes));
    Some(addresses.filter_map(|address| read_control_block(read_memory, address)).collect())
}

/// The kernel does not tell which of `writes` is running. An append can have any `offset`, and another write
/// only one in its range. A write at its own offset comes first, as it would without `/proc`.
fn select_write(
    writes: &[SubmittedWrite],
    offset: u64,
    has_append_flag: bool,
) -> Option<SubmittedWrite> {
    let is_append = |write: &&SubmittedWrite| match write.flags {
        0 => has_append_flag,
        flags => flags == libc::RWF_APPEND,
    };
    let contains_offset = |write: &&SubmittedWrite| {
        !is_append(write) && offset.checked_sub(write.offset).is_some_and(|gap| gap < write.length)
    };
    let find_append = || writes.iter().filter(is_append).max_by_key(|write| write.length);
    writes.iter().find(contains_offset).or_else(find_append).copied()
}

impl Adapter {
    /// The write of the `io_submit` in `call` to which `request` belongs.
    pub async fn find_submitted_write(
        &self,
        request: WriteRequest,
        call: Registers,
    ) -> Option<SubmittedWrite> {
        let (processes, thread_id) = (&self.processes, request.caller.0);
        let read = move |read_memory: MemoryReader| list_writes(read_memory, call);
        let mut writes = processes.read_memory(self.client.get_runtime(), thread_id, read).await?;
        // One call can write to several files.
        if writes.iter().any(|write| write.flags != writes[0].flags) {
            let files = self.client.find_inode_numbers(&[request.inode]).await.ok()?;
            let number = files.get(&request.inode).copied();
            let number = number.unwrap_or_else(|| self.client.encode_inode_id(request.inode));
            writes.retain(|write| {
                processes
                    .read_inode_number(thread_id, write.descriptor)
                    .is_none_or(|found| found == number)
            });
        }
        select_write(&writes, request.offset, request.is_append())
    }
}
