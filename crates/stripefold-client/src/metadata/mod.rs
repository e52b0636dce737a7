//! Sessions, mutations and cached reads of the metadata shards.

use std::sync::Arc;

use stripefold_protocol::metadata::{Effects, ExtentPage, Operation};
use stripefold_protocol::{Inode, InodeId, Result, ShardId, StripeId};
use stripefold_rpc::ClusterClient;

/// Shared as `Arc<Metadata>`. Every call retries for at most `request_timeout`.
pub(crate) struct Metadata;

impl Metadata {
    pub fn get_cluster(&self) -> &ClusterClient {
        todo!()
    }

    /// The live session of `shard`, opened on demand. It is not closed as idle while it is held.
    pub async fn get_session(self: &Arc<Self>, shard: ShardId) -> Result<Arc<Session>> {
        todo!()
    }

    /// Runs `operation` exactly once, in a new session if the old one has expired, and updates the
    /// cache. After its first poll it continues even if the future is dropped.
    pub async fn mutate(self: &Arc<Self>, shard: ShardId, operation: Operation) -> Result<Effects> {
        todo!()
    }

    /// Like `mutate`, but fails with `SessionExpired` if `session` has ended without applying the
    /// operation, and with `Unavailable` if the outcome is unknown. `reservations` are dropped once
    /// the outcome is known or given up.
    pub async fn mutate_in_session(
        self: &Arc<Self>,
        session: &Arc<Session>,
        operation: Operation,
        reservations: Vec<StripeReservation>,
    ) -> Result<Effects> {
        todo!()
    }

    /// The committed state, from the cache under a lease or else from the shard. Fails with `Stale`
    /// if the inode no longer exists.
    pub async fn get_inode(self: &Arc<Self>, inode: InodeId) -> Result<Arc<Inode>> {
        todo!()
    }

    /// Like `get_inode`, but always asks the shard.
    pub async fn fetch_inode(self: &Arc<Self>, inode: InodeId) -> Result<Arc<Inode>> {
        todo!()
    }

    /// Extents that overlap `start..end`, from the cache under a lease or else from the shard. The
    /// page can hold further extents and can end early. `should_refetch` bypasses the cache.
    pub async fn get_extents(
        self: &Arc<Self>,
        inode: InodeId,
        start: u64,
        end: u64,
        should_refetch: bool,
    ) -> Result<Arc<ExtentPage>> {
        todo!()
    }
}

pub(crate) struct Session;

impl Session {
    pub fn reserve_stripe(self: &Arc<Self>) -> StripeReservation {
        todo!()
    }

    /// True once the shard has reported the end of the session.
    pub fn is_expired(&self) -> bool {
        todo!()
    }
}

/// A stripe id that can be committed. Dropping it lets the stripe watermark pass it.
pub(crate) struct StripeReservation;

impl StripeReservation {
    pub fn get_id(&self) -> StripeId {
        todo!()
    }

    pub fn get_session(&self) -> &Arc<Session> {
        todo!()
    }
}
