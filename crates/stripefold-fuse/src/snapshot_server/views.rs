//! A *view* is a directory of a snapshot as one uid sees it, at `UID/NUMBER` below the mountpoint.
//!
//! A view remembers each entry that it has reported, even after FORGET, because overlayfs keeps file
//! handles. Equal files of all views have one node id, and so share their pages.

use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use stripefold_client::{Client, NumberLayout, NumberPrefixes};
use stripefold_protocol::image::ImageTree;
use stripefold_protocol::{Errno, InodeId, Name, Result, UserCredentials};

use crate::wire::INodeNo;

/// The views that stay cached without a job.
const MAX_IDLE_VIEW_COUNT: usize = 16;
const MAX_IDLE_NODE_COUNT: usize = 1_000_000;

pub const ROOT_NODE: u64 = 1;
const FIRST_USER_NODE: u64 = 1 << 32;
const FIRST_DIRECTORY_NODE: u64 = 2 << 32;
const FILE_NODE_FLAG: u64 = 1 << 63;

pub fn get_user_node(uid: u32) -> u64 {
    FIRST_USER_NODE + u64::from(uid)
}

pub fn find_node_uid(node: u64) -> Option<u32> {
    node.checked_sub(FIRST_USER_NODE)?.try_into().ok()
}

pub fn is_directory_node(node: u64) -> bool {
    node & FILE_NODE_FLAG == 0
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ViewKey {
    pub directory: InodeId,
    pub uid: u32,
    /// See [`stripefold_protocol::image::AttachOptions::new_owner`].
    pub new_owner: Option<UserCredentials>,
}

impl ViewKey {
    pub fn new(directory: InodeId, user: &UserCredentials, should_assign_owner: bool) -> Self {
        Self { directory, uid: user.uid, new_owner: should_assign_owner.then(|| user.clone()) }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct View {
    pub key: ViewKey,
    /// Also the view's number.
    pub root_node: u64,
    pub tree: ImageTree,
    /// The lowest inode number in the root. Snapshots of one source mostly have the same.
    pub first_inode_number: Option<u64>,
}

/// For a directory, the second half covers only its permissions.
pub type InodeHash = (u64, u64);

/// An entry that the kernel can have cached: its node id, its entry index and its inode's hash.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReportedEntry(pub u64, pub usize, pub InodeHash);

/// A directory in which the kernel has looked up or listed names.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReportedDirectory {
    /// That of its trailer.
    pub digest: Option<u128>,
    /// Caches the range of its records in the view's image.
    #[serde(skip)]
    pub records: Option<Range<u64>>,
    pub entries: FxHashMap<Name, ReportedEntry>,
}

#[derive(Clone, Copy)]
pub struct Location {
    pub parent_node: u64,
    pub entry_index: usize,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ViewState {
    pub view: Arc<View>,
    pub directories: FxHashMap<u64, ReportedDirectory>,
    /// The overlays that may still use the view, even after their jobs.
    #[serde(default)]
    overlay_count: u64,
    /// One entry of each node, with the half of its hash that is not its id.
    #[serde(skip)]
    locations: FxHashMap<u64, (u64, Location)>,
}

impl ViewState {
    pub fn new(view: View) -> Self {
        let (directories, locations) = Default::default();
        Self { view: view.into(), directories, overlay_count: 0, locations }
    }

    /// Also drops the directories that no entry leads to, and the cached ranges.
    pub fn rebuild_locations(&mut self) {
        let (mut directories, mut stack) =
            (std::mem::take(&mut self.directories), vec![self.view.root_node]);
        self.locations.clear();
        while let Some(parent_node) = stack.pop() {
            let Some(directory) = directories.remove(&parent_node) else { continue };
            for &ReportedEntry(node, entry_index, hash) in directory.entries.values() {
                self.locations.insert(node, (hash.1, Location { parent_node, entry_index }));
                stack.extend(is_directory_node(node).then_some(node));
            }
            self.directories.insert(parent_node, ReportedDirectory { records: None, ..directory });
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Views {
    /// Secret, so that no user can construct a file with the hash of another.
    hash_key: [u8; 16],
    /// False in a connection of release 0.3.0, whose hashes of hard links have to keep their extents.
    #[serde(default)]
    pub has_current_hashes: bool,
    last_directory_node: u64,
    /// The most recently opened first.
    pub list: Vec<ViewState>,
    #[serde(default)]
    number_prefixes: (NumberPrefixes, FxHashSet<u32>),
}

impl Views {
    pub fn new() -> Self {
        Self {
            hash_key: rand::random(),
            has_current_hashes: true,
            last_directory_node: FIRST_DIRECTORY_NODE,
            list: Vec::new(),
            number_prefixes: Default::default(),
        }
    }

    /// The number that the kernel gets for the inode with the key `id`, in every view.
    pub fn get_inode_number(&mut self, id: InodeId) -> INodeNo {
        let (table, reserved_prefixes) = &mut self.number_prefixes;
        INodeNo(table.compose_number(NumberLayout::OVERLAY, reserved_prefixes, id.0))
    }

    pub fn allocate_directory_node(&mut self) -> u64 {
        self.last_directory_node += 1;
        self.last_directory_node
    }

    pub fn compute_hash(&self, bytes: &[u8]) -> InodeHash {
        let mut hasher = DefaultHasher::new();
        hasher.write(&self.hash_key);
        hasher.write(bytes);
        let first_half = hasher.finish();
        hasher.write_u8(0);
        (first_half, hasher.finish())
    }

    pub fn reuse_view(&mut self, key: &ViewKey) -> Option<Arc<View>> {
        let index = self.list.iter().position(|state| state.view.key == *key)?;
        self.list[..=index].rotate_right(1);
        Some(self.list[0].view.clone())
    }

    /// Removes a view that resembles `view`, and that no job, overlay or request uses.
    pub fn take_predecessor(&mut self, view: &View, client: &Client) -> Option<ViewState> {
        let is_predecessor = |ViewState { view: other, overlay_count, .. }: &ViewState| {
            other.first_inode_number.is_some_and(|number| Some(number) == view.first_inode_number)
                && (other.key.uid, &other.key.new_owner) == (view.key.uid, &view.key.new_owner)
                && !client.get_open_files().is_pinned(other.key.directory)
                && *overlay_count == 0
                && Arc::strong_count(other) == 1
        };
        Some(self.list.remove(self.list.iter().position(is_predecessor)?))
    }

    pub fn change_overlay_count(&mut self, key: &ViewKey, change: i64) {
        for state in self.list.iter_mut().filter(|state| state.view.key == *key) {
            state.overlay_count = state.overlay_count.saturating_add_signed(change);
        }
    }

    pub fn evict_idle_views(&mut self, client: &Client) -> Vec<ViewState> {
        let (mut view_count, mut node_count) = (0, 0);
        let is_surplus = |state: &mut ViewState| {
            if client.get_open_files().is_pinned(state.view.key.directory) {
                return false;
            }
            (view_count, node_count) = (view_count + 1, node_count + state.locations.len());
            view_count > MAX_IDLE_VIEW_COUNT || view_count > 1 && node_count > MAX_IDLE_NODE_COUNT
        };
        self.list.extract_if(.., is_surplus).collect()
    }

    pub fn has_view(&self, uid: u32, root_node: u64) -> bool {
        self.list.iter().any(|state| (state.view.key.uid, state.view.root_node) == (uid, root_node))
    }

    /// Prefers a view whose image is pinned. A view's root has no location.
    pub fn find_node(&self, node: u64, client: &Client) -> Option<(Arc<View>, Option<Location>)> {
        let mut matches = self.list.iter().filter_map(|ViewState { view, locations, .. }| {
            let location = locations.get(&node).map(|(_, location)| *location);
            (location.is_some() || node == view.root_node).then_some((view, location))
        });
        let pinned =
            matches.clone().find(|(view, _)| client.get_open_files().is_pinned(view.key.directory));
        pinned.or_else(|| matches.next()).map(|(view, location)| (view.clone(), location))
    }

    pub fn get_state(&mut self, view: &Arc<View>) -> Result<&mut ViewState> {
        Ok(self.list.iter_mut().find(|state| Arc::ptr_eq(&state.view, view)).ok_or(Errno::Stale)?)
    }

    fn choose_file_node(&self, hash: InodeHash) -> u64 {
        let mut node = hash.0 | FILE_NODE_FLAG;
        let find_other = |node| self.list.iter().find_map(|state| state.locations.get(&node));
        while find_other(node).is_some_and(|other| other.0 != hash.1) {
            node = node.wrapping_add(1) | FILE_NODE_FLAG;
        }
        node
    }

    /// Returns the node id of the entry.
    pub fn record_entry(
        &mut self,
        view: &Arc<View>,
        (location, name): (Location, Name),
        hash: InodeHash,
        is_directory: bool,
    ) -> Result<u64> {
        let parent = self.get_state(view)?.directories.get(&location.parent_node);
        if let Some(entry) = parent.and_then(|parent| parent.entries.get(&name)) {
            return Ok(entry.0);
        }
        // The kernel allows a directory only one name.
        let node =
            if is_directory { self.allocate_directory_node() } else { self.choose_file_node(hash) };
        let state = self.get_state(view)?;
        let entry = ReportedEntry(node, location.entry_index, hash);
        state.directories.entry(location.parent_node).or_default().entries.insert(name, entry);
        state.locations.insert(node, (hash.1, location));
        Ok(node)
    }
}
