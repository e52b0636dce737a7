//! Temporary trees, which the cluster removes once their creator stops renewing them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{NewInode, Operation, Versioned};
use crate::image::{AttachOptions, ImageTree};
use crate::{Capability, InodeId, Name, Role, Settings, ShardId, UserCredentials, define_request};

/// The names of the private directories in which commands and gateways keep unfinished work.
pub const PUBLICATION_PREFIX: &str = ".stripefold-publish-";
pub const WORKSPACE_PREFIX: &str = ".stripefold-workspace-";
pub const PUT_PREFIX: &str = ".stripefold-put-";
/// The second is for a gateway that finds the first owned by the other kind of certificate.
pub const UPLOAD_DIRECTORY_NAMES: [&str; 2] = [".stripefold-uploads", ".stripefold-uploads-2"];
const SUFFIX_LENGTH: usize = 16;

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
        let Self { directory, name, creator } = self.clone();
        Operation::RemoveTree { directory, name, root, user: creator.add_owner_override() }
    }
}

impl UserCredentials {
    /// Adds [`Capability::OwnerOverride`].
    pub fn add_owner_override(mut self) -> Self {
        self.capabilities |= 1 << Capability::OwnerOverride as u32;
        self
    }
}

impl Settings {
    /// Far longer than a session, so that a job survives a pause or partition that its mount survives.
    pub fn get_temporary_tree_timeout(&self) -> Duration {
        self.session_timeout * 10
    }
}

pub fn format_staging_name(prefix: &str, number: u64) -> String {
    format!("{prefix}{number:0SUFFIX_LENGTH$x}")
}

/// True if only the owner has any access.
pub fn is_private_mode(mode: u16) -> bool {
    mode & 0o077 == 0
}

/// A directory with such a name and a private mode is no part of a copy of its parent.
pub fn is_staging_name(name: &Name) -> bool {
    let has_prefix = |prefix: &str| {
        name.as_bytes().strip_prefix(prefix.as_bytes()).is_some_and(|suffix| {
            suffix.len() == SUFFIX_LENGTH && suffix.iter().all(u8::is_ascii_hexdigit)
        })
    };
    is_upload_directory_name(name)
        || [PUBLICATION_PREFIX, WORKSPACE_PREFIX, PUT_PREFIX].into_iter().any(has_prefix)
}

pub fn is_upload_directory_name(name: &Name) -> bool {
    UPLOAD_DIRECTORY_NAMES.iter().any(|reserved| reserved.as_bytes() == name.as_bytes())
}
