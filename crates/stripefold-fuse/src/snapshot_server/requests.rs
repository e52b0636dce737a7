//! The replies of a read-only connection.

use bytes::Bytes;
use stripefold_client::{ImageFile, SeekTarget};
use stripefold_protocol::{Errno, Error, Inode, Name, Result, SecurityXattr};

use super::connection::Connection;
use super::nodes::Node;
use super::views::{ROOT_NODE, find_node_uid, get_user_node};
use crate::wire::{self, Request};

/// The files of a longer directory are not prefetched.
const MAX_SIBLING_RECORD_BYTES: u64 = 1 << 20;

fn parse_number<T: std::str::FromStr + ToString>(name: &[u8]) -> Result<T> {
    let number = str::from_utf8(name).ok().and_then(|text| text.parse::<T>().ok());
    // A directory must have only one name.
    Ok(number.filter(|number| number.to_string().as_bytes() == name).ok_or(Errno::NotFound)?)
}

impl Connection {
    /// Returns the body of the reply, or an errno.
    pub async fn answer_request(&self, request: &Request) -> Result<Bytes, i32> {
        let (node, (offset, length)) = (request.get_node(), request.get_position());
        let result = match request.get_opcode() {
            wire::LOOKUP => Box::pin(self.look_up_name(node, request.get_name(0))).await,
            wire::READDIRPLUS => Box::pin(self.list_entries(node, offset, length as usize)).await,
            wire::READ => Box::pin(self.read_file(node, offset, length.into())).await,
            wire::LSEEK => Box::pin(self.find_offset(node, offset, length as i32)).await,
            wire::STATFS => Ok(wire::encode_statistics().into()),
            wire::GETATTR | wire::READLINK => Box::pin(self.describe_node(request)).await,
            wire::GETXATTR if !self.has_xattrs => return Err(libc::ENOSYS),
            wire::GETXATTR | wire::LISTXATTR => Box::pin(self.read_xattrs(request)).await,
            // For OPEN, OPENDIR, FLUSH and FSYNC this means success, and the kernel sends no other.
            _ => return Err(libc::ENOSYS),
        };
        result.map_err(|error| {
            if !matches!(error, Error::Posix(_)) {
                metrics::counter!("stripefold_fuse_io_errors_total").increment(1);
                tracing::warn!(%error, opcode = request.get_opcode(), "cannot read a snapshot");
            }
            error.to_errno() as i32
        })
    }

    fn find_parent(&self, node: u64) -> Result<u64> {
        Ok(self.find_location(node)?.1.map_or(node, |location| location.parent_node))
    }

    async fn look_up_name(&self, parent: u64, name: &[u8]) -> Result<Bytes> {
        let node = match (name, find_node_uid(parent)) {
            (b".", _) => parent,
            (b"..", _) => self.find_parent(parent)?,
            _ if parent == ROOT_NODE => get_user_node(parse_number(name)?),
            (_, Some(uid)) => match parse_number(name)? {
                node if self.views.lock().has_view(uid, node) => node,
                _ => return Err(Errno::NotFound.into()),
            },
            _ => {
                let directory = self.open_directory(parent).await?;
                let Some(entry_index) = directory.index.find_name(&Name::new(name)?) else {
                    return Ok(wire::encode_entry(None).into());
                };
                let (node, inode) = self.export_entry(&directory, entry_index).await?;
                return Ok(wire::encode_entry(Some((node, &inode))).into());
            }
        };
        Ok(wire::encode_entry(Some((node, &self.read_node(node).await?.inode))).into())
    }

    /// A cookie is the number of preceding entries.
    async fn list_entries(&self, node: u64, cookie: u64, max_length: usize) -> Result<Bytes> {
        if node == ROOT_NODE || find_node_uid(node).is_some() {
            return Ok(Bytes::new());
        }
        let (directory, mut bytes) = (self.open_directory(node).await?, Vec::new());
        let order = self.context.client.get_trees().sort_image_directory(&directory.index).await?;
        let dot_entries = [(".", node), ("..", self.find_parent(node)?)];
        for rank in cookie as usize..dot_entries.len() + order.len() {
            let next_cookie = rank as u64 + 1;
            let entry = if let Some(&(name, node)) = dot_entries.get(rank) {
                wire::encode_listed_entry(
                    0,
                    &self.read_node(node).await?.inode,
                    name.as_bytes(),
                    next_cookie,
                )
            } else {
                let entry_index = order[rank - dot_entries.len()] as usize;
                let (node, inode) = self.export_entry(&directory, entry_index).await?;
                let name = directory.index.get_name(entry_index);
                wire::encode_listed_entry(node, &inode, name.as_bytes(), next_cookie)
            };
            if bytes.len() + entry.len() > max_length {
                break;
            }
            bytes.extend(entry);
        }
        Ok(bytes.into())
    }

    async fn describe_node(&self, request: &Request) -> Result<Bytes> {
        let inode = self.read_node(request.get_node()).await?.inode;
        Ok(match request.get_opcode() {
            wire::READLINK => inode.symlink_target,
            _ => wire::encode_attributes(&inode).into(),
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
        Ok(wire::encode_fields(&[offset], &[]).into())
    }

    async fn read_xattrs(&self, request: &Request) -> Result<Bytes> {
        let Node { inode, xattrs, .. } = self.read_node(request.get_node()).await?;
        let (buffer_length, name) = request.get_xattr_arguments();
        let value = if request.get_opcode() == wire::LISTXATTR {
            let names = inode.security.list_names().chain(xattrs.into_iter().map(|(name, _)| name));
            crate::convert::encode_xattr_names(names, request.get_uid() == 0)
        } else if let Some(xattr) = SecurityXattr::from_name(name) {
            inode.security.get_value(xattr, inode.mode)?
        } else {
            xattrs.into_iter().find(|(other, _)| other == name).ok_or(Errno::NoData)?.1
        };
        match buffer_length {
            0 => Ok(wire::encode_fields(&[], &[value.len() as u32, 0]).into()),
            length if length < value.len() => Err(Errno::OutOfRange.into()),
            _ => Ok(value),
        }
    }
}
