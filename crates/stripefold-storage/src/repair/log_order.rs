//! Sorts listed fragments so that a batch is contiguous in the logs of its sources.
//!
//! The nodes of a group receive its stripes in nearly the same order, which is unrelated to their ids.

use std::collections::BTreeMap;

use stripefold_disk::LogPosition;
use stripefold_protocol::Stripe;

use super::listing::ListedFragment;
use super::source::{PositionedPage, Source};

/// A slot of a full node, in about 70 MB. A larger slot is read in several passes.
const MAX_FRAGMENT_COUNT: usize = 1 << 18;
/// The longest fragment and the longest gap that a source reads through.
const MAX_DISTANCE_WITHOUT_SEEK: u64 = 2 << 20;

#[derive(Default)]
pub struct LogOrder {
    fragments: Vec<ListedFragment>,
    /// The log positions in each source, as one number, with their indexes in `fragments`.
    positions: BTreeMap<Source, Vec<(u64, u32)>>,
}

impl LogOrder {
    /// `fragments` are in order of stripe id.
    pub fn add_page(&mut self, fragments: Vec<ListedFragment>, pages: &[(Source, PositionedPage)]) {
        for (source, (page, positions)) in pages {
            let locate_stripe = |(stripe, position): (&Stripe, &LogPosition)| {
                let index =
                    fragments.binary_search_by_key(&stripe.id, |listed| listed.fragment.stripe.id);
                let index = self.fragments.len() + index.ok()?;
                Some((position.segment << 32 | u64::from(position.offset), index as u32))
            };
            let positions = page.stripes.iter().zip(positions).filter_map(locate_stripe);
            self.positions.entry(*source).or_default().extend(positions);
        }
        self.fragments.extend(fragments);
    }

    pub fn is_full(&self) -> bool {
        self.fragments.len() >= MAX_FRAGMENT_COUNT
    }

    /// Uses the order of the source with the most stripes. A narrow stripe that it lacks follows its predecessor in
    /// the log of another source.
    pub fn sort_fragments(mut self) -> Vec<ListedFragment> {
        let mut logs: Vec<_> = self.positions.into_values().collect();
        logs.sort_by_key(|log| std::cmp::Reverse(log.len()));
        // The predecessor's rank, and a sequence number.
        let (mut ranks, mut sequence) = (vec![None; self.fragments.len()], 0u32);
        for (log_index, mut log) in logs.into_iter().enumerate() {
            log.sort_unstable();
            for pair in
                log.windows(2).filter(|pair| pair[1].0 - pair[0].0 > MAX_DISTANCE_WITHOUT_SEEK)
            {
                self.fragments[pair[1].1 as usize].needs_seek = true;
            }
            let mut previous_rank = 0;
            for (_, index) in log {
                sequence += 1;
                let rank = if log_index == 0 { sequence } else { previous_rank };
                previous_rank = ranks[index as usize].get_or_insert((rank, sequence)).0;
            }
        }
        let mut fragments: Vec<_> = ranks.into_iter().zip(self.fragments).collect();
        fragments.sort_by_key(|(rank, _)| *rank);
        fragments.into_iter().map(|(_, listed)| listed).collect()
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::metadata::AbandonmentScope;
    use stripefold_protocol::{Codec, NodeId, PlacementGroupId, SessionId, ShardId, StripeId};

    use super::*;
    use crate::repair::source::FragmentPage;
    use crate::store::{Fragment, SlotId};

    const GROUP: PlacementGroupId = PlacementGroupId(0);

    fn create_stripe(sequence: u64) -> Stripe {
        let id = StripeId { shard: ShardId(0), session: SessionId(0), sequence };
        let (codec, slot_mask) = (Codec::CauchyReedSolomon, 0b111);
        Stripe {
            id,
            group: GROUP,
            codec,
            data_count: 1,
            parity_count: 2,
            slot_mask,
            rotation: 0,
            length: 1,
        }
    }

    #[test]
    fn fragments_of_all_pages_follow_the_logs_of_their_sources() {
        let logs: [&[u64]; 2] = [&[4, 0, 1, 3, 6], &[7, 5, 2, 4, 0, 1]];
        let mut order = LogOrder::default();
        for sequences in [0..4, 4..8] {
            let list_log = |(index, log): (u8, &[u64])| {
                let records = (0..).zip(log).filter(|(_, sequence)| sequences.contains(*sequence));
                let (stripes, positions) = records
                    .map(|(offset, sequence)| {
                        (create_stripe(*sequence), LogPosition { segment: 1, offset })
                    })
                    .unzip();
                let source =
                    Source { node: NodeId(index.into()), slot: SlotId { group: GROUP, index } };
                (source, (FragmentPage { stripes, end: None, slot_bytes: 0 }, positions))
            };
            let pages: Vec<_> = (0..).zip(logs).map(list_log).collect();
            let fragments = sequences.clone().map(|sequence| ListedFragment {
                fragment: Fragment { stripe: create_stripe(sequence), index: 2 },
                sources: [].into(),
                is_partial: false,
                needs_seek: false,
                abandonment_scope: AbandonmentScope::None,
            });
            order.add_page(fragments.collect(), &pages);
        }
        let fragments = order.sort_fragments().into_iter();
        let sequences: Vec<_> =
            fragments.map(|listed| listed.fragment.stripe.id.sequence).collect();
        assert_eq!(sequences, [7, 5, 2, 4, 0, 1, 3, 6]);
    }
}
