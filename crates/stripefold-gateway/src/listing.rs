//! Pages of keys in byte order. The shards list by hash, so each directory is read whole and sorted.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use s3s::{S3Error, S3ErrorCode};
use stripefold_client::DirectoryEntry;
use stripefold_protocol::{Errno, FileKind, Inode, InodeId, Name, READ_ACCESS};
use tokio::sync::Semaphore;

use crate::error::{Error, Result, allow_absent};
use crate::object_key::{decode_key, encode_key};
use crate::record::Record;
use crate::tree::{Location, MAX_PATH_LENGTH, Tree};

pub const MAX_PAGE_LENGTH: usize = 1000;
/// A directory with more names is read again for each window of this many.
const MAX_WINDOW_LENGTH: usize = 1 << 18;
/// A shorter window is read again for each page, which then has the newest names.
const MIN_CACHED_WINDOW_LENGTH: usize = 10_000;
const CACHE_BYTES: u64 = 256 << 20;
const MAX_CONCURRENT_PAGE_COUNT: usize = 32;
const CONCURRENT_LOOKUP_COUNT: usize = 32;
/// Separates the last key of a page from the id of its listing. No key contains it.
const MARKER_SEPARATOR: &str = "//listing-";

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct WindowEntry {
    /// The name as a key. That of a subdirectory ends with `/`.
    key: Box<str>,
    is_symlink: bool,
}

/// The first entries of a directory after `start`, in order.
struct Window {
    start: String,
    entries: Vec<WindowEntry>,
    is_last: bool,
}

#[derive(Clone)]
struct WindowWeighter;

/// The id of a listing, the directory and the prefix of the names.
type WindowId = (u64, InodeId, String);

impl Weighter<WindowId, Arc<Window>> for WindowWeighter {
    fn weight(&self, _: &WindowId, window: &Arc<Window>) -> u64 {
        window.entries.iter().map(|entry| (entry.key.len() + size_of::<WindowEntry>()) as u64).sum()
    }
}

pub struct Lister {
    /// A window serves only later pages of its own listing, so no listing lacks a name that preceded it.
    windows: Cache<WindowId, Arc<Window>, WindowWeighter>,
    page_permits: Semaphore,
}

pub struct ListRequest<'a> {
    /// Keys are relative to it.
    pub directory: Location,
    pub prefix: &'a str,
    pub delimiter: Option<&'a str>,
    /// A key, or the `next_marker` of the previous page.
    pub marker: &'a str,
    pub max_count: usize,
}

pub enum Item {
    File { key: String, inode: Arc<Inode>, etag: String },
    Prefix(String),
}

#[derive(Default)]
pub struct Page {
    pub items: Vec<Item>,
    pub next_marker: Option<String>,
}

/// A directory on the path of a depth-first walk.
struct Frame {
    location: Location,
    key_prefix: String,
    window: Arc<Window>,
    index: usize,
}

struct Walk<'a> {
    lister: &'a Lister,
    tree: &'a Tree,
    request: &'a ListRequest<'a>,
    listing_id: u64,
    has_cached_window: bool,
    /// The last key or common prefix.
    position: String,
    frames: Vec<Frame>,
}

/// A listing omits what has vanished or what its user cannot reach, as a symlink out of the root.
pub fn skip_unreachable<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error)
            if error.is_absent() || error.has_errno(&[Errno::AccessDenied, Errno::NameTooLong]) =>
        {
            Ok(None)
        }
        Err(Error::Request(error)) if *error.code() == S3ErrorCode::AccessDenied => Ok(None),
        result => result.map(Some),
    }
}

fn parse_name(key: &str) -> Result<Name> {
    Ok(Name::new(&decode_key(key.strip_suffix('/').unwrap_or(key)))?)
}

/// True if `key`, or a key below that directory, follows `start`.
fn is_after(key: &str, start: &str) -> bool {
    key > start || key.ends_with('/') && start.starts_with(key)
}

impl Lister {
    pub fn new() -> Self {
        // Few items give one shard, which can then hold the longest window.
        let windows = Cache::with_weighter(32, CACHE_BYTES, WindowWeighter);
        Self { windows, page_permits: Semaphore::new(MAX_CONCURRENT_PAGE_COUNT) }
    }

    pub async fn list_page(&self, tree: &Tree, request: ListRequest<'_>) -> Result<Page> {
        let _permit = self.page_permits.acquire().await.map_err(S3Error::internal_error)?;
        let continuation = request.marker.rsplit_once(MARKER_SEPARATOR);
        let continuation = continuation.and_then(|(key, id)| Some((key, id.parse().ok()?)));
        let (position, listing_id) = continuation.unwrap_or((request.marker, rand::random()));
        let (position, frames) = (position.to_owned(), Vec::new());
        let mut walk = Walk {
            lister: self,
            tree,
            request: &request,
            listing_id,
            has_cached_window: false,
            position,
            frames,
        };

        let (mut location, mut key_prefix) = (request.directory.clone(), String::new());
        for key in request.prefix.split_inclusive('/').filter(|key| key.ends_with('/')) {
            let Ok(name) = parse_name(key) else { return Ok(Page::default()) };
            if allow_absent(tree.follow_name(&mut location, &name).await)? != Some(true)
                || location.inode.kind != FileKind::Directory
            {
                return Ok(Page::default());
            }
            key_prefix += key;
        }
        let has_key = request.max_count > 0
            && key_prefix == request.prefix
            && key_prefix > walk.position
            && skip_unreachable(tree.has_key(&location.inode).await)? == Some(true);
        let mut entries =
            Vec::from_iter(has_key.then(|| (key_prefix.clone(), Some(location.clone()))));
        walk.enter_directory(location, key_prefix).await?;
        entries.iter().for_each(|(key, _)| walk.position.clone_from(key));

        let mut next_marker = None;
        while request.max_count > 0
            && let Some((key, directory)) = walk.find_next_entry().await?
        {
            if entries.len() == request.max_count {
                let suffix =
                    walk.has_cached_window.then(|| format!("{MARKER_SEPARATOR}{listing_id}"));
                next_marker = Some(walk.position + &suffix.unwrap_or_default());
                break;
            }
            walk.position.clone_from(&key);
            entries.push((key, directory));
        }
        let items =
            futures::stream::iter(entries).map(|(key, directory)| load_item(tree, key, directory));
        let items: Vec<_> = items.buffered(CONCURRENT_LOOKUP_COUNT).try_collect().await?;
        Ok(Page { items: items.into_iter().flatten().collect(), next_marker })
    }
}

/// `directory` holds the file, or has the key if that ends with `/`. It is `None` for a common prefix.
async fn load_item(tree: &Tree, key: String, directory: Option<Location>) -> Result<Option<Item>> {
    let Some(location) = directory else { return Ok(Some(Item::Prefix(key))) };
    if key.ends_with('/') {
        let etag = Record::for_directory().get_etag().to_owned();
        let inode = skip_unreachable(tree.get_inode(location.inode.id).await)?;
        return Ok(inode.map(|inode| Item::File { key, inode, etag }));
    }
    let name_key = key.rsplit('/').next().unwrap_or_default();
    let Some(inode) = find_target(tree, location, name_key, FileKind::Regular).await? else {
        return Ok(None);
    };
    let Some(inode) = skip_unreachable(tree.store_inode(inode).await)? else { return Ok(None) };
    let record = skip_unreachable(Record::load(tree, &inode).await)?;
    Ok(record.map(|record| Item::File { key, inode, etag: record.get_etag().to_owned() }))
}

/// The inode that `name_key` leads to from `location`, if it has `kind`.
async fn find_target(
    tree: &Tree,
    mut location: Location,
    name_key: &str,
    kind: FileKind,
) -> Result<Option<Arc<Inode>>> {
    let is_found = skip_unreachable(tree.follow_name(&mut location, &parse_name(name_key)?).await)?
        == Some(true);
    Ok(Some(location.inode).filter(|inode| is_found && inode.kind == kind))
}

impl Walk<'_> {
    async fn enter_directory(&mut self, location: Location, key_prefix: String) -> Result<()> {
        let start = match self.position.strip_prefix(&key_prefix) {
            Some(start) => start.to_owned(),
            None if self.position < key_prefix => String::new(),
            None => return Ok(()),
        };
        self.push_frame(location, key_prefix, start).await
    }

    async fn push_frame(
        &mut self,
        location: Location,
        key_prefix: String,
        start: String,
    ) -> Result<()> {
        let name_prefix = self.request.prefix.strip_prefix(&key_prefix).unwrap_or_default();
        let id = (self.listing_id, location.inode.id, name_prefix.to_owned());
        let covers_start = |window: &Arc<Window>| {
            window.start <= start
                && (window.is_last || window.entries.last().is_some_and(|last| *last.key > *start))
        };
        self.tree.check_access(&location.inode, READ_ACCESS)?;
        let window = match self.lister.windows.get(&id).filter(covers_start) {
            Some(window) => window,
            None => {
                let window =
                    Arc::new(read_window(self.tree, &location, name_prefix, start.clone()).await?);
                if window.entries.len() >= MIN_CACHED_WINDOW_LENGTH {
                    self.lister.windows.insert(id, window.clone());
                }
                window
            }
        };
        self.has_cached_window |= window.entries.len() >= MIN_CACHED_WINDOW_LENGTH;
        let index = window.entries.partition_point(|entry| !is_after(&entry.key, &start));
        self.frames.push(Frame { location, key_prefix, window, index });
        Ok(())
    }

    /// Returns the first key after `position`, and the directory unless that is a common prefix.
    async fn find_next_entry(&mut self) -> Result<Option<(String, Option<Location>)>> {
        while let Some(frame) = self.frames.last_mut() {
            let Some(WindowEntry { key: name_key, is_symlink }) =
                frame.window.entries.get(frame.index)
            else {
                if let Some(Frame { location, key_prefix, window, .. }) = self.frames.pop()
                    && let Some(last) = window.entries.last().filter(|_| !window.is_last)
                {
                    self.push_frame(location, key_prefix, last.key.to_string()).await?;
                    // The new window repeats a directory that has been walked.
                    if let Some(frame) = self.frames.last_mut() {
                        frame.index =
                            frame.window.entries.partition_point(|entry| entry.key <= last.key);
                    }
                }
                continue;
            };
            frame.index += 1;
            // Each frame and each key of a page has its whole path.
            if frame.key_prefix.len() + name_key.len() > MAX_PATH_LENGTH {
                continue;
            }
            if *is_symlink {
                let kind =
                    if name_key.ends_with('/') { FileKind::Directory } else { FileKind::Regular };
                if find_target(self.tree, frame.location.clone(), name_key, kind).await?.is_none() {
                    continue;
                }
            }
            let (key, prefix_length) =
                (format!("{}{name_key}", frame.key_prefix), self.request.prefix.len());
            let find_prefix_end = |delimiter| {
                Some(prefix_length + key[prefix_length..].find(delimiter)? + str::len(delimiter))
            };
            if let Some(end) = self.request.delimiter.and_then(find_prefix_end) {
                if key[..end] > *self.position {
                    return Ok(Some((key[..end].to_owned(), None)));
                }
            } else if !key.ends_with('/') {
                return Ok(Some((key, Some(frame.location.clone()))));
            } else {
                let (mut location, name) = (frame.location.clone(), parse_name(name_key)?);
                // A walk through symlinks could be endless.
                let child =
                    skip_unreachable(self.tree.find_child(&location.inode, &name).await)?.flatten();
                if let Some(child) = child.filter(|child| child.kind == FileKind::Directory) {
                    location.enter_child(child);
                    // A client that deletes all listed keys must find those that prevent the removal.
                    let has_key = key > self.position
                        && skip_unreachable(self.tree.has_key(&location.inode).await)?
                            == Some(true);
                    let entry = has_key.then(|| (key.clone(), Some(location.clone())));
                    skip_unreachable(self.enter_directory(location, key).await)?;
                    if entry.is_some() {
                        return Ok(entry);
                    }
                }
            }
        }
        Ok(None)
    }
}

async fn read_window(
    tree: &Tree,
    location: &Location,
    name_prefix: &str,
    start: String,
) -> Result<Window> {
    let (mut entries, mut is_last) = (Vec::new(), true);
    let mut truncate_entries = |entries: &mut Vec<WindowEntry>| {
        entries.sort();
        is_last &= entries.len() <= MAX_WINDOW_LENGTH;
        entries.truncate(MAX_WINDOW_LENGTH);
    };
    let add_entry = |DirectoryEntry { name, entry, .. }| {
        let key = encode_key(name.as_bytes());
        // A symlink gets both keys. The walk skips the one that does not fit its target.
        let suffixes: &[&str] = match entry.kind {
            _ if !key.starts_with(name_prefix) => &[],
            FileKind::Regular => &[""],
            FileKind::Directory => &["/"],
            FileKind::Symlink => &["", "/"],
            _ => &[],
        };
        let keys = suffixes
            .iter()
            .map(|suffix| format!("{key}{suffix}"))
            .filter(|key| is_after(key, &start));
        entries.extend(keys.map(|key| WindowEntry {
            key: key.into(),
            is_symlink: entry.kind == FileKind::Symlink,
        }));
        if entries.len() >= 2 * MAX_WINDOW_LENGTH {
            truncate_entries(&mut entries);
        }
    };
    tree.scan_directory(&location.inode, add_entry).await?;
    truncate_entries(&mut entries);
    Ok(Window { start, entries, is_last })
}
