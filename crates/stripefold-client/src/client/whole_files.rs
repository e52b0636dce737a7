//! Creates a short file in one mutation.

use std::sync::Arc;

use bytes::Bytes;
use stripefold_protocol::metadata::{NewInode, WholeFile};
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{Inode, InodeId, Name, Result};

use super::Client;
use super::names::take_created_inode;

impl Client {
    /// The file appears whole and durable, or not at all. Fails with `Exists` if the name is present.
    /// Returns `None` if the caller has to write an unlinked file and link that instead. See
    /// [`WholeFile::xattr`] for `xattr`.
    pub async fn create_whole_file(
        &self,
        (directory, name): (InodeId, &Name),
        inode: NewInode,
        data: &Bytes,
        xattr: Option<(Bytes, Bytes)>,
    ) -> Result<Option<Arc<Inode>>> {
        let inode = self.restrict_new_inode(self.apply_inheritance(directory, inode).await?)?;
        let usage = Usage { bytes: data.len() as u64, ..Usage::ONE_INODE };
        let _quota_charge = self.reserve_name_quota(directory, name, usage).await?;
        let file = WholeFile { directory, name: name.clone(), inode, changes: Vec::new(), xattr };
        let attempt = || self.0.files.commit_whole_file(&file, data);
        let effects = self.0.metadata.context.follow_splits(attempt).await?;
        effects.map(|effects| take_created_inode(effects, directory, name)).transpose()
    }
}
