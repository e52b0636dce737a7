//! Routes that open and close sessions, and that acquire and release leases.

use std::sync::Arc;

use stripefold_protocol::metadata::*;
use stripefold_protocol::{Error, Peer, Result, SessionId};
use stripefold_shard::{Command, Prefetch, Reply};

use super::registry::{Routes, check_length};
use super::scopes::grant_permitted_leases;
use crate::leader::Leader;

pub fn add_session_routes(routes: &mut Routes<'_>) {
    routes.add(
        |request: &OpenSession| request.shard,
        |leader, peer, request| async move {
            leader.observe_client(peer);
            let terms = leader.open_session(peer.certificate_id, request.client).await?;
            leader.record_session_release(terms.session.id, peer);
            Ok(terms)
        },
    );
    routes.add(
        |request: &CloseSession| request.session.shard,
        |leader, peer, CloseSession { session: SessionHandle { id, .. } }| {
            end_session(leader, peer, id, Command::CloseSession { session: id })
        },
    );
    routes.add(
        |request: &AbandonSession| request.session.shard,
        |leader, peer, AbandonSession { session: SessionHandle { id, .. } }| {
            end_session(
                leader,
                peer,
                id,
                Command::ExpireSession { session: id, should_defer_splits: false },
            )
        },
    );
    routes.add(
        |request: &AcknowledgeRevocations| request.session.shard,
        |leader, peer, request| async move {
            leader.authorize(request.session.id, peer.certificate_id).await?;
            leader.acknowledge_revocations(request.session.id, &request.revocations)?;
            forget_ended_leases(&leader, request).await
        },
    );
    routes.add(
        |request: &ReportBlockedRevocation| request.session.shard,
        |leader, peer, request| async move {
            leader.authorize(request.session.id, peer.certificate_id).await?;
            Ok(leader.report_blocked_revocation(&request))
        },
    );
    routes.add(
        |request: &AcquireLeases| request.session.shard,
        |leader, peer, request| async move {
            check_length("keys", request.keys.len(), MAX_BATCH_LENGTH)?;
            leader.authorize(request.session.id, peer.certificate_id).await?;
            leader.prefetch(|| Prefetch::list_for_grants(&request.keys)).await;
            if peer.scope.is_restricted() {
                return Box::pin(grant_permitted_leases(leader, peer.scope, request)).await;
            }
            leader.grant_leases(request).await
        },
    );
    routes.add(
        |request: &ReleaseLeases| request.session.shard,
        |leader, peer, ReleaseLeases { session, leases }| async move {
            check_length("leases", leases.len(), MAX_BATCH_LENGTH)?;
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.propose(Command::ReleaseLeases { session: session.id, leases }).await.map(drop)
        },
    );
    routes.add(
        |request: &ReserveInodeNumbers| request.session.shard,
        |leader, peer, request| async move {
            leader.authorize(request.session.id, peer.certificate_id).await?;
            match leader.propose(Command::ReserveInodeNumbers).await?.reply {
                Reply::InodeNumbers(numbers) => Ok(numbers),
                _ => Err(Error::Busy),
            }
        },
    );
}

async fn end_session(
    leader: Arc<Leader>,
    peer: Peer,
    id: SessionId,
    command: Command,
) -> Result<()> {
    match leader.authorize(id, peer.certificate_id).await {
        Ok(()) => leader.propose(command).await.map(drop),
        Err(Error::SessionExpired) if leader.read(|reader| reader.has_ended_lease(id)) => {
            let command = Command::CloseExpiredLog { owner: peer.certificate_id, session: id };
            leader.propose(command).await.map(drop)
        }
        Err(Error::SessionExpired) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Lets a directory split whose former owner acknowledges the recall only after the end of its lease.
async fn forget_ended_leases(leader: &Arc<Leader>, request: AcknowledgeRevocations) -> Result<()> {
    let (id, mut revocations) = (request.session.id, request.revocations);
    leader.read(|reader| revocations.retain(|item| reader.is_late_acknowledgement(id, *item)));
    if revocations.is_empty() {
        return Ok(());
    }
    let revocations = revocations.into_iter().take(MAX_BATCH_LENGTH).map(|item| (id, item));
    leader.propose(Command::ForgetRevocations(revocations.collect())).await.map(drop)
}
