//! A metadata node's identity, and the part of its disk that belongs to that identity.
//!
//! Raft files carry the node id in their names. Taking a new identity therefore sets the old files
//! aside without touching them.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stripefold_disk::{read_upgraded_record_file, write_record_file};
use stripefold_platform::{BoxFuture, Disk, DiskFile, DiskSpace, KeyValueStore, NodePlatform};
use stripefold_protocol::{ClusterId, Error, Membership, NodeId, Result};
use stripefold_raft::is_damage;

use super::map_cache::read_map;

use crate::version_1;

const IDENTITY_FILE: &str = "metadata-identity";

#[derive(Serialize, Deserialize)]
struct Identity {
    cluster_id: ClusterId,
    node_id: NodeId,
}

/// Runs `job`, which may block on the disk, on a thread of its own.
pub async fn run_disk_job<T, F>(
    platform: &NodePlatform,
    job: impl FnOnce(Arc<dyn Disk>) -> F,
) -> Result<T>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    platform.runtime.run_on_thread("controller-disk", job(platform.disk.clone())).await
}

/// Creates an identity if the disk has neither an identity file nor Raft files.
pub async fn load_identity(platform: &NodePlatform, cluster_id: ClusterId) -> Result<NodeId> {
    let read = |disk: Arc<dyn Disk>| async move {
        read_upgraded_record_file::<version_1::Identity, Identity>(&*disk, IDENTITY_FILE)
    };
    match run_disk_job(platform, read).await {
        Ok(Some(identity)) if identity.cluster_id == cluster_id => Ok(identity.node_id),
        Ok(Some(identity)) => Err(Error::Invalid(format!(
            "the data directory belongs to cluster {}, not to cluster {cluster_id}",
            identity.cluster_id
        ))),
        Ok(None) => recover_identity(platform, cluster_id).await,
        Err(error) if is_damage(&error) && !error.is_environment_failure() => {
            tracing::error!(%error, "identity is unreadable");
            recover_identity(platform, cluster_id).await
        }
        Err(error) => Err(error),
    }
}

/// Takes the id from the names of the Raft files. Any id with files is safe to resume, as after a
/// long pause, and the map tells the current one from those that were set aside.
async fn recover_identity(platform: &NodePlatform, cluster_id: ClusterId) -> Result<NodeId> {
    let names = run_disk_job(platform, |disk| async move { Ok(disk.list_files()?) }).await?;
    let parse_id = |name: &String| u64::from_str_radix(name.split_once("-raft-")?.0, 16).ok();
    let map = read_map(platform).await.ok().flatten().unwrap_or_default();
    let is_current = |id: &NodeId| {
        let membership = map.nodes.get(id).map(|node| node.membership);
        !matches!(membership, Some(Membership::Out | Membership::Removed))
    };
    match names.iter().filter_map(parse_id).map(NodeId).max_by_key(is_current) {
        Some(node_id) => write_identity(platform, cluster_id, node_id).await,
        None => create_identity(platform, cluster_id).await,
    }
}

pub async fn create_identity(platform: &NodePlatform, cluster_id: ClusterId) -> Result<NodeId> {
    write_identity(platform, cluster_id, NodeId(platform.runtime.generate_u64().max(1))).await
}

async fn write_identity(
    platform: &NodePlatform,
    cluster_id: ClusterId,
    node_id: NodeId,
) -> Result<NodeId> {
    let identity = Identity { cluster_id, node_id };
    let write = |disk: Arc<dyn Disk>| async move {
        write_record_file(&*disk, IDENTITY_FILE, &identity).await
    };
    run_disk_job(platform, write).await?;
    tracing::info!(node = %node_id, "wrote the identity file");
    Ok(node_id)
}

/// The files and stores of one identity.
pub struct IdentityDisk {
    disk: Arc<dyn Disk>,
    prefix: String,
}

impl IdentityDisk {
    pub fn new(disk: Arc<dyn Disk>, node_id: NodeId) -> Self {
        Self { disk, prefix: format!("{node_id}-") }
    }

    fn strip_prefixes(&self, names: &[String]) -> Vec<String> {
        names.iter().filter_map(|name| name.strip_prefix(&self.prefix)).map(String::from).collect()
    }

    fn add_prefix(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl Disk for IdentityDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open_file(&self.add_prefix(name))
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open_uncached_file(&self.add_prefix(name))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.strip_prefixes(&self.disk.list_files()?))
    }

    fn list_stores(&self) -> io::Result<Vec<String>> {
        Ok(self.strip_prefixes(&self.disk.list_stores()?))
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.disk.rename_file(&self.add_prefix(source), &self.add_prefix(target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(&self.add_prefix(name))
    }

    fn sync_directory(&self) -> BoxFuture<'_, io::Result<()>> {
        self.disk.sync_directory()
    }

    fn open_store(&self, name: &str) -> io::Result<Arc<dyn KeyValueStore>> {
        self.disk.open_store(&self.add_prefix(name))
    }

    fn remove_store(&self, name: &str) -> io::Result<()> {
        self.disk.remove_store(&self.add_prefix(name))
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        self.disk.get_space()
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", identity: Identity);
