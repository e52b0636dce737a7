//! Reads the bytes that a packer moves, and the records of their earlier moves.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, stream};
use stripefold_protocol::{Error, Extent, ExtentData, Result, Stripe, StripeId, decode};
use stripefold_shard::{MoveRecord, Reader, collect_reads};
use stripefold_stripes::{StripeChecker, StripeHealth};

use crate::leader::Leader;

const MAX_CONCURRENT_READS: usize = 8;

/// For each stripe, the range that covers some extents.
pub type Spans = BTreeMap<StripeId, (Stripe, Range<u32>)>;

pub fn compute_spans<'a>(extents: impl Iterator<Item = &'a Extent>) -> Spans {
    let mut spans = Spans::new();
    for extent in extents {
        if let ExtentData::Stripe { stripe, offset, length } = extent.data {
            let (_, range) = spans.entry(stripe.id).or_insert((stripe, offset..offset));
            *range = range.start.min(offset)..range.end.max(offset + length);
        }
    }
    spans
}

impl Leader {
    /// Returns the verified bytes of each of `extents`, or the error of its stripe.
    pub(super) async fn load_extents(&self, extents: &[&Extent]) -> Vec<Result<Vec<u8>>> {
        let mut results = vec![Err(Error::Invalid("the extent is inline".into())); extents.len()];
        let read_span = |(stripe, range): (Stripe, Range<u32>)| async move {
            let read = self.packs.store.read_range(stripe, range.start, range.len() as u32);
            (stripe.id, range.start, read.await)
        };
        let reads =
            Vec::from_iter(compute_spans(extents.iter().copied()).into_values().map(read_span));
        let mut reads = stream::iter(reads).buffer_unordered(MAX_CONCURRENT_READS);
        while let Some((id, start, span)) = reads.next().await {
            for (extent, result) in extents.iter().zip(&mut results) {
                if let ExtentData::Stripe { stripe, offset, length } = extent.data
                    && stripe.id == id
                {
                    // A slice would keep the whole span in memory.
                    let range = (offset - start) as usize..(offset - start + length) as usize;
                    *result = span.clone().map(|bytes| bytes[range].to_vec());
                }
            }
        }
        results
    }

    /// The records of the sources are deleted with them, so `content` must replace those too.
    pub(super) async fn add_earlier_moves(
        self: &Arc<Self>,
        content: &mut MoveRecord,
    ) -> Result<()> {
        let sources = content.list_source_stripes();
        let find_records = move |reader: Reader<'_>| {
            collect_reads(sources.iter().map(|source| reader.find_move_record(*source)))
        };
        let records = self.read_for_packing(find_records).await?.into_iter().flatten();
        let reads = Vec::from_iter(records.map(|record| self.load_move_record(record)));
        let (mut reads, mut traces) =
            (stream::iter(reads).buffered(MAX_CONCURRENT_READS), Vec::new());
        while let Some(previous) = reads.next().await {
            traces.extend(previous?.map(|previous| content.trace_earlier_moves(&previous)));
        }
        content.add_earlier_moves(traces);
        Ok(())
    }

    /// Returns `None` if `record` is lost, which must not stop the moves for good.
    async fn load_move_record(&self, record: Stripe) -> Result<Option<MoveRecord>> {
        match self.packs.store.read_move_record(record).await {
            Ok(bytes) => decode(&bytes).map(Some),
            Err(error) => {
                let checker = StripeChecker::new(&self.cluster, true).without_damage_reports();
                let health = checker.check_range(&record, 0..record.length).await?;
                if health == StripeHealth::Lost { Ok(None) } else { Err(error) }
            }
        }
    }
}
