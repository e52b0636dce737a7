//! The system calls on names and directories, after fs/namei.c, fs/fuse/dir.c and fs/fuse/readdir.c.

use std::sync::Arc;

use bytes::Buf;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Errno, FileKind, Name, Result};

use super::inodes::{ALL_ATTRIBUTES, TIMES};
use super::messages::{Entry, Message, Opcode};
use super::{Attributes, Dentry, KernelFile, KernelInode, PAGE_SIZE, Path, Thread};

impl Thread {
    /// The mode of each new inode.
    pub const INITIAL_MODE: u16 = 0o755;

    /// `open` with `O_PATH` of `path`, which is relative to the root.
    pub async fn resolve_directory(&self, path: &str) -> Result<Arc<KernelInode>> {
        self.run_repeatable_call((libc::SYS_openat, libc::O_PATH), |is_forced| async move {
            let mut directory = self.kernel.root.clone();
            for name in path.split('/') {
                let dentry = self.walk_path(&Path::new(&directory, name), is_forced).await?;
                directory = dentry.get_inode()?.clone();
            }
            Ok(directory)
        })
        .await
    }

    /// Also returns the dentry, which stays in use while it is held.
    pub async fn stat_path(&self, path: &Path) -> Result<(Arc<Dentry>, Option<Attributes>)> {
        self.run_repeatable_call((libc::SYS_statx, 0), |is_forced| async move {
            let dentry = self.walk_path(path, is_forced).await?;
            let Some(inode) = dentry.inode.clone() else { return Ok((dentry, None)) };
            Ok((dentry, Some(self.update_attributes(&inode, ALL_ATTRIBUTES, None).await?)))
        })
        .await
    }

    /// `access`. Returns the attributes against which the kernel has checked the permission.
    pub async fn access_path(&self, path: &Path) -> Result<(Arc<Dentry>, Option<Attributes>)> {
        self.run_repeatable_call((libc::SYS_faccessat, 0), |is_forced| async move {
            let dentry = self.walk_path(path, is_forced).await?;
            let Some(inode) = dentry.inode.clone() else { return Ok((dentry, None)) };
            self.check_permission(&inode).await?;
            let mut attributes = inode.get_attributes();
            // The LOOKUP of an alias has no inode number.
            if inode.id.0 >> 48 == 0xffff {
                attributes.inode = self.fetch_attributes(&inode, None).await?.inode;
            }
            Ok((dentry, Some(attributes)))
        })
        .await
    }

    /// `fstat`, which the kernel does not repeat.
    pub async fn stat_inode(&self, inode: &Arc<KernelInode>) -> Result<Attributes> {
        let update = self.update_attributes(inode, ALL_ATTRIBUTES, None);
        self.run_system_call((libc::SYS_fstat, 0), update).await
    }

    pub async fn change_mode(&self, path: &Path, mode: u16) -> Result<()> {
        self.run_repeatable_call((libc::SYS_fchmodat, 0), |is_forced| async move {
            let dentry = self.walk_path(path, is_forced).await?;
            self.set_attributes(dentry.get_inode()?, Some(mode), None).await
        })
        .await
    }

    async fn open_directory(&self, directory: &Arc<KernelInode>) -> Result<Arc<KernelFile>> {
        let reply = self.send_request(Message::new(Opcode::Opendir, directory.id, &[0])).await?;
        Ok(KernelFile::new(&self.kernel, directory, libc::O_RDONLY, reply))
    }

    /// `getdents` with `fuse_direntplus_link`, until the end of the directory.
    pub async fn list_directory(&self, directory: &Arc<KernelInode>) -> Result<Vec<Name>> {
        self.run_system_call((libc::SYS_getdents64, 0), async {
            let (kernel, file) = (&self.kernel, self.open_directory(directory).await?);
            let (mut names, mut cookie) = (Vec::new(), 0);
            loop {
                let (_lock, version) = (directory.lock.read().await, kernel.read_version());
                let words = [file.handle, cookie, PAGE_SIZE as u64, 0, 0];
                let message = Message::new(Opcode::Readdirplus, directory.id, &words);
                let mut reply = self.send_request(message).await?;
                if reply.is_empty() {
                    return Ok(names);
                }
                while reply.has_remaining() {
                    let (entry, name);
                    (entry, name, cookie) = Entry::decode_listed_entry(&mut reply);
                    names.extend(name.clone());
                    let Some(name) = entry.node.and(name) else { continue };
                    // `fuse_invalid_attr` and `fuse_force_forget`.
                    if i64::try_from(entry.attributes.size).is_err() {
                        entry.node.into_iter().for_each(|node| kernel.send_forget(node, 1));
                        continue;
                    }
                    let path = Path(directory.clone(), name);
                    let _lookup = kernel.begin_lookup(&path).await;
                    match kernel.find_dentry(&path) {
                        Some(dentry) if kernel.refresh_dentry(&dentry, &entry, version).await => {}
                        _ => drop(kernel.add_entry(&path, &entry, Some(version)).await),
                    }
                }
            }
        })
        .await
    }

    pub async fn sync_directory(&self, directory: &Arc<KernelInode>) -> Result<()> {
        self.run_system_call((libc::SYS_fsync, 0), async {
            let (file, _lock) =
                (self.open_directory(directory).await?, directory.lock.write().await);
            self.send_request(file.encode_request(Opcode::Fsyncdir, &[0])).await.map(drop)
        })
        .await
    }

    /// `mkdir` or `mknod`.
    pub async fn make_node(&self, path: &Path, kind: FileKind) -> Result<Arc<KernelInode>> {
        let mode = u64::from(Self::INITIAL_MODE);
        let (number, opcode, words) = &match kind {
            FileKind::Directory => (libc::SYS_mkdirat, Opcode::Mkdir, vec![mode]),
            _ => (libc::SYS_mknodat, Opcode::Mknod, vec![mode | u64::from(libc::S_IFREG), 0]),
        };
        self.run_repeatable_call((*number, 0), |_| async move {
            self.enter_directory(&path.0).await?;
            let _lock = path.0.lock.write().await;
            let dentry = match self.look_up_locked(path, true).await {
                Ok(dentry) if dentry.inode.is_some() => return Err(Errno::Exists.into()),
                Ok(dentry) => dentry,
                // `filename_create` does not repeat its lookup.
                Err(error) => return Ok(Err(error)),
            };
            self.check_permission(&path.0).await?;
            let mut reply = self.send_request(path.encode_request(*opcode, words)).await?;
            path.0.invalidate_attributes(ALL_ATTRIBUTES);
            self.kernel.unhash_dentry(&dentry);
            let dentry =
                self.kernel.add_entry(path, &Entry::decode_reply(&mut reply), None).await?;
            Ok(dentry.get_inode().cloned())
        })
        .await?
    }

    /// `unlink` or `rmdir`.
    pub async fn remove_name(&self, path: &Path, kind: FileKind) -> Result<()> {
        let opcode = if kind == FileKind::Directory { Opcode::Rmdir } else { Opcode::Unlink };
        self.run_repeatable_call((libc::SYS_unlinkat, 0), |is_forced| async move {
            self.enter_directory(&path.0).await?;
            let _lock = path.0.lock.write().await;
            let dentry = self.look_up_locked(path, is_forced).await?;
            let inode = dentry.get_inode()?;
            self.check_permission(&path.0).await?;
            let _inode_lock = inode.lock.write().await;
            self.send_request(path.encode_request(opcode, &[])).await?;
            path.0.invalidate_attributes(ALL_ATTRIBUTES);
            inode.state.lock().is_dead |= kind == FileKind::Directory;
            self.kernel.advance_version(inode, TIMES);
            self.kernel.unhash_dentry(&dentry);
            Ok(())
        })
        .await
    }

    /// `mode` is `Replace` or `Exchange`.
    pub async fn rename_path(&self, source: &Path, target: &Path, mode: RenameMode) -> Result<()> {
        let (kernel, is_exchange) = (&self.kernel, mode == RenameMode::Exchange);
        let parents = &[&source.0, &target.0][..if source.0.id == target.0.id { 1 } else { 2 }];
        self.run_repeatable_call((libc::SYS_renameat2, 0), |is_forced| async move {
            self.enter_directory(&source.0).await?;
            self.enter_directory(&target.0).await?;
            let _mutex =
                if parents.len() > 1 { Some(kernel.rename_mutex.lock().await) } else { None };
            let mut locks = Vec::new();
            for parent in parents {
                locks.push(parent.lock.write().await);
            }
            let moved = self.look_up_locked(source, is_forced).await?;
            let inode = moved.get_inode()?;
            let replaced = self.look_up_locked(target, is_forced || !is_exchange).await?;
            match replaced.get_inode() {
                Ok(other) if other.id == inode.id => return Ok(()),
                Err(error) if is_exchange => return Err(error),
                _ => {}
            }
            for parent in parents {
                self.check_permission(parent).await?;
            }
            let flags = if is_exchange { libc::RENAME_EXCHANGE } else { 0 };
            let message = source.encode_request(Opcode::Rename2, &[target.0.id.0, flags.into()]);
            self.send_request(message.add_name(&target.1)).await?;
            parents.iter().for_each(|parent| parent.invalidate_attributes(ALL_ATTRIBUTES));
            inode.invalidate_attributes(TIMES);
            kernel.move_dentry(&moved, target);
            if is_exchange {
                kernel.move_dentry(&replaced, source);
            } else if let Some(replaced) = &replaced.inode {
                replaced.state.lock().is_dead |= replaced.kind == FileKind::Directory;
            }
            Ok(())
        })
        .await
    }
}
