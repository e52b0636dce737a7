//! Readahead for sequential readers. Prefetched bytes are keyed by stripe, so they are never stale.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use stripefold_platform::{Instant, Task};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{ExtentData, StripeId};
use stripefold_stripes::Piece;

use super::Context;
use super::extents::ExtentView;
use super::file::File;

const MAX_STREAM_COUNT: usize = 4;
const MAX_WINDOW_LENGTH: u64 = 8 << 20;
/// A reader of a file's first bytes does not fetch a whole fragment.
const INITIAL_PREFETCH_LENGTH: u64 = 256 << 10;
const WINDOW_GROWTH_FACTOR: u64 = 4;
/// Limits the requests of a stream over a fragmented file.
const MIN_ENTRY_WEIGHT: usize = 16 << 10;
/// Unused bytes between two pieces that cost less than a second request.
const MAX_GAP_LENGTH: u32 = 32 << 10;
/// A younger entry is not evicted, so that many streams do not evict each other's data.
const MIN_EVICTION_AGE: Tunable = Tunable::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Stream {
    read_end: u64,
    window_length: u64,
    prefetch_end: u64,
}

/// The recent readers of one file, the latest first.
#[derive(Default)]
pub(super) struct StreamDetector(VecDeque<Stream>);

impl StreamDetector {
    /// Returns the stream that `range` continues or begins. A random read gets an empty window.
    fn record_read(&mut self, range: &Range<u64>) -> &mut Stream {
        // The kernel sends several reads of a stream at a time, and they can arrive reordered.
        let is_continued = |stream: &Stream| {
            range.start.abs_diff(stream.read_end) <= stream.window_length / 2 && range.start > 0
        };
        let continued = self.0.iter().position(is_continued).and_then(|index| self.0.remove(index));
        let mut stream = continued.unwrap_or_default();
        if continued.is_some() || range.start == 0 {
            let length = stream.window_length.max(range.end - range.start);
            stream.window_length =
                length.saturating_mul(WINDOW_GROWTH_FACTOR).min(MAX_WINDOW_LENGTH);
        }
        stream.read_end = stream.read_end.max(range.end);
        self.0.truncate(MAX_STREAM_COUNT - 1);
        self.0.push_front(stream);
        &mut self.0[0]
    }
}

impl File {
    /// Prefetches the whole pieces that overlap the window of the stream that reads `range`.
    pub(super) fn read_ahead(&self, view: &ExtentView, range: &Range<u64>) {
        let mut state = self.state.lock();
        let stream = state.streams.record_read(range);
        let size = view.get_inode().size;
        let start = stream.prefetch_end.max(range.start);
        let end = stream
            .read_end
            .saturating_add(stream.window_length)
            .min(view.get_range().end)
            .min(size);
        // A read that reaches the end of the file is faster without a task.
        if stream.window_length == 0 || range.end >= size || start >= end {
            return;
        }
        let limit = match stream.window_length {
            ..INITIAL_PREFETCH_LENGTH => end.next_multiple_of(INITIAL_PREFETCH_LENGTH),
            _ => size,
        };
        let mut pieces = Vec::new();
        for extent in view.iterate(start..end).filter_map(|extent| extent.intersect(start, limit)) {
            let ExtentData::Stripe { stripe, offset, length } = extent.data else { continue };
            if self.context.find_cached_range(stripe.id, offset, length).is_some() {
                continue;
            }
            for piece in Piece::split_range(stripe, offset, length).unwrap_or_default() {
                let piece_offset = extent.offset + u64::from(piece.start - offset);
                if piece_offset < end {
                    pieces.push((piece_offset, piece));
                    stream.prefetch_end = piece_offset + piece.get_length() as u64;
                }
            }
        }
        let mut spans = self.context.merge_absent(pieces).into_iter();
        if let Some(refused) = spans.find(|span| !self.context.prefetch(span)) {
            stream.prefetch_end = refused.file_offset;
        }
    }
}

/// Nearby pieces of one fragment, which one request fetches.
pub(super) struct Span {
    range: Piece,
    /// The smallest file offset of its pieces.
    file_offset: u64,
    /// Those of its pieces, without the gaps.
    pub used_ranges: Vec<Range<u32>>,
}

/// Takes pieces with their file offsets. Returns the spans in file order.
fn merge_pieces(mut pieces: Vec<(u64, Piece)>, max_gap_length: u32) -> Vec<Span> {
    let get_fragment = |piece: &Piece| (piece.stripe.id, piece.get_fragment_index());
    pieces.sort_by_key(|(_, piece)| (piece.stripe.id, piece.start));
    let mut spans: Vec<Span> = Vec::new();
    for (file_offset, piece) in pieces {
        let used_range = piece.start..piece.end;
        match spans.last_mut() {
            Some(span)
                if get_fragment(&span.range) == get_fragment(&piece)
                    && piece.start <= span.range.end + max_gap_length =>
            {
                span.range.end = span.range.end.max(piece.end);
                span.file_offset = span.file_offset.min(file_offset);
                span.used_ranges.push(used_range);
            }
            _ => spans.push(Span { range: piece, file_offset, used_ranges: vec![used_range] }),
        }
    }
    spans.sort_by_key(|span| span.file_offset);
    spans
}

struct Entry {
    piece: Piece,
    /// `None` after an error, which the reader then meets in its own request.
    bytes: Shared<Task<Option<Bytes>>>,
    /// In a pack the gaps between them are other files, whose reads must not end the entry.
    used_ranges: Vec<Range<u32>>,
    unread_length: usize,
    start_time: Instant,
    end_time: Arc<OnceLock<Instant>>,
}

impl Entry {
    /// The response to an abandoned request would still occupy the link. After the response, the
    /// reader can wait as long again for the piece before this one.
    fn is_evictable(&self, now: Instant) -> bool {
        let min_age = |end: Instant| MIN_EVICTION_AGE.get_value().max(2 * (end - self.start_time));
        self.end_time.get().is_some_and(|end| now - self.start_time >= min_age(*end))
    }

    fn count_used_bytes(&self, piece: &Piece) -> usize {
        let ranges = self.used_ranges.iter();
        ranges.map(|range| (range.start.max(piece.start)..range.end.min(piece.end)).len()).sum()
    }

    /// Keeps the entry until `piece` is read too.
    fn add_piece(&mut self, piece: &Piece) {
        if self.count_used_bytes(piece) == 0 {
            self.used_ranges.push(piece.start..piece.end);
            self.unread_length += piece.get_length();
        }
    }
}

/// A stripe and the end of a piece.
type Key = (StripeId, u32);

#[derive(Default)]
struct Entries {
    by_key: BTreeMap<Key, Entry>,
    by_age: std::collections::BTreeSet<(Instant, Key)>,
    weight: usize,
}

/// The pieces that are prefetched and not read yet, within `read_ahead_size`.
#[derive(Default)]
pub(super) struct Prefetches(Mutex<Entries>);

impl Entries {
    /// The entry that contains all of `piece`.
    fn find(&mut self, piece: &Piece) -> Option<(&Key, &mut Entry)> {
        let id = piece.stripe.id;
        let mut entries = self.by_key.range_mut((id, piece.end)..=(id, u32::MAX));
        entries.find(|(_, entry)| entry.piece.start <= piece.start)
    }

    fn remove(&mut self, key: Key) {
        if let Some(entry) = self.by_key.remove(&key) {
            self.by_age.remove(&(entry.start_time, key));
            self.weight -= get_weight(&entry.piece);
        }
    }
}

impl Prefetches {
    pub fn contains_all(&self, pieces: &[Piece]) -> bool {
        let mut entries = self.0.lock();
        pieces.iter().all(|piece| entries.find(piece).is_some())
    }

    /// Returns the bytes of `piece` if a prefetch contains all of them.
    pub async fn read(&self, piece: &Piece) -> Option<Bytes> {
        let (bytes, start) = {
            let mut entries = self.0.lock();
            let (&key, entry) = entries.find(piece)?;
            let start = (piece.start - entry.piece.start) as usize;
            let bytes = entry.bytes.clone();
            entry.unread_length = entry.unread_length.saturating_sub(entry.count_used_bytes(piece));
            if entry.unread_length == 0 {
                entries.remove(key);
            }
            (bytes, start)
        };
        Some(bytes.await?.slice(start..start + piece.get_length()))
    }
}

impl Context {
    /// Merges those of `pieces`, each with its file offset, that are neither prefetched nor on disk.
    pub(super) fn merge_absent(&self, mut pieces: Vec<(u64, Piece)>) -> Vec<Span> {
        pieces.retain(|(_, piece)| !self.is_on_disk(piece));
        let mut entries = self.prefetches.0.lock();
        pieces.retain(|(_, piece)| {
            entries.find(piece).map(|(_, entry)| entry.add_piece(piece)).is_none()
        });
        drop(entries);
        // A gap can be outside the scope of the certificate.
        let can_read_gaps = self.nodes.cluster.get_rpc().get_capabilities().is_none();
        merge_pieces(pieces, if can_read_gaps { MAX_GAP_LENGTH } else { 0 })
    }

    /// Returns false if `span` would exceed `read_ahead_size`.
    pub(super) fn prefetch(&self, span: &Span) -> bool {
        let piece = span.range;
        let limit = self.get_settings().read_ahead_size.as_u64() as usize;
        let (key, now) = ((piece.stripe.id, piece.end), self.runtime.now());
        let mut entries = self.prefetches.0.lock();
        if entries.find(&piece).is_some() {
            return true;
        }
        entries.remove(key);
        while entries.weight + get_weight(&piece) > limit {
            match entries.by_age.first() {
                Some(&(_, oldest)) if entries.by_key[&oldest].is_evictable(now) => {
                    entries.remove(oldest)
                }
                _ => return false,
            }
        }
        let end_time = Arc::new(OnceLock::new());
        let (runtime, task_end_time) = (self.runtime.clone(), end_time.clone());
        let read = self.fetch_piece(piece, self.compute_deadline()).map(move |result| {
            task_end_time.get_or_init(|| runtime.now());
            result.ok()
        });
        let bytes = self.runtime.spawn_scoped(read).shared();
        let used_ranges = span.used_ranges.clone();
        let unread_length = used_ranges.iter().map(Range::len).sum();
        let entry = Entry { piece, bytes, used_ranges, unread_length, start_time: now, end_time };
        entries.by_key.insert(key, entry);
        entries.by_age.insert((now, key));
        entries.weight += get_weight(&piece);
        true
    }
}

fn get_weight(piece: &Piece) -> usize {
    piece.get_length().max(MIN_ENTRY_WEIGHT)
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ_LENGTH: u64 = 128 << 10;

    fn record_read(detector: &mut StreamDetector, index: u64) -> u64 {
        detector.record_read(&(index * READ_LENGTH..(index + 1) * READ_LENGTH)).window_length
    }

    #[test]
    fn interleaved_and_reordered_streams_reach_the_full_window() {
        let mut detector = StreamDetector::default();
        let mut windows = [0; 2];
        for index in [0, 1, 3, 2, 5, 4] {
            windows = [index, 1000 + index].map(|index| record_read(&mut detector, index));
        }
        assert_eq!(windows, [MAX_WINDOW_LENGTH; 2]);
    }

    #[test]
    fn random_reads_get_no_window() {
        let mut detector = StreamDetector::default();
        for index in [70, 3, 900, 5, 41, 68] {
            assert_eq!(record_read(&mut detector, index), 0);
        }
    }
}
