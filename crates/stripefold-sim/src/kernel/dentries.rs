//! The dentry cache and path walks, after fs/dcache.c, fs/namei.c and fs/fuse/dir.c.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_coherence::Location;
use stripefold_platform::Instant;
use stripefold_protocol::{Errno, FileKind, Name, Result};
use tokio::sync::OwnedMutexGuard;

use super::messages::{Entry, Message, Opcode};
use super::{Kernel, KernelInode, Thread};

/// One name in an open directory.
#[derive(Clone)]
pub struct Path(pub Arc<KernelInode>, pub Name);

impl Path {
    /// # Panics
    /// If `name` is not a valid file name.
    pub fn new(directory: &Arc<KernelInode>, name: impl ToString) -> Self {
        Self(directory.clone(), Name::new(name.to_string().as_bytes()).expect("a valid file name"))
    }

    fn get_location(&self) -> Location {
        (self.0.id, self.1.clone())
    }

    pub(super) fn encode_request(&self, opcode: Opcode, words: &[u64]) -> Message {
        Message::new(opcode, self.0.id, words).add_name(&self.1)
    }
}

pub struct Dentry {
    pub inode: Option<Arc<KernelInode>>,
    path: Mutex<Path>,
    valid_until: Mutex<Instant>,
}

impl Dentry {
    /// Fails with `NotFound` for a negative dentry.
    pub fn get_inode(&self) -> Result<&Arc<KernelInode>> {
        self.inode.as_ref().ok_or(Errno::NotFound.into())
    }
}

impl Kernel {
    pub(super) fn find_dentry(&self, path: &Path) -> Option<Arc<Dentry>> {
        self.caches.lock().dentries.get(&path.get_location()).cloned()
    }

    pub(super) fn set_timeout(&self, dentry: &Dentry, timeout: Duration) {
        *dentry.valid_until.lock() = self.compute_deadline(timeout);
    }

    pub(super) fn unhash_dentry(&self, dentry: &Arc<Dentry>) {
        self.caches.lock().dentries.retain(|_, hashed| !Arc::ptr_eq(hashed, dentry));
    }

    /// `d_move`, which keeps the timeout.
    pub(super) fn move_dentry(&self, dentry: &Arc<Dentry>, path: &Path) {
        self.unhash_dentry(dentry);
        *dentry.path.lock() = path.clone();
        self.caches.lock().dentries.insert(path.get_location(), dentry.clone());
    }

    /// `d_alloc_parallel`.
    pub(super) async fn begin_lookup(&self, path: &Path) -> OwnedMutexGuard<()> {
        let lookup = self.caches.lock().lookups.entry(path.get_location()).or_default().clone();
        lookup.lock_owned().await
    }

    /// `fuse_iget` and `d_splice_alias`. `version` was read before the request, unless that is a change.
    pub(super) async fn add_entry(
        self: &Arc<Self>,
        path: &Path,
        entry: &Entry,
        version: Option<u64>,
    ) -> Result<Arc<Dentry>> {
        let inode = self.instantiate_inode(entry, version).await;
        let directory = inode.clone().filter(|inode| inode.kind == FileKind::Directory);
        let alias = directory.as_ref().and_then(|inode| inode.state.lock().alias.upgrade());
        let old_parent = alias.as_ref().map(|alias| alias.path.lock().0.clone());
        if let Some(parent) = old_parent.filter(|parent| parent.id != path.0.id)
            && (self.rename_mutex.try_lock().is_err() || parent.lock.try_read().is_err())
        {
            return Err(Errno::Stale.into());
        }
        let new_dentry = Dentry { inode, path: path.clone().into(), valid_until: Mutex::default() };
        let dentry = alias.unwrap_or_else(|| Arc::new(new_dentry));
        directory.iter().for_each(|inode| inode.state.lock().alias = Arc::downgrade(&dentry));
        self.move_dentry(&dentry, path);
        self.set_timeout(&dentry, entry.name_timeout);
        Ok(dentry)
    }

    /// Applies `entry` to `dentry`. Returns false unless both refer to the same inode.
    pub(super) async fn refresh_dentry(
        self: &Arc<Self>,
        dentry: &Dentry,
        entry: &Entry,
        version: u64,
    ) -> bool {
        let is_same = dentry.inode.as_ref().is_some_and(|inode| entry.node == Some(inode.id));
        if is_same {
            self.instantiate_inode(entry, Some(version)).await;
            self.set_timeout(dentry, entry.name_timeout);
        }
        is_same
    }
}

impl Thread {
    /// Also returns the attribute version before the request.
    async fn send_lookup(&self, path: &Path) -> Result<(Entry, u64)> {
        let version = self.kernel.read_version();
        let mut reply = self.send_request(path.encode_request(Opcode::Lookup, &[])).await?;
        Ok((Entry::decode_reply(&mut reply), version))
    }

    /// `d_lookup` and `fuse_dentry_revalidate`, which need no lock.
    pub(super) async fn find_valid_dentry(
        &self,
        path: &Path,
        is_forced: bool,
    ) -> Result<Option<Arc<Dentry>>> {
        let kernel = &self.kernel;
        let Some(dentry) = kernel.find_dentry(path) else { return Ok(None) };
        if !is_forced && kernel.runtime.now() < *dentry.valid_until.lock() {
            return Ok(Some(dentry));
        }
        if dentry.inode.is_some() {
            match self.send_lookup(path).await {
                Ok((entry, version)) if kernel.refresh_dentry(&dentry, &entry, version).await => {
                    return Ok(Some(dentry));
                }
                Ok((entry, _)) => {
                    entry.node.into_iter().for_each(|node| kernel.send_forget(node, 1))
                }
                Err(error) if error.to_errno() == Errno::Interrupted => return Err(error),
                Err(_) => {}
            }
        }
        kernel.unhash_dentry(&dentry);
        Ok(None)
    }

    /// `fuse_lookup`. The caller holds the directory lock.
    pub(super) async fn look_up_locked(&self, path: &Path, is_forced: bool) -> Result<Arc<Dentry>> {
        let _lookup =
            self.wait_in_function("d_alloc_parallel", self.kernel.begin_lookup(path)).await;
        if let Some(dentry) = self.find_valid_dentry(path, is_forced).await? {
            return Ok(dentry);
        }
        let (entry, version) = self.send_lookup(path).await?;
        self.kernel.add_entry(path, &entry, Some(version)).await
    }

    /// `may_lookup`.
    pub(super) async fn enter_directory(&self, directory: &Arc<KernelInode>) -> Result<()> {
        self.check_permission(directory).await?;
        self.kernel.preempt_thread().await;
        Ok(())
    }

    pub(super) async fn walk_path(&self, path: &Path, is_forced: bool) -> Result<Arc<Dentry>> {
        self.enter_directory(&path.0).await?;
        if let Some(dentry) = self.find_valid_dentry(path, is_forced).await? {
            return Ok(dentry);
        }
        let _lock = self.wait_in_function("lookup_slow", path.0.lock.read()).await;
        self.look_up_locked(path, is_forced).await
    }
}
