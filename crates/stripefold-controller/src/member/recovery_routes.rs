//! The requests of an operator's recovery, which a node also answers while its disk is unusable.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use stripefold_protocol::history::{
    AdoptMap, AnnounceRevocations, AnnounceStorage, DescribeReplicas, ListAnnouncedStorage,
    RecreateGroup, StartTimeline,
};
use stripefold_protocol::{ClusterMap, Error, Result};
use stripefold_raft::StateMachine;
use stripefold_rpc::Router;

use super::MemberState;
use crate::messages::{DamageReport, DamageResolution, DescribeDamage, ResolveDamage};

const MAX_ANNOUNCED_NODE_COUNT: usize = 4096;

pub(super) fn add_recovery_routes<S: StateMachine>(
    member: &Arc<MemberState<S>>,
    router: &mut Router,
) {
    // A restore or a rollback would stop the shards before its first request to them is refused.
    router.require_active_version(&member.cluster, |_: StartTimeline| true);
    router.require_active_version(&member.cluster, |_: RecreateGroup| true);
    router.require_active_version(&member.cluster, |_: AdoptMap| true);
    let state = member.clone();
    router.route(move |_, _: DescribeReplicas| ready(Ok(state.describe_replicas())));
    let state = member.clone();
    router.route(move |_, _: DescribeDamage| ready(state.describe_damage()));
    let state = member.clone();
    router.route(move |_, request| state.clone().resolve_damage(request));
    let state = member.clone();
    router.route(move |_, start| state.clone().start_timeline(start, None));
    let state = member.clone();
    router.route(move |_, RecreateGroup { start, map }| {
        state.clone().start_timeline(start, Some(map))
    });
    let state = member.clone();
    router.route(move |_, AdoptMap(map)| {
        let state = state.clone();
        async move { state.founding.offer_map(&state.cluster, map).await }
    });
    let cluster = member.cluster.clone();
    router.route(move |_, AnnounceRevocations(certificate_ids)| {
        cluster.add_revoked_certificates(&certificate_ids);
        ready(Ok(()))
    });
    let addresses = Arc::new(Mutex::new(BTreeMap::new()));
    let listed_addresses = addresses.clone();
    router.route(move |_, _: ListAnnouncedStorage| ready(Ok(listed_addresses.lock().clone())));
    router.route(move |_, AnnounceStorage { node, address }| {
        let mut addresses = addresses.lock();
        // The nodes that still run repeat their announcements.
        if addresses.len() >= MAX_ANNOUNCED_NODE_COUNT {
            addresses.clear();
        }
        addresses.insert(node, address);
        ready(Ok(()))
    });
}

impl<S: StateMachine> MemberState<S> {
    fn describe_damage(&self) -> Result<DamageReport> {
        // A report without those replicas would make an operator give them up (I10).
        if self.has_closed_replicas.load(Ordering::Relaxed) {
            return Err(Error::Busy);
        }
        let active = self.incarnation.lock().upgrade();
        let passive = self.passive_incarnation.lock().upgrade();
        let reports = active.iter().flat_map(|active| active.build_reports());
        let outdated_replicas = passive.map(|passive| passive.host.summarize_replicas());
        let map = self.cluster.get_map();
        Ok(DamageReport {
            founding_id: map.replica_plan.founding_id,
            accepts_writes: !map.placement_groups.is_empty(),
            has_predecessor: map.policy.predecessor_witness.is_some(),
            is_disk_unusable: active.is_none(),
            outdated_replicas: outdated_replicas.unwrap_or_default(),
            disputed_groups: reports.filter(|row| row.is_disputed).map(|row| row.group).collect(),
        })
    }

    async fn resolve_damage(
        self: Arc<Self>,
        ResolveDamage { node, resolution }: ResolveDamage,
    ) -> Result<()> {
        if node != *self.node_id.lock() || self.damage.lock().is_none() {
            return Ok(());
        }
        if resolution == DamageResolution::KeepReplicas {
            let passive = self.passive_incarnation.lock().upgrade().ok_or(Error::Busy)?;
            passive.host.accept_recorded_rollback().await?;
        }
        self.resolutions.try_send(resolution).map_err(|_| Error::Busy)
    }

    async fn start_timeline(
        self: Arc<Self>,
        start: StartTimeline,
        map: Option<ClusterMap>,
    ) -> Result<()> {
        let active = self.incarnation.lock().upgrade();
        let incarnation = active.or_else(|| self.passive_incarnation.lock().upgrade());
        incarnation.ok_or(Error::Busy)?.start_timeline(start, map).await
    }
}
