//! The contents and extended attributes of files. The futures of the data path are boxed, because their
//! types are too deep for the compiler's `Send` check in the callers.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::{FutureExt, Stream};
use stripefold_client::{Client, FileHandle, FileVersion, OpenOptions, SeekTarget};
use stripefold_protocol::metadata::XattrCondition;
use stripefold_protocol::{Errno, FileKind, Inode, InodeId, Name, READ_ACCESS, SecurityXattr};

use crate::error::Result;
use crate::tree::Tree;

const READ_LENGTH: u64 = 1 << 20;

/// Closes the file when it is dropped, as it is when a client disconnects.
pub struct OpenFile {
    client: Client,
    handle: FileHandle,
    /// As of the open, or of the last call that takes `&mut self`.
    pub inode: Arc<Inode>,
    /// The rest of a download has the bytes of `inode` in this data version too.
    verified_version: AtomicU64,
    /// Has the rest of a download, as of its first chunk.
    first_version: OnceLock<FileVersion>,
}

impl Tree {
    pub async fn open_file(&self, inode: &Arc<Inode>) -> Result<OpenFile> {
        match inode.kind {
            FileKind::Regular => {}
            FileKind::Directory => return Err(Errno::IsDirectory.into()),
            _ => return Err(Errno::NotFound.into()),
        }
        self.check_access(inode, READ_ACCESS)?;
        let inode = &self.store_inode(inode.clone()).await?;
        let handle = self.client.open(inode.id, OpenOptions::default()).await?.handle;
        let mut file = OpenFile {
            client: self.client.clone(),
            handle,
            inode: inode.clone(),
            verified_version: 0.into(),
            first_version: OnceLock::new(),
        };
        file.update_inode();
        Ok(file)
    }

    /// The file has no name, so the cluster reclaims it if this process dies.
    pub async fn create_file(&self, directory: &Inode, mode: u16) -> Result<OpenFile> {
        self.check_writable(directory)?;
        let inode = self.describe_inode(FileKind::Regular, mode);
        let (inode, reply) = self.client.create_unlinked(directory.id, inode).await?;
        Ok(OpenFile {
            client: self.client.clone(),
            handle: reply.handle,
            inode,
            verified_version: 0.into(),
            first_version: OnceLock::new(),
        })
    }

    /// See [`Client::create_whole_file`].
    pub async fn create_whole_file(
        &self,
        (directory, name): (&Inode, &Name),
        mode: u16,
        data: &Bytes,
        xattr: Option<(Bytes, Bytes)>,
    ) -> Result<Option<Arc<Inode>>> {
        self.check_writable(directory)?;
        let inode = self.describe_inode(FileKind::Regular, mode);
        Ok(self.client.create_whole_file((directory.id, name), inode, data, xattr).boxed().await?)
    }

    pub async fn find_xattr(&self, inode: &Inode, name: &str) -> Result<Option<Bytes>> {
        if !inode.has_xattrs || self.check_access(inode, READ_ACCESS).is_err() {
            return Ok(None);
        }
        match self.client.get_xattr(inode.id, name.as_bytes()).await {
            Err(error) if error.to_errno() == Errno::NoData => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// For an inode that this request has created.
    pub async fn set_xattr(&self, inode: InodeId, name: &str, value: &[u8]) -> Result<()> {
        Ok(self.client.set_xattr(inode, name.as_bytes(), Some(value), XattrCondition::None).await?)
    }
}

impl OpenFile {
    fn update_inode(&mut self) {
        if let Some(reply) = self.client.get_open_attributes(self.inode.id) {
            self.inode = reply.inode;
        }
    }

    /// Later reads see what other clients have committed so far.
    pub async fn revalidate_inode(&mut self) -> Result<()> {
        self.inode = self.client.get_attributes(self.inode.id).await?.inode;
        Ok(())
    }

    /// The start of the first hole from `offset`, or the size.
    pub async fn find_hole(&self, offset: u64) -> Result<u64> {
        match self.client.seek(self.handle, offset, SeekTarget::Hole).boxed().await {
            Err(error) if error.to_errno() == Errno::NoSuchOffset => Ok(offset),
            result => Ok(result?),
        }
    }

    /// Updates the access time, by which expiry finds unused files.
    pub fn record_access(&self) -> Result<()> {
        Ok(self.client.record_access(self.handle)?)
    }

    /// Reads a prefix of `range`, and removes it from `range`. Fails if the file has been truncated.
    pub async fn read_chunk(&self, range: &mut Range<u64>) -> Result<Bytes> {
        let length = (range.end - range.start).min(READ_LENGTH) as usize;
        let data = self.client.read(self.handle, range.start, length).boxed().await?;
        range.start += data.len() as u64;
        if data.len() == length { Ok(data) } else { Err(Errno::Stale.into()) }
    }

    /// Like [`Self::read_chunk`], but it also fails with `Stale` if another client has overwritten the
    /// chunk. The next range must be within `range`.
    pub async fn read_unchanged_chunk(&self, range: &mut Range<u64>) -> Result<Bytes> {
        let (whole_range, id, client) = (range.clone(), self.inode.id, &self.client);
        let data = self.read_chunk(range).await?;
        let current_version = match self.first_version.get().is_none() && !range.is_empty() {
            true => Some(client.get_file_version(self.handle, range.start).boxed().await?),
            false => None,
        };
        let known_version = client.get_open_attributes(id).map(|reply| reply.inode.data_version);
        let version = self.verified_version.load(Relaxed).max(self.inode.data_version);
        if !client.has_changed_bytes(id, version, whole_range.clone()).await? {
            // The shard knows the exact ranges only of its recent changes.
            self.verified_version.fetch_max(known_version.unwrap_or(version), Relaxed);
            _ = current_version.map(|version| self.first_version.set(version));
            return Ok(data);
        }
        if client.has_changed_bytes(id, version, whole_range.start..range.start).await? {
            // After those changes, an append counts as an overwrite of a file with few extents.
            let first_version = (self.handle, self.first_version.get().ok_or(Errno::Stale)?);
            if !client.has_bytes(first_version, whole_range.start, &data).boxed().await? {
                return Err(Errno::Stale.into());
            }
        }
        Ok(data)
    }

    pub fn into_stream(self, range: Range<u64>) -> impl Stream<Item = Result<Bytes>> + Send {
        futures::stream::try_unfold((self, range), async |(file, mut range)| {
            if range.is_empty() {
                return Ok(None);
            }
            Ok(Some((file.read_unchanged_chunk(&mut range).await?, (file, range))))
        })
    }

    pub async fn write_data(&self, offset: u64, data: &[u8]) -> Result<()> {
        Ok(self.client.write(self.handle, offset, data).boxed().await?)
    }

    /// Shares the stripes where it can. Fails if `range` of `source` has been truncated or overwritten.
    pub async fn copy_range(
        &self,
        mut offset: u64,
        source: &Self,
        mut range: Range<u64>,
    ) -> Result<()> {
        let whole_range = range.clone();
        while !range.is_empty() {
            let (from, to) = ((source.handle, range.start), (self.handle, offset));
            let length = self.client.copy_range(from, to, range.end - range.start).boxed().await?;
            if length == 0 {
                return Err(Errno::Stale.into());
            }
            (range.start, offset) = (range.start + length, offset + length);
        }
        let Inode { id, data_version, .. } = *source.inode;
        match self.client.has_changed_bytes(id, data_version, whole_range).await? {
            true => Err(Errno::Stale.into()),
            false => Ok(()),
        }
    }

    /// For a file that this request has created. It also sets the mode. Durable on return.
    pub async fn set_acl(&mut self, acl: &[u8]) -> Result<()> {
        let (id, name) = (self.inode.id, SecurityXattr::AccessAcl.get_name());
        self.client.set_xattr(id, name, Some(acl), XattrCondition::None).boxed().await?;
        self.revalidate_inode().await?;
        Ok(self.client.fsync(self.handle).boxed().await?)
    }

    /// See [`Client::discount_quotas`].
    pub async fn discount_quotas(&self, directory: &Inode) -> Result<()> {
        Ok(self.client.discount_quotas(self.inode.id, directory.id).await?)
    }

    pub async fn sync_data(&mut self) -> Result<()> {
        self.client.fsync(self.handle).boxed().await?;
        self.update_inode();
        Ok(())
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        let (client, handle) = (self.client.clone(), self.handle);
        // A published file has been synchronized, so an error here loses nothing.
        tokio::spawn(async move { drop(client.release(handle).boxed().await) });
    }
}
