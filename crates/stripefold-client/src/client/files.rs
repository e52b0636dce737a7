//! Handles of regular files.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use scopeguard::ScopeGuard;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Permission, Result};

use super::Client;
use super::mappings::Mappings;
use super::page_readers::PageReaders;
use super::pins::Pin;
use super::revalidation::Revalidation;
use crate::continuation::Continuation;
use crate::data::{OpenFile, PAGE_LENGTH};
use crate::metadata::Metadata;
use crate::page_cache::KernelState;
use crate::striped::Striped;
use crate::{AllocateMode, FileHandle, OpenOptions, OpenReply, SeekTarget};

pub(super) struct OpenHandle {
    pub file: OpenFile,
    pub inode: Arc<OpenInode>,
    pub is_writable: bool,
    pub is_mappable: AtomicBool,
    /// The `data_version` of an open whose reply told the kernel to drop its pages.
    pub unconfirmed_version: Mutex<Option<u64>>,
}

/// What the handles of one inode share.
pub(super) struct OpenInode {
    pub id: InodeId,
    pub pin: Pin,
    pub readers: PageReaders,
    pub mappings: Mappings,
    pub revalidation: Revalidation,
    pub writable_handle_count: AtomicUsize,
    pub capability_removal_version: AtomicU64,
    /// The last `close` or `fsync` has failed.
    has_reported_failure: AtomicBool,
}

/// Each open inode with its number of handles.
#[derive(Default)]
pub(super) struct OpenInodes(Striped<FxHashMap<InodeId, (usize, Arc<OpenInode>)>>);

impl OpenInodes {
    pub fn find(&self, id: InodeId) -> Option<Arc<OpenInode>> {
        self.0.lock(id.0).get(&id).map(|(_, inode)| inode.clone())
    }

    pub fn list_all(&self) -> Vec<Arc<OpenInode>> {
        let mut all = Vec::new();
        for inodes in self.0.lock_each() {
            all.extend(inodes.values().map(|(_, inode)| inode.clone()));
        }
        all
    }

    pub fn add_handle(&self, inode: &Inode, metadata: &Arc<Metadata>) -> Arc<OpenInode> {
        let mut inodes = self.0.lock(inode.id.0);
        let (handle_count, open) = inodes.entry(inode.id).or_insert_with(|| {
            let (readers, mappings) = (PageReaders::new(), Mappings::new(inode));
            let pin = Pin::new(metadata, inode.id);
            (
                0,
                Arc::new(OpenInode {
                    id: inode.id,
                    pin,
                    readers,
                    mappings,
                    revalidation: Revalidation::new(inode),
                    writable_handle_count: 0.into(),
                    capability_removal_version: u64::MAX.into(),
                    has_reported_failure: false.into(),
                }),
            )
        });
        *handle_count += 1;
        open.clone()
    }

    /// Returns the inode if that was its last handle.
    pub fn remove_handle(&self, id: InodeId) -> Option<Arc<OpenInode>> {
        let mut inodes = self.0.lock(id.0);
        let Entry::Occupied(mut entry) = inodes.entry(id) else { return None };
        entry.get_mut().0 -= 1;
        (entry.get().0 == 0).then(|| entry.remove().1)
    }
}

impl Client {
    pub async fn open(&self, inode: InodeId, options: OpenOptions) -> Result<OpenReply> {
        // The shard asks only sessions for their pins.
        let _session = self.0.metadata.sessions.get_session(inode.get_shard()).await?;
        let link_time = self.0.metadata.mutations.get_link_time();
        let mut inode = self.0.metadata.get_inode(inode).await?;
        if inode.is_unstored()
            && !inode.is_read_only
            && (options.is_writable || options.should_truncate)
        {
            inode = Box::pin(self.0.metadata.fetch_inode(inode.id)).await?;
        }
        let link_time = (inode.link_count > 0).then_some(link_time);
        match inode.kind {
            FileKind::Regular => {}
            FileKind::Directory => return Err(Errno::IsDirectory.into()),
            _ => return Err(Errno::InvalidArgument.into()),
        }
        if options.is_writable || options.should_truncate {
            inode.check_writable()?;
        }
        let permission = if options.is_writable { Permission::Write } else { Permission::Read };
        self.get_scope().check_permission(&inode, permission)?;
        let id = inode.id;
        let file = self.0.files.open(inode);
        if options.should_truncate {
            let truncate = || async {
                self.commit_before_erasure(id).await?;
                file.set_attributes(Some(0), AttributeChanges::default()).await
            };
            Box::pin(self.0.metadata.context.wait_for_silent_owner(truncate)).await?;
        }
        self.verify_open(self.add_handle(file, options), link_time).await
    }

    /// See [`Pin::verify_open`]. Frees the handle if that fails or is cancelled.
    pub(super) async fn verify_open(
        &self,
        reply: OpenReply,
        link_time: Option<Instant>,
    ) -> Result<OpenReply> {
        let handles = &self.0.file_handles;
        let free_handle =
            |_| _ = handles.remove(reply.handle.0).map(|open| self.free_handle(&open));
        let open = scopeguard::guard(handles.get(reply.handle.0)?, free_handle);
        open.inode.pin.verify_open(open.inode.id, link_time).await?;
        if open.is_writable {
            open.file.load_quotas().await;
        }
        ScopeGuard::into_inner(open);
        Ok(reply)
    }

    pub(super) fn add_handle(&self, file: OpenFile, options: OpenOptions) -> OpenReply {
        let (inode, is_dirty) = file.get_overlaid_inode();
        let (page_cache, has_kernel) =
            (&self.0.metadata.page_cache, self.0.metadata.cache.get_kernel_cache().is_some());
        if file.has_lost_writes() {
            page_cache.discard_version(inode.id);
        }
        let KernelState { is_page_cache_current, is_size_current } = match has_kernel {
            true => page_cache.record_open(&inode),
            false => KernelState { is_page_cache_current: false, is_size_current: true },
        };
        let needs_confirmation = has_kernel && !is_page_cache_current;
        let open_inode = self.0.open_inodes.add_handle(&inode, &self.0.metadata);
        open_inode.writable_handle_count.fetch_add(options.is_writable.into(), Ordering::SeqCst);
        if !options.is_writable {
            open_inode.readers.record_reader();
        }
        let id = self.0.file_handles.insert(OpenHandle {
            file,
            inode: open_inode,
            is_writable: options.is_writable,
            is_mappable: AtomicBool::new(false),
            unconfirmed_version: Mutex::new(needs_confirmation.then_some(inode.data_version)),
        });
        // The kernel has applied its own writes and truncations to its size.
        let is_size_current = is_size_current || is_dirty || options.should_truncate;
        OpenReply { handle: FileHandle(id), is_page_cache_current, is_size_current }
    }

    /// A call on a handle proves that the kernel has completed its open.
    pub(super) fn get_handle(&self, handle: FileHandle) -> Result<Arc<OpenHandle>> {
        let handle = self.0.file_handles.get(handle.0)?;
        if let Some(data_version) = handle.unconfirmed_version.lock().take() {
            self.0.metadata.page_cache.confirm_open(handle.inode.id, data_version);
        }
        Ok(handle)
    }

    pub(super) fn get_writable_handle(&self, handle: FileHandle) -> Result<Arc<OpenHandle>> {
        let handle = self.get_handle(handle)?;
        if handle.is_writable { Ok(handle) } else { Err(Errno::BadFileHandle.into()) }
    }

    pub fn is_open_for_writing(&self, inode: InodeId) -> bool {
        self.count_writable_handles(inode) > 0
    }

    pub fn count_writable_handles(&self, inode: InodeId) -> usize {
        let open = self.0.open_inodes.find(inode);
        open.map_or(0, |open| open.writable_handle_count.load(Ordering::SeqCst))
    }

    /// The size of the open file `inode`, with the uncommitted changes.
    pub fn find_open_size(&self, inode: InodeId) -> Option<u64> {
        Some(self.0.files.reopen(inode)?.get_overlaid_inode().0.size)
    }

    /// Call before the last write-back of the mappings. An outage then fails it instead of blocking it.
    pub fn stop_delaying_stores(&self) {
        self.0.files.stop_delaying_stores();
    }

    /// Returns once all stores to closed mappings are saved or lost, however long the cluster delays them.
    pub async fn wait_for_stores(&self) {
        self.0.files.wait_for_stores().await;
    }

    /// Commits all changes so far.
    pub async fn save_all(&self) -> Result<()> {
        self.0.files.flush_all().await.and(self.0.metadata.log.sync_logs().await)
    }

    /// The cause of the last loss of acknowledged writes since the previous call.
    pub fn take_loss(&self) -> Option<Error> {
        self.0.files.take_failure()
    }

    /// True if a file that has lost writes is still open for writing.
    pub fn has_failed_writer(&self) -> bool {
        self.0.open_inodes.list_all().iter().any(|open| {
            self.is_open_for_writing(open.id)
                && self.0.files.reopen(open.id).is_some_and(|file| file.has_lost_writes())
        })
    }

    /// Updates the file's atime in the background, by the rules of `relatime`.
    pub fn record_access(&self, handle: FileHandle) -> Result<()> {
        // Not `get_handle`, since the kernel may not have the reply to the open yet.
        let (inode, _) = self.0.file_handles.get(handle.0)?.file.get_overlaid_inode();
        self.0.metadata.access_times.record_access(&inode);
        Ok(())
    }

    /// Short only at the end of the file.
    pub async fn read(&self, handle: FileHandle, offset: u64, length: usize) -> Result<Bytes> {
        self.get_handle(handle)?.file.read(offset, length).await
    }

    /// Like [`Self::read`], for bytes that the kernel does not cache. The client caches the pages of
    /// a short read instead.
    pub async fn read_directly(
        &self,
        handle: FileHandle,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let (file, start) = (&self.get_handle(handle)?.file, offset as usize % PAGE_LENGTH);
        file.cache_short_reads();
        let end = start + length;
        let pages = file.read(offset - start as u64, end.next_multiple_of(PAGE_LENGTH)).await?;
        Ok(pages.slice(start.min(pages.len())..end.min(pages.len())))
    }

    pub async fn write(&self, handle: FileHandle, offset: u64, data: &[u8]) -> Result<()> {
        self.get_writable_handle(handle)?.file.write(offset, data).await
    }

    /// The commit of each write until the result is dropped clears the setuid and setgid bits, which
    /// another client can have set since the open.
    pub fn begin_unprivileged_write(&self, handle: FileHandle) -> Result<impl Send + use<>> {
        Ok(self.get_writable_handle(handle)?.file.begin_unprivileged_write())
    }

    /// Writes at the end of the file as the shard finds it (`O_APPEND`).
    pub async fn append(&self, handle: FileHandle, data: &[u8]) -> Result<()> {
        self.get_writable_handle(handle)?.file.append(data).await
    }

    /// `copy_file_range`. Each handle is paired with its offset. Returns the length that it has committed.
    pub async fn copy_range(
        &self,
        (source, source_offset): (FileHandle, u64),
        (target, target_offset): (FileHandle, u64),
        length: u64,
    ) -> Result<u64> {
        let (source, target) = (self.get_handle(source)?, self.get_writable_handle(target)?);
        let range = source_offset..source_offset.saturating_add(length);
        target.file.copy_range(&source.file, range, target_offset).await
    }

    pub async fn allocate(
        &self,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: AllocateMode,
    ) -> Result<()> {
        let handle = self.get_writable_handle(handle)?;
        let allocate = || async {
            if matches!(mode, AllocateMode::PunchHole | AllocateMode::ZeroRange) {
                self.commit_before_erasure(handle.inode.id).await?;
            }
            handle.file.allocate(offset, length, mode).await
        };
        self.0.metadata.context.wait_for_silent_owner(allocate).await
    }

    pub async fn seek(&self, handle: FileHandle, offset: u64, target: SeekTarget) -> Result<u64> {
        self.get_handle(handle)?.file.seek(offset, target).await
    }

    pub async fn fsync(&self, handle: FileHandle) -> Result<()> {
        let handle = self.get_handle(handle)?;
        let result = self.save_after_logs(&handle, handle.file.sync()).await;
        let has_loss = self.0.metadata.page_cache.replace_unreported_loss(handle.inode.id, false);
        result.and(if has_loss { Err(Errno::Io.into()) } else { Ok(()) })
    }

    /// Runs `save`, and succeeds only if the logged changes that precede it are saved too.
    async fn save_after_logs(
        &self,
        handle: &OpenHandle,
        save: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (metadata, inode) = (&self.0.metadata, &handle.inode);
        let marks = metadata.log.list_end_marks();
        // The commit carries the log of its own shard.
        let other_marks = marks.iter().filter(|mark| mark.shard != inode.id.get_shard());
        other_marks.for_each(|mark| metadata.log.start_sending(*mark));
        let result = save.await;
        inode.has_reported_failure.store(result.is_err(), Ordering::SeqCst);
        result.and(metadata.log.wait_for_marks(&marks).await)
    }

    /// The `close` of one descriptor: releases the POSIX locks of `lock_owner`, and commits.
    pub async fn flush(&self, id: FileHandle, lock_owner: u64) -> Result<()> {
        let handle = self.get_handle(id)?;
        self.flush_locks(handle.inode.id, id, lock_owner);
        if handle.is_mappable.load(Ordering::SeqCst) {
            handle.file.record_closed_mapping();
        }
        match handle.is_writable {
            true => self.save_after_logs(&handle, handle.file.flush()).await,
            false => Ok(()),
        }
    }

    /// Releases the remaining locks that were taken through the handle, commits, and frees it.
    pub async fn release(&self, id: FileHandle) -> Result<()> {
        let handle = self.0.file_handles.remove(id.0)?;
        self.release_locks(handle.inode.id, id);
        handle.inode.mappings.threads.lock().retain(|(other_id, _)| *other_id != id);
        if !handle.is_writable {
            self.free_handle(&handle);
            return Ok(());
        }
        let client = self.clone();
        let release = async move {
            let result = handle.file.flush().await;
            match handle.file.has_delayed_stores() {
                // The kernel limits its unanswered requests of this kind.
                true => client.get_runtime().spawn(client.clone().release_after_outage(handle)),
                false => client.finish_release(&handle, &result),
            }
            result
        };
        Continuation::new(self.get_runtime(), release, drop).await
    }

    async fn release_after_outage(self, handle: Arc<OpenHandle>) {
        loop {
            let result = handle.file.flush().await;
            if !handle.file.has_delayed_stores() {
                return self.finish_release(&handle, &result);
            }
        }
    }

    /// The kernel discards the `result` of a release.
    fn finish_release(&self, handle: &OpenHandle, result: &Result<()>) {
        if result.is_err() && !handle.inode.has_reported_failure.load(Ordering::SeqCst) {
            self.0.metadata.page_cache.replace_unreported_loss(handle.inode.id, true);
        }
        self.free_handle(handle);
    }

    fn free_handle(&self, handle: &OpenHandle) {
        let (inode, page_cache) = (&handle.inode, &self.0.metadata.page_cache);
        if handle.file.has_lost_writes() {
            page_cache.discard_version(inode.id);
        }
        inode.writable_handle_count.fetch_sub(handle.is_writable.into(), Ordering::SeqCst);
        if handle.is_mappable.load(Ordering::SeqCst) {
            inode.mappings.handle_count.fetch_sub(1, Ordering::SeqCst);
        }
        if let Some(inode) = self.0.open_inodes.remove_handle(inode.id) {
            self.release_data_lease(&inode);
        }
    }
}
