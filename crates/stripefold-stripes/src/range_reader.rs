//! Reads of a restricted client from a stripe that also holds bytes outside its scope.
//!
//! Checksums and parity would disclose those bytes, so a node verifies and decodes for the client.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{select_ok, try_join_all};
use stripefold_platform::Instant;
use stripefold_protocol::access::Access;
use stripefold_protocol::storage::{DecodeStripeRange, ReadStripeRange};
use stripefold_protocol::{Error, Result, Stripe};
use stripefold_rpc::CapabilityTable;

use crate::nodes::{Call, StorageNodes};
use crate::stripe_reader::{Piece, find_preferred_holder};

impl StorageNodes {
    /// The client's capabilities, unless it may read all of `stripe`.
    pub fn find_partial_access(&self, stripe: &Stripe) -> Option<&CapabilityTable> {
        let stripe = stripe.get_stored_stripe();
        let access = Access::from_stripe_range(&stripe, 0..stripe.length);
        let table = self.cluster.get_rpc().get_capabilities();
        table.filter(|table| table.find_capability(&access).is_none())
    }
}

/// Sends one request for each capability that covers a part of `piece`.
pub async fn read_permitted_ranges(
    nodes: &Arc<StorageNodes>,
    table: &CapabilityTable,
    Piece { stripe, mut start, end }: Piece,
    deadline: Instant,
) -> Result<Bytes> {
    let mut reads = Vec::new();
    while start < end {
        // After this error the caller fetches the extents, and so their capabilities, again.
        let capability = table.find_capability(&Access::StripeRead(stripe.id, start..start + 1));
        let capability = capability.ok_or_else(|| {
            Error::Unavailable(format!("no capability for offset {start} of stripe {}", stripe.id))
        })?;
        let range = start..capability.resource.last.min(u64::from(end - 1)) as u32 + 1;
        start = range.end;
        reads.push(read_range(nodes, stripe, range, deadline));
    }
    try_join_all(reads).await.map(concatenate)
}

async fn read_range(
    nodes: &Arc<StorageNodes>,
    stripe: Stripe,
    range: Range<u32>,
    deadline: Instant,
) -> Result<Bytes> {
    let (late_sender, late_receiver) = oneshot::channel::<()>();
    let read_from_holder = async {
        let report_late = move || drop(late_sender);
        let (fragment_index, _) = stripe.locate_range(&range)?;
        let holder = find_preferred_holder(nodes, &stripe, fragment_index);
        let node = holder.filter(|_| !stripe.is_compressed()).ok_or(Error::Busy)?;
        let call = Call::for_read(&node, &stripe, range.len(), deadline);
        let request = ReadStripeRange { stripe, range: range.clone() };
        nodes.call(call, &request, Vec::new(), report_late).await.map(|((), payload)| payload)
    };
    let decode = async {
        let _ = late_receiver.await;
        let request = DecodeStripeRange { stripe, range: range.clone() };
        nodes.cluster.call_leader(stripe.id.shard, &request, deadline).await
    };
    let (bytes, _) = select_ok([read_from_holder.boxed(), decode.boxed()]).await?;
    if bytes.len() != range.len() {
        let (id, length) = (stripe.id, bytes.len());
        return Err(Error::Corrupt(format!(
            "received {length} bytes for {range:?} of stripe {id}"
        )));
    }
    Ok(bytes)
}

/// Does not copy a single part.
pub fn concatenate(parts: Vec<Bytes>) -> Bytes {
    <[Bytes; 1]>::try_from(parts).map_or_else(|parts| parts.concat().into(), |[part]| part)
}
