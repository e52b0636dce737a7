//! Many sorted runs in one temporary file, so that the number of open files is bounded.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tempfile::SpooledTempFile;

use crate::Scratch;

/// A shorter file stays in memory.
const SPOOL_BYTES: usize = 32 << 10;

/// Only its newest run can be written.
#[derive(Clone)]
pub struct RunFile(Arc<Mutex<SpooledTempFile>>);

impl RunFile {
    pub fn new(scratch: &Scratch) -> Self {
        Self(Arc::new(Mutex::new(SpooledTempFile::new_in(SPOOL_BYTES, &scratch.directory))))
    }
}

impl grenad::ChunkCreator for RunFile {
    type Chunk = Run;
    type Error = io::Error;

    fn create(&self) -> io::Result<Run> {
        let position = self.0.lock().seek(SeekFrom::End(0))?;
        Ok(Run { file: self.clone(), range: position..position, position })
    }
}

#[derive(Clone)]
pub struct Run {
    file: RunFile,
    range: Range<u64>,
    /// From the start of the file.
    position: u64,
}

impl Run {
    fn transfer_bytes(
        &mut self,
        transfer: impl FnOnce(&mut SpooledTempFile) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let mut file = self.file.0.lock();
        file.seek(SeekFrom::Start(self.position))?;
        let length = transfer(&mut file)?;
        self.position += length as u64;
        Ok(length)
    }
}

impl Read for Run {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let remaining_length = self.range.end.saturating_sub(self.position);
        self.transfer_bytes(|file| file.take(remaining_length).read(buffer))
    }
}

impl Write for Run {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.transfer_bytes(|file| file.write(bytes))?;
        self.range.end = self.range.end.max(self.position);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Run {
    fn seek(&mut self, target: SeekFrom) -> io::Result<u64> {
        let position = match target {
            SeekFrom::Start(offset) => self.range.start.checked_add(offset),
            SeekFrom::End(offset) => self.range.end.checked_add_signed(offset),
            SeekFrom::Current(offset) => self.position.checked_add_signed(offset),
        };
        let position = position.filter(|position| *position >= self.range.start);
        self.position = position.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.position - self.range.start)
    }
}
