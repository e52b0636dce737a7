//! Serves snapshots through further, read-only FUSE connections, on which a warm read sends no request.
//! See docs/design/snapshot-connections.md.

mod connection;
mod handles;
mod mountpoint;
mod nodes;
mod requests;
mod updates;
mod views;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustix::io::FdFlags;
use stripefold_client::Client;
use stripefold_protocol::{InodeId, Result, Timestamp, UserCredentials};

use self::connection::Connection;
pub use self::connection::SavedConnection;
use self::views::{View, ViewKey};
use crate::MountOptions;
use crate::invalidation::Invalidator;

const MAX_INSPECTED_TREE_COUNT: usize = 100_000;

type InspectedTrees = Cache<(u128, bool), (Timestamp, usize)>;

#[derive(Clone)]
pub struct SnapshotServer {
    context: ServerContext,
    connections: Arc<Mutex<Vec<Arc<Connection>>>>,
    start_lock: Arc<Mutex<()>>,
    /// The subtrees that an overlay shows exactly, by digest and by whether they may have device nodes, with
    /// a bound of their ctimes.
    /// The second value is an upper bound for the length of the paths of its subdirectories.
    pub inspected_trees: Arc<InspectedTrees>,
}

#[derive(Clone)]
struct ServerContext {
    client: Client,
    /// Has the gates of a restart.
    invalidator: Invalidator,
    options: MountOptions,
}

impl SnapshotServer {
    pub fn new(client: Client, invalidator: Invalidator, options: &MountOptions) -> Self {
        let options =
            MountOptions { is_read_only: true, should_update_atime: false, ..options.clone() };
        let (connections, start_lock) = Default::default();
        let (context, inspected_trees) = (
            ServerContext { client, invalidator, options },
            Cache::new(MAX_INSPECTED_TREE_COUNT).into(),
        );
        Self { context, connections, start_lock, inspected_trees }
    }

    /// `directory` must be pinned, and `user` must have opened it.
    pub async fn open_view(
        &self,
        directory: InodeId,
        user: &UserCredentials,
        should_assign_owner: bool,
    ) -> Result<Option<PathBuf>> {
        let client = &self.context.client;
        if client.get_scope().is_restricted() {
            return Ok(None);
        }
        let key = ViewKey::new(directory, user, should_assign_owner);
        if let Some(path) = self.list_attached().find_map(|connection| connection.reuse_view(&key))
        {
            return Ok(Some(path));
        }
        let tree = client.get_trees().find_image_tree(directory).await?;
        let Some(tree) = tree.filter(|tree| !should_assign_owner || tree.is_readable_by(user))
        else {
            return Ok(None);
        };
        let reader = client.get_image_reader();
        let index = reader.read_index(tree.image, tree.directory.range.clone()).await?;
        let trailer = reader.read_trailer(&index).await?;
        let has_xattrs =
            tree.root.has_xattrs() || trailer.as_ref().is_none_or(|trailer| trailer.has_xattrs);
        let server = self.clone();
        let connection = match client
            .get_runtime()
            .run_blocking(move || server.ensure_connection(has_xattrs))
            .await
        {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!(%error, "cannot mount a snapshot connection");
                return Ok(None);
            }
        };
        let first_inode_number = trailer.and_then(|trailer| trailer.keys.first().copied());
        let root_node = connection.views.lock().allocate_directory_node();
        Ok(Some(connection.add_view(View { key, root_node, tree, first_inode_number }).await))
    }

    /// A view with overlays is never updated to another snapshot.
    pub fn change_overlay_count(
        &self,
        directory: InodeId,
        user: &UserCredentials,
        has_assigned_owner: bool,
        change: i64,
    ) {
        let key = ViewKey::new(directory, user, has_assigned_owner);
        for connection in self.list_connections() {
            connection.views.lock().change_overlay_count(&key, change);
        }
    }

    fn list_connections(&self) -> Vec<Arc<Connection>> {
        let mut connections = self.connections.lock();
        connections.retain(|connection| !connection.has_ended());
        connections.clone()
    }

    /// Those for new jobs. The others can still serve running ones.
    fn list_attached(&self) -> impl Iterator<Item = Arc<Connection>> {
        self.list_connections().into_iter().filter(|connection| {
            let is_current = connection.views.lock().has_current_hashes;
            is_current && connection.mountpoint.is_attached()
        })
    }

    /// Blocks.
    fn ensure_connection(&self, has_xattrs: bool) -> io::Result<Arc<Connection>> {
        let _exclusion = self.start_lock.lock();
        if let Some(connection) = self.list_attached().find(|other| other.has_xattrs == has_xattrs)
        {
            return Ok(connection);
        }
        let connection = Connection::start_connection(self.context.clone(), has_xattrs)?;
        self.connections.lock().push(connection.clone());
        Ok(connection)
    }

    pub fn detach_mounts(&self) {
        self.list_connections().iter().for_each(|connection| connection.mountpoint.detach_mount());
    }

    pub fn save_state(&self) -> Vec<SavedConnection> {
        self.list_connections().iter().filter_map(|connection| connection.save_state()).collect()
    }

    /// The saved descriptors stay open across `execve` until the result is dropped.
    pub fn allow_inheritance(&self) -> io::Result<impl Sized + use<>> {
        let set_flags = |connections: &[Arc<Connection>], flags| {
            connections.iter().try_for_each(|connection| connection.set_descriptor_flags(flags))
        };
        let restore_flags = move |all: Vec<_>| drop(set_flags(&all, FdFlags::CLOEXEC));
        let connections = scopeguard::guard(self.connections.lock().clone(), restore_flags);
        set_flags(&connections, FdFlags::empty()).map(|()| connections)
    }

    pub fn restore_state(&self, connections: Vec<SavedConnection>) -> io::Result<()> {
        let resume = |saved| Connection::resume_connection(self.context.clone(), saved);
        *self.connections.lock() = connections.into_iter().map(resume).collect::<Result<_, _>>()?;
        Ok(())
    }
}
