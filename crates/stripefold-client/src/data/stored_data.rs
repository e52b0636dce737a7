//! Stores data under the stripe ids of a session.

use std::sync::Arc;

use bytes::Bytes;
use stripefold_platform::Instant;
use stripefold_protocol::Result;
use stripefold_stripes::{SpaceClass, StorageNodes, store_stripes};

use super::Context;
use crate::pauses::retry_after_pauses;
use crate::sessions::{Session, StripeReservation};

pub(super) type StoredData = stripefold_stripes::StoredData<StripeReservation>;

/// False if the bytes have to be stored again before `session` commits them.
pub(super) fn is_committable(
    stored: &StoredData,
    nodes: &Arc<StorageNodes>,
    session: &Arc<Session>,
) -> bool {
    stored.reservations.first().is_some_and(|first| Arc::ptr_eq(first.get_session(), session))
        && !stored.placement.has_failed_holder(nodes)
}

/// Stores `data` under stripe ids of `session`.
pub(super) async fn store_data(
    context: &Context,
    session: &Arc<Session>,
    data: &Bytes,
    mut deadline: Instant,
    class: SpaceClass,
) -> Result<StoredData> {
    let reserve_stripe = || {
        let reservation = session.reserve_stripe();
        (reservation.get_id(), reservation)
    };
    let store =
        |deadline| store_stripes(&context.writer, reserve_stripe, data, deadline, class.clone());
    let stored = retry_after_pauses(&context.runtime, &mut deadline, store).await?;
    if let Some(cache) = context.disk_cache.get() {
        let chunks = data.chunks(stored.stripes[0].length as usize);
        stored
            .stripes
            .iter()
            .zip(chunks)
            .for_each(|(stripe, chunk)| cache.insert_stripe(*stripe, chunk));
    }
    if let [stripe] = stored.stripes[..] {
        context.written_stripes.insert(stripe.id, 0, data);
    }
    Ok(stored)
}
