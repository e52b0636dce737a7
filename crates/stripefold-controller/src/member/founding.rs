//! Founding a cluster, or obtaining the map of a founded one.
//!
//! Only the node at the first metadata address founds, and only if the nodes at all metadata
//! addresses are unfounded. It writes map version 1 to its disk, and the others copy it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use stripefold_platform::NodePlatform;
use stripefold_protocol::{Address, ClusterMap, Error, NodeConfig, NodeId, Result, Settings};
use stripefold_rpc::ClusterClient;

use super::map_cache::{read_map, write_map};
use crate::messages::{FoundingState, GetFoundingState, NodeDescription};
use crate::planning::replicas::SHARDS_PER_NODE;
use crate::planning::replicas::add_groups;

pub const FOUNDING_VERSION: u64 = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(40);
const POLL_TIMEOUT: Duration = Duration::from_secs(3);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// Holds the last coordinator that was told so.
    Unfounded(Option<NodeId>),
    /// The cluster is founded, but this node has no map on its disk.
    WithoutMap,
    Founded,
}

pub struct Founding {
    progress: Mutex<Progress>,
    /// From the backup that an operator restores.
    offered_map: Mutex<Option<ClusterMap>>,
}

impl Founding {
    /// Installs the map that is on the disk, if any.
    pub async fn load(
        platform: &NodePlatform,
        cluster: &ClusterClient,
        node: &NodeConfig,
    ) -> Result<Self> {
        let progress = match read_map(platform).await {
            Ok(Some(map)) => {
                cluster.install_map(map);
                Progress::Founded
            }
            Ok(None) if node.is_cluster_founded => Progress::WithoutMap,
            Ok(None) => Progress::Unfounded(None),
            Err(error @ (Error::Corrupt(_) | Error::Disk(_))) => {
                tracing::error!(%error, "cached map is unreadable");
                Progress::WithoutMap
            }
            Err(error) => return Err(error),
        };
        Ok(Self { progress: Mutex::new(progress), offered_map: Mutex::default() })
    }

    /// Fails while the node waits for the map of a cluster that it must not found again.
    pub fn check_map(&self) -> Result<()> {
        if *self.progress.lock() != Progress::WithoutMap {
            return Ok(());
        }
        Err(Error::Unavailable(
            "the cluster was founded before, but the metadata nodes that answer have empty data \
             directories: mount their disks, restore a backup, or create another cluster with \
             `stripefold init`"
                .into(),
        ))
    }

    pub fn describe(
        &self,
        request: &GetFoundingState,
        cluster: &ClusterClient,
        description: NodeDescription,
    ) -> Result<FoundingState> {
        match &mut *self.progress.lock() {
            Progress::Unfounded(coordinator) => {
                *coordinator = request.coordinator.or(*coordinator);
                Ok(FoundingState::Unfounded(description))
            }
            Progress::WithoutMap => Err(Error::Busy),
            Progress::Founded => {
                Ok(FoundingState::Founded(ClusterMap::clone(&cluster.get_map()).into()))
            }
        }
    }

    /// Returns once the node has a map on its disk.
    pub async fn obtain_map(
        &self,
        platform: &NodePlatform,
        cluster: &ClusterClient,
        node_id: NodeId,
        version: u16,
    ) -> Result<()> {
        let runtime = &platform.runtime;
        let mut request = GetFoundingState { coordinator: None };
        let mut last_log_time = runtime.now();
        loop {
            let progress = *self.progress.lock();
            if progress == Progress::Founded {
                return Ok(());
            }
            let map = match poll_founders(cluster, &request).await {
                PollResult::Founded(map) => Some(*map),
                PollResult::Unfounded(founders)
                    if founders.first().is_some_and(|first| first.id == node_id) =>
                {
                    // The founders must know the coordinator when they answer, which takes a second round.
                    match request.coordinator.replace(node_id) {
                        Some(_) => {
                            let founding_id = runtime.generate_u64();
                            let mut map =
                                create_map(founders, cluster.get_settings(), founding_id)?;
                            map.policy.active_version = Some(version);
                            Some(map)
                        }
                        None => continue,
                    }
                }
                PollResult::Unfounded(_) => None,
                PollResult::Incomplete(addresses) => {
                    if runtime.now() - last_log_time >= LOG_INTERVAL {
                        last_log_time = runtime.now();
                        match self.check_map() {
                            Ok(()) => {
                                tracing::warn!(?addresses, "founding waits for all metadata nodes")
                            }
                            Err(error) => tracing::error!(%error, "waiting for a cluster map"),
                        }
                    }
                    None
                }
            };
            let map = map.or_else(|| self.offered_map.lock().clone());
            if let Some(map) = map.filter(|_| self.commit_to_map(progress)) {
                return self.adopt_map(platform, cluster, map).await;
            }
            runtime.sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once the node has a map, which is `map` unless it or a peer has another.
    pub async fn offer_map(&self, cluster: &ClusterClient, map: ClusterMap) -> Result<()> {
        let founding_id = map.replica_plan.founding_id;
        *self.offered_map.lock() = Some(map).filter(|_| !self.has_map());
        if cluster.wait_for_map(|map| map.version > 0).await.replica_plan.founding_id != founding_id
        {
            return Err(Error::Invalid(
                "the backup belongs to another founding of the cluster than the map of the metadata \
                 nodes; if a wrong backup has given that map to empty nodes, empty their data \
                 directories again and restart all nodes".into(),
            ));
        }
        Ok(())
    }

    pub fn has_map(&self) -> bool {
        *self.progress.lock() == Progress::Founded
    }

    pub async fn adopt_map(
        &self,
        platform: &NodePlatform,
        cluster: &ClusterClient,
        map: ClusterMap,
    ) -> Result<()> {
        let map = Arc::new(map);
        write_map(platform, map.clone()).await?;
        tracing::info!(map.version, "joined the cluster");
        cluster.install_map(map);
        *self.progress.lock() = Progress::Founded;
        Ok(())
    }

    /// Fails if this node told a new coordinator during the poll that it is unfounded: the map may
    /// come from a predecessor that has lost its disk, and both foundings must not take effect.
    fn commit_to_map(&self, progress_before_poll: Progress) -> bool {
        let mut progress = self.progress.lock();
        let is_unchanged = *progress == progress_before_poll;
        if is_unchanged {
            *progress = Progress::WithoutMap;
        }
        is_unchanged
    }
}

enum PollResult {
    Founded(Box<ClusterMap>),
    /// In the order of the metadata addresses.
    Unfounded(Vec<NodeDescription>),
    /// Holds the addresses that did not answer.
    Incomplete(Vec<Address>),
}

async fn poll_founders(cluster: &ClusterClient, request: &GetFoundingState) -> PollResult {
    let addresses = &cluster.get_config().metadata_addresses;
    let mut calls: FuturesUnordered<_> = (addresses.iter().enumerate())
        .map(|(index, address)| async move {
            (index, cluster.get_rpc().call(address, request, POLL_TIMEOUT).await)
        })
        .collect();
    let (mut founders, mut failed_addresses) = (Vec::new(), Vec::new());
    while let Some((index, result)) = calls.next().await {
        match result {
            Ok(FoundingState::Founded(map)) => return PollResult::Founded(map),
            Ok(FoundingState::Unfounded(description)) => {
                // Unlike the advertised address, this one is known to work.
                let address = addresses[index].clone();
                founders.push((index, NodeDescription { address, ..description }));
            }
            Err(_) => failed_addresses.push(addresses[index].clone()),
        }
    }
    if !failed_addresses.is_empty() {
        return PollResult::Incomplete(failed_addresses);
    }
    founders.sort_by_key(|(index, _)| *index);
    PollResult::Unfounded(founders.into_iter().map(|(_, description)| description).collect())
}

pub fn create_map(
    founders: Vec<NodeDescription>,
    settings: &Settings,
    founding_id: u64,
) -> Result<ClusterMap> {
    let mut map = ClusterMap { version: FOUNDING_VERSION, ..ClusterMap::default() };
    for founder in founders {
        let mut node = founder.into_node();
        node.version = FOUNDING_VERSION;
        map.nodes.insert(node.id, Arc::new(node));
    }
    map.shard_count = settings.shard_count.unwrap_or((SHARDS_PER_NODE * map.nodes.len()) as u16);
    let group_count = usize::from(map.shard_count) + 1;
    add_groups(&mut map, settings, group_count)?;
    map.policy.set_settings(settings.get_shared());
    map.replica_plan.founding_id = founding_id;
    map.replica_plan.version = FOUNDING_VERSION;
    Ok(map)
}
