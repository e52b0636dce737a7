//! Pages of a file's extent map.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stripefold_protocol::metadata::{ExtentPage, MAX_PAGE_LENGTH};
use stripefold_protocol::{Errno, Error, Extent, ExtentData, Inode, Result};
use stripefold_stripes::concatenate;

use super::OpenFile;
use super::file::{File, FileState};
use super::known_changes::KnownChanges;
use crate::SeekTarget;

/// The number of extents to request at a time from a map that needs several pages.
const WINDOW_EXTENT_COUNT: u64 = 64;
const MAX_UNWINDOWED_EXTENT_COUNT: u64 = 4 * WINDOW_EXTENT_COUNT;
/// A busy node ends a page after 32 KiB of staged bytes, and an idle one after 1 MiB.
const MAX_VERSION_PAGE_COUNT: usize = 32;
const MIN_WINDOW_LENGTH: u64 = 64 << 10;
const MAX_CACHED_EXTENT_COUNT: usize = 4 * MAX_PAGE_LENGTH;
const MAX_VERSION_COUNT: usize = 64;
/// The caller can do without the extents.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

/// A range of one version of the extent map.
#[derive(Clone)]
pub(super) enum ExtentView {
    /// An inode that includes its extents.
    Complete(Arc<Inode>),
    Partial {
        start: u64,
        page: Arc<ExtentPage>,
    },
}

impl ExtentView {
    pub fn get_inode(&self) -> &Inode {
        match self {
            Self::Complete(inode) => inode,
            Self::Partial { page, .. } => &page.inode,
        }
    }

    /// The file range for which the view is complete.
    pub fn get_range(&self) -> Range<u64> {
        match self {
            Self::Complete(_) => 0..u64::MAX,
            Self::Partial { start, page } if page.covered_end >= page.inode.size => {
                *start..u64::MAX
            }
            Self::Partial { start, page } => *start..page.covered_end,
        }
    }

    fn get_extents(&self) -> &[Extent] {
        match self {
            Self::Complete(inode) => inode.extents.as_deref().unwrap_or_default(),
            Self::Partial { page, .. } => &page.extents,
        }
    }

    /// The extents that overlap `range`, not clipped.
    pub fn iterate(&self, range: Range<u64>) -> impl Iterator<Item = &Extent> {
        let extents = self.get_extents();
        let first_index = extents.partition_point(|extent| extent.get_end() <= range.start);
        extents[first_index..].iter().take_while(move |extent| extent.offset < range.end)
    }

    /// Repacking changes only the version, and a read of a deleted stripe waits for each silent holder.
    fn is_current(&self, inode: &Inode) -> bool {
        self.get_inode().version >= inode.version
    }
}

/// Recent pages of an open file. They need no lease, because an open revalidates the inode.
#[derive(Default)]
pub(super) struct ExtentCache(VecDeque<ExtentView>);

impl ExtentCache {
    fn find(&self, inode: &Inode, offset: u64) -> Option<&ExtentView> {
        self.0.iter().find(|view| view.get_range().contains(&offset) && view.is_current(inode))
    }

    fn insert(&mut self, inode: &Inode, view: ExtentView) {
        self.0.push_front(view);
        self.0.retain(|view| view.is_current(inode));
        self.evict_oldest_views();
    }

    fn evict_oldest_views(&mut self) {
        let mut extent_count = 0;
        self.0.retain(|view| {
            extent_count += view.get_extents().len().max(WINDOW_EXTENT_COUNT as usize);
            extent_count <= MAX_CACHED_EXTENT_COUNT
        });
    }

    /// Takes the views of `inode`, which a newer data version replaces, from it and from `current`.
    fn add_outdated_views(&mut self, inode: &Arc<Inode>, current: &mut Self) {
        let complete = inode.extents.is_some().then(|| ExtentView::Complete(inode.clone()));
        current.0.drain(..).rev().chain(complete).for_each(|view| self.0.push_front(view));
        self.evict_oldest_views();
    }

    /// The views that cover the start of `range`, newest first. Each covers as much of `range` as is known.
    pub fn list_views(&self, range: &Range<u64>) -> Vec<ExtentView> {
        let views = self.0.iter().filter(|view| view.get_range().contains(&range.start));
        views.map(|view| self.extend_view(view.clone(), range)).collect()
    }

    /// A reply can end at any byte, so this continues `view` with other views of its data version.
    fn extend_view(&self, mut view: ExtentView, range: &Range<u64>) -> ExtentView {
        while let end = view.get_range().end
            && end < range.end
            && let Some(next) = self.0.iter().find(|next| {
                next.get_inode().data_version == view.get_inode().data_version
                    && next.get_range().contains(&end)
            })
        {
            let covered_end = next.get_range().end.min(range.end);
            let extents = [(&view, range.start, end), (next, end, covered_end)]
                .into_iter()
                .flat_map(|(view, start, end)| {
                    view.iterate(start..end).filter_map(move |extent| extent.intersect(start, end))
                });
            let (inode, extents) = (view.get_inode().clone(), extents.collect());
            let page = Arc::new(ExtentPage { inode, extents, covered_end });
            view = ExtentView::Partial { start: range.start, page };
        }
        view
    }
}

impl File {
    /// Returns a view that covers `offset` and is no older than the file's inode.
    pub(super) async fn get_extent_view(&self, offset: u64) -> Result<ExtentView> {
        let inode = {
            let state = self.state.lock();
            if state.inode.extents.is_some() {
                return Ok(ExtentView::Complete(state.inode.clone()));
            }
            if let Some(view) = state.pages.find(&state.inode, offset) {
                return Ok(view.clone());
            }
            state.inode.clone()
        };
        let view = self.fetch_extent_view(choose_window(&inode, offset), false).await?;
        if view.get_range().contains(&offset) && view.is_current(&inode) {
            return Ok(view);
        }
        self.refetch_extent_view(offset).await
    }

    /// Asks the shard for the extents from `offset`.
    pub(super) async fn refetch_extent_view(&self, offset: u64) -> Result<ExtentView> {
        let view = self.fetch_extent_view(offset..u64::MAX, true).await?;
        if !view.get_range().contains(&offset) {
            return Err(Error::Corrupt(format!("extent page at offset {offset} is empty")));
        }
        Ok(view)
    }

    async fn fetch_extent_view(
        &self,
        range: Range<u64>,
        should_refetch: bool,
    ) -> Result<ExtentView> {
        let metadata = &self.context.metadata;
        let page = metadata.get_extents(self.id, range.start, range.end, should_refetch).await?;
        let mut guard = self.state.lock();
        let state = &mut *guard;
        state.adopt_inode(&Arc::new(page.inode.clone()));
        let view = ExtentView::Partial { start: range.start, page };
        state.pages.insert(&state.inode, view.clone());
        Ok(view)
    }

    pub(super) async fn seek(self: &Arc<Self>, offset: u64, target: SeekTarget) -> Result<u64> {
        self.commit().await?;
        self.revalidate(&self.context.metadata.get_inode(self.id).await?);
        self.find_offset(offset, target).await
    }

    pub(super) async fn find_offset(&self, offset: u64, target: SeekTarget) -> Result<u64> {
        let mut position = offset;
        loop {
            let view = self.get_extent_view(position).await?;
            let size = view.get_inode().size;
            if offset >= size {
                return Err(Errno::NoSuchOffset.into());
            }
            let covered_end = view.get_range().end.min(size);
            for extent in view.iterate(position..covered_end) {
                match target {
                    SeekTarget::Data => return Ok(position.max(extent.offset)),
                    SeekTarget::Hole if extent.offset > position => return Ok(position),
                    SeekTarget::Hole => position = extent.get_end(),
                }
            }
            match target {
                SeekTarget::Data if covered_end == size => return Err(Errno::NoSuchOffset.into()),
                SeekTarget::Data => position = covered_end,
                SeekTarget::Hole if position < covered_end || position >= size => {
                    return Ok(position.min(size));
                }
                SeekTarget::Hole => {}
            }
        }
    }
}

/// The versions of a file that commits have replaced. Their stripes last for `garbage_retention`.
#[derive(Default)]
pub(super) struct OutdatedVersions {
    /// The last data versions that the client has had, each with its size.
    sizes: VecDeque<(u64, u64)>,
    pub views: ExtentCache,
    pub known_changes: KnownChanges,
    /// A file that is only written needs no [`File::prefetch_last_extents`].
    has_loaded_pages: bool,
}

impl OutdatedVersions {
    /// A newer data version replaces `inode`, whose views are in `current_views`.
    pub fn add_version(&mut self, inode: &Arc<Inode>, current_views: &mut ExtentCache) {
        self.sizes.push_front((inode.data_version, inode.size));
        self.sizes.truncate(MAX_VERSION_COUNT);
        self.views.add_outdated_views(inode, current_views);
    }

    /// A view of `range` in one of `sizes`. The reply to an own commit can lack the extents, which then follow
    /// from an earlier view.
    fn find_view(
        &self,
        (data_version, size): (u64, u64),
        range: &Range<u64>,
    ) -> Option<ExtentView> {
        let mut views = self.views.list_views(range);
        views.retain(|view| view.get_range().end >= range.end);
        let get_version = |view: &ExtentView| view.get_inode().data_version;
        if let Some(view) = views.iter().find(|view| get_version(view) == data_version) {
            return Some(view.clone());
        }
        let changes = &self.known_changes;
        let base = views
            .iter()
            .find(|view| changes.can_derive_version(get_version(view), data_version))?;
        let changed = changes.apply_to_view(base.get_inode(), Some(base), range);
        let extents = changed.as_ref().unwrap_or(base).iterate(range.clone()).cloned().collect();
        let inode =
            Inode { data_version, size, extents: Some(extents), ..base.get_inode().clone() };
        Some(ExtentView::Complete(Arc::new(inode)))
    }
}

impl FileState {
    /// The views of `range` from before the current version, and each of them with the known later changes.
    pub fn list_outdated_views(&self, range: &Range<u64>) -> Vec<ExtentView> {
        let Some(versions) = &self.outdated_versions else { return Vec::new() };
        let mut views = versions.views.list_views(range);
        let changed_views = (views.iter().map(Some).chain([None]))
            .filter_map(|view| versions.known_changes.apply_to_view(&self.inode, view, range));
        views.extend(Vec::from_iter(changed_views));
        views.dedup_by(|left, right| left.iterate(range.clone()).eq(right.iterate(range.clone())));
        views
    }

    /// A read of `data_version` has returned `bytes` at `offset` without fetching the extents.
    pub fn record_cached_read(&mut self, data_version: u64, offset: u64, bytes: &Bytes) {
        if let Some(versions) = &mut self.outdated_versions
            && versions.has_loaded_pages
            && self.inode.data_version == data_version
            && !bytes.is_empty()
        {
            let data = ExtentData::Inline(bytes.clone());
            versions.known_changes.record_data(data_version, offset, data);
        }
    }
}

/// A part of one version of a file, which stays readable for `garbage_retention` after its replacement.
pub struct FileVersion(Vec<ExtentView>);

impl OpenFile {
    /// The current version from `offset` on: all of it, unless the file has hundreds of extents. It can take
    /// several pages, so the caller must check afterwards that no commit has changed its bytes.
    pub async fn get_file_version(&self, mut offset: u64) -> Result<FileVersion> {
        let mut views = Vec::new();
        loop {
            let view = self.file.get_extent_view(offset).await?;
            offset = view.get_range().end;
            let is_last = offset == u64::MAX
                || view.get_inode().extent_count > MAX_UNWINDOWED_EXTENT_COUNT
                || views.len() + 1 == MAX_VERSION_PAGE_COUNT;
            views.push(view);
            if is_last {
                return Ok(FileVersion(views));
            }
        }
    }

    /// False also if that part of `version` is unknown or unreadable.
    pub async fn has_bytes(
        &self,
        FileVersion(views): &FileVersion,
        mut offset: u64,
        mut data: &[u8],
    ) -> bool {
        for view in views {
            if view.get_range().contains(&offset) {
                let end = view.get_range().end.min(offset + data.len() as u64);
                let (part, rest) = data.split_at((end - offset) as usize);
                if self.file.read_view(view, &(offset..end)).await.is_none_or(|bytes| bytes != part)
                {
                    return false;
                }
                (offset, data) = (end, rest);
            }
        }
        data.is_empty()
    }

    pub fn keep_outdated_versions(&self) {
        self.file.state.lock().outdated_versions.get_or_insert_default();
    }

    /// The kernel loads a page of the file, which can be mapped writably.
    pub fn record_page_load(&self) {
        self.file.state.lock().outdated_versions.get_or_insert_default().has_loaded_pages = true;
    }

    /// Keeps the end of the current version readable after the next commit.
    pub async fn keep_last_extents(&self) {
        self.keep_outdated_versions();
        let Some(offset) = self.file.state.lock().inode.size.checked_sub(1) else { return };
        let fetch = self.file.get_extent_view(offset);
        drop(self.file.context.runtime.run_with_timeout(FETCH_TIMEOUT, fetch).await);
    }

    /// Reads `range` from the last outdated version of at least `min_size` bytes, and returns that version
    /// too. `None` if its extents are unknown.
    pub async fn read_before_shrink(
        &self,
        range: &Range<u64>,
        min_size: u64,
    ) -> Option<(u64, Bytes)> {
        let view = {
            let state = self.file.state.lock();
            let versions = state.outdated_versions.as_ref()?;
            let version = *versions.sizes.iter().filter(|(_, size)| *size >= min_size).max()?;
            versions.find_view(version, range)?
        };
        Some((view.get_inode().data_version, self.file.read_view(&view, range).await?))
    }
}

impl File {
    /// Like [`OpenFile::keep_last_extents`], in the background. No request precedes the READ of a page fault.
    pub(super) fn prefetch_last_extents(self: &Arc<Self>, state: &FileState) {
        if state.outdated_versions.as_ref().is_some_and(|versions| versions.has_loaded_pages)
            && state.inode.extents.is_none()
        {
            let (file, offset) = (self.clone(), state.inode.size.saturating_sub(1));
            self.context.runtime.spawn(async move {
                let fetch = file.get_extent_view(offset);
                drop(file.context.runtime.run_with_timeout(FETCH_TIMEOUT, fetch).await);
            });
        }
    }

    /// Short only at the end of that version. `None` if a stripe is unavailable.
    pub(super) async fn read_view(&self, view: &ExtentView, range: &Range<u64>) -> Option<Bytes> {
        let range = range.start..view.get_inode().size.clamp(range.start, range.end);
        let parts = self.context.read_extents(view, range, false, self.context.compute_deadline());
        parts.await.ok().map(concatenate)
    }
}

/// An aligned range around `offset`, so that random reads share pages.
fn choose_window(inode: &Inode, offset: u64) -> Range<u64> {
    if inode.extent_count <= MAX_UNWINDOWED_EXTENT_COUNT {
        return 0..u64::MAX;
    }
    let length = (inode.size / (inode.extent_count / WINDOW_EXTENT_COUNT)).next_power_of_two();
    // After a truncation the count can still include the removed extents.
    let length = length.max(MIN_WINDOW_LENGTH);
    let start = offset - offset % length;
    start..start.saturating_add(length)
}
