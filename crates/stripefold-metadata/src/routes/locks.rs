//! Routes for file locks.

use stripefold_protocol::Error;
use stripefold_protocol::metadata::*;
use stripefold_shard::LockChange;

use super::registry::{Routes, check_length};
use crate::requests::RaiseChangeBarriers;

pub fn add_lock_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &RequestLock| request.session.shard,
        |leader, peer, request| async move {
            leader.authorize(request.session.id, peer.certificate_id).await?;
            leader.materialize_inodes(vec![request.inode]).await?;
            leader.request_lock(request).await
        },
    );
    routes.add(
        |request: &ReturnLocks| request.session.shard,
        |leader, peer, ReturnLocks { session, inode, index, kept }| async move {
            check_length("kept", kept.len(), MAX_GRANTED_LOCK_COUNT)?;
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.change_locks(session.id, inode, LockChange::Return { index, kept }).await
        },
    );
    routes.add(
        |request: &ReclaimLocks| request.session.shard,
        |leader, peer, ReclaimLocks { session, inode }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.change_locks(session.id, inode, LockChange::Reclaim).await
        },
    );
    routes.add(
        |request: &RaiseChangeBarriers| request.shard,
        |leader, _, request| leader.raise_barriers(request.clients),
    );
    routes.add(
        |request: &LiftChangeBarrier| request.session.shard,
        |leader, peer, LiftChangeBarrier { session, index }| {
            leader.lift_barrier(session.id, peer.certificate_id, index)
        },
    );
    routes.add(
        |request: &WaitForTransactions| request.session.shard,
        |leader, peer, WaitForTransactions { session }| async move {
            leader.confirm_leadership().await?;
            match leader.authorize(session.id, peer.certificate_id).await {
                // Its transactions outlast it.
                Err(Error::SessionExpired) => {}
                result => result?,
            }
            let numbers = leader.read(|reader| reader.list_session_transactions(session.id));
            leader.wait_for_transactions(numbers).await
        },
    );
    routes.add(
        |request: &ClaimMappedRange| request.session.shard,
        |leader, peer, ClaimMappedRange { session, inode, start, end }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.change_locks(session.id, inode, LockChange::Claim { start, end }).await.map(drop)
        },
    );
    routes.add(
        |request: &PollLockRecalls| request.session.shard,
        |leader, peer, PollLockRecalls { session, cursor }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.poll_lock_recalls(session.id, cursor).await
        },
    );
    routes.add(
        |request: &AcknowledgeLockRecall| request.session.shard,
        |leader, peer, AcknowledgeLockRecall { session, id }| async move {
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.acknowledge_lock_recall(session.id, id);
            Ok(())
        },
    );
}
