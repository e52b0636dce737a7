//! The renewals and long polls that a client sends once per node, for all its sessions there.

use std::sync::Arc;

use futures::future::{join_all, select_all};
use stripefold_protocol::history::{FindLeader, FindTermTokens, TermTokens};
use stripefold_protocol::metadata::*;
use stripefold_protocol::{Error, NodeId, Peer, Result, ShardId};
use stripefold_shard::Reader;

use super::registry::{Routes, check_length};
use crate::shards::Shards;

pub fn add_renewal_routes(routes: &mut Routes<'_>) {
    let shards = routes.shards.clone();
    routes.router.route(move |_, request| find_leader(shards.clone(), request, |_| ()));
    let shards = routes.shards.clone();
    routes.router.route(move |_, FindTermTokens { search, past_index }| {
        find_leader(shards.clone(), search, move |reader| TermTokens {
            past_token: reader.find_term_token(past_index),
            current_token: reader.find_term_token(reader.index),
        })
    });

    let shards = routes.shards.clone();
    routes.router.route(move |peer, request| renew_sessions(shards.clone(), peer, request));
    let shards = routes.shards.clone();
    routes.router.route(move |peer, request| poll_revocations(shards.clone(), peer, request));
    let shards = routes.shards.clone();
    routes.router.route(move |_, request| poll_leaders(shards.clone(), request));
}

async fn renew_sessions(
    shards: Arc<Shards>,
    peer: Peer,
    request: RenewSessions,
) -> Result<Vec<Result<RenewalReply>>> {
    check_length("sessions", request.sessions.len(), MAX_BATCH_LENGTH)?;
    let renew_session = async |renewal: RenewalRequest| {
        let leader = shards.wait_for_election(renewal.session.shard).await?;
        leader.observe_client(peer);
        let id = renewal.session.id;
        let reply = leader.renew_session(renewal, peer.certificate_id, request.traffic).await?;
        leader.record_session_release(id, peer);
        Ok(reply)
    };
    let mut renewals = Vec::new();
    for session in request.sessions {
        renewals.push(renew_session(session));
    }
    Ok(join_all(renewals).await)
}

async fn find_leader<T: Send + 'static>(
    shards: Arc<Shards>,
    request: FindLeader,
    read: impl Fn(Reader<'_>) -> T + Clone + Send + Sync + 'static,
) -> Result<Versioned<T>> {
    shards.member.get_shard(request.shard)?.record_client_index(request.seen_index);
    shards.wait_for_election(request.shard).await?.query(move |reader| Ok(read(reader))).await
}

async fn poll_leaders(shards: Arc<Shards>, request: PollLeaders) -> Result<Vec<(ShardId, NodeId)>> {
    check_length("leaders", request.leaders.len(), MAX_BATCH_LENGTH)?;
    let cluster = shards.member.get_cluster();
    let runtime = cluster.get_runtime();
    let get_leader =
        |shard| shards.member.get_shard(shard).ok()?.watch_leadership().borrow().leader;
    let initial_leaders = Vec::from_iter(request.leaders.iter().map(|row| get_leader(row.0)));
    // Until then the client can know of an election that this node has yet to see.
    let settled_time = runtime.now() + cluster.get_settings().election_timeout / 2;
    let deadline = runtime.now() + LONG_POLL_DURATION;
    loop {
        let (change, now) = (shards.leadership_changed.notified(), runtime.now());
        let rows = request.leaders.iter().zip(&initial_leaders);
        let leaders =
            Vec::from_iter(rows.filter_map(|(&(shard, known_leader), initial_leader)| {
                let leader = get_leader(shard).filter(|leader| *leader != known_leader)?;
                (Some(leader) != *initial_leader || now >= settled_time).then_some((shard, leader))
            }));
        if !leaders.is_empty() || now >= deadline {
            return Ok(leaders);
        }
        drop(
            runtime
                .run_until(if now < settled_time { settled_time } else { deadline }, change)
                .await,
        );
    }
}

async fn poll_revocations(
    shards: Arc<Shards>,
    peer: Peer,
    request: PollRevocations,
) -> Result<Vec<Result<Vec<Revocation>>>> {
    check_length("cursors", request.cursors.len(), MAX_BATCH_LENGTH)?;
    let runtime = shards.member.get_cluster().get_runtime();
    let deadline = runtime.now() + LONG_POLL_DURATION;
    let mut leaders = Vec::new();
    for (session, cursor) in &request.cursors {
        let authorize = async {
            let leader = shards.wait_for_election(session.shard).await?;
            leader.authorize(session.id, peer.certificate_id).await?;
            leader.record_poll_cursor(session.id, *cursor).map(|()| leader)
        };
        leaders.push(authorize.await);
    }
    loop {
        let (mut results, mut changes, mut has_news) = (Vec::new(), Vec::new(), false);
        for (leader, (session, cursor)) in leaders.iter().zip(&request.cursors) {
            let result = leader.as_ref().map_err(Error::clone).and_then(|leader| {
                let (revocations, changed) = leader.watch_revocations(session.id)?;
                changes.push(Box::pin(leader.run_while_leading(changed)));
                Ok(revocations)
            });
            has_news |= !result.as_ref().is_ok_and(|revocations| {
                revocations.iter().all(|revocation| revocation.index <= *cursor)
            });
            results.push(result);
        }
        if has_news
            || changes.is_empty()
            || runtime.run_until(deadline, select_all(changes)).await.is_err()
        {
            return Ok(results);
        }
    }
}
