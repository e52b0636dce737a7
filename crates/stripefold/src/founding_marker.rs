//! A file outside the data directory, which tells an unmounted disk from the first start.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stripefold_protocol::ClusterId;
use stripefold_rpc::ClusterClient;

/// The only part of the configuration directory that a node writes to.
const DIRECTORY_NAME: &str = "state";

pub struct FoundingMarker(PathBuf);

impl FoundingMarker {
    pub fn new(config_directory: &Path, cluster_id: ClusterId) -> Self {
        Self(config_directory.join(DIRECTORY_NAME).join(format!("founded-{cluster_id}")))
    }

    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    /// Creates the marker once the file system accepts writes.
    pub async fn record_founding(self, cluster: ClusterClient) {
        cluster.wait_for_map(|map| map.count_writable_shards() > 0).await;
        if let Err(error) = cluster.get_runtime().run_blocking(move || self.create()).await {
            tracing::warn!("{error:#}; only storage nodes can now prevent a second founding");
        }
    }

    fn create(&self) -> Result<()> {
        let create = || {
            fs::create_dir_all(self.0.with_file_name(""))?;
            fs::File::create(&self.0)?;
            self.0.ancestors().take(3).try_for_each(|path| fs::File::open(path)?.sync_all())
        };
        if self.exists() {
            return Ok(());
        }
        create().with_context(|| format!("cannot create {}", self.0.display()))
    }
}
