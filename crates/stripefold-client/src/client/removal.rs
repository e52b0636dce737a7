//! Removal of a whole tree.

use stripefold_protocol::metadata::Operation;
use stripefold_protocol::{
    EXECUTE_ACCESS, Errno, FileKind, InodeId, Name, Result, UserCredentials,
};

use super::Client;
use crate::LookupReply;

impl Client {
    /// Removes `name` and all below it, or nothing if `rm -r` would refuse `user` any part. Durable
    /// on return. Fails with `Stale` if the name is replaced meanwhile.
    pub async fn remove_tree(
        &self,
        directory: InodeId,
        name: &Name,
        user: &UserCredentials,
    ) -> Result<()> {
        let rules = self.get_attributes(directory).await?.inode.get_access_rules();
        user.check_access(&rules, EXECUTE_ACCESS)?;
        let LookupReply::Found(entry) = self.lookup(directory, name).await? else {
            return Err(Errno::NotFound.into());
        };
        let inode = entry.attributes.inode;
        user.check_removal(&rules, inode.uid)?;
        let create_operation = || match (inode.kind, name.clone()) {
            (FileKind::Directory, name) => {
                Operation::RemoveTree { directory, name, root: inode.id, user: user.clone() }
            }
            (_, name) => Operation::Unlink { directory, name },
        };
        self.0.metadata.record_usage_release();
        self.mutate_name(directory, name, create_operation).await.map(drop)
    }
}
