//! A production client, with whole-file helpers that call it directly.

use std::sync::Arc;

use bytes::Bytes;
use stripefold_client::{
    Client, DirectoryEntry, FileHandle, ImportRecord, LookupReply, OpenOptions,
};
use stripefold_protocol::image::{AttachOptions, ImageTree};
use stripefold_protocol::metadata::{NewInode, RenameMode};
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Name, Result, UserCredentials};
use stripefold_sim_platform::{Machine, World};

use crate::kernel::{Kernel, KernelOptions};
use crate::lease_cache::{CacheKey, CachedValue, LeaseCache, LocalChange};

/// A directory and a name in it.
pub type Location = (InodeId, Name);

/// # Panics
/// If `text` is not a valid file name.
pub fn create_location(directory: InodeId, text: impl AsRef<str>) -> Location {
    (directory, Name::new(text.as_ref().as_bytes()).expect("a valid file name"))
}

/// Calls pause and end with the machine only if they run in [`Machine::spawn`].
#[derive(Clone)]
pub struct SimulatedMount {
    pub world: World,
    pub machine: Machine,
    pub client: Client,
    cache: LeaseCache,
    /// Its caches miss the changes that the helpers make, so use it on other files.
    kernel: Option<Arc<Kernel>>,
    pub(crate) should_sync_names: bool,
}

/// An open file. Dropping it releases the handle in the background, as a process's exit does.
pub struct OpenHandle {
    pub handle: FileHandle,
    pub inode: InodeId,
    client: Option<Client>,
    changes: Option<[LocalChange; 2]>,
}

impl OpenHandle {
    /// The handle's number is its lock owner.
    pub async fn close(mut self) -> Result<()> {
        let client = self.client.clone().expect("the handle is open");
        client.flush(self.handle, self.handle.0).await?;
        self.client = None;
        client.release(self.handle).await
    }
}

impl Drop for OpenHandle {
    fn drop(&mut self) {
        if let Some(client) = self.client.take() {
            let (handle, changes) = (self.handle, self.changes.take());
            client.get_runtime().clone().spawn(async move {
                let _ = client.release(handle).await;
                drop(changes);
            });
        }
    }
}

pub fn describe_new_inode(kind: FileKind) -> NewInode {
    let symlink_target = if kind == FileKind::Symlink { "target".into() } else { Bytes::new() };
    NewInode { symlink_target, ..NewInode::new(kind, 0o755, 0, 0) }
}

impl SimulatedMount {
    pub(crate) fn new(
        world: &World,
        machine: &Machine,
        client: Client,
        kernel_options: Option<KernelOptions>,
    ) -> Self {
        let cache = LeaseCache::new(client.get_runtime().clone());
        let kernel = kernel_options.map(|options| Kernel::mount_client(world, &client, options));
        if kernel.is_none() {
            client.set_kernel_cache(Arc::new(cache.clone()));
        }
        Self {
            world: world.clone(),
            machine: machine.clone(),
            client,
            cache,
            kernel,
            should_sync_names: false,
        }
    }

    /// The same mount, whose new names are durable on return even in an owned tree.
    pub(crate) fn with_synced_names(&self) -> Self {
        Self { should_sync_names: true, ..self.clone() }
    }

    async fn sync_name(&self, (directory, _): &Location) -> Result<()> {
        if self.should_sync_names { self.save_names(*directory).await } else { Ok(()) }
    }

    /// An `fsync` of the root, which all workloads share, would also report the refused stores of the others.
    pub(crate) async fn save_names(&self, directory: InodeId) -> Result<()> {
        match directory {
            InodeId::ROOT => self.client.drain_inode_log(directory).await,
            _ => self.client.sync_directory(directory).await,
        }
    }

    /// # Panics
    /// Unless the mount is from a cluster [with a kernel](crate::SimulatedCluster::with_kernel).
    pub fn get_kernel(&self) -> &Arc<Kernel> {
        self.kernel.as_ref().expect("the cluster has kernel options")
    }

    fn begin_entry_change(&self, (directory, name): &Location) -> LocalChange {
        self.cache.begin_change(CacheKey::Entry(*directory, name.clone()))
    }

    /// Keep the result while this mount changes the attributes of `inode`.
    pub fn begin_attribute_change(&self, inode: InodeId) -> LocalChange {
        self.cache.begin_change(CacheKey::Attributes(inode))
    }

    /// Uses the cache. A name in a removed directory is absent.
    pub async fn lookup(&self, (directory, name): &Location) -> Result<Option<InodeId>> {
        let key = CacheKey::Entry(*directory, name.clone());
        if let Some(CachedValue::Entry(inode)) = self.cache.get_value(&key) {
            return Ok(inode);
        }
        let start = self.client.get_runtime().now();
        let (inode, validity) = match self.client.lookup(*directory, name).await {
            Ok(LookupReply::Found(reply)) => (Some(reply.attributes.inode.id), reply.validity),
            Ok(LookupReply::Absent(validity)) => (None, validity),
            Err(Error::Posix(Errno::NotFound | Errno::Stale)) => return Ok(None),
            Err(error) => return Err(error),
        };
        self.cache.insert_value(key, CachedValue::Entry(inode), start, Some(validity));
        Ok(inode)
    }

    /// Uses the cache, which ignores this mount's own changes of link counts and times.
    pub async fn get_attributes(&self, inode: InodeId) -> Result<Arc<Inode>> {
        let key = CacheKey::Attributes(inode);
        if let Some(CachedValue::Attributes(attributes)) = self.cache.get_value(&key) {
            return Ok(attributes);
        }
        let start = self.client.get_runtime().now();
        let reply = self.client.get_attributes(inode).await?;
        // The client then reports the new times of a directory to the adapter instead.
        if self.kernel.is_some() && reply.inode.kind == FileKind::Directory {
            return Ok(reply.inode);
        }
        self.cache.insert_value(
            key,
            CachedValue::Attributes(reply.inode.clone()),
            start,
            Some(reply.validity),
        );
        Ok(reply.inode)
    }

    pub async fn make_node(&self, location: &Location, kind: FileKind) -> Result<InodeId> {
        if kind == FileKind::Regular {
            let file = self.create_file(location).await?;
            let inode = file.inode;
            return file.close().await.map(|()| inode);
        }
        let _change = self.begin_entry_change(location);
        let reply =
            self.client.make_node(location.0, &location.1, describe_new_inode(kind)).await?;
        self.sync_name(location).await.map(|()| reply.attributes.inode.id)
    }

    pub async fn make_directory(&self, parent: InodeId, name: impl AsRef<str>) -> Result<InodeId> {
        self.make_node(&create_location(parent, name), FileKind::Directory).await
    }

    /// Makes each new subdirectory of `directory` an owned tree.
    pub async fn own_children(&self, directory: InodeId) -> Result<()> {
        let rules = [stripefold_protocol::metadata::PolicyRule::OwnChildren];
        self.client
            .get_trees()
            .change_policy(directory, &UserCredentials::ROOT, &rules)
            .await
            .map(drop)
    }

    pub async fn link(&self, inode: InodeId, location: &Location) -> Result<()> {
        let _change = self.begin_entry_change(location);
        self.client.link(inode, location.0, &location.1).await?;
        self.sync_name(location).await
    }

    /// The removal can be lost with its write lease.
    pub async fn remove_without_sync(&self, location: &Location, kind: FileKind) -> Result<()> {
        let _change = self.begin_entry_change(location);
        match kind {
            FileKind::Directory => self.client.remove_directory(location.0, &location.1).await,
            _ => self.client.unlink(location.0, &location.1).await,
        }
    }

    /// Durable on return.
    pub async fn unlink(&self, location: &Location) -> Result<()> {
        self.remove_without_sync(location, FileKind::Regular).await?;
        self.client.sync_directory(location.0).await
    }

    /// Durable on return.
    pub async fn remove_directory(&self, location: &Location) -> Result<()> {
        self.remove_without_sync(location, FileKind::Directory).await?;
        self.client.sync_directory(location.0).await
    }

    pub async fn import_tree(
        &self,
        location: &Location,
        records: Vec<ImportRecord>,
    ) -> Result<InodeId> {
        let mut import = self
            .client
            .get_trees()
            .begin_import(location.clone(), UserCredentials::ROOT, 0)
            .await?;
        for record in records {
            import.add_record(record).await?;
        }
        let tree = import.seal_image().await?;
        let _change = self.begin_entry_change(location);
        Ok(import.attach_tree(tree).await?.id)
    }

    pub async fn remove_tree(&self, location: &Location, user: &UserCredentials) -> Result<()> {
        let _change = self.begin_entry_change(location);
        self.client.get_trees().remove_tree(location.0, &location.1, user).await
    }

    pub async fn attach_image(
        &self,
        location: &Location,
        tree: ImageTree,
        options: AttachOptions,
    ) -> Result<InodeId> {
        let _change = self.begin_entry_change(location);
        Ok(self.client.get_trees().attach_image(location.0, &location.1, tree, options).await?.id)
    }

    pub async fn rename(
        &self,
        source: &Location,
        target: &Location,
        mode: RenameMode,
    ) -> Result<()> {
        let _changes = [source, target].map(|location| self.begin_entry_change(location));
        self.client.rename(source.0, &source.1, target.0, &target.1, mode).await?;
        self.sync_name(target).await
    }

    /// Lists the directory in pages of random length.
    pub async fn list_directory(&self, directory: InodeId) -> Result<Vec<DirectoryEntry>> {
        let handle = self.client.open_directory(directory);
        let mut entries: Vec<DirectoryEntry> = Vec::new();
        let result = loop {
            let cookie = entries.last().map_or(0, |entry| entry.cookie);
            let max_count = self.world.generate_in_range(1..=32);
            match self.client.read_directory(handle, cookie, max_count).await {
                Ok(page) if page.is_empty() => break Ok(entries),
                Ok(page) => entries.extend(page),
                Err(error) => break Err(error),
            }
        };
        self.client.release_directory(handle);
        result
    }

    fn wrap_handle(&self, handle: FileHandle, inode: InodeId, is_writable: bool) -> OpenHandle {
        let keys = [CacheKey::Pages(inode), CacheKey::Attributes(inode)];
        let changes = is_writable.then(|| keys.map(|key| self.cache.begin_change(key)));
        OpenHandle { handle, inode, client: Some(self.client.clone()), changes }
    }

    /// Fails with `Exists` if the name is present.
    pub async fn create_file(&self, location: &Location) -> Result<OpenHandle> {
        let _change = self.begin_entry_change(location);
        let inode = describe_new_inode(FileKind::Regular);
        let (entry, open) = self.client.create(location.0, &location.1, inode).await?;
        Ok(self.wrap_handle(open.handle, entry.attributes.inode.id, true))
    }

    /// `O_EXCL`.
    pub async fn create_exclusively(&self, location: &Location) -> Result<OpenHandle> {
        let (_change, inode) =
            (self.begin_entry_change(location), describe_new_inode(FileKind::Regular));
        let (entry, open) = self.client.create_exclusively(location.0, &location.1, inode).await?;
        Ok(self.wrap_handle(open.handle, entry.attributes.inode.id, true))
    }

    /// Creates an empty file with `O_EXCL`.
    pub async fn make_exclusive_file(&self, location: &Location) -> Result<InodeId> {
        let file = self.create_exclusively(location).await?;
        let inode = file.inode;
        file.close().await.map(|()| inode)
    }

    pub async fn open_file(&self, inode: InodeId, options: OpenOptions) -> Result<OpenHandle> {
        let _truncation = options.should_truncate.then(|| self.begin_attribute_change(inode));
        let reply = self.client.open(inode, options).await?;
        if !reply.is_page_cache_current {
            drop(self.cache.begin_change(CacheKey::Pages(inode)));
        }
        Ok(self.wrap_handle(reply.handle, inode, options.is_writable))
    }

    pub async fn open_for_writing(&self, inode: InodeId) -> Result<OpenHandle> {
        self.open_file(inode, OpenOptions { is_writable: true, should_truncate: false }).await
    }

    /// Creates, writes and closes a file.
    pub async fn write_file(&self, location: &Location, content: &[u8]) -> Result<InodeId> {
        let file = self.create_file(location).await?;
        let inode = file.inode;
        self.client.write(file.handle, 0, content).await?;
        file.close().await.map(|()| inode)
    }

    /// Reads from the client, in requests of random length.
    pub async fn read_to_end(&self, file: &OpenHandle) -> Result<Bytes> {
        let mut content = Vec::new();
        loop {
            let length = self.world.generate_in_range(1..=content.len().clamp(16 << 10, 1 << 20));
            let bytes = self.client.read(file.handle, content.len() as u64, length).await?;
            content.extend_from_slice(&bytes);
            if bytes.len() < length {
                return Ok(content.into());
            }
        }
    }

    /// Opens, reads and closes a file. Sometimes uses cached pages, if the open allows that.
    pub async fn read_file(&self, inode: InodeId) -> Result<Bytes> {
        let file = self.open_file(inode, OpenOptions::default()).await?;
        self.client.record_access(file.handle)?;
        let (key, start) = (CacheKey::Pages(inode), self.client.get_runtime().now());
        if let Some(CachedValue::Pages(content)) = self.cache.get_value(&key)
            && self.world.generate_bool(0.3)
        {
            return Ok(content);
        }
        let content = self.read_to_end(&file).await?;
        // The adapter invalidates only the pages of the kernel model.
        if self.kernel.is_none() {
            self.cache.insert_value(key, CachedValue::Pages(content.clone()), start, None);
        }
        Ok(content)
    }
}
