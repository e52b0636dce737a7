//! Reads a sorted run in cached pages, so that lookups in ascending order cost as little as a scan.

use std::ops::Range;
use std::sync::Arc;

use crate::file::Run;

const PAGE_BYTES: usize = 24 << 10;
/// As many ascending sequences of lookups can alternate.
const CACHED_PAGE_COUNT: usize = 8;

pub type RunCursor = grenad::ReaderCursor<Run>;

/// The rows whose keys are in `start..end`.
#[derive(Default)]
pub struct Page {
    start: Vec<u8>,
    /// `None` in the last page.
    pub end: Option<Vec<u8>>,
    bytes: Vec<u8>,
    /// The ranges of each key and value in `bytes`.
    rows: Vec<[Range<usize>; 2]>,
}

impl Page {
    pub fn get_row(&self, index: usize) -> Option<[&[u8]; 2]> {
        Some(self.rows.get(index)?.clone().map(|range| &self.bytes[range]))
    }

    pub fn count_rows_before(&self, key: &[u8]) -> usize {
        self.rows.partition_point(|[range, _]| &self.bytes[range.clone()] < key)
    }

    fn covers_key(&self, key: &[u8]) -> bool {
        &*self.start <= key && self.end.as_deref().is_none_or(|end| key < end)
    }
}

pub struct PageReader {
    cursor: RunCursor,
    /// The most recently used one is first. Each has a cursor at its end, until its successor is read.
    pages: Vec<(Arc<Page>, Option<Box<RunCursor>>)>,
}

impl PageReader {
    pub fn new(cursor: RunCursor) -> Self {
        Self { cursor, pages: Vec::new() }
    }

    /// A cursor of `grenad` 0.5 can seek to a wrong row after it has advanced, so each seeks once.
    pub fn open_cursor(&self) -> RunCursor {
        self.cursor.clone()
    }

    /// Returns a page that covers `key`.
    pub fn read_page(&mut self, key: &[u8]) -> grenad::Result<Arc<Page>> {
        if let Some(index) = self.pages.iter().position(|(page, _)| page.covers_key(key)) {
            self.pages[..=index].rotate_right(1);
            return Ok(self.pages[0].0.clone());
        }
        // A seek reads a block of each index level, so the successor of a cached page is tried first.
        let earlier_pages = self.pages.iter_mut().filter(|(page, _)| &*page.start <= key);
        if let Some((page, cursor)) =
            earlier_pages.max_by(|left, right| left.0.start.cmp(&right.0.start))
            && let (Some(start), Some(cursor)) = (page.end.clone(), cursor.take())
            && let successor = self.load_page(start, cursor)?
            && successor.covers_key(key)
        {
            return Ok(successor);
        }
        let mut cursor = Box::new(self.open_cursor());
        cursor.move_on_key_greater_than_or_equal_to(key)?;
        self.load_page(key.into(), cursor)
    }

    /// `cursor` is at the first row from `start`.
    fn load_page(
        &mut self,
        start: Vec<u8>,
        mut cursor: Box<RunCursor>,
    ) -> grenad::Result<Arc<Page>> {
        let (mut page, mut row) = (Page { start, ..Page::default() }, cursor.current());
        while let Some((key, value)) = row {
            if page.bytes.len() + size_of_val(&page.rows[..]) >= PAGE_BYTES {
                page.end = Some(key.into());
                break;
            }
            page.rows.push([key, value].map(|field| {
                page.bytes.extend_from_slice(field);
                page.bytes.len() - field.len()..page.bytes.len()
            }));
            row = cursor.move_on_next()?;
        }
        let page = Arc::new(page);
        self.pages.truncate(CACHED_PAGE_COUNT - 1);
        self.pages.insert(0, (page.clone(), Some(cursor)));
        Ok(page)
    }
}
