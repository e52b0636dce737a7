//! Reads that bypass the page cache, which would hide damage of the device from a scrub.

use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use bytes::Bytes;
use futures::future::BoxFuture;
use rustix::io::{Errno, retry_on_intr};
use stripefold_platform::DiskFile;

const MEMORY_ALIGNMENT: usize = 4096;
const CHUNK_LENGTH: u64 = 1 << 20;

pub struct UncachedFile {
    file: File,
    /// A multiple of the device's sector size.
    block_length: usize,
}

impl UncachedFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = match File::options().read(true).custom_flags(libc::O_DIRECT).open(path) {
            // The file system has no direct I/O.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => File::open(path),
            result => result,
        }?;
        Ok(Self { block_length: MEMORY_ALIGNMENT.max(file.metadata()?.blksize() as usize), file })
    }

    pub fn copy_content(&self, writer: &mut impl io::Write) -> io::Result<()> {
        let length = self.get_length()?;
        (0..length).step_by(CHUNK_LENGTH as usize).try_for_each(|offset| {
            writer.write_all(&self.read_at(offset, CHUNK_LENGTH.min(length - offset) as usize)?)
        })
    }
}

impl DiskFile for UncachedFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let skipped_length = (offset % self.block_length as u64) as usize;
        let end = skipped_length + length;
        let aligned_length = end.next_multiple_of(self.block_length);
        let mut buffer = vec![0; aligned_length + MEMORY_ALIGNMENT];
        let padding = buffer.as_ptr().addr().wrapping_neg() % MEMORY_ALIGNMENT;
        let (blocks, mut read_length) = (&mut buffer[padding..][..aligned_length], 0);
        while read_length < end {
            let position = offset - skipped_length as u64 + read_length as u64;
            let read = || rustix::io::pread(&self.file, &mut blocks[read_length..], position);
            let count = retry_on_intr(read)?;
            read_length += count;
            // Only the end of the file gives a part of a block.
            if read_length < end && (count == 0 || count % MEMORY_ALIGNMENT != 0) {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(Bytes::from(buffer).slice(padding + skipped_length..padding + end))
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn write_at(&self, _: u64, _: &[Bytes]) -> io::Result<()> {
        Err(Errno::BADF.into())
    }

    fn allocate(&self, _: u64) -> io::Result<()> {
        Err(Errno::BADF.into())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(Errno::BADF.into())
    }

    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }
}

#[test]
fn uncached_read_returns_any_range_within_the_file() {
    let (path, content) =
        (tempfile::NamedTempFile::new().unwrap(), Vec::from_iter((0..=250).cycle().take(10_000)));
    std::fs::write(&path, &content).unwrap();
    let file = UncachedFile::open(path.path()).unwrap();
    let supports_direct_io =
        File::options().read(true).custom_flags(libc::O_DIRECT).open(&path).is_ok();
    let flags = rustix::fs::fcntl_getfl(&file.file).unwrap();
    assert_eq!(flags.contains(rustix::fs::OFlags::DIRECT), supports_direct_io);
    for range in [0..0, 0..10_000, 1..4096, 4095..4097, 8192..10_000, 9999..10_000] {
        assert_eq!(file.read_at(range.start as u64, range.len()).unwrap(), content[range]);
    }
    for (offset, length) in [(0, 10_001), (10_000, 1), (20_000, 1)] {
        assert_eq!(file.read_at(offset, length).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
