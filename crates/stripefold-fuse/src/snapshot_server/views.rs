//! A *view* is a directory of a snapshot as one uid sees it, at `UID/NUMBER` below the mountpoint.
//!
//! A view remembers each node that it has reported, even after FORGET, because overlayfs keeps file
//! handles. Equal files of all views have one node id, and so share their pages.

use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_client::Client;
use stripefold_protocol::image::ImageTree;
use stripefold_protocol::{InodeId, UserCredentials};

/// The views that stay cached without a job.
const MAX_IDLE_VIEW_COUNT: usize = 16;
const MAX_IDLE_NODE_COUNT: usize = 2_000_000;

pub const ROOT_NODE: u64 = 1;
const FIRST_USER_NODE: u64 = 1 << 32;
/// The node of a view's root adds the view's number.
const FIRST_VIEW_NODE: u64 = 2 << 32;
const HASHED_NODE_FLAG: u64 = 1 << 63;

pub fn get_user_node(uid: u32) -> u64 {
    FIRST_USER_NODE + u64::from(uid)
}

pub fn find_node_uid(node: u64) -> Option<u32> {
    node.checked_sub(FIRST_USER_NODE)?.try_into().ok()
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct ViewKey {
    pub directory: InodeId,
    pub uid: u32,
    /// See [`stripefold_protocol::image::AttachOptions::new_owner`].
    pub new_owner: Option<UserCredentials>,
}

#[derive(Serialize, Deserialize)]
pub struct View {
    pub key: ViewKey,
    pub number: u64,
    pub tree: ImageTree,
}

impl View {
    pub fn get_root_node(&self) -> u64 {
        FIRST_VIEW_NODE + self.number
    }
}

/// An inode below the root of a view. The short names keep the state of a restart small.
#[derive(Clone, Serialize, Deserialize)]
pub struct Location {
    /// Those of its entry in the view's image.
    #[serde(rename = "r")]
    pub records: Range<u64>,
    #[serde(rename = "i")]
    pub inode_number: InodeId,
    #[serde(rename = "p")]
    pub parent_node: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct ViewNodes {
    view: Arc<View>,
    /// With a second hash, which detects a collision of node ids.
    nodes: FxHashMap<u64, (u64, Location)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Views {
    /// Secret, so that no user can construct a file with the hashes of another.
    hash_key: [u8; 16],
    last_number: u64,
    /// The most recently opened first.
    list: Vec<ViewNodes>,
}

impl Views {
    pub fn new() -> Self {
        Self { hash_key: rand::random(), last_number: 0, list: Vec::new() }
    }

    pub fn reuse_view(&mut self, key: &ViewKey) -> Option<Arc<View>> {
        let index = self.list.iter().position(|item| item.view.key == *key)?;
        self.list[..=index].rotate_right(1);
        Some(self.list[0].view.clone())
    }

    pub fn insert_view(&mut self, key: ViewKey, tree: ImageTree) -> Arc<View> {
        self.last_number += 1;
        let view = Arc::new(View { key, number: self.last_number, tree });
        self.list.insert(0, ViewNodes { view: view.clone(), nodes: FxHashMap::default() });
        view
    }

    pub fn evict_idle_views(&mut self, client: &Client) -> Vec<Arc<View>> {
        let (mut view_count, mut node_count) = (0, 0);
        let is_surplus = |item: &mut ViewNodes| {
            if client.is_pinned(item.view.key.directory) {
                return false;
            }
            (view_count, node_count) = (view_count + 1, node_count + item.nodes.len());
            view_count > MAX_IDLE_VIEW_COUNT || view_count > 1 && node_count > MAX_IDLE_NODE_COUNT
        };
        self.list.extract_if(.., is_surplus).map(|item| item.view).collect()
    }

    pub fn find_view(&self, uid: u32, number: u64) -> Option<Arc<View>> {
        let mut views = self.list.iter().map(|item| &item.view);
        views.find(|view| (view.key.uid, view.number) == (uid, number)).cloned()
    }

    /// Prefers a view whose image is pinned. A view's root has no location.
    pub fn find_node(&self, node: u64, client: &Client) -> Option<(Arc<View>, Option<Location>)> {
        let mut matches = self.list.iter().filter_map(|ViewNodes { view, nodes }| {
            let location = nodes.get(&node).map(|(_, location)| location);
            (location.is_some() || node == view.get_root_node()).then_some((view, location))
        });
        let pinned = matches.clone().find(|(view, _)| client.is_pinned(view.key.directory));
        pinned.or_else(|| matches.next()).map(|(view, location)| (view.clone(), location.cloned()))
    }

    /// Returns the same node id for the same `identity`.
    pub fn insert_node(&mut self, view: &View, identity: &[u8], location: Location) -> u64 {
        let mut hasher = DefaultHasher::new();
        hasher.write(&self.hash_key);
        hasher.write(identity);
        let second_hash = hasher.finish();
        let node = loop {
            hasher.write_u8(0);
            let node = hasher.finish() | HASHED_NODE_FLAG;
            let mut others = self.list.iter().filter_map(|item| item.nodes.get(&node));
            if others.next().is_none_or(|(hash, _)| *hash == second_hash) {
                break node;
            }
        };
        if let Some(item) = self.list.iter_mut().find(|item| item.view.number == view.number) {
            item.nodes.insert(node, (second_hash, location));
        }
        node
    }
}
