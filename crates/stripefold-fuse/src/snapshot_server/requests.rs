//! The replies of a read-only connection.

use std::time::Duration;

use bytes::Bytes;
use stripefold_client::{ImageFile, SeekTarget};
use stripefold_protocol::{Errno, Error, Inode, Name, Result, SecurityXattr};

use super::connection::Connection;
use super::nodes::Node;
use super::views::{ROOT_NODE, find_node_uid, get_user_node, is_directory_node};
use crate::response::encode_statistics;
use crate::wire::*;

/// 68 years.
const MAX_TIMEOUT: Duration = Duration::from_secs(i32::MAX as u64);
/// The files of a longer directory are not prefetched.
const MAX_SIBLING_RECORD_BYTES: u64 = 1 << 20;

fn parse_number<T: std::str::FromStr + ToString>(name: &[u8]) -> Result<T> {
    let number = str::from_utf8(name).ok().and_then(|text| text.parse::<T>().ok());
    // A directory must have only one name.
    Ok(number.filter(|number| number.to_string().as_bytes() == name).ok_or(Errno::NotFound)?)
}

impl Connection {
    pub async fn answer_request(&self, mut request: Request<'_>) -> Result<Bytes, ErrorNumber> {
        let (header, node) = (request.header, request.header.nodeid.0);
        let result = match header.opcode {
            opcodes::LOOKUP => Box::pin(self.look_up_name(node, request.take_string()?)).await,
            opcodes::READDIRPLUS => {
                let TransferIn { offset, size, .. } = request.take_arguments()?;
                Box::pin(self.list_entries(node, offset, size as usize)).await
            }
            opcodes::READ => {
                let TransferIn { offset, size, .. } = request.take_arguments()?;
                Box::pin(self.read_file(node, offset, size.into())).await
            }
            opcodes::LSEEK => {
                let LseekIn { offset, whence, .. } = request.take_arguments()?;
                Box::pin(self.find_offset(node, offset as u64, whence)).await
            }
            // Without blocks, `df` omits the mount.
            opcodes::STATFS => Ok(encode_statistics(Default::default())),
            opcodes::GETATTR | opcodes::READLINK => Box::pin(self.describe_node(header)).await,
            opcodes::GETXATTR if self.has_xattrs => {
                let XattrIn { size, .. } = request.take_arguments()?;
                Box::pin(self.read_xattrs(header, Some(request.take_string()?), size)).await
            }
            opcodes::LISTXATTR => {
                let XattrIn { size, .. } = request.take_arguments()?;
                Box::pin(self.read_xattrs(header, None, size)).await
            }
            // For OPEN, OPENDIR, FLUSH and FSYNC this means success, and the kernel sends no other.
            _ => return Err(ErrorNumber(libc::ENOSYS)),
        };
        result.map_err(|error| {
            if !matches!(error, Error::Posix(_)) {
                metrics::counter!("stripefold_fuse_io_errors_total").increment(1);
                tracing::warn!(%error, header.opcode, "cannot read a snapshot");
            }
            error.into()
        })
    }

    fn build_attributes(&self, inode: &Inode) -> FileAttr {
        FileAttr {
            ino: self.views.lock().get_inode_number(inode.id),
            ..FileAttr::from_inode(inode)
        }
    }

    fn build_entry(&self, node: u64, inode: &Inode) -> EntryOut {
        EntryOut::new(INodeNo(node), self.build_attributes(inode), [MAX_TIMEOUT; 2])
    }

    fn find_parent(&self, node: u64) -> Result<u64> {
        Ok(self.find_location(node)?.1.map_or(node, |location| location.parent_node))
    }

    async fn look_up_name(&self, parent: u64, name: &[u8]) -> Result<Bytes> {
        let node = match (name, find_node_uid(parent)) {
            (b".", _) if is_directory_node(parent) => parent,
            (b".", _) => self.connect_dentry(parent).await.map(|()| parent)?,
            (b"..", _) => self.find_parent(parent)?,
            _ if parent == ROOT_NODE => get_user_node(parse_number(name)?),
            (_, Some(uid)) => match parse_number(name)? {
                node if self.views.lock().has_view(uid, node) => node,
                _ => return Err(Errno::NotFound.into()),
            },
            _ => {
                let directory = self.open_directory(parent).await?;
                let Some(entry_index) = directory.index.find_name(&Name::new(name)?) else {
                    return Ok(encode_struct(EntryOut::for_absent_name(MAX_TIMEOUT)));
                };
                let (node, inode) = self.export_entry(&directory, entry_index).await?;
                return Ok(encode_struct(self.build_entry(node, &inode)));
            }
        };
        Ok(encode_struct(self.build_entry(node, &self.read_node(node).await?.inode)))
    }

    /// A cookie is the number of preceding entries.
    async fn list_entries(&self, node: u64, cookie: u64, max_length: usize) -> Result<Bytes> {
        if node == ROOT_NODE || find_node_uid(node).is_some() {
            return Ok(Bytes::new());
        }
        let directory = self.open_directory(node).await?;
        let mut encoder = ListingEncoder::new(ListingFormat { max_length, has_attributes: true });
        let order = self.context.client.get_trees().sort_image_directory(&directory.index).await?;
        let dot_entries = [(".", node), ("..", self.find_parent(node)?)];
        for rank in cookie as usize..dot_entries.len() + order.len() {
            let (node, inode, name) = if let Some(&(name, node)) = dot_entries.get(rank) {
                (0, self.read_node(node).await?.inode, Bytes::from(name))
            } else {
                let entry_index = order[rank - dot_entries.len()] as usize;
                let (node, inode) = self.export_entry(&directory, entry_index).await?;
                (node, inode, directory.index.get_name(entry_index).as_bytes().to_vec().into())
            };
            if !encoder.has_room(&name) {
                break;
            }
            let target = (self.views.lock().get_inode_number(inode.id), inode.kind);
            encoder.append_entry(target, &name, rank as u64 + 1, self.build_entry(node, &inode));
        }
        Ok(encoder.into_bytes())
    }

    async fn describe_node(&self, header: InHeader) -> Result<Bytes> {
        let inode = self.read_node(header.nodeid.0).await?.inode;
        Ok(match header.opcode {
            opcodes::READLINK => inode.symlink_target,
            _ => encode_struct(AttrOut::new(self.build_attributes(&inode), MAX_TIMEOUT)),
        })
    }

    /// Keeps the file for later requests if it continues after `end`.
    async fn open_file(&self, node: u64, end: u64) -> Result<ImageFile> {
        // A hard link has one node in all views, but extents that last only as long as their image.
        let key = (node, self.find_location(node)?.0.tree.image);
        if let Some(file) = self.streamed_files.get(&key) {
            return Ok(file);
        }
        let inode = self.read_node(node).await?.inode;
        let (size, file) = (inode.size, self.context.client.get_trees().open_image_file(inode));
        if end < size {
            self.streamed_files.insert(key, file.clone());
        }
        Ok(file)
    }

    async fn read_file(&self, node: u64, offset: u64, length: u64) -> Result<Bytes> {
        let end = offset.saturating_add(length);
        let file = self.open_file(node, end).await?;
        if offset == 0 {
            file.prefetch_siblings(self.read_siblings(node)).await;
        }
        file.read_range(offset..end).await
    }

    async fn read_siblings(&self, node: u64) -> Result<Vec<Inode>> {
        let (directory, mut inodes) =
            (self.open_directory(self.find_parent(node)?).await?, Vec::new());
        if directory.index.range.end - directory.index.range.start <= MAX_SIBLING_RECORD_BYTES {
            for entry_index in 0..directory.index.count_entries() {
                inodes.push(self.read_entry(&directory, entry_index).await?.inode);
            }
        }
        Ok(inodes)
    }

    async fn find_offset(&self, node: u64, start: u64, whence: i32) -> Result<Bytes> {
        let target = if whence == libc::SEEK_DATA { SeekTarget::Data } else { SeekTarget::Hole };
        let offset = self.open_file(node, start).await?.find_offset(start, target).await?;
        Ok(encode_struct(offset))
    }

    /// Without a `name`, it lists the names.
    async fn read_xattrs(
        &self,
        header: InHeader,
        name: Option<&[u8]>,
        buffer_length: u32,
    ) -> Result<Bytes> {
        let Node { inode, xattrs, .. } = self.read_node(header.nodeid.0).await?;
        let value = match name.map(|name| (name, SecurityXattr::from_name(name))) {
            None => {
                let names =
                    inode.security.list_names().chain(xattrs.into_iter().map(|(name, _)| name));
                crate::convert::encode_xattr_names(names, header.uid == 0)
            }
            Some((_, Some(xattr))) => inode.security.get_value(xattr, inode.mode)?,
            Some((name, None)) => {
                xattrs.into_iter().find(|(other, _)| other == name).ok_or(Errno::NoData)?.1
            }
        };
        encode_xattr(value, buffer_length)
    }
}
