//! Inodes and their cached attributes, after fs/fuse/inode.c and fs/fuse/dir.c.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_coherence::KernelId;
use stripefold_fuse::InitFlags;
use stripefold_platform::Instant;
use stripefold_protocol::{Error, FileKind, InodeId, Result};
use tokio::sync::RwLock;

use super::messages::{Attributes, Entry, Message, Opcode, pack_fields};
use super::pages::{ALL_BYTES, Page};
use super::{Dentry, Kernel, KernelFile, Thread};

// The bits of `inval_mask`.
pub const MODE: u8 = 1;
pub const SIZE: u8 = 2;
pub const TIMES: u8 = 4;
pub const ALL_ATTRIBUTES: u8 = MODE | SIZE | TIMES;

const FATTR_MODE: u64 = 1;
const FATTR_SIZE: u64 = 1 << 3;
const FATTR_FH: u64 = 1 << 6;

pub struct InodeState {
    pub attributes: Attributes,
    valid_until: Instant,
    invalid_mask: u8,
    attribute_version: u64,
    pub is_size_unstable: bool,
    pub lookup_count: u64,
    /// `S_DEAD`.
    pub is_dead: bool,
    /// The one dentry of a directory.
    pub alias: Weak<Dentry>,
    pub pages: BTreeMap<usize, Arc<Page>>,
    /// The files with a shared writable mapping. Write-back uses the last one.
    pub mapped_files: Vec<Weak<KernelFile>>,
    pub write_back_error: Option<Error>,
}

pub struct KernelInode {
    pub id: KernelId,
    pub kind: FileKind,
    pub lock: RwLock<()>,
    /// Each write-back holds it shared, and `fuse_set_nowrite` exclusively.
    pub(super) write_back_gate: RwLock<()>,
    pub(super) state: Mutex<InodeState>,
}

impl KernelInode {
    pub(super) fn new(id: KernelId, inode: InodeId, kind: FileKind) -> Arc<Self> {
        let state = Mutex::new(InodeState {
            attributes: Attributes {
                inode,
                kind,
                mode: 0,
                size: 0,
                mtime: (0, 0),
                ctime: Default::default(),
            },
            valid_until: Instant::default(),
            invalid_mask: ALL_ATTRIBUTES,
            attribute_version: 0,
            is_size_unstable: false,
            lookup_count: 0,
            is_dead: false,
            alias: Weak::new(),
            pages: BTreeMap::new(),
            mapped_files: Vec::new(),
            write_back_error: None,
        });
        Arc::new(Self { id, kind, lock: RwLock::new(()), write_back_gate: RwLock::new(()), state })
    }

    /// Without a check of their validity.
    pub fn get_attributes(&self) -> Attributes {
        self.state.lock().attributes
    }

    /// True for a directory that the kernel takes for removed.
    pub fn is_dead(&self) -> bool {
        self.state.lock().is_dead
    }

    pub(super) fn get_size(&self) -> usize {
        self.get_attributes().size
    }

    /// `fuse_invalidate_attr_mask`.
    pub(super) fn invalidate_attributes(&self, mask: u8) {
        self.state.lock().invalid_mask |= mask;
    }
}

impl Kernel {
    pub(super) fn read_version(&self) -> u64 {
        self.caches.lock().attribute_version
    }

    /// Makes the kernel ignore the attributes in the replies to earlier requests.
    pub(super) fn advance_version(&self, inode: &KernelInode, invalid_mask: u8) {
        self.caches.lock().attribute_version += 1;
        inode.state.lock().attribute_version = self.read_version();
        inode.invalidate_attributes(invalid_mask);
    }

    /// `fuse_write_update_attr`.
    pub(super) fn raise_size(&self, inode: &KernelInode, size: usize) {
        self.advance_version(inode, SIZE | TIMES);
        inode.state.lock().attributes.size = size.max(inode.get_size());
    }

    /// `fuse_read_update_size`. `version` was read before the request.
    pub(super) fn lower_size(&self, inode: &KernelInode, size: usize, version: u64) {
        if size < inode.get_size() && !is_overtaken(inode, Some(version)) {
            self.advance_version(inode, 0);
            inode.state.lock().attributes.size = size;
        }
    }

    /// `fuse_change_attributes_common`. Returns the previous attributes.
    fn store_attributes(
        &self,
        inode: &KernelInode,
        new: Attributes,
        timeout: Duration,
    ) -> Attributes {
        tracing::debug!(?timeout, "the kernel stores {new:x?}");
        self.advance_version(inode, 0);
        let mut state = inode.state.lock();
        (state.valid_until, state.invalid_mask) = (self.compute_deadline(timeout), 0);
        std::mem::replace(&mut state.attributes, new)
    }

    /// `fuse_change_attributes`. `version` was read before the request, and is `None` for a change.
    async fn change_attributes(
        self: &Arc<Self>,
        inode: &Arc<KernelInode>,
        (new, timeout): (Attributes, Duration),
        version: Option<u64>,
        preemption: impl Future<Output = ()>,
    ) {
        if is_overtaken(inode, version) {
            return;
        }
        let follows_eviction = inode.state.lock().attribute_version == 0
            && version.is_some_and(|version| version < self.caches.lock().eviction_version);
        let old = self.store_attributes(inode, new, timeout);
        if follows_eviction {
            inode.invalidate_attributes(ALL_ATTRIBUTES);
        }
        let is_data_stale = if old.size != new.size {
            preemption.await;
            inode.truncate_pages(new.size..usize::MAX).await;
            !self.has_flag(InitFlags::FUSE_EXPLICIT_INVAL_DATA)
        } else {
            self.has_flag(InitFlags::FUSE_AUTO_INVAL_DATA) && old.mtime != new.mtime
        };
        if is_data_stale {
            self.invalidate_pages(inode, ALL_BYTES).await;
        }
    }

    /// `fuse_iget`.
    pub(super) async fn instantiate_inode(
        self: &Arc<Self>,
        entry: &Entry,
        version: Option<u64>,
    ) -> Option<Arc<KernelInode>> {
        let (id, attributes) = (entry.node?, entry.attributes);
        let create_inode = || KernelInode::new(id, attributes.inode, attributes.kind);
        let inode = self.caches.lock().inodes.entry(id).or_insert_with(create_inode).clone();
        inode.state.lock().lookup_count += 1;
        self.change_attributes(&inode, (attributes, entry.attribute_timeout), version, async {})
            .await;
        Some(inode)
    }
}

fn is_overtaken(inode: &KernelInode, version: Option<u64>) -> bool {
    let state = inode.state.lock();
    state.is_size_unstable || version.is_some_and(|version| state.attribute_version > version)
}

impl Thread {
    /// `fuse_update_get_attr`, which sends GETATTR unless the attributes in `mask` are valid.
    pub(super) async fn update_attributes(
        &self,
        inode: &Arc<KernelInode>,
        mask: u8,
        handle: Option<u64>,
    ) -> Result<Attributes> {
        {
            let state = inode.state.lock();
            if state.invalid_mask & mask == 0 && self.kernel.runtime.now() < state.valid_until {
                return Ok(state.attributes);
            }
        }
        self.fetch_attributes(inode, handle).await
    }

    /// `fuse_do_getattr`.
    pub(super) async fn fetch_attributes(
        &self,
        inode: &Arc<KernelInode>,
        handle: Option<u64>,
    ) -> Result<Attributes> {
        let version = self.kernel.read_version();
        let words = [handle.is_some().into(), handle.unwrap_or(0)];
        let reply = self.send_request(Message::new(Opcode::Getattr, inode.id, &words)).await?;
        let reply = Attributes::decode_reply(reply);
        self.kernel
            .change_attributes(inode, reply, Some(version), self.apply_truncation_delay())
            .await;
        Ok(reply.0)
    }

    /// `fuse_permission`, which root always passes.
    pub(super) async fn check_permission(&self, inode: &Arc<KernelInode>) -> Result<()> {
        self.update_attributes(inode, MODE, None).await.map(drop)
    }

    /// `fuse_do_setattr`. `truncation` has a file handle and the new size.
    pub(super) async fn set_attributes(
        &self,
        inode: &Arc<KernelInode>,
        mode: Option<u16>,
        truncation: Option<(u64, usize)>,
    ) -> Result<()> {
        let (_lock, mut gate, mut words) = (inode.lock.write().await, None, [0; 11]);
        if let Some((handle, size)) = truncation {
            gate = Some(inode.write_back_gate.write().await);
            inode.state.lock().is_size_unstable = true;
            words[..3].copy_from_slice(&[FATTR_SIZE | FATTR_FH, handle, size as u64]);
        }
        if let Some(mode) = mode {
            (words[0], words[8]) = (words[0] | FATTR_MODE, pack_fields(0, mode.into()));
        }
        let message = Message::new(Opcode::Setattr, inode.id, &words);
        let reply = match (mode, truncation) {
            // The mount refuses this if the kernel must not apply the size.
            (None, None) if self.access_state(|state| state.is_helper) => {
                self.send_optional_request(message).await
            }
            _ => self.send_request(message).await,
        };
        let reply = reply.map(Attributes::decode_reply);
        drop(gate);
        if let Ok((new, timeout)) = reply {
            let old = self.kernel.store_attributes(inode, new, timeout);
            if old.size != new.size {
                inode.truncate_pages(old.size.min(new.size)..usize::MAX).await;
                self.kernel.invalidate_pages(inode, ALL_BYTES).await;
            }
        }
        inode.state.lock().is_size_unstable = false;
        reply.map(drop)
    }
}
