//! Reports inode numbers that differ from the node ids. See [`stripefold_client::Client::find_inode_numbers`].
//!
//! fuser cannot encode such an entry, and must send a reply to forget its request. So the real reply is
//! written first, and the kernel refuses that of fuser, whose request is gone.

use std::time::Duration;

use fuser::{FileAttr, INodeNo};
use stripefold_protocol::image::is_image_id;
use stripefold_protocol::{Entry, FileKind, Inode, InodeId, Result};

use crate::dispatch::Call;
use crate::response::Response;
use crate::wire;

/// Those of `entries` whose numbers can differ from their ids.
pub fn list_clone_entries(entries: impl IntoIterator<Item = Entry>) -> Vec<InodeId> {
    let files = entries.into_iter().filter(|entry| entry.kind != FileKind::Directory);
    files.map(|entry| entry.inode).filter(|id| is_image_id(*id)).collect()
}

/// The id of `inode`, if its number can differ.
pub fn list_clone_inode(inode: &Inode) -> Vec<InodeId> {
    list_clone_entries((!inode.is_read_only).then_some(Entry { inode: inode.id, kind: inode.kind }))
}

impl Call {
    /// Call it before `response` is sent.
    pub async fn load_inode_numbers<R, T: Response<R>>(&self, response: T) -> Result<T> {
        let files = response.list_clone_files();
        if !files.is_empty() {
            match Box::pin(self.adapter.client.find_inode_numbers(&files)).await {
                Ok(numbers) => drop(self.inode_numbers.set(numbers)),
                Err(error) => {
                    response.discard(&self.adapter);
                    return Err(error);
                }
            }
        }
        Ok(response)
    }

    pub fn has_other_numbers(&self) -> bool {
        self.inode_numbers.get().is_some_and(|numbers| !numbers.is_empty())
    }

    fn find_other_number(&self, id: InodeId) -> Option<INodeNo> {
        self.inode_numbers.get()?.get(&id).copied().map(INodeNo)
    }

    pub fn get_inode_number(&self, id: InodeId) -> INodeNo {
        self.find_other_number(id).unwrap_or(INodeNo(id.0))
    }

    /// `attributes` are those for fuser, with the node id. `timeouts` are those of the name and the attributes.
    pub fn encode_entry(
        &self,
        id: InodeId,
        attributes: &FileAttr,
        timeouts: [Duration; 2],
    ) -> Vec<u8> {
        let (node, ino) = (attributes.ino, self.find_other_number(id).unwrap_or(attributes.ino));
        wire::encode_expiring_entry(Some((node.0, &FileAttr { ino, ..*attributes })), timeouts)
    }

    /// Call it before the reply through fuser.
    pub fn send_renumbered_reply(&self, encode_body: impl FnOnce() -> Vec<u8>) {
        if self.has_other_numbers() {
            let (request_id, body) = (self.caller.request_id, encode_body());
            let message = [wire::encode_header(request_id, 0, body.len()), body].concat();
            if let Err(error) = self.adapter.invalidator.get_device().send_reply(&message) {
                tracing::debug!(%error, request_id, "the kernel has refused a reply");
            }
        }
    }
}
