//! Writes and reads stripes for a metadata node, whose leaders choose the ids and commit them.

use bytes::Bytes;
use futures::future::try_join_all;
use stripefold_protocol::{Errno, Error, ExtentData, Result, Stripe, StripeId};
use stripefold_rpc::ClusterClient;

use crate::nodes::StorageNodes;
use crate::placement::SpaceClass;
use crate::range_reader::concatenate;
use crate::stripe_reader::{Piece, read_piece};
use crate::stripe_writer::{RewriteDeadline, StoredData, StripeWriter, store_stripes};

pub struct PackStore(StripeWriter);

/// Durable and uncommitted stripes.
pub struct StoredPack(StoredData<()>);

impl StoredPack {
    /// The extents of the bytes `start..end`.
    pub fn slice(&self, start: usize, end: usize) -> impl Iterator<Item = ExtentData> {
        self.0.slice(start, end)
    }
}

impl PackStore {
    /// One full stripe at k = 4.
    pub const MAX_PACK_LENGTH: usize = 4 << 20;

    pub fn new(cluster: ClusterClient) -> Self {
        Self::from_nodes(StorageNodes::new(cluster))
    }

    pub fn from_nodes(nodes: std::sync::Arc<StorageNodes>) -> Self {
        Self(StripeWriter::new(nodes, Self::MAX_PACK_LENGTH))
    }

    /// With `may_use_reserve`, data that finds no other space goes to the nodes' write reserve.
    pub async fn write_pack(
        &self,
        data: &Bytes,
        allocate_id: impl Fn() -> StripeId,
        may_use_reserve: bool,
    ) -> Result<StoredPack> {
        let (writer, mut deadline) = (&self.0, RewriteDeadline::new(&self.0.nodes));
        let reserve_stripe = || (allocate_id(), ());
        let mut class = SpaceClass::Unreserved;
        loop {
            let can_escalate = may_use_reserve && matches!(class, SpaceClass::Unreserved);
            let store = store_stripes(writer, reserve_stripe, data, deadline.get_time(), class);
            class = match store.await {
                Ok(stored) if stored.placement.has_failed_holder(&writer.nodes) => {
                    deadline.renew_time();
                    SpaceClass::Unreserved
                }
                Err(Error::Posix(Errno::NoSpace)) if can_escalate => {
                    SpaceClass::Reserved { full_nodes: Vec::new() }
                }
                result => return result.map(StoredPack),
            };
        }
    }

    /// Returns `length` verified bytes at `offset` of the stripe's user data.
    pub async fn read_range(&self, stripe: Stripe, offset: u32, length: u32) -> Result<Bytes> {
        let deadline = self.0.nodes.compute_deadline();
        let pieces = Piece::split_range(stripe, offset, length)?.into_iter();
        let reads = pieces.map(|piece| read_piece(&self.0.nodes, piece, deadline));
        try_join_all(reads).await.map(concatenate)
    }
}
