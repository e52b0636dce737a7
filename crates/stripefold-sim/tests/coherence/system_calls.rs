//! System calls of the model kernel, after fs/namei.c. Each path is one name in an open directory.

use std::sync::Arc;
use std::time::Duration;

use stripefold_coherence::*;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Errno, Error, InodeId, Name, Result};

use crate::kernel::{Dentry, Kernel, KernelInode};
use crate::requests::{GrantedEntry, Mutation, Thread};

#[derive(Clone)]
pub struct Path(pub Arc<KernelInode>, pub Name);

impl Path {
    fn get_location(&self) -> Location {
        (self.0.id, self.1.clone())
    }
}

const STALE: Error = Error::Posix(Errno::Stale);

impl Thread {
    fn get_kernel(&self) -> &Kernel {
        &self.mount.kernel
    }

    fn read_version(&self) -> Option<u64> {
        Some(self.get_kernel().caches.lock().attribute_version)
    }

    async fn run_system_call<T>(
        &self,
        system_call: SystemCall,
        body: impl Future<Output = T>,
    ) -> T {
        self.get_kernel().caches.lock().calls.insert(self.id, (system_call, false));
        let result = body.await;
        self.get_kernel().caches.lock().calls.remove(&self.id);
        result
    }

    /// `retry_estale`. The argument of `attempt` is `LOOKUP_REVAL`.
    async fn repeat_once<T>(
        &self,
        system_call: SystemCall,
        attempt: impl AsyncFn(bool) -> Result<T>,
    ) -> Result<T> {
        self.run_system_call(system_call, async {
            match attempt(false).await {
                Err(error) if error == STALE => attempt(true).await,
                result => result,
            }
        })
        .await
    }

    /// `fuse_permission` and `fuse_getattr`.
    async fn read_mode(&self, inode: &KernelInode) -> Result<u16> {
        let (mode, valid_until) = {
            let state = inode.state.lock();
            (state.mode, state.valid_until)
        };
        if self.get_kernel().read_clock() < valid_until {
            return Ok(mode);
        }
        let version = self.read_version();
        let (attributes, timeout) = self.send_getattr(inode.id).await?;
        self.get_kernel().set_attributes(inode, attributes.mode, timeout, version);
        Ok(attributes.mode)
    }

    fn instantiate_inode(&self, entry: &GrantedEntry, version: Option<u64>) -> Arc<KernelInode> {
        let inode = self.get_kernel().get_inode(entry.timeouts.id, entry.inode.kind);
        self.get_kernel().set_attributes(
            &inode,
            entry.inode.mode,
            entry.timeouts.attribute_timeout,
            version,
        );
        inode
    }

    fn set_timeout(&self, dentry: &Dentry, timeout: Duration) {
        dentry.0.lock().valid_until = self.get_kernel().compute_deadline(timeout);
    }

    /// `d_lookup` and `fuse_dentry_revalidate`, which need no lock.
    async fn find_valid_dentry(&self, path: &Path, is_forced: bool) -> Result<Option<Arc<Dentry>>> {
        let kernel = self.get_kernel();
        let Some(dentry) = kernel.caches.lock().dentries.get(&path.get_location()).cloned() else {
            return Ok(None);
        };
        if !is_forced && kernel.read_clock() < dentry.0.lock().valid_until {
            return Ok(Some(dentry));
        }
        if let Some(inode) = dentry.get_inode() {
            let version = self.read_version();
            match self.send_lookup(path.get_location()).await? {
                (Some(entry), timeout) if entry.timeouts.id == inode.id => {
                    self.instantiate_inode(&entry, version);
                    self.set_timeout(&dentry, timeout);
                    return Ok(Some(dentry));
                }
                (Some(entry), _) => self.mount.coherence.forget_inode(entry.timeouts.id, 1),
                (None, _) => {}
            }
        }
        kernel.unhash(&dentry);
        Ok(None)
    }

    /// `fuse_lookup`. The caller holds the directory lock.
    async fn look_up_locked(&self, path: &Path, is_forced: bool) -> Result<Arc<Dentry>> {
        let lookup =
            self.get_kernel().caches.lock().lookups.entry(path.get_location()).or_default().clone();
        let _lookup = lookup.lock().await;
        if let Some(dentry) = self.find_valid_dentry(path, is_forced).await? {
            return Ok(dentry);
        }
        let version = self.read_version();
        let (entry, timeout) = self.send_lookup(path.get_location()).await?;
        let inode = entry.map(|entry| self.instantiate_inode(&entry, version));
        let dentry = self.get_kernel().splice_dentry(&path.get_location(), inode)?;
        self.set_timeout(&dentry, timeout);
        Ok(dentry)
    }

    async fn enter_directory(&self, directory: &KernelInode) -> Result<()> {
        self.read_mode(directory).await?;
        self.get_kernel().preempt().await;
        Ok(())
    }

    async fn walk_path(&self, path: &Path, is_forced: bool) -> Result<Arc<Dentry>> {
        self.enter_directory(&path.0).await?;
        if let Some(dentry) = self.find_valid_dentry(path, is_forced).await? {
            return Ok(dentry);
        }
        let _lock = path.0.lock.read().await;
        self.look_up_locked(path, is_forced).await
    }

    /// Returns the dentry, which stays in use while it is held, and the inode with its mode.
    pub async fn stat(&self, path: &Path) -> Result<(Arc<Dentry>, Option<(InodeId, u16)>)> {
        self.repeat_once(SystemCall::Other, async |is_forced| {
            let dentry = self.walk_path(path, is_forced).await?;
            let Some(inode) = dentry.get_inode() else { return Ok((dentry, None)) };
            let mode = self.read_mode(&inode).await?;
            Ok((dentry, Some((self.mount.coherence.get_inode_id(inode.id), mode))))
        })
        .await
    }

    /// The kernel does not repeat it.
    pub async fn fstat(&self, inode: &KernelInode) -> Result<()> {
        self.run_system_call(SystemCall::Other, self.read_mode(inode)).await.map(drop)
    }

    pub async fn chmod(&self, path: &Path, mode: u16) -> Result<()> {
        self.repeat_once(SystemCall::Other, async |is_forced| {
            let dentry = self.walk_path(path, is_forced).await?;
            let inode = dentry.get_inode().ok_or(Errno::NotFound)?;
            let _lock = inode.lock.write().await;
            self.send_setattr(inode.id, mode).await?;
            self.get_kernel().set_attributes(&inode, mode, Duration::ZERO, None);
            Ok(())
        })
        .await
    }

    /// `getdents` with `fuse_direntplus_link`.
    pub async fn list_directory(&self, directory: &Arc<KernelInode>) -> Result<()> {
        self.run_system_call(SystemCall::Other, async {
            let (_lock, kernel) = (directory.lock.read().await, self.get_kernel());
            let version = self.read_version();
            for (name, entry) in self.send_readdirplus(directory.id).await? {
                let location = (directory.id, name);
                let lookup =
                    kernel.caches.lock().lookups.entry(location.clone()).or_default().clone();
                let _lookup = lookup.lock().await;
                let inode = self.instantiate_inode(&entry, version);
                let dentry = kernel.caches.lock().dentries.get(&location).cloned();
                let dentry = dentry
                    .filter(|dentry| dentry.get_inode().is_some_and(|old| old.id == inode.id));
                if let Ok(dentry) =
                    dentry.map_or_else(|| kernel.splice_dentry(&location, Some(inode)), Ok)
                {
                    self.set_timeout(&dentry, entry.timeouts.name_timeout);
                }
            }
            Ok(())
        })
        .await
    }

    /// `mkdir` and `mknod`, or `rmdir` and `unlink`. Returns the new inode.
    pub async fn change_name(&self, path: &Path, mutation: Mutation) -> Result<Option<InodeId>> {
        let is_new = matches!(mutation, Mutation::Make(_));
        let system_call = if is_new { SystemCall::Create } else { SystemCall::Change };
        self.repeat_once(system_call, async |is_forced| {
            self.enter_directory(&path.0).await?;
            let _lock = path.0.lock.write().await;
            let dentry = match self.look_up_locked(path, is_forced || is_new).await {
                // `filename_create` does not repeat its lookup.
                Err(error) if is_new => return Ok(Err(error)),
                result => result?,
            };
            if dentry.get_inode().is_some() == is_new {
                return Err(if is_new { Errno::Exists } else { Errno::NotFound }.into());
            }
            self.read_mode(&path.0).await?;
            let change = Change { location: path.get_location(), rename_target: None };
            let entry = self.send_change(change, mutation).await?;
            path.0.state.lock().valid_until = Instant::default();
            self.get_kernel().unhash(&dentry);
            let Some(entry) = entry else { return Ok(Ok(None)) };
            let inode = self.instantiate_inode(&entry, None);
            let dentry = self.get_kernel().splice_dentry(&path.get_location(), Some(inode))?;
            self.set_timeout(&dentry, entry.timeouts.name_timeout);
            Ok(Ok(Some(entry.inode.id)))
        })
        .await?
    }

    pub async fn rename(&self, source: &Path, target: &Path, mode: RenameMode) -> Result<()> {
        let kernel = self.get_kernel();
        let mut parents = vec![&source.0, &target.0];
        parents.dedup_by_key(|parent| parent.id);
        self.repeat_once(SystemCall::Rename, async |is_forced| {
            self.enter_directory(&source.0).await?;
            self.enter_directory(&target.0).await?;
            let _mutex =
                if parents.len() > 1 { Some(kernel.rename_mutex.lock().await) } else { None };
            let mut locks = Vec::new();
            for parent in &parents {
                locks.push(parent.lock.write().await);
            }
            let moved = self.look_up_locked(source, is_forced).await?;
            let replaced = self.look_up_locked(target, true).await?;
            moved.get_inode().ok_or(Errno::NotFound)?;
            for parent in &parents {
                self.read_mode(parent).await?;
            }
            let rename_target = Some((target.get_location(), mode));
            self.send_change(
                Change { location: source.get_location(), rename_target },
                Mutation::Rename,
            )
            .await?;
            parents.iter().for_each(|parent| parent.state.lock().valid_until = Instant::default());
            kernel.move_dentry(&moved, &target.get_location());
            if mode == RenameMode::Exchange {
                kernel.move_dentry(&replaced, &source.get_location());
            }
            Ok(())
        })
        .await
    }
}
