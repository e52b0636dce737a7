//! The request handlers that exist for restricted clients.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use stripefold_protocol::access::GetCapabilityKey;
use stripefold_protocol::metadata::{AcquireLeases, Grant};
use stripefold_protocol::{Error, InodeId, Result, Scope};
use stripefold_rpc::{Authorizer, Router};
use stripefold_shard::Command;

use crate::leader::Leader;
use crate::requests::{InvalidateScopes, ReadCommittedInode};
use crate::shards::Shards;

const MAX_CONCURRENT_CHECK_COUNT: usize = 16;

pub fn add_scope_routes(shards: &Arc<Shards>, router: &mut Router) {
    let cluster = shards.member.get_cluster().clone();
    router.set_authorizer(Authorizer::new(cluster, Some(shards.resources.guard.clone())));
    let node = shards.clone();
    router.route(move |_, _: GetCapabilityKey| get_capability_key(node.clone()));
    let node = shards.clone();
    router.route(move |_, ReadCommittedInode { inode }| {
        let node = node.clone();
        async move {
            let leader = node.wait_for_election(inode.get_shard()).await?;
            leader.read_named_inode(inode).await
        }
    });
    let guard = shards.resources.guard.clone();
    router.route(move |_, _: InvalidateScopes| {
        guard.invalidate_directories();
        async { Ok(()) }
    });
}

async fn get_capability_key(shards: Arc<Shards>) -> Result<[u8; 32]> {
    let leader = shards.wait_for_election(InodeId::ROOT.get_shard()).await?;
    let read_key = || leader.query(|reader| reader.find_capability_key());
    if let Some(key) = read_key().await?.value {
        return Ok(key);
    }
    leader.propose(Command::InitializeCapabilityKey(Authorizer::generate_key())).await?;
    read_key().await?.value.ok_or(Error::Busy)
}

/// Refuses the keys outside `scope`.
pub async fn grant_permitted_leases(
    leader: Arc<Leader>,
    scope: Scope,
    mut request: AcquireLeases,
) -> Result<Vec<Option<Grant>>> {
    let session = request.session.id;
    let checks = stream::iter(request.keys.clone()).map(|key| {
        let is_pinned = leader.read(|reader| reader.has_pin(key.get_directory(), session));
        leader.node.guard.is_lease_permitted(scope, key, is_pinned)
    });
    let verdicts: Vec<bool> = checks.buffered(MAX_CONCURRENT_CHECK_COUNT).try_collect().await?;
    let mut remaining_verdicts = verdicts.iter();
    request.keys.retain(|_| remaining_verdicts.next() == Some(&true));
    let mut grants = leader.grant_leases(request).await?.into_iter();
    Ok(verdicts.into_iter().map(|is_permitted| is_permitted.then(|| grants.next())??).collect())
}
