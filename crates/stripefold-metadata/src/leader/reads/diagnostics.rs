//! Finds busy directories and the names of inodes, for reports to the operator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_protocol::clients::*;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, InodeId, Name, Result};

use crate::leader::Leader;

const MAX_CONCURRENT_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLED_DIRECTORY_COUNT: usize = 65_536;
const NAME_SEARCH_QUEUE_TIMEOUT: Tunable = Tunable::from_millis(500);

#[derive(Default)]
pub struct LoadSamples {
    /// Without a running sample, a request costs only the load of this flag.
    is_active: AtomicBool,
    samples: Mutex<BTreeMap<usize, FxHashMap<InodeId, DirectoryLoad>>>,
}

impl LoadSamples {
    pub fn record_load(&self, directory: InodeId, load: DirectoryLoad) {
        if !self.is_active.load(Relaxed) {
            return;
        }
        for loads in self.samples.lock().values_mut() {
            if loads.len() < MAX_SAMPLED_DIRECTORY_COUNT || loads.contains_key(&directory) {
                loads.entry(directory).or_default().add_load(load);
            }
        }
    }

    fn begin_sample(&self) -> Result<usize> {
        let mut samples = self.samples.lock();
        let index = (0..MAX_CONCURRENT_SAMPLE_COUNT).find(|index| !samples.contains_key(index));
        let index = index.ok_or(Error::Busy)?;
        samples.insert(index, FxHashMap::default());
        self.is_active.store(true, Relaxed);
        Ok(index)
    }

    fn end_sample(&self, index: usize) -> FxHashMap<InodeId, DirectoryLoad> {
        let mut samples = self.samples.lock();
        let loads = samples.remove(&index).unwrap_or_default();
        self.is_active.store(!samples.is_empty(), Relaxed);
        loads
    }
}

impl Leader {
    /// One search at a time, since many mounts report slow operations when a shard is overloaded.
    pub async fn find_entry_name(self: Arc<Self>, request: FindEntryName) -> Result<Option<Name>> {
        let FindEntryName { directory, inode, .. } = request;
        let lock = self.reads.name_search_lock.lock();
        let Ok(_guard) =
            self.runtime.run_with_timeout(NAME_SEARCH_QUEUE_TIMEOUT.get_value(), lock).await
        else {
            return Ok(None);
        };
        Ok(self.query_in_pool(move |reader| reader.find_entry_name(directory, inode)).await?.value)
    }

    pub async fn sample_directory_load(
        self: Arc<Self>,
        duration: Duration,
    ) -> Result<Vec<(InodeId, DirectoryLoad)>> {
        if duration > MAX_SAMPLE_DURATION {
            return Err(Error::Invalid(format!(
                "duration is {duration:?}, but the limit is {MAX_SAMPLE_DURATION:?}"
            )));
        }
        let index = self.reads.load_samples.begin_sample()?;
        let result = self.run_while_leading(self.runtime.sleep(duration)).await;
        let loads = self.reads.load_samples.end_sample(index);
        result.map(|()| select_busiest_directories(loads, MAX_ROW_COUNT))
    }
}
