//! Serves compressed stripes to mounts of 0.4.0, which take them for ordinary ones.
//!
//! No node stores the fragments that such a mount asks for. A metadata node decompresses and verifies
//! their user data, and this node computes the parity and the checksums.

use bytes::Bytes;
use futures::future::try_join_all;
use stripefold_erasure::{BlockLayout, FragmentBlocks};
use stripefold_protocol::storage::{DecodeStripeRange, ReadFragment};
use stripefold_protocol::{BLOCK_SIZE, Result};
use stripefold_rpc::ClusterClient;

/// Returns the payload of the response to `request`, whose fragment index is valid.
pub async fn read_decompressed_blocks(
    cluster: &ClusterClient,
    request: ReadFragment,
) -> Result<Vec<Bytes>> {
    let ReadFragment { stripe, fragment_index, first_block, block_count, .. } = request;
    let length = BlockLayout::locate(&stripe, first_block, block_count)?.data.len() as u32;
    let deadline = cluster.get_runtime().now() + cluster.get_settings().request_timeout;
    let read_data = async |index: u8| {
        let start = u32::from(index) * stripe.get_fragment_length() + first_block * BLOCK_SIZE;
        let request = DecodeStripeRange { stripe, range: start..stripe.length.min(start + length) };
        match request.range.is_empty() {
            true => Ok(Bytes::new()),
            false => cluster.call_leader(stripe.id.shard, &request, deadline).await,
        }
    };
    let is_parity = fragment_index >= stripe.data_count;
    let indexes = if is_parity { 0..stripe.data_count } else { fragment_index..fragment_index + 1 };
    let sources = try_join_all(indexes.map(read_data)).await?;
    metrics::counter!("stripefold_storage_decompressed_reads_total").increment(1);
    let blocks = first_block..first_block + block_count;
    FragmentBlocks::encode(&stripe, fragment_index, blocks, &sources)
        .map(FragmentBlocks::into_payload)
}
