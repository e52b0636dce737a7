//! Limits the staged bytes that a node sends with pages of extents.
//!
//! A client requests a wide range and often needs little of it. When many open a file that all of them
//! write, full pages would saturate the node's link (journal/simultaneous-mounts.md).

use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{ExtentPage, GetExtents};
use stripefold_protocol::{ExtentData, Result};
use stripefold_shard::Reader;

const PERIOD: Duration = Duration::from_millis(250);
const BYTES_PER_PERIOD: u64 = 4 << 20;
/// A page beyond the budget ends once it holds this many inline bytes. Its client asks for the rest.
const SHORT_PAGE_INLINE_BYTES: u64 = 32 << 10;

/// The end of the current period, and the inline bytes that were sent in it.
#[derive(Default)]
pub struct InlineBudget(Mutex<(Instant, u64)>);

impl InlineBudget {
    pub fn read_extents(
        &self,
        reader: Reader<'_>,
        &GetExtents { inode, start, end }: &GetExtents,
        now: Instant,
    ) -> Result<ExtentPage> {
        let page = match self.add_bytes(0, now) < BYTES_PER_PERIOD {
            true => reader.read_extents(inode, start, end)?,
            false => reader.read_extent_page(inode, start..end, SHORT_PAGE_INLINE_BYTES)?,
        };
        let data = page.extents.iter().map(|extent| &extent.data);
        let inline_data = data.filter(|data| matches!(data, ExtentData::Inline(_)));
        self.add_bytes(inline_data.map(ExtentData::get_length).sum(), now);
        Ok(page)
    }

    /// Returns the total of the current period.
    fn add_bytes(&self, byte_count: u64, now: Instant) -> u64 {
        let (period_end, total) = &mut *self.0.lock();
        if now >= *period_end {
            (*period_end, *total) = (now + PERIOD, 0);
        }
        *total += byte_count;
        *total
    }
}
