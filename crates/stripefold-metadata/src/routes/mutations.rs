//! Routes that change a shard, and the waits that precede their proposals.

use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::*;
use stripefold_protocol::{Errno, Error, Result};
use stripefold_shard::{ExecuteStep, Prefetch};

use super::registry::{Routes, check_length};
use crate::leader::Leader;
use crate::requests::PushSummaries;

pub fn add_mutation_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &Mutate| request.session.shard,
        |leader, peer, mut request| async move {
            let deadline = leader.create_change_deadline();
            let _packer = leader.attach_move_records(peer.certificate_id, &mut request).await;
            let list_items = || Prefetch::list_for_operation(&request.operation);
            let is_disk_full =
                prepare_change(&leader, deadline, Some(&request), list_items).await?;
            leader.mutate(peer.certificate_id, is_disk_full, request).await
        },
    );
    routes.add(
        |request: &ApplyLog| request.session.shard,
        |leader, peer, mut request| async move {
            check_length("operations", request.operations.len(), MAX_LOG_LENGTH)?;
            leader.node.disks.record_logged_operations(&request);
            let deadline = leader.create_change_deadline();
            let _packer = match &mut request.mutation {
                Some(mutation) => leader.attach_move_records(peer.certificate_id, mutation).await,
                None => None,
            };
            let list_items = || Prefetch::list_for_log(&request);
            let is_disk_full =
                prepare_change(&leader, deadline, request.mutation.as_ref(), list_items).await?;
            leader.apply_log(peer.certificate_id, is_disk_full, request).await
        },
    );
    routes.add(
        |request: &ReplayLog| request.log.session.shard,
        |leader, peer, request| async move {
            check_length("operations", request.log.operations.len(), MAX_LOG_LENGTH)?;
            prepare_change(&leader, leader.create_change_deadline(), None, || {
                Prefetch::list_for_log(&request.log)
            })
            .await?;
            leader.replay_log(peer.certificate_id, request).await
        },
    );
    routes.add(
        |request: &ExecuteStep| request.shard,
        |leader, _, request| async move {
            let list_items = || Prefetch::list_for_step(&request.step);
            prepare_change(&leader, leader.create_change_deadline(), None, list_items).await?;
            let cache = request.cache;
            let result = leader.execute_step(request).await?;
            leader.wait_for_cache_revocations(cache).await.map(|()| result)
        },
    );
    routes.add(
        |request: &ReserveRename| request.source.inode.get_shard(),
        |leader, _, request| leader.reserve_rename(request),
    );
    routes.add(
        |request: &EndReservation| request.shard,
        |leader, _, request| leader.end_reservation(request),
    );
    routes.add(
        |request: &WaitForName| request.waiter.shard,
        |leader, _, request| leader.wait_for_name(request),
    );
    routes.add(
        |request: &LeaveNameQueue| request.waiter.shard,
        |leader, _, request| async move {
            leader.leave_name_queue(request);
            Ok(())
        },
    );
    routes.add(
        |request: &PushSummaries| request.shard,
        |leader, _, request| async move { leader.merge_summaries(request).await },
    );
}

/// Runs all waits that precede the proposal of a change, and returns the result of [`prepare_mutation`].
/// After a long wait the sender has to repeat the request, which it does only while it has its locks.
async fn prepare_change(
    leader: &Arc<Leader>,
    deadline: Instant,
    mutation: Option<&Mutate>,
    list_items: impl FnOnce() -> Vec<Prefetch>,
) -> Result<bool> {
    let is_disk_full = match mutation {
        Some(mutation) => prepare_mutation(leader, mutation).await?,
        None => false,
    };
    leader.prefetch(list_items).await;
    // A repetition would wait for space again.
    if is_disk_full { Ok(true) } else { leader.check_change_deadline(deadline).map(|()| false) }
}

/// Returns true if the disks are too full for `request`. That refusal is logged, because an earlier
/// attempt can have succeeded.
async fn prepare_mutation(leader: &Arc<Leader>, request: &Mutate) -> Result<bool> {
    // For a pin, true makes the shard pin lazy inodes without storing them.
    let is_pin = matches!(request.operation, Operation::SetPinned { is_pinned: true, .. });
    if is_pin && leader.can_leave_inodes_unstored() {
        return Ok(true);
    }
    let items = Prefetch::list_for_operation(&request.operation);
    if !leader.try_materialize_items(items, true).await {
        return if is_pin { Err(Error::Busy) } else { Ok(true) };
    }
    match leader
        .node
        .disks
        .admit_mutation((request.session, request.sequence), &request.operation)
        .await
    {
        Err(Error::Posix(Errno::NoSpace)) => Ok(true),
        result => result.map(|()| false),
    }
}
