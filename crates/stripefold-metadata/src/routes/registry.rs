//! Passes requests to the leader of their shard.

use std::sync::Arc;

use stripefold_protocol::confirmation::Unconfirmed;
use stripefold_protocol::image::GetImageExtents;
use stripefold_protocol::metadata::*;
use stripefold_protocol::{Error, Peer, Request, Result, Role, ShardId};
use stripefold_rpc::Router;

use crate::leader::Leader;
use crate::shards::Shards;

/// The methods for clients that reveal no name, and that a repair or its operator needs.
const METHODS_BEFORE_REPAIR: [u16; 3] =
    [GetImageExtents::METHOD, GetShardStatistics::METHOD, ReadClock::METHOD];

pub struct Routes<'a> {
    pub shards: &'a Arc<Shards>,
    pub router: &'a mut Router,
}

impl Routes<'_> {
    /// Routes a request that only the leader of `get_shard(request)` answers.
    pub fn add<R: Request, F>(
        &mut self,
        get_shard: fn(&R) -> ShardId,
        handle: impl Fn(Arc<Leader>, Peer, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        let route = Arc::new(Route { shards: self.shards.clone(), get_shard, handle });
        if Unconfirmed::<R>::IS_SUPPORTED {
            let route = route.clone();
            self.router.route(move |peer, Unconfirmed(request): Unconfirmed<R>| {
                let route = route.clone();
                async move {
                    let leader = route.find_leader(&request).await?;
                    leader.serve_unconfirmed_read(route.serve_request(&leader, peer, request)).await
                }
            });
        }
        self.router.route(move |peer, request: R| {
            let route = route.clone();
            async move {
                let leader = route.find_leader(&request).await?;
                route.serve_request(&leader, peer, request).await
            }
        });
    }
}

struct Route<R, H> {
    shards: Arc<Shards>,
    get_shard: fn(&R) -> ShardId,
    handle: H,
}

impl<R: Request, H, F> Route<R, H>
where
    H: Fn(Arc<Leader>, Peer, R) -> F,
    F: Future<Output = Result<R::Response>>,
{
    async fn find_leader(&self, request: &R) -> Result<Arc<Leader>> {
        let leader = self.shards.wait_for_election((self.get_shard)(request)).await?;
        // The method decides and not the peer, because a mount can have a certificate of any role.
        if R::ROLES.contains(&Role::Client) && !METHODS_BEFORE_REPAIR.contains(&R::METHOD) {
            leader.check_repaired()?;
        }
        Ok(leader)
    }

    async fn serve_request(
        &self,
        leader: &Arc<Leader>,
        peer: Peer,
        request: R,
    ) -> Result<R::Response> {
        let result = (self.handle)(leader.clone(), peer, request).await;
        result.map_err(|error| leader.redirect_after_damage(error))
    }
}

pub fn check_length(field: &str, length: usize, max_length: usize) -> Result<()> {
    if length > max_length {
        return Err(Error::Invalid(format!(
            "{field} has {length} items, but the limit is {max_length}"
        )));
    }
    Ok(())
}
