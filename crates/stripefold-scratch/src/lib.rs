//! Ordered maps in temporary files, for data that exceeds memory. `grenad` sorts and merges them.
//!
//! The files have no names, so their space returns when the process ends for any reason. All calls
//! block, but only [`ScratchMap::flush`] for a time that grows with the map.

mod file;
mod map;
mod pages;
mod sharded_map;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;
use stripefold_protocol::{Error, Result, ShardId};

pub use map::{AscendingWriter, Rows, ScratchMap};
pub use sharded_map::{ShardKey, ShardedMap};

const DEFAULT_BUFFER_BYTES: usize = 12 << 20;
/// The maps of all shards together buffer at most as much as this many single maps.
const MAX_BUFFER_COUNT: usize = 32;

/// The directory, the memory and the threads that maps use.
#[derive(Clone)]
pub struct Scratch {
    directory: Arc<Path>,
    /// A map sorts its insertions and writes them to a file when they have this size.
    buffer_bytes: usize,
    has_thread_pool: bool,
}

impl Default for Scratch {
    fn default() -> Self {
        let directory = std::env::temp_dir().into();
        Self { directory, buffer_bytes: DEFAULT_BUFFER_BYTES, has_thread_pool: false }
    }
}

impl Scratch {
    /// Fails unless a file can be created in `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        let scratch = Self { directory: directory.into(), ..Self::default() };
        scratch.convert_result(tempfile::tempfile_in(directory))?;
        Ok(scratch)
    }

    pub fn with_buffer_bytes(self, buffer_bytes: usize) -> Self {
        Self { buffer_bytes, ..self }
    }

    /// Makes [`Self::visit_shards`] use one thread per core instead of the calling thread.
    pub fn with_thread_pool(self) -> Self {
        Self { has_thread_pool: true, ..self }
    }

    /// For the maps of one of `shard_count` shards.
    pub fn divide_buffer(&self, shard_count: u16) -> Self {
        let divisor = usize::from(shard_count).max(MAX_BUFFER_COUNT);
        // Each lookup clones `directory`, so threads must not share its reference count.
        let directory = Arc::from(&*self.directory);
        Self { directory, buffer_bytes: self.buffer_bytes * MAX_BUFFER_COUNT / divisor, ..*self }
    }

    /// Calls `visit` for each shard, in any order and possibly concurrently.
    pub fn visit_shards(
        &self,
        shard_count: u16,
        visit: impl Fn(ShardId) -> Result<()> + Send + Sync,
    ) -> Result<()> {
        match self.has_thread_pool {
            true => {
                (0..shard_count).into_par_iter().with_max_len(1).map(ShardId).try_for_each(visit)
            }
            false => (0..shard_count).map(ShardId).try_for_each(visit),
        }
    }

    fn convert_result<T>(&self, result: Result<T, impl Display>) -> Result<T> {
        let directory = self.directory.display();
        result.map_err(|error| Error::Disk(format!("scratch directory {directory}: {error}")))
    }
}
