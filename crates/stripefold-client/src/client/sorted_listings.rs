//! The sorted listings of long directories. Their handles share them, and each keeps only one page.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use stripefold_protocol::InodeId;
use stripefold_protocol::metadata::MAX_PAGE_LENGTH;

use super::directories::compute_sort_key;
use crate::DirectoryEntry;

/// Holds the longest listing, which has about 24 MiB.
const MIN_CAPACITY: u64 = 32 << 20;
/// The allocation of a name and that of its reference count.
const NAME_OVERHEAD_BYTES: usize = 48;

/// Entries in the order of their sort keys. Their cookies are not assigned.
pub(super) struct SortedListing {
    /// From [`SortedListings::begin_read`].
    pub read_number: u64,
    /// The entries with smaller sort keys are omitted.
    pub start_key: u64,
    pub entries: Vec<DirectoryEntry>,
    /// No entry follows `entries`.
    pub is_last: bool,
}

/// The entries that follow `start_cookie`.
pub(super) struct SortedPage {
    start_cookie: u64,
    entries: Vec<DirectoryEntry>,
    pub is_last: bool,
}

impl SortedListing {
    /// A cookie is the smallest sort key after its entry, raised above its predecessor. A page has all entries with keys
    /// below its last cookie, so the next can be from any later listing.
    pub fn create_page(&self, start_cookie: u64) -> SortedPage {
        let start_key = to_start_key(start_cookie);
        let index = self.entries.partition_point(|entry| compute_sort_key(&entry.name) < start_key);
        let (mut entries, mut cookie) = (Vec::new(), start_cookie);
        for entry in &self.entries[index..] {
            let key = compute_sort_key(&entry.name);
            if entries.len() >= MAX_PAGE_LENGTH && key >= cookie {
                return SortedPage { start_cookie, entries, is_last: false };
            }
            cookie = key.max(cookie) + 1;
            entries.push(DirectoryEntry { cookie, ..entry.clone() });
        }
        SortedPage { start_cookie, entries, is_last: self.is_last }
    }
}

pub(super) fn to_start_key(cookie: u64) -> u64 {
    if cookie < crate::FIRST_ENTRY_COOKIE { 0 } else { cookie }
}

impl SortedPage {
    /// `None` if the entry after `cookie` is outside the page.
    pub fn find_entries(&self, cookie: u64) -> Option<&[DirectoryEntry]> {
        let entries = &self.entries[self.entries.partition_point(|entry| entry.cookie <= cookie)..];
        (self.start_cookie <= cookie && (self.is_last || !entries.is_empty())).then_some(entries)
    }
}

#[derive(Clone)]
struct ListingWeighter;

impl Weighter<InodeId, (Arc<SortedListing>, u64)> for ListingWeighter {
    fn weight(&self, _: &InodeId, (_, bytes): &(Arc<SortedListing>, u64)) -> u64 {
        *bytes
    }
}

/// The latest listing of each directory, with its size.
type ListingCache = Cache<InodeId, (Arc<SortedListing>, u64), ListingWeighter, FxBuildHasher>;

pub(super) struct SortedListings {
    read_count: AtomicU64,
    cache: Mutex<ListingCache>,
}

impl SortedListings {
    pub fn new(metadata_cache_size: u64) -> Self {
        let (capacity, lifecycle) =
            (MIN_CAPACITY.max(metadata_cache_size / 4), DefaultLifecycle::default());
        let cache = Cache::with(capacity, ListingWeighter, FxBuildHasher, lifecycle);
        Self { read_count: 0.into(), cache: cache.into() }
    }

    /// A listing with this number or a higher one includes each change that has completed by now.
    pub fn begin_read(&self) -> u64 {
        self.read_count.fetch_add(1, SeqCst)
    }

    /// Returns the page of `listing` after `cookie`, and keeps `listing` if it has further pages.
    pub fn add_listing(
        &self,
        directory: InodeId,
        mut listing: SortedListing,
        cookie: u64,
    ) -> SortedPage {
        let page = listing.create_page(cookie);
        if !page.is_last {
            listing.entries.shrink_to_fit();
            let get_bytes = |entry: &DirectoryEntry| {
                (size_of_val(entry) + NAME_OVERHEAD_BYTES + entry.name.as_bytes().len()) as u64
            };
            let (bytes, mut cache) =
                (listing.entries.iter().map(get_bytes).sum(), self.cache.lock());
            let is_newer = |(other, _): &(Arc<SortedListing>, u64)| {
                other.read_number > listing.read_number && other.start_key == 0 && other.is_last
            };
            if !cache.peek(&directory).is_some_and(is_newer) {
                cache.insert(directory, (Arc::new(listing), bytes));
            }
        }
        page
    }

    /// The last page frees the listing.
    pub fn find_page(
        &self,
        directory: InodeId,
        min_read_number: u64,
        cookie: u64,
    ) -> Option<SortedPage> {
        let listing = self.cache.lock().get(&directory)?.0.clone();
        if listing.read_number < min_read_number || listing.start_key > to_start_key(cookie) {
            return None;
        }
        // The end of a partial listing can separate two entries with one key.
        let page = listing.create_page(cookie);
        let is_at_end = page.entries.last().map(|entry| &entry.name)
            == listing.entries.last().map(|entry| &entry.name);
        if page.is_last {
            self.cache.lock().remove(&directory);
        }
        (listing.is_last || !is_at_end && !page.entries.is_empty()).then_some(page)
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::{Entry, FileKind, Name};

    use super::*;

    const DIRECTORY: InodeId = InodeId::ROOT;
    const START_COOKIE: u64 = crate::FIRST_ENTRY_COOKIE - 1;

    /// Returns the last cookie of the first page.
    fn add_listing(listings: &SortedListings, page_count: usize, is_last: bool) -> u64 {
        let create_entry = |index: usize| DirectoryEntry {
            name: Name::new(format!("{index:0255}").as_bytes()).unwrap(),
            entry: Entry { inode: InodeId(index as u64), kind: FileKind::Regular },
            cookie: 0,
        };
        let mut entries = Vec::from_iter((0..page_count * MAX_PAGE_LENGTH).map(create_entry));
        entries.sort_by_cached_key(|entry| compute_sort_key(&entry.name));
        let listing =
            SortedListing { read_number: listings.begin_read(), start_key: 0, entries, is_last };
        let page = listings.add_listing(DIRECTORY, listing, START_COOKIE);
        assert_eq!(page.entries.len(), MAX_PAGE_LENGTH);
        page.entries[MAX_PAGE_LENGTH - 1].cookie
    }

    #[test]
    fn handles_share_the_longest_listing_unless_it_precedes_their_start() {
        let listings = SortedListings::new(0);
        let [cookie, _] = [(); 2].map(|()| add_listing(&listings, 64, true));
        assert_eq!(listings.cache.lock().len(), 1);
        let has_page = |read_number| listings.find_page(DIRECTORY, read_number, cookie).is_some();
        assert_eq!([0, 1, 2].map(has_page), [true, true, false]);
    }

    #[test]
    fn partial_listing_gives_no_page_that_reaches_its_end() {
        let listings = SortedListings::new(0);
        let cookie = add_listing(&listings, 2, false);
        assert!(listings.find_page(DIRECTORY, 0, START_COOKIE).is_some());
        assert!(listings.find_page(DIRECTORY, 0, cookie).is_none());
        assert!(listings.find_page(DIRECTORY, 0, u64::MAX).is_none());
    }
}
