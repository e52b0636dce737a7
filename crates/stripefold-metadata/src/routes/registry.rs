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
const METHODS_BEFORE_REPAIR: [u16; 4] = [
    GetImageExtents::METHOD,
    GetShardStatistics::METHOD,
    ReadClock::METHOD,
    ReadSlewedClock::METHOD,
];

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
        let handle = Arc::new(handle);
        if BarrierChecked::<R>::IS_SUPPORTED {
            let handle = handle.clone();
            self.add_route(
                move |checked: &BarrierChecked<R>| get_shard(&checked.request),
                move |leader, peer, BarrierChecked { request, session, known_index }| {
                    let read = handle(leader.clone(), peer, request);
                    async move {
                        let result = read.await;
                        // After the read, because a barrier precedes each write that it has to hide.
                        let status = leader
                            .read(|reader| reader.get_barrier_status(session, peer.certificate_id));
                        let is_clear = status.is_ok_and(|status| {
                            status.is_session_open && status.index <= Some(known_index)
                        });
                        if is_clear { result } else { Err(Error::SessionExpired) }
                    }
                },
            );
        }
        self.add_route(get_shard, move |leader, peer, request| handle(leader, peer, request));
    }

    fn add_route<R: Request, F>(
        &mut self,
        get_shard: impl Fn(&R) -> ShardId + Send + Sync + 'static,
        handle: impl Fn(Arc<Leader>, Peer, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        let route =
            Arc::new(Route { shards: self.shards.clone(), get_shard: Box::new(get_shard), handle });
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
    get_shard: Box<dyn Fn(&R) -> ShardId + Send + Sync>,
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
