//! The sorted listings of long directories. A handle keeps one page, and the rest is in a bounded cache.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::{FxBuildHasher, FxHashMap};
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
    is_last: bool,
    /// Set if the listing has other pages.
    listing: Option<Arc<ListingReference>>,
}

impl SortedListing {
    /// A cookie is the smallest sort key after its entry, raised above its predecessor. A page has all entries with keys
    /// below its last cookie, so the next can be from any later listing.
    fn create_page(&self, start_cookie: u64) -> SortedPage {
        let start_key = to_start_key(start_cookie);
        let index = self.entries.partition_point(|entry| compute_sort_key(&entry.name) < start_key);
        let (mut entries, mut cookie) = (Vec::new(), start_cookie);
        for entry in &self.entries[index..] {
            let key = compute_sort_key(&entry.name);
            if entries.len() >= MAX_PAGE_LENGTH && key >= cookie {
                return SortedPage { start_cookie, entries, is_last: false, listing: None };
            }
            cookie = key.max(cookie) + 1;
            entries.push(DirectoryEntry { cookie, ..entry.clone() });
        }
        SortedPage { start_cookie, entries, is_last: self.is_last, listing: None }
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

impl Weighter<u64, (Arc<SortedListing>, u64)> for ListingWeighter {
    fn weight(&self, _: &u64, (_, bytes): &(Arc<SortedListing>, u64)) -> u64 {
        *bytes
    }
}

struct ListingCache {
    /// By `read_number`, each with its size.
    listings: Cache<u64, (Arc<SortedListing>, u64), ListingWeighter, FxBuildHasher>,
    /// The last one that was added for each directory.
    latest: FxHashMap<InodeId, Weak<ListingReference>>,
}

/// Frees its listing. Do not drop it under the lock of `cache`.
struct ListingReference {
    directory: InodeId,
    read_number: u64,
    cache: Arc<Mutex<ListingCache>>,
}

impl ListingReference {
    /// `None` after its eviction.
    fn find_listing(&self) -> Option<Arc<SortedListing>> {
        Some(self.cache.lock().listings.get(&self.read_number)?.0.clone())
    }

    fn find_page(self: Arc<Self>, cookie: u64) -> Option<SortedPage> {
        let listing =
            self.find_listing().filter(|found| found.start_key <= to_start_key(cookie))?;
        let page = SortedPage { listing: Some(self), ..listing.create_page(cookie) };
        // The end of a partial listing can separate two entries with one key.
        let is_at_end = page.entries.last().map(|entry| &entry.name)
            == listing.entries.last().map(|entry| &entry.name);
        (listing.is_last || !is_at_end && !page.entries.is_empty()).then_some(page)
    }
}

impl Drop for ListingReference {
    fn drop(&mut self) {
        let mut cache = self.cache.lock();
        cache.listings.remove(&self.read_number);
        if cache.latest.get(&self.directory).is_some_and(|latest| latest.strong_count() == 0) {
            cache.latest.remove(&self.directory);
        }
    }
}

pub(super) struct SortedListings {
    read_count: AtomicU64,
    cache: Arc<Mutex<ListingCache>>,
}

impl SortedListings {
    pub fn new(metadata_cache_size: u64) -> Self {
        let (capacity, lifecycle) =
            (MIN_CAPACITY.max(metadata_cache_size / 4), DefaultLifecycle::default());
        let listings = Cache::with(capacity, ListingWeighter, FxBuildHasher, lifecycle);
        let cache = ListingCache { listings, latest: FxHashMap::default() };
        Self { read_count: 0.into(), cache: Arc::new(cache.into()) }
    }

    /// A listing with this number or a higher one includes each change that has completed by now.
    pub fn begin_read(&self) -> u64 {
        self.read_count.fetch_add(1, SeqCst)
    }

    fn find_latest(&self, directory: InodeId) -> Option<Arc<ListingReference>> {
        self.cache.lock().latest.get(&directory)?.upgrade()
    }

    /// Returns the page of `listing` after `cookie`. If it has further pages, it is cached, unless an equal one is.
    pub fn add_listing(
        &self,
        directory: InodeId,
        mut listing: SortedListing,
        cookie: u64,
    ) -> SortedPage {
        let page = listing.create_page(cookie);
        if page.is_last && page.entries.len() == listing.entries.len() {
            return page;
        }
        let is_equal = |other: Arc<SortedListing>| {
            (other.start_key, other.is_last, &other.entries)
                == (listing.start_key, listing.is_last, &listing.entries)
        };
        let latest = self.find_latest(directory);
        let equal = latest.filter(|latest| latest.find_listing().is_some_and(is_equal));
        let reference = equal.unwrap_or_else(|| {
            listing.entries.shrink_to_fit();
            let get_bytes = |entry: &DirectoryEntry| {
                (size_of_val(entry) + NAME_OVERHEAD_BYTES + entry.name.as_bytes().len()) as u64
            };
            let (bytes, read_number) =
                (listing.entries.iter().map(get_bytes).sum(), listing.read_number);
            let reference =
                Arc::new(ListingReference { directory, read_number, cache: self.cache.clone() });
            let mut cache = self.cache.lock();
            cache.listings.insert(read_number, (Arc::new(listing), bytes));
            cache.latest.insert(directory, Arc::downgrade(&reference));
            reference
        });
        SortedPage { listing: Some(reference), ..page }
    }

    /// The page after `cookie` in the listing of `previous`, so that a program that renames the entries meets none
    /// of them again. Only after the eviction of that listing is it from a later one.
    pub fn find_page(
        &self,
        (directory, min_read_number): (InodeId, u64),
        previous: &SortedPage,
        cookie: u64,
    ) -> Option<SortedPage> {
        previous.listing.clone().and_then(|listing| listing.find_page(cookie)).or_else(|| {
            let latest = self.find_latest(directory);
            latest.filter(|latest| latest.read_number >= min_read_number)?.find_page(cookie)
        })
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::{Entry, FileKind, Name};

    use super::*;

    const DIRECTORY: InodeId = InodeId::ROOT;
    const START_COOKIE: u64 = crate::FIRST_ENTRY_COOKIE - 1;

    /// Returns the first page.
    fn add_listing(listings: &SortedListings, page_count: usize, is_last: bool) -> SortedPage {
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
        page
    }

    fn find_next_page(
        listings: &SortedListings,
        page: &SortedPage,
        min_read_number: u64,
    ) -> Option<SortedPage> {
        listings.find_page((DIRECTORY, min_read_number), page, page.entries.last()?.cookie)
    }

    #[test]
    fn handles_share_the_longest_listing_until_the_last_is_closed() {
        let listings = SortedListings::new(0);
        let [first_page, second_page] = [(); 2].map(|()| add_listing(&listings, 64, true));
        assert_eq!(listings.cache.lock().listings.len(), 1);
        drop(first_page);
        assert!(find_next_page(&listings, &second_page, 1).is_some());
        drop(second_page);
        let cache = listings.cache.lock();
        assert_eq!((cache.listings.len(), cache.latest.len()), (0, 0));
    }

    #[test]
    fn evicted_listing_is_continued_from_no_earlier_one() {
        let listings = SortedListings::new(0);
        let [page, _other_page] = [2, 3].map(|page_count| add_listing(&listings, page_count, true));
        listings.cache.lock().listings.remove(&0);
        let has_page = |read_number| find_next_page(&listings, &page, read_number).is_some();
        assert_eq!([0, 1, 2].map(has_page), [true, true, false]);
    }

    #[test]
    fn partial_listing_gives_no_page_that_reaches_its_end() {
        let listings = SortedListings::new(0);
        let page = add_listing(&listings, 2, false);
        assert!(listings.find_page((DIRECTORY, 0), &page, START_COOKIE).is_some());
        assert!(find_next_page(&listings, &page, 0).is_none());
        assert!(listings.find_page((DIRECTORY, 0), &page, u64::MAX).is_none());
    }
}
