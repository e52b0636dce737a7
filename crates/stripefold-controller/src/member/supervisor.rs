//! Runs a node's incarnations, and decides what follows when one finds its disk damaged (I10).
//!
//! The node sets its data aside only after each of its groups has committed an entry without it.
//! Until then it keeps its identity and its files, reports the cause, and tries to open them again.
//! Data that is only outdated stays open as a *passive* incarnation, because it can be the last copy.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use stripefold_platform::{Disk, record_damage_time};
use stripefold_protocol::{Error, RaftGroupId, Result};
use stripefold_raft::{StateMachine, is_damage};
use stripefold_rpc::{Router, Server};
use tokio::sync::mpsc;

use super::identity::{IdentityDisk, create_identity};
use super::incarnation::Incarnation;
use super::{Member, MemberState};
use crate::messages::{ConfirmQuorum, DamageResolution};
use crate::planning::replicas::iterate_group_ids;

/// Lets the previous listener close, and limits the rate of new identities.
const RESTART_DELAY: Duration = Duration::from_millis(200);
/// The time between two attempts to open damaged data.
const REOPEN_INTERVAL: Duration = Duration::from_secs(5);
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Supervisor<S> {
    member: Member<S>,
    /// The routes that outlast an incarnation.
    router: Router,
    /// Has strong references while a task of the last incarnation can still write.
    open_disk: Weak<IdentityDisk>,
    passive_incarnation: Option<Arc<Incarnation<S>>>,
    resolutions: mpsc::Receiver<DamageResolution>,
}

/// The damage, if the node has no incarnation.
type OpenedData<S> = Result<Arc<Incarnation<S>>>;

impl<S: StateMachine> Supervisor<S> {
    /// Returns once the node listens.
    pub async fn start(
        member: Member<S>,
        router: Router,
        resolutions: mpsc::Receiver<DamageResolution>,
    ) -> Result<()> {
        let runtime = member.0.platform.runtime.clone();
        let mut supervisor =
            Self { member, router, open_disk: Weak::new(), passive_incarnation: None, resolutions };
        let data = supervisor.open_data().await?;
        let server = supervisor.start_server(data.as_ref().ok()).await?;
        runtime.clone().spawn(async move {
            let Err(error) = supervisor.run(data, server).await;
            runtime.exit_process(&error.to_string());
        });
        Ok(())
    }

    async fn run(&mut self, mut data: OpenedData<S>, mut server: Server) -> Result<Infallible> {
        loop {
            let mut is_outdated = false;
            data = match data {
                Ok(incarnation) => {
                    let Err(error) = incarnation.run().await;
                    incarnation.close();
                    is_outdated = incarnation.check_current().is_err();
                    self.member.0.has_closed_replicas.store(is_outdated, Ordering::Relaxed);
                    Err(self.record_failure(error)?)
                }
                Err(_) => Ok(self.recover().await?),
            };
            drop(server);
            if is_outdated && self.close_data().await {
                data = self.open_data().await?;
            }
            self.member.0.platform.runtime.sleep(RESTART_DELAY).await;
            server = self.start_server(data.as_ref().ok()).await?;
        }
    }

    async fn open_data(&mut self) -> Result<OpenedData<S>> {
        let data = self.open_incarnation().await;
        self.member.0.has_closed_replicas.store(false, Ordering::Relaxed);
        data
    }

    async fn open_incarnation(&mut self) -> Result<OpenedData<S>> {
        let state = &self.member.0;
        let disk = Arc::new(IdentityDisk::new(state.platform.disk.clone(), *state.node_id.lock()));
        self.open_disk = Arc::downgrade(&disk);
        match Incarnation::open(&self.member, disk as Arc<dyn Disk>).await {
            Ok(incarnation) => {
                if let Err(error) = incarnation.check_current() {
                    *state.passive_incarnation.lock() = Arc::downgrade(&incarnation);
                    self.passive_incarnation = Some(incarnation);
                    return self.record_failure(error).map(Err);
                }
                *state.incarnation.lock() = Arc::downgrade(&incarnation);
                *state.damage.lock() = None;
                // A repeated request must not apply to later damage.
                self.resolutions.try_recv().ok();
                Ok(Ok(incarnation))
            }
            Err(error) => {
                state.shards.send_modify(|shards| shards.clear());
                self.record_failure(error).map(Err)
            }
        }
    }

    /// Returns false if a task can still write to the files.
    async fn close_data(&mut self) -> bool {
        self.close_passive_incarnation();
        let runtime = &self.member.0.platform.runtime;
        let deadline = runtime.now() + REOPEN_INTERVAL;
        while self.open_disk.strong_count() > 0 && runtime.now() < deadline {
            runtime.sleep(CLOSE_POLL_INTERVAL).await;
        }
        self.open_disk.strong_count() == 0
    }

    fn close_passive_incarnation(&mut self) {
        *self.member.0.passive_incarnation.lock() = Weak::new();
        if let Some(passive) = self.passive_incarnation.take() {
            self.member.0.has_closed_replicas.store(true, Ordering::Relaxed);
            passive.close();
        }
    }

    /// Returns `Ok` for damage, and `Err` for an error that ends the process.
    fn record_failure(&self, error: Error) -> Result<Error> {
        let state = &self.member.0;
        *state.incarnation.lock() = Weak::new();
        if !is_damage(&error) {
            return Err(error);
        }
        record_damage_time(&state.platform.runtime);
        if state.damage.lock().replace(error.clone()).as_ref() != Some(&error) {
            tracing::error!(
                node = %self.member.get_node_id(), %error,
                "cannot use the data directory; keeping it until every group has a majority without this node"
            );
        }
        Ok(error)
    }

    async fn start_server(&self, incarnation: Option<&Arc<Incarnation<S>>>) -> Result<Server> {
        let mut router = self.router.clone();
        incarnation.into_iter().for_each(|incarnation| incarnation.add_routes(&mut router));
        let MemberState { platform, cluster, config, .. } = &*self.member.0;
        cluster.add_relay_routes(&mut router);
        // A node without a map takes part in the founding.
        Server::start_in_cluster(cluster, &*platform.network, &config.listen_address, router, 0)
            .await
    }

    async fn recover(&mut self) -> Result<Arc<Incarnation<S>>> {
        let runtime = self.member.0.platform.runtime.clone();
        loop {
            let deadline = runtime.now() + REOPEN_INTERVAL;
            let passive = self.passive_incarnation.clone();
            let wait_for_quorums = async {
                let held_groups = passive.iter().flat_map(|passive| passive.host.list_groups());
                let held_groups = Vec::from_iter(held_groups);
                self.member.confirm_quorums(&held_groups).await.is_ok()
                    && self.member.can_gain_from_new_identity()
            };
            let resolution = tokio::select! {
                biased;
                resolution = self.resolutions.recv() => resolution,
                true = wait_for_quorums => Some(DamageResolution::ReplaceIdentity),
                () = runtime.sleep_until(deadline) => None,
            };
            let is_passive = passive.is_some_and(|passive| {
                passive.check_current().is_err()
                    && passive.host.wait_for_damage().now_or_never().is_none()
            });
            match resolution {
                Some(DamageResolution::ReplaceIdentity) => {
                    self.close_passive_incarnation();
                    self.member.replace_identity().await?;
                    // A disk that fails without any old data is beyond repair.
                    return self.open_data().await?;
                }
                None if is_passive => {}
                _ => {
                    if self.close_data().await
                        && let Ok(incarnation) = self.open_data().await?
                    {
                        return Ok(incarnation);
                    }
                }
            }
        }
    }
}

impl<S: StateMachine> Member<S> {
    /// An identity that has not joined has nothing to set aside. While writes fail, each further
    /// one would only leave files that nothing retires. An intact disk is only opened again.
    fn can_gain_from_new_identity(&self) -> bool {
        let MemberState { cluster, damage, .. } = &*self.0;
        let damage = damage.lock().clone();
        !damage.as_ref().is_some_and(Error::is_environment_failure)
            && (cluster.get_map().nodes.contains_key(&self.get_node_id())
                || matches!(damage, Some(Error::Corrupt(_))))
    }

    /// The node has no active Raft host during this call, so it is in none of the quorums.
    async fn confirm_quorums(&self, held_groups: &[RaftGroupId]) -> Result<()> {
        let (cluster, node_id) = (&self.0.cluster, self.get_node_id());
        let deadline = cluster.get_runtime().now() + REOPEN_INTERVAL;
        let confirm_quorum = |group| async move {
            cluster.call_leader(group, &ConfirmQuorum { group }, deadline).await
        };
        let map_version = confirm_quorum(RaftGroupId::CONTROLLER).await?;
        let map = cluster.wait_for_map_version(map_version).await;
        let groups = iterate_group_ids(&map)
            .filter(|id| held_groups.contains(id) || map.get_replicas(*id).contains(&node_id));
        try_join_all(groups.map(confirm_quorum)).await.map(drop)
    }

    async fn replace_identity(&self) -> Result<()> {
        let MemberState { platform, cluster, node_id, .. } = &*self.0;
        tracing::error!(node = %self.get_node_id(), "setting the disk's replicas aside");
        metrics::counter!("stripefold_controller_identity_replacements_total").increment(1);
        let new_id = create_identity(platform, cluster.get_config().cluster_id).await?;
        *node_id.lock() = new_id;
        Ok(())
    }
}
