//! Creates directories and attachments, whose home can be another shard than that of their name.

use stripefold_protocol::image::{AttachOptions, ImageTree};
use stripefold_protocol::metadata::{
    LeaseKey, NewInode, SNAPSHOT_DIRECTORY_MODE, is_snapshot_directory,
};
use stripefold_protocol::{InodeId, Name, Result, SessionId, ShardId};

use crate::applier::Applier;
use crate::namespace::leases::read_leases;
use crate::namespace::placement::is_automatic_tree;
use crate::namespace::{directories, placement};
use crate::trees::attachments;
use crate::workflows::Workflow;
use crate::workflows::steps::Step;
use crate::workflows::transactions::{CANCELLATION_STEP, Execution, WorkflowResult};

/// Like a new tree, an attachment goes to the shard that its name selects.
pub(crate) fn start_attachment(
    applier: &Applier,
    (parent, name): (InodeId, Name),
    tree: ImageTree,
    options: AttachOptions,
) -> Result<Workflow> {
    let attachment = attachments::prepare_attachment(applier, parent, tree, options)?;
    let home_shard = placement::choose_home_shard(applier, parent, &name);
    Ok(Workflow::AttachImage { name, attachment, home_shard })
}

/// Returns the mkdir of a directory that starts a tree in the shard that its name or its creator selects.
pub(crate) fn start_tree(
    applier: &Applier,
    directory: InodeId,
    name: Name,
    inode: NewInode,
) -> Result<Workflow> {
    inode.validate()?;
    let (inode, home_shard) = match is_snapshot_directory(directory, &name) {
        true => {
            (NewInode::new(inode.kind, SNAPSHOT_DIRECTORY_MODE, 0, 0), InodeId::ROOT.get_shard())
        }
        // A client orders its changes across shards by waiting, so its jobs share one operation log.
        false if is_automatic_tree(&inode) => {
            (inode, placement::select_shard(applier, applier.cache.0))
        }
        false => (inode, placement::choose_home_shard(applier, directory, &name)),
    };
    Ok(Workflow::MakeDirectory { directory, name, inode, home_shard })
}

/// Makes a directory of a private or owned tree and grants its leases, or else returns the workflow.
pub(crate) fn make_directory(
    applier: &mut Applier,
    session: SessionId,
    (directory, name): (InodeId, Name),
    inode: NewInode,
    is_write_lease_requested: bool,
) -> Result<Option<Workflow>> {
    let parent = applier.get_reader().get_partition(directory)?;
    let tree = parent.private_tree.filter(|tree| {
        tree.creator == applier.cache
            && applier.state.header.inode_count < tree.inode_limit
            && parent.shards.is_empty()
    });
    if is_automatic_tree(&inode)
        || tree.is_none() && applier.get_reader().find_own_tree(directory, session)?.is_none()
    {
        return start_tree(applier, directory, name, inode).map(Some);
    }
    let id = directories::create_local_inode(applier, directory, name, inode)?;
    let mut partition = applier.get_reader().get_partition(id)?;
    partition.private_tree = tree.or(partition.private_tree);
    directories::write_partition(applier, id, &partition);

    let mut keys = vec![LeaseKey::Attributes(id), LeaseKey::Contents(id)];
    keys.extend(is_write_lease_requested.then_some(LeaseKey::Exclusive(id)));
    let grants = read_leases::grant_leases(applier, session, applier.cache, keys.clone())?;
    let grants = keys.into_iter().zip(grants).filter_map(|(key, grant)| Some((key, grant?)));
    applier.effects.grants = grants.collect();
    Ok(None)
}

impl Execution<'_, '_> {
    /// Has the rounds of `MakeDirectory`. So its second one gets the recorded result of the creation, or
    /// else prevents that.
    pub(super) fn discard_directory(&mut self, home_shard: ShardId) -> WorkflowResult {
        self.run_steps(Vec::new())?;
        let entry = self.run_step(home_shard, CANCELLATION_STEP)?.to_entry();
        self.finish(Vec::from_iter(
            entry.map(|entry| (home_shard, Step::RemovePartition(entry.inode))),
        ))
    }
}
