//! Reports inode numbers that differ from the node ids. See [`stripefold_client::Client::find_inode_numbers`].

use stripefold_protocol::image::is_image_id;
use stripefold_protocol::{Entry, FileKind, Inode, InodeId, Result};

use crate::dispatch::Call;
use crate::response::Response;
use crate::wire::INodeNo;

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
    pub async fn load_inode_numbers<T: Response>(&self, response: T) -> Result<T> {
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

    pub fn get_inode_number(&self, id: InodeId) -> INodeNo {
        let number = self.inode_numbers.get().and_then(|numbers| numbers.get(&id));
        INodeNo(number.copied().unwrap_or_else(|| self.adapter.client.encode_inode_id(id)))
    }
}
