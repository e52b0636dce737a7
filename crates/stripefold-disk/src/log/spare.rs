//! A file whose blocks are already written, kept for the next segment.
//!
//! A sync within such blocks changes no file system metadata and takes about half the time of a
//! sync that extends the file (journal/segment-log.md).

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefold_platform::{Disk, Runtime};
use stripefold_protocol::Result;

use super::LogOptions;

/// Each chunk is synced by itself, so that a concurrent sync of the log waits for at most one.
static ZERO_CHUNK: [u8; 256 << 10] = [0; 256 << 10];

#[derive(Clone)]
pub(super) struct Spare {
    pub runtime: Runtime,
    disk: Arc<dyn Disk>,
    options: LogOptions,
    state: Arc<Mutex<SpareState>>,
}

enum SpareState {
    Disabled,
    Absent,
    Preparing,
    Ready(SpareFile),
}

pub(super) struct SpareFile {
    pub name: String,
    pub length: u64,
}

impl Spare {
    pub fn new(runtime: Runtime, disk: Arc<dyn Disk>, options: LogOptions) -> Self {
        Self { runtime, disk, options, state: Arc::new(Mutex::new(SpareState::Absent)) }
    }

    pub fn is_spare_name(&self, file_name: &str) -> bool {
        file_name.strip_prefix(self.options.name).is_some_and(|rest| rest.starts_with("-spare-"))
    }

    pub fn disable(&self) {
        *self.state.lock() = SpareState::Disabled;
    }

    pub fn is_ready(&self) -> bool {
        matches!(*self.state.lock(), SpareState::Ready(_))
    }

    pub fn take_file(&self) -> Option<SpareFile> {
        let mut state = self.state.lock();
        match std::mem::replace(&mut *state, SpareState::Absent) {
            SpareState::Ready(file) => return Some(file),
            other => *state = other,
        }
        None
    }

    /// Starts writing a file of zeros in the background, unless there is a spare file.
    pub fn request_file(&self, length: u64) {
        let Some(name) = self.reserve_name() else { return };
        let file = SpareFile { name, length: length.min(self.get_max_length()) };
        let spare = self.clone();
        self.runtime.spawn_thread("log-spare", async move {
            let result = spare.write_zeros(&file).await;
            spare.finish_file(file, result);
        });
    }

    /// Durably removes a segment file, and keeps its blocks unless there is a spare file.
    pub async fn recycle_file(&self, file_name: &str) -> Result<()> {
        let Some(name) = self.reserve_name() else {
            self.disk.remove_file(file_name)?;
            return Ok(self.disk.sync_directory().await?);
        };
        let mut spare_file = SpareFile { name, length: 0 };
        let result = async {
            self.disk.rename_file(file_name, &spare_file.name)?;
            self.disk.sync_directory().await?;
            let file = self.disk.open_file(&spare_file.name)?;
            spare_file.length = file.get_length()?.min(self.get_max_length());
            file.truncate(spare_file.length)
        };
        let result = result.await;
        self.finish_file(spare_file, result).map_or(Ok(()), |error| Err(error.into()))
    }

    fn get_max_length(&self) -> u64 {
        self.options.segment_size / 4
    }

    fn reserve_name(&self) -> Option<String> {
        let mut state = self.state.lock();
        matches!(*state, SpareState::Absent).then(|| {
            *state = SpareState::Preparing;
            format!("{}-spare-{:016x}", self.options.name, self.runtime.generate_u64())
        })
    }

    async fn write_zeros(&self, spare_file: &SpareFile) -> io::Result<()> {
        let file = self.disk.open_file(&spare_file.name)?;
        file.allocate(spare_file.length)?;
        for offset in (0..spare_file.length).step_by(ZERO_CHUNK.len()) {
            let length = ZERO_CHUNK.len().min((spare_file.length - offset) as usize);
            file.write_at(offset, &[Bytes::from_static(&ZERO_CHUNK[..length])])?;
            file.sync().await?;
        }
        Ok(())
    }

    fn finish_file(&self, file: SpareFile, result: io::Result<()>) -> Option<io::Error> {
        let state = match &result {
            Ok(()) => SpareState::Ready(file),
            Err(error) => {
                tracing::debug!(%error, "cannot prepare a spare log segment");
                // The next start removes a file that remains.
                let _ = self.disk.remove_file(&file.name);
                SpareState::Absent
            }
        };
        *self.state.lock() = state;
        result.err()
    }
}
