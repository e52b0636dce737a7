//! Writes and reads stripes for a metadata node, whose leaders choose the ids and commit them.

use bytes::Bytes;
use futures::future::try_join_all;
use stripefold_protocol::{
    ErasureCode, Errno, Error, ExtentData, MAX_FRAGMENT_LENGTH, Result, Stripe, StripeId,
};
use stripefold_rpc::ClusterClient;

use crate::compression::compress_data;
use crate::nodes::StorageNodes;
use crate::placement::{Placement, SpaceClass, choose_placement};
use crate::range_reader::concatenate;
use crate::stripe_reader::{Piece, read_piece};
use crate::stripe_writer::{RewriteDeadline, StoredData, StripeWriter, store_stripes};

const SAMPLE_LENGTH: u32 = 64 << 10;

pub struct PackStore {
    writer: StripeWriter,
    wide_writer: StripeWriter,
}

/// Durable and uncommitted stripes.
pub struct StoredPack(StoredData<()>);

impl StoredPack {
    /// The extents of the bytes `start..end`.
    pub fn slice(&self, start: usize, end: usize) -> impl Iterator<Item = ExtentData> {
        self.0.slice(start, end)
    }
}

fn has_full_code(placement: &Placement) -> bool {
    placement.get_data_count() == placement.group.code.data_count
}

async fn store_pack(
    writer: &StripeWriter,
    data: &Bytes,
    allocate_id: impl Fn() -> StripeId,
    may_use_reserve: bool,
) -> Result<StoredData<()>> {
    let (mut deadline, mut class) = (RewriteDeadline::new(&writer.nodes), SpaceClass::Unreserved);
    let reserve_stripe = || (allocate_id(), ());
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
            result => return result,
        };
    }
}

impl PackStore {
    /// One full stripe at k = 4.
    pub const MAX_PACK_LENGTH: usize = 4 << 20;
    /// One stripe at any k.
    pub const MAX_COMPRESSED_PACK_LENGTH: usize = MAX_FRAGMENT_LENGTH as usize;

    pub fn new(cluster: ClusterClient) -> Self {
        Self::from_nodes(StorageNodes::new(cluster))
    }

    pub fn from_nodes(nodes: std::sync::Arc<StorageNodes>) -> Self {
        let mut wide_writer = StripeWriter::new(nodes.clone(), Self::MAX_PACK_LENGTH);
        wide_writer.is_full_width = true;
        Self { writer: StripeWriter::new(nodes, Self::MAX_PACK_LENGTH), wide_writer }
    }

    /// The code of new stripes, unless the storage nodes are overloaded or too few can take one.
    pub fn find_writable_code(&self) -> Option<ErasureCode> {
        let nodes = &self.writer.nodes;
        let placement = choose_placement(nodes, usize::MAX, &[], &SpaceClass::Unreserved).ok()?;
        (has_full_code(&placement) && !nodes.is_overloaded()).then_some(placement.group.code)
    }

    /// Reads a random range of `stripe`. Returns its length, and whether it compresses.
    pub async fn sample_stripe(&self, stripe: Stripe) -> Result<(u32, bool)> {
        let (runtime, length) = (&self.writer.nodes.runtime, stripe.length.min(SAMPLE_LENGTH));
        let offset = runtime.generate_index((stripe.length - length) as usize + 1) as u32;
        let sample = self.read_range(stripe, offset, length).await?;
        Ok((length, runtime.run_blocking(move || compress_data(&sample)).await?.is_some()))
    }

    /// Writes up to [`Self::MAX_PACK_LENGTH`] bytes as one stripe with the full k of its placement
    /// group, or fails. They are compressed if that saves space.
    pub async fn write_cold_stripe(
        &self,
        data: Bytes,
        allocate_id: impl Fn() -> StripeId,
    ) -> Result<Stripe> {
        let (writer, source) = (&self.wide_writer, data.clone());
        let compressed = writer.nodes.runtime.run_blocking(move || compress_data(&source)).await?;
        let (length, compressed_length) =
            (data.len() as u32, compressed.as_ref().map(|bytes| bytes.len() as u32));
        let stored_data = compressed.map_or(data, Bytes::from);
        let reserve_stripe = || (allocate_id().mark_repacked(compressed_length), ());
        let (deadline, class) = (writer.nodes.compute_deadline(), SpaceClass::Unreserved);
        let StoredData { stripes, placement, .. } =
            store_stripes(writer, reserve_stripe, &stored_data, deadline, class).await?;
        match stripes[..] {
            [stripe]
                if has_full_code(&placement) && !placement.has_failed_holder(&writer.nodes) =>
            {
                // The k of the group can be too small for the length of the user data.
                let stripe = Stripe { length, ..stripe };
                stripe.validate().map(|()| stripe)
            }
            _ => Err(Error::Unavailable(format!(
                "placement group {} has too few usable storage nodes for code {}",
                placement.group.id, placement.group.code
            ))),
        }
    }

    /// With `may_use_reserve`, data that finds no other space goes to the nodes' write reserve.
    pub async fn write_pack(
        &self,
        data: &Bytes,
        allocate_id: impl Fn() -> StripeId,
        may_use_reserve: bool,
    ) -> Result<StoredPack> {
        store_pack(&self.writer, data, allocate_id, may_use_reserve).await.map(StoredPack)
    }

    /// Like [`Self::write_pack`] with the reserve, for up to [`Self::MAX_COMPRESSED_PACK_LENGTH`] bytes
    /// that were compressed before. They are compressed again if that saves space.
    pub async fn write_compressed_pack(
        &self,
        data: &Bytes,
        allocate_id: impl Fn() -> StripeId,
    ) -> Result<StoredPack> {
        let (writer, source) = (&self.wide_writer, data.clone());
        let compressed = writer.nodes.runtime.run_blocking(move || compress_data(&source)).await?;
        let Some(compressed) =
            compressed.filter(|_| data.len() <= Self::MAX_COMPRESSED_PACK_LENGTH)
        else {
            return self.write_pack(data, allocate_id, true).await;
        };
        let compressed_length = Some(compressed.len() as u32);
        let allocate_id = || allocate_id().mark_repacked(compressed_length);
        let mut stored = store_pack(writer, &compressed.into(), allocate_id, true).await?;
        stored.stripes[0].length = data.len() as u32;
        Ok(StoredPack(stored))
    }

    /// Writes `content`, which is shorter than a fragment, as one stripe.
    pub async fn write_move_record(
        &self,
        content: &[u8],
        allocate_id: impl Fn() -> StripeId,
        may_use_reserve: bool,
    ) -> Result<Stripe> {
        let (data, allocate_id) =
            (zstd::encode_all(content, 0)?.into(), || allocate_id().mark_move_record());
        Ok(store_pack(&self.writer, &data, allocate_id, may_use_reserve).await?.stripes[0])
    }

    pub async fn read_move_record(&self, record: Stripe) -> Result<Vec<u8>> {
        Ok(zstd::decode_all(&self.read_range(record, 0, record.length).await?[..])?)
    }

    /// Like [`Self::read_range`], for a stripe that many clients read.
    pub async fn read_shared_range(
        &self,
        stripe: Stripe,
        offset: u32,
        length: u32,
    ) -> Result<Bytes> {
        self.writer.nodes.cache_group.record_shared_stripe(stripe.id);
        self.read_range(stripe, offset, length).await
    }

    /// Returns `length` verified bytes at `offset` of the stripe's user data.
    pub async fn read_range(&self, stripe: Stripe, offset: u32, length: u32) -> Result<Bytes> {
        let deadline = self.writer.nodes.compute_deadline();
        let pieces = Piece::split_range(stripe, offset, length)?.into_iter();
        let reads = pieces.map(|piece| read_piece(&self.writer.nodes, piece, deadline));
        try_join_all(reads).await.map(concatenate)
    }
}
