//! Chooses the shard of a new directory.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    LeaseKey, NewInode, SNAPSHOT_DIRECTORY_MODE, is_snapshot_directory,
};
use stripefold_protocol::{CacheId, DirectoryFlag, InodeId, Name, Result, SessionId, ShardId};

use super::Applier;
use super::workflows::Workflow;

/// A private tree continues in other shards once its shard has grown by this many inodes.
pub const PRIVATE_TREE_INODE_COUNT: u64 = 100_000;

/// The state of a directory whose entries only its creator has changed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PrivateTree {
    pub creator: CacheId,
    /// Subdirectories stay in the shard while it has fewer inodes than this.
    pub inode_limit: u64,
}

fn is_automatic_tree(inode: &NewInode) -> bool {
    inode.device & DirectoryFlag::AutomaticTree as u32 != 0
}

impl Applier<'_> {
    /// Returns the mkdir of a directory that starts a tree in the shard that its name or its creator selects.
    pub(super) fn start_tree(
        &self,
        directory: InodeId,
        name: Name,
        inode: NewInode,
    ) -> Result<Workflow> {
        inode.validate()?;
        let (inode, home_shard) = match is_snapshot_directory(directory, &name) {
            true => (
                NewInode::new(inode.kind, SNAPSHOT_DIRECTORY_MODE, 0, 0),
                InodeId::ROOT.get_shard(),
            ),
            // A client orders its changes across shards by waiting, so its jobs share one operation log.
            false if is_automatic_tree(&inode) => (inode, self.select_shard(self.cache.0)),
            false => (inode, self.choose_home_shard(directory, &name)),
        };
        Ok(Workflow::MakeDirectory { directory, name, inode, home_shard })
    }

    pub(super) fn choose_home_shard(&self, directory: InodeId, name: &Name) -> ShardId {
        self.select_shard(name.compute_hash(directory))
    }

    fn select_shard(&self, hash: u64) -> ShardId {
        ShardId((hash % u64::from(self.state.header.configuration.shard_count.max(1))) as u16)
    }

    /// Makes a directory of a private or owned tree and grants its leases, or else returns the workflow.
    pub(super) fn make_directory(
        &mut self,
        session: SessionId,
        (directory, name): (InodeId, Name),
        inode: NewInode,
        is_write_lease_requested: bool,
    ) -> Result<Option<Workflow>> {
        let parent = self.get_reader().get_partition(directory)?;
        let tree = parent.private_tree.filter(|tree| {
            tree.creator == self.cache
                && self.state.header.inode_count < tree.inode_limit
                && parent.shards.is_empty()
        });
        if is_automatic_tree(&inode)
            || tree.is_none() && self.get_reader().find_own_tree(directory, session)?.is_none()
        {
            return self.start_tree(directory, name, inode).map(Some);
        }
        let id = self.create_local_inode(directory, name, inode)?;
        let mut partition = self.get_reader().get_partition(id)?;
        partition.private_tree = tree.or(partition.private_tree);
        self.write_partition(id, &partition);

        let mut keys = vec![LeaseKey::Attributes(id), LeaseKey::Contents(id)];
        keys.extend(is_write_lease_requested.then_some(LeaseKey::Exclusive(id)));
        let grants = self.grant_leases(session, self.cache, keys.clone())?;
        let grants = keys.into_iter().zip(grants).filter_map(|(key, grant)| Some((key, grant?)));
        self.effects.grants = grants.collect();
        Ok(None)
    }
}
