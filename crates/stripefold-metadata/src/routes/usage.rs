//! Routes for usage and quotas.

use stripefold_protocol::metadata::*;
use stripefold_protocol::usage::{
    CheckQuotaQueue, CheckUsageDelivery, GetNameCounts, GetQuotaUsage, GetRetainedBytes, GetUsage,
    ListOuterQuotas, ListUsage, RequestOuterCredit, RequestQuotaCredit,
};
use stripefold_shard::collect_reads;

use super::registry::{Routes, check_length};
use crate::requests::{ChargeHolds, CountSnapshotExtents, GetUsageIdleTime, PushUsage};

pub fn add_usage_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &PushUsage| request.shard,
        |leader, _, request| leader.receive_usage(request),
    );
    routes.add(
        |request: &GetUsage| request.shard,
        |leader, _, GetUsage { inodes, .. }| async move {
            check_length("inodes", inodes.len(), MAX_PAGE_LENGTH)?;
            leader.flush_usage().await?;
            leader
                .query(move |reader| collect_reads(inodes.iter().map(|id| reader.read_usage(*id))))
                .await
        },
    );
    routes.add(
        |request: &ListUsage| request.shard,
        |leader, _, request| async move {
            leader.flush_usage().await?;
            leader.query_in_pool(move |reader| reader.list_usage(&request)).await
        },
    );
    routes.add(
        |request: &GetNameCounts| request.inode.get_shard(),
        |leader, _, request| async move {
            leader.query(move |reader| reader.read_name_counts(request.inode)).await
        },
    );
    routes.add(
        |request: &RequestQuotaCredit| request.directory.get_shard(),
        |leader, _, request| leader.grant_quota_credit(request),
    );
    routes.add(
        |request: &CheckQuotaQueue| request.directory.get_shard(),
        |leader, _, request| leader.check_quota_queue(request),
    );
    routes.add(
        |request: &ListOuterQuotas| request.0.inode.get_shard(),
        |leader, _, request| leader.list_outer_quotas(request.0),
    );
    routes.add(
        |request: &RequestOuterCredit| request.1.directory.get_shard(),
        |leader, _, request| leader.grant_outer_credit(request),
    );
    routes.add(
        |request: &GetQuotaUsage| request.directory.get_shard(),
        |leader, _, request| async move {
            leader.flush_usage().await?;
            leader.query(move |reader| reader.read_quota_usage(request.directory)).await
        },
    );
    routes.add(
        |request: &GetRetainedBytes| request.shard,
        |leader, _, GetRetainedBytes { image, directory, .. }| async move {
            leader.query_in_pool(move |reader| reader.sum_retained_bytes(image, directory)).await
        },
    );
    routes.add(
        |request: &CheckUsageDelivery| request.directory.get_shard(),
        |leader, _, _| async move { Ok(leader.check_usage_propagation().await) },
    );
    routes.add(
        |request: &GetUsageIdleTime| request.shard,
        |leader, _, _| async move { leader.get_usage_idle_time().await },
    );
    routes.add(
        |request: &ChargeHolds| request.shard,
        |leader, _, request| leader.charge_holds(request.charge),
    );
    routes.add(
        |request: &CountSnapshotExtents| request.root.get_shard(),
        |leader, _, request| leader.count_snapshot_extents(request),
    );
}
