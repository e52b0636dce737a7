//! The stores of the key spaces that were received as large snapshots.
//!
//! In the shared store, each level of compaction would rewrite such a snapshot, because the tables of
//! other groups span its key range. An empty store only moves its tables. See journal/key-value-store.md.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use stripefold_platform::{Disk, KeyValueStore, Runtime};

use crate::host::STORE_NAME;
use crate::state_store::KeySpace;

const READER_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct SeparateStores {
    disk: Arc<dyn Disk>,
    stores: RwLock<BTreeMap<KeySpace, Arc<dyn KeyValueStore>>>,
}

fn format_store_name(key_space: KeySpace) -> String {
    format!("{STORE_NAME}-{:016x}", key_space.0)
}

impl SeparateStores {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, stores: RwLock::default() }
    }

    /// Includes the stores that are not open.
    pub fn list_key_spaces(&self) -> io::Result<Vec<KeySpace>> {
        let parse_name = |name: &String| {
            let number = name.strip_prefix(STORE_NAME)?.strip_prefix('-')?;
            u64::from_str_radix(number, 16).ok().map(KeySpace)
        };
        Ok(self.disk.list_stores()?.iter().filter_map(parse_name).collect())
    }

    pub fn open_store(&self, key_space: KeySpace) -> io::Result<()> {
        let store = self.disk.open_store(&format_store_name(key_space))?;
        self.stores.write().insert(key_space, store);
        Ok(())
    }

    pub fn find_store(&self, key_space: KeySpace) -> Option<Arc<dyn KeyValueStore>> {
        key_space.is_separate().then(|| self.stores.read().get(&key_space).cloned())?
    }

    pub fn list_stores(&self) -> Vec<Arc<dyn KeyValueStore>> {
        self.stores.read().values().cloned().collect()
    }

    pub async fn remove_store(&self, runtime: &Runtime, key_space: KeySpace) -> io::Result<()> {
        let store = self.stores.write().remove(&key_space);
        while store.as_ref().is_some_and(|store| Arc::strong_count(store) > 1) {
            runtime.sleep(READER_POLL_INTERVAL).await;
        }
        let disk = self.disk.clone();
        let close_and_remove = move || {
            drop(store);
            disk.remove_store(&format_store_name(key_space))
        };
        runtime.run_blocking(close_and_remove).await
    }
}
