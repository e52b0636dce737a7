//! Verified reads of a range of one fragment, from its holders or by decoding (I4).

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::stream::FuturesUnordered;
use metrics::counter;
use stripefold_erasure::Decoder;
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::storage::RepairFragment;
use stripefold_protocol::{BLOCK_SIZE, Errno, Error, Node, NodeId, Result, Stripe};

use crate::compressed_reader::read_compressed_piece;
use crate::fragment_reader::read_blocks;
use crate::hedge::RequestClass;
use crate::nodes::{Call, Health, StorageNodes};
use crate::range_reader::read_permitted_ranges;

/// How often one read returns to failed sources that serve other reads.
const MAX_RETRY_COUNT: usize = 8;

/// A non-empty range of a stripe's user data that lies within one data fragment.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    pub stripe: Stripe,
    pub start: u32,
    pub end: u32,
}

impl Piece {
    /// Blocks are numbered through all data fragments.
    pub fn get_block_numbers(&self) -> Range<u32> {
        let fragment_index = u32::from(self.get_fragment_index());
        let fragment_start = fragment_index * self.stripe.get_fragment_length();
        let first_number = fragment_index * self.stripe.get_block_count();
        first_number + (self.start - fragment_start) / BLOCK_SIZE
            ..first_number + (self.end - fragment_start).div_ceil(BLOCK_SIZE)
    }

    /// The whole blocks, which a storage node returns anyway.
    pub fn extend_to_blocks(self) -> Self {
        let fragment_length = self.stripe.get_fragment_length();
        let fragment_start = u32::from(self.get_fragment_index()) * fragment_length;
        let length = (self.end - fragment_start).next_multiple_of(BLOCK_SIZE).min(fragment_length);
        let start = self.start - (self.start - fragment_start) % BLOCK_SIZE;
        Self { start, end: (fragment_start + length).min(self.stripe.length), ..self }
    }

    /// Splits a range of user data at the fragment boundaries.
    pub fn split_range(stripe: Stripe, offset: u32, length: u32) -> Result<Vec<Self>> {
        stripe.validate()?;
        let end = offset.saturating_add(length);
        if length == 0 || end > stripe.length {
            return Err(Error::Corrupt(format!("extent {offset}..{end} is outside {stripe:?}")));
        }
        let fragment_length = stripe.get_fragment_length();
        let indexes = offset / fragment_length..end.div_ceil(fragment_length);
        let get_piece = |index: u32| Self {
            stripe,
            start: offset.max(index * fragment_length),
            end: end.min((index + 1) * fragment_length),
        };
        Ok(indexes.map(get_piece).collect())
    }

    pub fn get_fragment_index(&self) -> u8 {
        (self.start / self.stripe.get_fragment_length()) as u8
    }

    pub fn get_length(&self) -> usize {
        (self.end - self.start) as usize
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Unused,
    Requested,
    Late,
    Valid,
    Missing,
    Corrupt,
    /// With a transient error.
    Interrupted,
    Failed,
}

/// A node that can hold a fragment.
struct Source {
    node: Arc<Node>,
    fragment_index: u8,
    /// True for the holder of a complete slot.
    must_have_fragment: bool,
    progress: Progress,
}

/// Asks a source again, even after `deadline`, only if it serves other reads. If the sources do not
/// suffice, the error is `Busy` or `Timeout` if one can still answer, `Io` during an established
/// outage, else `Unavailable`.
pub async fn read_piece(
    nodes: &Arc<StorageNodes>,
    piece: Piece,
    deadline: Instant,
) -> Result<Bytes> {
    if let Some(table) = nodes.find_partial_access(&piece.stripe) {
        Box::pin(read_permitted_ranges(nodes, table, piece, deadline)).await
    } else if piece.stripe.is_compressed() {
        Box::pin(read_compressed_piece(nodes, piece, deadline)).await
    } else {
        read_stored_piece(nodes, piece, deadline).await
    }
}

/// Like [`read_piece`], for a piece of the bytes that the fragments contain.
pub async fn read_stored_piece(
    nodes: &Arc<StorageNodes>,
    piece: Piece,
    deadline: Instant,
) -> Result<Bytes> {
    let stripe = piece.stripe;
    let target = piece.get_fragment_index();
    let start = piece.start % stripe.get_fragment_length();
    let blocks = start / BLOCK_SIZE..(start + piece.get_length() as u32).div_ceil(BLOCK_SIZE);
    // With k = 1 each fragment suffices, so the readers of a hot stripe use all its holders.
    let preferred_index = match stripe.data_count {
        1 => nodes.runtime.generate_index(stripe.get_fragment_count()) as u8,
        _ => target,
    };
    let is_short = RequestClass::for_read(piece.get_length()).is_short_read();
    let mut sources = list_sources(nodes, &stripe, preferred_index, is_short);
    let is_blocked_by = |failed_nodes: &BTreeSet<NodeId>| {
        let usable = sources.iter().filter(|source| !failed_nodes.contains(&source.node.id));
        let mask = usable.fold(0u32, |mask, source| mask | 1 << source.fragment_index);
        // An outdated map can lack the sources.
        sources.len() >= stripe.get_fragment_count()
            && mask >> target & 1 == 0
            && mask.count_ones() < stripe.data_count.into()
    };
    if nodes.has_read_outage(is_blocked_by).await {
        return Err(Errno::Io.into());
    }
    let mut decoder = Decoder::new(&stripe, blocks.clone());
    let (late_sender, mut late_receiver) = mpsc::unbounded();
    let mut responses = FuturesUnordered::new();
    let mut missing_count = usize::from(stripe.data_count);
    let (mut transient_error, mut retry_count, mut backoff) = (None, 0, Backoff::FOREGROUND);
    let result = loop {
        while let Some(index) = choose_source(&sources, target, missing_count) {
            let source = &mut sources[index];
            source.progress = Progress::Requested;
            let (node, fragment_index) = (source.node.clone(), source.fragment_index);
            let (blocks, late_sender) = (blocks.clone(), &late_sender);
            responses.push(async move {
                let report_late = || drop(late_sender.unbounded_send(index));
                let call = Call::for_read(&node, &stripe, piece.get_length(), deadline);
                (index, read_blocks(nodes, call, stripe, fragment_index, blocks, report_late).await)
            });
        }
        if is_deleted(&stripe, &sources) {
            break Err(describe_failure(&stripe, &sources));
        }
        let response = tokio::select! {
            biased;
            response = responses.next() => response,
            Some(index) = late_receiver.next() => {
                if sources[index].progress == Progress::Requested {
                    sources[index].progress = Progress::Late;
                }
                continue;
            }
        };
        let Some((index, response)) = response else {
            if retry_count < MAX_RETRY_COUNT
                && reset_recovered_sources(nodes, &mut sources, target, missing_count)
            {
                (transient_error, retry_count) = (None, retry_count + 1);
                backoff.wait(&nodes.runtime).await;
                continue;
            }
            break Err(transient_error.unwrap_or_else(|| describe_failure(&stripe, &sources)));
        };
        let source = &mut sources[index];
        source.progress = match response {
            Ok(fragment) => {
                let is_valid = fragment.verify().is_ok();
                if is_valid && source.fragment_index == target {
                    break Ok(fragment.get_data().clone());
                }
                // The valid blocks of a corrupt source are still useful.
                decoder.add_source(fragment)?;
                missing_count = decoder.count_missing_sources();
                if is_valid { Progress::Valid } else { Progress::Corrupt }
            }
            Err(Error::FragmentNotFound) => Progress::Missing,
            Err(Error::Corrupt(_)) => Progress::Corrupt,
            Err(error @ (Error::Busy | Error::Timeout)) => {
                transient_error = Some(error);
                Progress::Interrupted
            }
            Err(Error::Unreachable(_)) => Progress::Interrupted,
            Err(_) => Progress::Failed,
        };
        if missing_count == 0 {
            if stripe.data_count > 1 || source.fragment_index != preferred_index {
                counter!("stripefold_client_decoded_reads_total").increment(1);
            }
            break decoder.decode_data(target);
        }
    };
    report_damage(nodes, &stripe, &sources, result.is_ok());
    let skipped_length = (start % BLOCK_SIZE) as usize;
    result.map(|bytes| bytes.slice(skipped_length..skipped_length + piece.get_length()))
}

/// `None` if decoding is preferable to asking a holder of fragment `target`.
pub fn find_preferred_holder(
    nodes: &Arc<StorageNodes>,
    stripe: &Stripe,
    target: u8,
) -> Option<Arc<Node>> {
    let source = list_sources(nodes, stripe, target, false).into_iter().next()?;
    (source.fragment_index == target).then_some(source.node)
}

/// In order of preference: healthy nodes first, and among those the holders of `target`.
fn list_sources(
    nodes: &Arc<StorageNodes>,
    stripe: &Stripe,
    target: u8,
    is_short: bool,
) -> Vec<Source> {
    let (map, now) = (nodes.cluster.get_map(), nodes.runtime.now());
    let slots = map.get_placement_group(stripe.group).map_or(&[][..], |group| &group.slots);
    let mut sources = Vec::with_capacity(stripe.get_fragment_count());
    for (fragment_index, slot_index) in (0..).zip(stripe.iterate_slots()) {
        let Some(slot) = slots.get(slot_index) else { continue };
        for id in [&slot.holder].into_iter().chain(&slot.previous_holders) {
            sources.extend(map.nodes.get(id).map(|node| Source {
                node: node.clone(),
                fragment_index,
                must_have_fragment: slot.is_complete && *id == slot.holder,
                progress: Progress::Unused,
            }));
        }
    }
    sources.sort_by_cached_key(|source| -> (Health, bool, bool) {
        // Most responses of an excluded node still arrive before the last of k others.
        let is_worth_trying = || {
            is_short
                && source.fragment_index == target
                && !nodes.has_own_evidence_against(source.node.id, now)
        };
        let health = match nodes.check_health(&source.node, now) {
            // Decoding would multiply the bytes by k.
            Health::Impaired
                if stripe.data_count > 1 && (nodes.is_overloaded() || is_worth_trying()) =>
            {
                Health::Healthy
            }
            health => health,
        };
        (health, source.fragment_index != target, !source.must_have_fragment)
    });
    sources
}

/// The fragment indexes of the sources with `progress`.
fn compute_mask(sources: &[Source], progress: Progress) -> u32 {
    let matching = sources.iter().filter(|source| source.progress == progress);
    matching.fold(0, |mask, source| mask | 1 << source.fragment_index)
}

/// True if the fragments of `mask` include `target`, or complete its decoding.
fn is_sufficient(mask: u32, target: u8, missing_count: usize) -> bool {
    mask >> target & 1 == 1 || mask.count_ones() as usize >= missing_count
}

/// The next source to ask, unless the requests that are not late would suffice.
fn choose_source(sources: &[Source], target: u8, missing_count: usize) -> Option<usize> {
    let valid_mask = compute_mask(sources, Progress::Valid);
    let requested_mask = compute_mask(sources, Progress::Requested) & !valid_mask;
    if is_sufficient(requested_mask, target, missing_count) {
        return None;
    }
    sources.iter().position(|source| {
        source.progress == Progress::Unused
            && (valid_mask | requested_mask) >> source.fragment_index & 1 == 0
    })
}

/// Marks the interrupted sources that serve other reads as unused, if they would suffice. During a
/// long wait in the queues, more than m nodes can fail one at a time.
fn reset_recovered_sources(
    nodes: &StorageNodes,
    sources: &mut [Source],
    target: u8,
    missing_count: usize,
) -> bool {
    let valid_mask = compute_mask(sources, Progress::Valid);
    let is_recovered = |source: &&mut Source| {
        source.progress == Progress::Interrupted && nodes.is_serving_reads(source.node.id)
    };
    let recovered: Vec<_> = sources.iter_mut().filter(is_recovered).collect();
    let mask = recovered.iter().fold(0, |mask, source| mask | 1 << source.fragment_index);
    let is_sufficient = is_sufficient(mask & !valid_mask, target, missing_count);
    if is_sufficient {
        recovered.into_iter().for_each(|source| source.progress = Progress::Unused);
    }
    is_sufficient
}

/// True if more than m holders lack their fragments, and only late nodes have not answered. The
/// caller then has to fetch the extents again instead of waiting for those.
fn is_deleted(stripe: &Stripe, sources: &[Source]) -> bool {
    let is_missing =
        |source: &&Source| source.must_have_fragment && source.progress == Progress::Missing;
    sources.iter().filter(is_missing).count() > stripe.parity_count.into()
        && sources.iter().all(|source| source.progress != Progress::Requested)
}

fn describe_failure(stripe: &Stripe, sources: &[Source]) -> Error {
    let [interrupted_count, failed_count, missing_count, corrupt_count] =
        [Progress::Interrupted, Progress::Failed, Progress::Missing, Progress::Corrupt]
            .map(|progress| sources.iter().filter(|source| source.progress == progress).count());
    let failed_count = failed_count + interrupted_count;
    Error::Unavailable(format!(
        "fewer than {} fragments of stripe {} are readable: of {} nodes, {failed_count} did not \
         answer, {missing_count} lack the fragment and {corrupt_count} have a corrupt one",
        stripe.data_count,
        stripe.id,
        sources.len()
    ))
}

fn report_damage(nodes: &StorageNodes, stripe: &Stripe, sources: &[Source], is_readable: bool) {
    for source in sources {
        // A missing fragment of an unreadable stripe is usually deleted garbage.
        let is_lost =
            source.progress == Progress::Missing && source.must_have_fragment && is_readable;
        if is_lost || source.progress == Progress::Corrupt {
            let fragment_index = source.fragment_index;
            tracing::warn!(
                node = ?source.node.name, stripe = %stripe.id, fragment_index, is_lost,
                "damaged fragment"
            );
            counter!("stripefold_client_damaged_fragments_total").increment(1);
            nodes.request_repair(&source.node, RepairFragment { stripe: *stripe, fragment_index });
        }
    }
}
