//! The public API.

use std::sync::Arc;

use bytes::Bytes;
use stripefold_platform::{Network, Runtime};
use stripefold_protocol::metadata::*;
use stripefold_protocol::*;
use stripefold_rpc::ClusterClient;

use crate::*;

/// A file system client. The caller checks permissions. Every future can be dropped at any time; a
/// mutation that has started then continues in the background.
#[derive(Clone)]
pub struct Client;

impl Client {
    /// Fails if the root directory cannot be read within `request_timeout`.
    pub async fn connect(
        runtime: Runtime,
        network: Arc<dyn Network>,
        config: ClusterConfig,
    ) -> Result<Self> {
        todo!()
    }
    pub fn get_cluster(&self) -> &ClusterClient {
        todo!()
    }
    pub fn get_runtime(&self) -> &Runtime {
        todo!()
    }
    /// Until this is called, every [`Validity`] has a timeout of zero.
    pub fn set_kernel_cache(&self, kernel: Arc<dyn KernelCache>) {
        todo!()
    }
    /// The kernel has dropped `inode` and its pages.
    pub fn forget(&self, inode: InodeId) {
        todo!()
    }
    /// Commits all files and closes the sessions.
    pub async fn shut_down(&self) -> Result<()> {
        todo!()
    }

    pub async fn lookup(&self, directory: InodeId, name: &Name) -> Result<LookupReply> {
        todo!()
    }
    pub async fn get_attributes(&self, inode: InodeId) -> Result<AttributeReply> {
        todo!()
    }
    pub async fn set_attributes(
        &self,
        inode: InodeId,
        size: Option<u64>,
        changes: AttributeChanges,
    ) -> Result<AttributeReply> {
        todo!()
    }
    pub async fn read_link(&self, inode: InodeId) -> Result<Bytes> {
        todo!()
    }
    /// mkdir, symlink and mknod. Applies setgid inheritance.
    pub async fn make_node(
        &self,
        directory: InodeId,
        name: &Name,
        inode: NewInode,
    ) -> Result<EntryReply> {
        todo!()
    }
    /// Creates and opens a regular file. Fails with `Exists` if the name is present. Without
    /// `O_EXCL` the caller then looks the name up again, checks permissions and opens it.
    pub async fn create(
        &self,
        directory: InodeId,
        name: &Name,
        inode: NewInode,
    ) -> Result<(EntryReply, OpenReply)> {
        todo!()
    }
    pub async fn link(
        &self,
        inode: InodeId,
        directory: InodeId,
        name: &Name,
    ) -> Result<EntryReply> {
        todo!()
    }
    pub async fn unlink(&self, directory: InodeId, name: &Name) -> Result<()> {
        todo!()
    }
    pub async fn remove_directory(&self, directory: InodeId, name: &Name) -> Result<()> {
        todo!()
    }
    pub async fn rename(
        &self,
        source_directory: InodeId,
        source_name: &Name,
        target_directory: InodeId,
        target_name: &Name,
        mode: RenameMode,
    ) -> Result<()> {
        todo!()
    }

    pub async fn open(&self, inode: InodeId, options: OpenOptions) -> Result<OpenReply> {
        todo!()
    }
    /// Short only at the end of the file.
    pub async fn read(&self, handle: FileHandle, offset: u64, length: usize) -> Result<Bytes> {
        todo!()
    }
    pub async fn write(&self, handle: FileHandle, offset: u64, data: &[u8]) -> Result<()> {
        todo!()
    }
    /// Writes at the end of the file as the shard finds it (`O_APPEND`).
    pub async fn append(&self, handle: FileHandle, data: &[u8]) -> Result<()> {
        todo!()
    }
    pub async fn allocate(
        &self,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: AllocateMode,
    ) -> Result<()> {
        todo!()
    }
    pub async fn seek(&self, handle: FileHandle, offset: u64, target: SeekTarget) -> Result<u64> {
        todo!()
    }
    pub async fn fsync(&self, handle: FileHandle) -> Result<()> {
        todo!()
    }
    /// The `close` of one descriptor: commits, then releases the POSIX locks of `lock_owner`.
    pub async fn flush(&self, handle: FileHandle, lock_owner: u64) -> Result<()> {
        todo!()
    }
    /// Commits, releases the remaining locks that were taken through `handle`, and frees it.
    pub async fn release(&self, handle: FileHandle) -> Result<()> {
        todo!()
    }

    /// With `should_wait`, waits without a timeout; drop the future to cancel.
    pub async fn set_lock(
        &self,
        handle: FileHandle,
        lock: FileLock,
        should_wait: bool,
    ) -> Result<()> {
        todo!()
    }
    pub async fn find_lock_conflict(
        &self,
        handle: FileHandle,
        lock: FileLock,
    ) -> Result<Option<FileLock>> {
        todo!()
    }

    pub fn open_directory(&self, directory: InodeId) -> DirectoryHandle {
        todo!()
    }
    /// Up to `max_count` entries after `cookie`, without `.` and `..`. Empty at the end. Prefetches
    /// the attributes, so that a `lookup` of each entry is normally local.
    pub async fn read_directory(
        &self,
        handle: DirectoryHandle,
        cookie: u64,
        max_count: usize,
    ) -> Result<Vec<DirectoryEntry>> {
        todo!()
    }
    pub fn release_directory(&self, handle: DirectoryHandle) {
        todo!()
    }

    /// Fails with `NoData` for an absent attribute.
    pub async fn get_xattr(&self, inode: InodeId, name: &[u8]) -> Result<Bytes> {
        todo!()
    }
    pub async fn list_xattrs(&self, inode: InodeId) -> Result<Vec<Bytes>> {
        todo!()
    }
    /// A `value` of `None` removes the attribute.
    pub async fn set_xattr(
        &self,
        inode: InodeId,
        name: &[u8],
        value: Option<&[u8]>,
        condition: XattrCondition,
    ) -> Result<()> {
        todo!()
    }
    pub async fn get_statistics(&self) -> Result<FileSystemStatistics> {
        todo!()
    }
}
