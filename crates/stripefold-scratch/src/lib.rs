//! Ordered maps in temporary files, for data that exceeds memory. `grenad` sorts and merges them.
//!
//! The files have no names, so their space returns when the process ends for any reason. All calls
//! block, but only [`ScratchMap::flush`] for a time that grows with the map.

mod file;
mod map;
mod pages;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use stripefold_protocol::{Error, Result};

pub use map::{AscendingWriter, Rows, ScratchMap};

const DEFAULT_BUFFER_BYTES: usize = 12 << 20;

/// The directory and the memory that maps use.
#[derive(Clone)]
pub struct Scratch {
    directory: Arc<Path>,
    /// A map sorts its insertions and writes them to a file when they have this size.
    buffer_bytes: usize,
}

impl Default for Scratch {
    fn default() -> Self {
        Self { directory: std::env::temp_dir().into(), buffer_bytes: DEFAULT_BUFFER_BYTES }
    }
}

impl Scratch {
    /// Fails unless a file can be created in `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        let scratch = Self { directory: directory.into(), buffer_bytes: DEFAULT_BUFFER_BYTES };
        scratch.convert_result(tempfile::tempfile_in(directory))?;
        Ok(scratch)
    }

    pub fn with_buffer_bytes(self, buffer_bytes: usize) -> Self {
        Self { buffer_bytes, ..self }
    }

    fn convert_result<T>(&self, result: Result<T, impl Display>) -> Result<T> {
        let directory = self.directory.display();
        result.map_err(|error| Error::Disk(format!("scratch directory {directory}: {error}")))
    }
}
