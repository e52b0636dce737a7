//! Passes requests to the leader of their shard.

use std::sync::Arc;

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
        let context = Arc::new((self.shards.clone(), handle));
        // The method decides and not the peer, because a mount can have a certificate of any role.
        let requires_repaired_shard =
            R::ROLES.contains(&Role::Client) && !METHODS_BEFORE_REPAIR.contains(&R::METHOD);
        self.router.route(move |peer, request: R| {
            let context = context.clone();
            async move {
                let (shards, handle) = &*context;
                let leader = shards.wait_for_election(get_shard(&request)).await?;
                if requires_repaired_shard {
                    leader.check_repaired()?;
                }
                let result = handle(leader.clone(), peer, request).await;
                result.map_err(|error| leader.redirect_after_damage(error))
            }
        });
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
