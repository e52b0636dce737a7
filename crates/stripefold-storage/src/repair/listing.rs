//! The union of a placement group's listings, page by page.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stripefold_protocol::metadata::AbandonmentScope;
use stripefold_protocol::{Error, Membership, PlacementGroup, Result, StripeId};

use super::log_order::LogOrder;
use super::source::{ListFragmentRange, ListFragments, PositionedPage, Source, list_sources};
use crate::node::Node;
use crate::store::{Fragment, SlotId};

const MIN_SKIP_DELAY: Duration = Duration::from_millis(200);

/// A fragment that belongs in the target slot.
#[derive(Clone, Debug)]
pub struct ListedFragment {
    pub fragment: Fragment,
    /// The sources that have a fragment of its stripe.
    pub sources: Arc<[Source]>,
    /// Fewer than k slots list the stripe, although a stripe with all its fragments is in k of the
    /// listed ones. If it is uncommitted, then either the fence has failed its write for good, or
    /// that write has this epoch and goes to the target itself.
    pub is_partial: bool,
    /// `None` unless every source that has not listed its slot is removed. `Committed` if there is such
    /// a source, and more than m slots are missing.
    pub abandonment_scope: AbandonmentScope,
    /// A rotating disk of a source has it far from the previous fragment of the listing.
    pub needs_seek: bool,
}

pub struct GroupListing<'a> {
    node: &'a Node,
    group: Arc<PlacementGroup>,
    /// This node and the slot for which stripes are listed.
    pub target: Source,
    /// The sources for which no request has failed.
    pub sources: Vec<Source>,
    /// The size of the largest listed slot.
    pub slot_bytes: u64,
    /// A slot's holder was late or has failed. If another node has lost a fragment unnoticed, only
    /// that holder may list it.
    pub has_missed_holder: bool,
    /// Limit the listed stripe ids.
    pub after: Option<StripeId>,
    pub last: Option<StripeId>,
    is_finished: bool,
}

impl<'a> GroupListing<'a> {
    pub fn new(node: &'a Node, group: Arc<PlacementGroup>, slot: SlotId) -> Self {
        let (sources, target) = (list_sources(&group), Source { node: node.id, slot });
        Self {
            node,
            group,
            target,
            sources,
            slot_bytes: 0,
            has_missed_holder: false,
            after: None,
            last: None,
            is_finished: false,
        }
    }

    /// Returns `None` at the end, and `Unavailable` if the union could lack a committed stripe.
    pub async fn read_page(&mut self) -> Result<Option<Vec<ListedFragment>>> {
        Ok(self.merge_pages(false).await?.map(|(fragments, _)| fragments))
    }

    /// Like [`Self::read_page`], but only the fragments that the target lacks. For rotating disks,
    /// these are of many pages and in the order of the sources' logs.
    pub async fn read_missing_fragments(
        &mut self,
        may_skip_late_source: bool,
    ) -> Result<Option<Vec<ListedFragment>>> {
        let mut order = LogOrder::default();
        while let Some((mut fragments, pages)) = self.merge_pages(may_skip_late_source).await? {
            fragments.retain(|listed| !listed.sources.contains(&self.target));
            if !self.node.store.scheduler.is_rotating {
                return Ok(Some(fragments));
            }
            order.add_page(fragments, &pages);
            if order.is_full() || self.is_finished {
                return Ok(Some(self.node.runtime.run_blocking(|| order.sort_fragments()).await));
            }
        }
        Ok(None)
    }

    async fn merge_pages(
        &mut self,
        may_skip_late_source: bool,
    ) -> Result<Option<(Vec<ListedFragment>, Vec<(Source, PositionedPage)>)>> {
        if self.is_finished {
            return Ok(None);
        }
        let pages = self.collect_pages(may_skip_late_source).await;
        let abandonment_scope = self.check_coverage(&pages)?;

        let end = pages.iter().filter_map(|(_, (page, _))| page.end).min();
        // A skipped source probably has the fragments, so it remains a spare for the pulls.
        let skipped_sources = select_without_page(self.sources.clone(), &pages);
        let is_holder = |source: &Source| {
            self.group.slots[usize::from(source.slot.index)].holder == source.node
        };
        self.has_missed_holder |=
            select_without_page(list_sources(&self.group), &pages).iter().any(is_holder);
        let mut fragments = BTreeMap::new();
        for (source, (page, _)) in &pages {
            self.slot_bytes = self.slot_bytes.max(page.slot_bytes);
            let stripes = page.stripes.iter().copied();
            let stripes = stripes.filter(|stripe| end.is_none_or(|end| stripe.id <= end));
            for fragment in
                stripes.filter_map(|stripe| Fragment::find_in_slot(stripe, self.target.slot))
            {
                let create_entry = || (fragment, skipped_sources.clone());
                fragments.entry(fragment.stripe.id).or_insert_with(create_entry).1.push(*source);
            }
        }
        // Most stripes have equal sources, and share that list.
        let mut source_lists = BTreeSet::<Arc<[Source]>>::new();
        let describe_fragment = |(fragment, sources): (Fragment, Vec<Source>)| {
            let listed_sources = sources[skipped_sources.len()..].iter();
            let slot_mask = listed_sources.fold(0u64, |mask, source| mask | 1 << source.slot.index);
            let is_partial = slot_mask.count_ones() < fragment.stripe.data_count.into();
            let sources = source_lists.get(&sources[..]).cloned().unwrap_or_else(|| sources.into());
            source_lists.insert(sources.clone());
            ListedFragment { fragment, sources, is_partial, abandonment_scope, needs_seek: false }
        };
        (self.after, self.is_finished) = (end, end.is_none());
        Ok(Some((fragments.into_values().map(describe_fragment).collect(), pages)))
    }

    /// The last source is late once it has taken twice as long as the others.
    async fn collect_pages(&mut self, may_skip_late_source: bool) -> Vec<(Source, PositionedPage)> {
        let (node, start) = (self.node, self.node.runtime.now());
        let calls = self.sources.iter().map(|&source| {
            let listing = ListFragments {
                node: source.node,
                group: PlacementGroup::clone(&self.group),
                slot: source.slot.index,
                target_slot: self.target.slot.index,
                after: self.after,
            };
            let request = ListFragmentRange { listing, last: self.last };
            async move { (source, source.list_fragments(node, request).await) }
        });
        let (mut calls, mut pages) = (calls.collect::<FuturesUnordered<_>>(), Vec::new());
        loop {
            let response = if may_skip_late_source
                && calls.len() == 1
                && self.check_coverage(&pages).is_ok()
            {
                let timeout = MIN_SKIP_DELAY.max(node.runtime.now() - start);
                node.runtime.run_with_timeout(timeout, calls.next()).await.unwrap_or_default()
            } else {
                calls.next().await
            };
            match response {
                Some((source, Ok(page))) => pages.push((source, page)),
                Some((source, Err(_))) => self.sources.retain(|other| *other != source),
                None => break,
            }
        }
        pages
    }

    /// A committed stripe has fragments in more than m slots, so it is in every union of listings
    /// that misses at most m. Returns [`ListedFragment::abandonment_scope`].
    fn check_coverage(&self, pages: &[(Source, PositionedPage)]) -> Result<AbandonmentScope> {
        let absent_sources = select_without_page(list_sources(&self.group), pages);
        let missed_slots = (0..).zip(&self.group.slots).filter(|(index, slot)| {
            slot.has_lost_fragments
                || absent_sources.iter().any(|source| source.slot.index == *index)
        });
        let missed_count = missed_slots.count();
        // Waiting gains nothing if every node that can ever answer has answered.
        let map = self.node.cluster.get_map();
        let is_retired = |source: &Source| {
            map.nodes.get(&source.node).is_some_and(|node| node.membership == Membership::Removed)
        };
        let is_beyond_parity = missed_count > self.group.code.parity_count.into();
        let is_exhaustive = absent_sources.iter().all(is_retired);
        if (is_exhaustive || !is_beyond_parity) && !absent_sources.contains(&self.target) {
            return Ok(match is_exhaustive {
                false => AbandonmentScope::None,
                true if is_beyond_parity && !absent_sources.is_empty() => {
                    AbandonmentScope::Committed
                }
                true => AbandonmentScope::Unverified,
            });
        }
        let group = self.group.id;
        Err(Error::Unavailable(format!("listings of group {group} miss {missed_count} slots")))
    }
}

fn select_without_page(
    mut sources: Vec<Source>,
    pages: &[(Source, PositionedPage)],
) -> Vec<Source> {
    sources.retain(|source| pages.iter().all(|(listed, _)| listed != source));
    sources
}
