//! The records of temporary trees. The log entry that creates a tree's name also adds its record.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    Effects, NewInode, TemporaryTree, TreeContent, check_name_not_reserved,
};
use stripefold_protocol::{Errno, FileKind, InodeId, Result, ShardId};

use crate::applier::Applier;
use crate::namespace::placement;
use crate::records::store::define_tables;
use crate::trees::attachments;
use crate::trees::attachments::NewAttachment;
use crate::workflows::Workflow;

const MAX_TEMPORARY_TREE_COUNT: usize = 65_536;

#[derive(Clone, Serialize, Deserialize)]
pub struct TreeCreation {
    tree: TemporaryTree,
    root: NewRoot,
    home_shard: ShardId,
}

#[derive(Clone, Serialize, Deserialize)]
enum NewRoot {
    Directory(NewInode),
    Attachment(Box<NewAttachment>),
    KeptAttachment(Box<NewAttachment>),
}

impl TreeCreation {
    /// The workflow that creates the same tree without a record.
    pub(crate) fn to_workflow(&self) -> Workflow {
        let Self { tree: TemporaryTree { directory, name, .. }, root, home_shard } = self.clone();
        match root {
            NewRoot::Directory(inode) => {
                Workflow::MakeDirectory { directory, name, inode, home_shard }
            }
            NewRoot::Attachment(attachment) | NewRoot::KeptAttachment(attachment) => {
                Workflow::AttachImage { name, attachment, home_shard }
            }
        }
    }
}

define_tables! {
    pub struct TemporaryTrees {
        by_root: Table<InodeId, TemporaryTree> = TemporaryTrees,
        /// The trees that outlast their records. None of them is in `by_root`.
        kept_roots: Table<InodeId, ()> = KeptTrees,
    }
}

impl TemporaryTrees {
    pub fn has_record(&self, root: InodeId) -> bool {
        self.by_root.contains_key(&root) || self.kept_roots.contains_key(&root)
    }

    /// Returns `None` for a kept tree.
    pub fn find_removable_tree(&self, root: InodeId) -> Option<&TemporaryTree> {
        self.by_root.get(&root)
    }

    pub fn list_roots(&self) -> Vec<InodeId> {
        self.by_root.keys().chain(self.kept_roots.keys()).copied().collect()
    }
}

pub(crate) fn start_temporary_tree(
    applier: &Applier,
    tree: TemporaryTree,
    content: TreeContent,
) -> Result<Workflow> {
    check_name_not_reserved(tree.directory, &tree.name)?;
    let trees = &applier.state.temporary_trees;
    if trees.by_root.len() + trees.kept_roots.len() >= MAX_TEMPORARY_TREE_COUNT {
        return Err(Errno::NoSpace.into());
    }
    let root =
        match content {
            TreeContent::EmptyDirectory(inode) if inode.kind != FileKind::Directory => {
                return Err(Errno::InvalidArgument.into());
            }
            TreeContent::EmptyDirectory(inode) => {
                inode.validate()?;
                NewRoot::Directory(inode)
            }
            TreeContent::Image(image, options) => NewRoot::Attachment(
                attachments::prepare_attachment(applier, tree.directory, *image, options)?,
            ),
            TreeContent::KeptImage(image, options) => NewRoot::KeptAttachment(
                attachments::prepare_attachment(applier, tree.directory, *image, options)?,
            ),
        };
    let home_shard = placement::choose_home_shard(applier, tree.directory, &tree.name);
    Ok(Workflow::CreateTemporaryTree(Box::new(TreeCreation { tree, root, home_shard })))
}

/// Call it when `workflow` has succeeded with `effects`.
pub(crate) fn update_temporary_trees(applier: &mut Applier, workflow: Workflow, effects: &Effects) {
    match workflow {
        Workflow::CreateTemporaryTree(creation) => {
            if let Some(root) = effects.entries.iter().find_map(|change| change.entry) {
                let trees = &mut applier.state.temporary_trees;
                if matches!(creation.root, NewRoot::KeptAttachment(_)) {
                    trees.kept_roots.insert(applier.store, root.inode, ());
                } else {
                    trees.by_root.insert(applier.store, root.inode, creation.tree);
                }
            }
        }
        Workflow::RemoveTree { root, .. } => forget_temporary_tree(applier, root),
        _ => {}
    }
}

pub(crate) fn forget_temporary_tree(applier: &mut Applier, root: InodeId) {
    applier.state.temporary_trees.by_root.remove(applier.store, root);
    applier.state.temporary_trees.kept_roots.remove(applier.store, root);
}
