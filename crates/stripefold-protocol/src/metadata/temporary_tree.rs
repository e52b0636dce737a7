//! Temporary trees, which the cluster removes once their creator stops renewing them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{NewInode, Operation, Versioned};
use crate::image::{AttachOptions, ImageTree};
use crate::{Capability, InodeId, Name, Role, Settings, ShardId, UserCredentials, define_request};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TemporaryTree {
    pub directory: InodeId,
    pub name: Name,
    pub creator: UserCredentials,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TreeContent {
    EmptyDirectory(NewInode),
    Image(Box<ImageTree>, AttachOptions),
    /// Like `Image`, but the timeout drops only the record, which hides the tree from expiry passes.
    KeptImage(Box<ImageTree>, AttachOptions),
}

/// Restarts the timeout. `shard` has created the name. Fails with `NotFound` after the removal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RenewTemporaryTree {
    pub shard: ShardId,
    pub root: InodeId,
}
define_request!(1260, RenewTemporaryTree => Versioned<()>, Role::ANY);

/// Drops the record of a tree that has lost its name, so that it stays even if it gets that name back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ForgetTemporaryTree(pub RenewTemporaryTree);
define_request!(3200, ForgetTemporaryTree => Versioned<()>, Role::ANY);

impl TemporaryTree {
    pub fn build_removal(&self, root: InodeId) -> Operation {
        let Self { directory, name, creator: mut user } = self.clone();
        user.capabilities |= 1 << Capability::OwnerOverride as u32;
        Operation::RemoveTree { directory, name, root, user }
    }
}

impl Settings {
    /// Far longer than a session, so that a job survives a pause or partition that its mount survives.
    pub fn get_temporary_tree_timeout(&self) -> Duration {
        self.session_timeout * 10
    }
}
