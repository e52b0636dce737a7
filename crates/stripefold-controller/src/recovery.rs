//! An operator's side of a rollback: finding out why groups have no leader, and accepting the loss.

mod advice;
mod plan;
mod restore;
mod survey;

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use stripefold_protocol::history::{Progress, RecreateGroup, StartTimeline};
use stripefold_protocol::{Address, ClusterMap, Error, RaftGroupId, Result};
use stripefold_rpc::ClusterClient;

pub use self::advice::{RecoveryStep, advise_group_recovery};
pub use self::restore::{MapWitnesses, install_backup_map, restart_group};
pub use self::survey::Survey;
use crate::messages::{DamageResolution, ResolveDamage};

/// A group that elects a leader within this time needs no recovery.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(6);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The replica first applies its whole log.
const START_TIMEOUT: Duration = Duration::from_secs(120);

/// The losses that the operator accepts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecoveryOptions {
    /// Gives up what only nodes that do not answer have.
    pub should_ignore_unreachable: bool,
    /// Gives up a shard without any replica, the files of a backup whose stripes are unreadable, or the
    /// map of silent storage nodes. If none answers, `should_ignore_unreachable` is required too.
    pub should_accept_data_loss: bool,
}

/// The replica from which a group continues.
#[derive(Debug)]
pub struct Survivor {
    address: Address,
    request: StartTimeline,
    node_name: String,
    last_index: u64,
    witnessed_index: u64,
    /// It is on a disk that is known to be outdated.
    is_passive: bool,
    /// No replica has survived, so this one starts empty.
    is_recreated: bool,
}

async fn survey_failures(
    cluster: &ClusterClient,
    options: RecoveryOptions,
    election_timeout: Duration,
) -> Result<Survey> {
    let survey = Survey::collect_failures(cluster, election_timeout).await;
    if survey.reports.is_empty() {
        return Err(Error::Unavailable("no metadata node answers".into()));
    }
    if let Some(name) = survey.list_second_founders().first() {
        return Err(Error::Invalid(format!(
            "node {name:?} has founded the cluster again on an empty data directory; `stripefold \
             status` names the next step"
        )));
    }
    if !options.should_ignore_unreachable && !survey.list_failed_groups().is_empty() {
        survey.check_reachability()?;
    }
    Ok(survey)
}

/// Continues each group that cannot elect a leader from its best reachable replica. A group without
/// one is recreated. If that is a shard and `options` accept no data loss, nothing changes.
/// It can be repeated after a failure.
pub async fn recover_groups(
    cluster: &ClusterClient,
    options: RecoveryOptions,
) -> Result<Vec<Survivor>> {
    if survey_failures(cluster, options, ELECTION_TIMEOUT).await?.list_failed_groups().is_empty() {
        return Ok(Vec::new());
    }
    if cluster.get_map().version == 0 {
        let default_error = || Error::Unavailable("no metadata node has a cluster map".into());
        return Err(cluster.get_last_map_error().unwrap_or_else(default_error));
    }
    let progress = match restore::install_witnessed_map(cluster).await {
        Ok((progress, witnesses)) => {
            witnesses.check_quorum(options)?;
            progress
        }
        Err(error) if options.should_ignore_unreachable && options.should_accept_data_loss => {
            tracing::warn!(%error, "continuing without the map of the storage nodes");
            Progress::default()
        }
        Err(_) => {
            return Err(Error::Unavailable(
                "no storage node answers, and only they know where fragments have moved; start \
                 them, or pass --ignore-unreachable and --accept-data-loss if all are lost for good"
                    .into(),
            ));
        }
    };
    // The newer map can list further nodes, and a node can have returned meanwhile.
    let mut survey = survey_failures(cluster, options, Duration::ZERO).await?;
    if let Some(shard) = survey.find_lost_shard().filter(|_| !options.should_accept_data_loss) {
        return Err(Error::Unavailable(format!(
            "no running metadata node can read a replica of shard {shard}; mount its disks, restore \
             a backup, or pass --accept-data-loss to give up its files"
        )));
    }
    if survey.reports.keys().all(|address| survey.is_damaged(address)) {
        for address in survey.reports.keys() {
            resolve_damage(cluster, &survey, address, DamageResolution::ReplaceIdentity).await?;
        }
        survey = survey_failures(cluster, options, ELECTION_TIMEOUT).await?;
    }

    let (survivors, map) = plan::plan_recovery(&survey, &cluster.get_map(), &progress)?;
    for survivor in &survivors {
        survivor.start_timeline(cluster, &map).await?;
    }
    let passive_survivors = survivors.iter().filter(|survivor| survivor.is_passive);
    for address in BTreeSet::from_iter(passive_survivors.map(|survivor| &survivor.address)) {
        resolve_damage(cluster, &survey, address, DamageResolution::KeepReplicas).await?;
    }
    Ok(survivors)
}

async fn resolve_damage(
    cluster: &ClusterClient,
    survey: &Survey,
    address: &Address,
    resolution: DamageResolution,
) -> Result<()> {
    let request = ResolveDamage { node: survey.reports[address].node, resolution };
    cluster.get_rpc().call(address, &request, START_TIMEOUT).await
}

impl Survivor {
    /// The controller takes `map` if that is newer, because fragments can have moved.
    async fn start_timeline(&self, cluster: &ClusterClient, map: &ClusterMap) -> Result<()> {
        let (rpc, start) = (cluster.get_rpc(), self.request.clone());
        if start.group != RaftGroupId::CONTROLLER && !self.is_recreated {
            return rpc.call(&self.address, &start, START_TIMEOUT).await;
        }
        rpc.call(&self.address, &RecreateGroup { start, map: map.clone() }, START_TIMEOUT).await
    }
}

impl fmt::Display for Survivor {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { request, node_name, last_index, witnessed_index, .. } = self;
        match request.group.to_shard() {
            Some(shard) => write!(output, "Shard {shard}")?,
            None => write!(output, "The controller")?,
        }
        if self.is_recreated {
            return write!(output, " had no replica, and is recreated on {node_name:?}");
        }
        write!(output, " continues from {node_name:?} at log index {last_index}; ")?;
        match witnessed_index > last_index {
            true => write!(output, "the changes up to index {witnessed_index} are lost"),
            false => write!(output, "no reachable node has seen a later change"),
        }
    }
}
