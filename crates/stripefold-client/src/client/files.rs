//! Calls on regular files.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use stripefold_protocol::metadata::{AttributeChanges, MIN_USE_AGE};
use stripefold_protocol::{Errno, Error, FileKind, InodeId, Permission, Result};

use super::Client;
use crate::data::PAGE_LENGTH;
use crate::open_files::OpenHandle;
use crate::{AllocateMode, FileHandle, OpenOptions, OpenReply, SeekTarget};

impl Client {
    pub async fn open(&self, inode: InodeId, options: OpenOptions) -> Result<OpenReply> {
        self.0.metadata.access_times.wait_for_capacity().await?;
        // The shard asks only sessions for their pins.
        let _session = self.0.metadata.sessions.get_session(inode.get_shard()).await?;
        let link_time = self.0.metadata.mutations.get_link_time();
        let mut inode = self.0.metadata.get_inode(inode).await?;
        // Full disks can refuse this call, but not the commit of an acknowledged write.
        if (inode.is_unstored() || inode.is_from_image && inode.link_count > 1)
            && !inode.is_read_only
            && (options.is_writable || options.should_truncate)
        {
            inode = Box::pin(self.0.metadata.fetch_stored_inode(inode.id)).await?;
        }
        let link_time = (inode.link_count > 0 && !inode.is_expiring()).then_some(link_time);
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
        let reply = self.0.open_files.add_handle(file, options);
        match self.0.open_files.verify_open(reply, link_time).await {
            Ok(reply) if !options.is_writable => self.record_use(reply.handle).map(|()| reply),
            // The caller repeats its lookup, and with `O_CREAT` creates another file.
            Err(Error::Posix(Errno::NotFound)) => {
                self.0.metadata.cache.evict_all_scopes();
                Err(Errno::Stale.into())
            }
            result => result,
        }
    }

    /// From now on, an outage or a full cluster drops the stores to mappings instead of delaying them.
    pub fn stop_delaying_stores(&self) {
        self.0.files.stop_delaying_stores();
    }

    /// Returns once all stores to mappings are saved or lost, however long the cluster delays them.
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

    /// Updates the file's atime in the background, by the rules of `relatime`.
    pub fn record_access(&self, handle: FileHandle) -> Result<()> {
        let (inode, _) =
            self.0.open_files.get_unconfirmed_handle(handle)?.file.get_overlaid_inode();
        self.0.metadata.access_times.record_access(&inode);
        Ok(())
    }

    /// Makes the file count as used for expiry, from now until the release of `handle`. [`Self::open`]
    /// does that for each read-only handle.
    pub fn record_use(&self, handle: FileHandle) -> Result<()> {
        let handle = self.0.open_files.get_unconfirmed_handle(handle)?;
        handle.inode.pin.has_reader.store(true, Ordering::Relaxed);
        self.0.metadata.access_times.record_use(&handle.file.get_overlaid_inode().0, true);
        Ok(())
    }

    /// Short only at the end of the file.
    pub async fn read(&self, handle: FileHandle, offset: u64, length: usize) -> Result<Bytes> {
        self.0.open_files.get_handle(handle)?.file.read(offset, length).await
    }

    /// Like [`Self::read`], for bytes that the kernel does not cache. The client caches the pages of
    /// a short read instead.
    pub async fn read_directly(
        &self,
        handle: FileHandle,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let (file, start) =
            (&self.0.open_files.get_handle(handle)?.file, offset as usize % PAGE_LENGTH);
        file.cache_short_reads();
        let end = start + length;
        let pages = file.read(offset - start as u64, end.next_multiple_of(PAGE_LENGTH)).await?;
        Ok(pages.slice(start.min(pages.len())..end.min(pages.len())))
    }

    pub async fn write(&self, handle: FileHandle, offset: u64, data: &[u8]) -> Result<()> {
        self.0.open_files.get_writable_handle(handle)?.file.write(offset, data).await
    }

    /// Like [`Self::write`], for a write that can be an append at an outdated end of the file. It or its commit
    /// fails with `Io` if the range has data, or if another client truncates the file or punches a hole first.
    pub async fn write_without_replacing(
        &self,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
    ) -> Result<()> {
        self.0
            .open_files
            .get_writable_handle(handle)?
            .file
            .write_without_replacing(offset, data)
            .await
    }

    /// The commit of each write until the result is dropped clears the setuid and setgid bits, which
    /// another client can have set since the open.
    pub fn begin_unprivileged_write(&self, handle: FileHandle) -> Result<impl Send + use<>> {
        Ok(self.0.open_files.get_writable_handle(handle)?.file.begin_unprivileged_write())
    }

    /// Writes at the end of the file as the shard finds it (`O_APPEND`).
    pub async fn append(&self, handle: FileHandle, data: &[u8]) -> Result<()> {
        self.0.open_files.get_writable_handle(handle)?.file.append(None, data).await
    }

    /// `copy_file_range`. Each handle is paired with its offset. Returns the length that it has committed.
    pub async fn copy_range(
        &self,
        (source, source_offset): (FileHandle, u64),
        (target, target_offset): (FileHandle, u64),
        length: u64,
    ) -> Result<u64> {
        let (source, target) =
            (self.0.open_files.get_handle(source)?, self.0.open_files.get_writable_handle(target)?);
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
        let handle = self.0.open_files.get_writable_handle(handle)?;
        let allocate = || async {
            if matches!(mode, AllocateMode::PunchHole | AllocateMode::ZeroRange) {
                self.commit_before_erasure(handle.inode.id).await?;
            }
            handle.file.allocate(offset, length, mode).await
        };
        self.0.metadata.context.wait_for_silent_owner(allocate).await
    }

    pub async fn seek(&self, handle: FileHandle, offset: u64, target: SeekTarget) -> Result<u64> {
        self.0.open_files.get_handle(handle)?.file.seek(offset, target).await
    }

    pub async fn fsync(&self, handle: FileHandle) -> Result<()> {
        let handle = self.0.open_files.get_handle(handle)?;
        let result = self.save_after_logs(&handle, handle.file.sync()).await;
        result.and(self.0.files.report_file_loss(handle.inode.id))
    }

    /// Runs `save`, and succeeds only if the logged changes that precede it are saved too.
    async fn save_after_logs(
        &self,
        handle: &OpenHandle,
        save: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (metadata, inode) = (&self.0.metadata, &handle.inode);
        let _save = metadata.mutations.reserve_expected_rename(inode.id);
        let marks = metadata.log.list_end_marks();
        // The commit carries the log of its own shard.
        let other_marks = marks.iter().filter(|mark| mark.shard != inode.id.get_shard());
        other_marks.for_each(|mark| metadata.log.start_sending(*mark));
        let result = save.await;
        result.and(metadata.log.wait_for_marks(&marks).await)
    }

    /// The `close` of one descriptor: releases the POSIX locks of `lock_owner`, and commits.
    pub async fn flush(&self, id: FileHandle, lock_owner: u64) -> Result<()> {
        let handle = self.0.open_files.get_handle(id)?;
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
        // Reads from the kernel's cache send no request, so the last one can have been just now.
        if let Ok(handle) = self.0.open_files.get_unconfirmed_handle(id)
            && handle.inode.pin.has_reader.load(Ordering::Relaxed)
            && self.get_runtime().now() - handle.inode.pin.open_time > MIN_USE_AGE
        {
            self.0.metadata.access_times.record_use(&handle.file.get_overlaid_inode().0, false);
        }
        self.0.open_files.release_handle(id).await
    }
}
