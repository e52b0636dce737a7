//! The restrictions in a client's certificate. See docs/design/authorization.md.

use serde::{Deserialize, Serialize};

use crate::image::ImageTree;
use crate::metadata::{AttributeChanges, NewInode};
use crate::{
    AccessRules, Errno, FileKind, Inode, InodeId, Result, SETGID_BIT, SETUID_BIT, STICKY_BIT,
    SecurityXattr, UserCredentials,
};

/// The user and the group that replace root.
pub const NOBODY_ID: u32 = 65_534;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The top directory of the accessible subtree.
    pub root: InodeId,
    pub is_read_only: bool,
    /// The client can act as any user and group except 0.
    pub is_root_squashed: bool,
}

/// What a request does to an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// Keeps a pin or returns a lock, also of a file that has left the scope.
    Hold,
    /// Like `Inspect`, but above the subtree it gives [`Inode::redact_ancestor`].
    FindQuota,
    /// Reads the usage, also of a directory above the subtree if it has a quota.
    ReadUsage,
    /// Reads attributes.
    Inspect,
    Search,
    /// Reads data, or lists a directory.
    Read,
    /// Takes a lock, which needs a descriptor of either kind.
    ReadOrWrite,
    /// Changes data, times or entries.
    Write,
    /// Does what only the owner may do.
    Own,
    /// Like `Own`, and sets the setgid bit while the group stays.
    SetGroupBit,
}

impl Default for Scope {
    fn default() -> Self {
        Self::UNRESTRICTED
    }
}

impl Scope {
    pub const UNRESTRICTED: Self =
        Self { root: InodeId::ROOT, is_read_only: false, is_root_squashed: false };

    pub fn is_restricted(self) -> bool {
        self != Self::UNRESTRICTED
    }

    /// True if some inodes and stripes are inaccessible, so that the others need capabilities.
    pub fn needs_capabilities(self) -> bool {
        self.root != InodeId::ROOT || self.is_root_squashed
    }

    pub fn check_writable(self) -> Result<()> {
        if self.is_read_only { Err(Errno::ReadOnly.into()) } else { Ok(()) }
    }

    pub fn check_superuser(self) -> Result<()> {
        if self.is_root_squashed { Err(Errno::NotPermitted.into()) } else { Ok(()) }
    }

    /// For an inode within the subtree. A squashed client can claim to be the owner of any inode that
    /// root does not own, and a member of any group but root's.
    pub fn check_permission(self, inode: &Inode, permission: Permission) -> Result<()> {
        if permission.is_change() {
            self.check_writable()?;
        }
        if !self.is_root_squashed {
            return Ok(());
        }
        let is_directory = inode.kind == FileKind::Directory;
        let has_bits = |bits| self.can_claim_access(&inode.get_access_rules(), bits);
        let runs_as_root = !is_directory
            && (inode.uid == 0 && inode.mode & SETUID_BIT != 0
                || inode.gid == 0 && inode.mode & SETGID_BIT != 0
                || inode.security.has_value(SecurityXattr::Capability));
        let (is_permitted, errno) = match permission {
            Permission::Hold
            | Permission::FindQuota
            | Permission::ReadUsage
            | Permission::Inspect => return Ok(()),
            Permission::Search => (has_bits(0o1), Errno::AccessDenied),
            Permission::Read => (has_bits(0o4), Errno::AccessDenied),
            Permission::ReadOrWrite => (has_bits(0o4) || has_bits(0o2), Errno::AccessDenied),
            Permission::Write => (has_bits(0o2) && !runs_as_root, Errno::AccessDenied),
            Permission::Own => (inode.uid != 0, Errno::NotPermitted),
            Permission::SetGroupBit => {
                (inode.uid != 0 && (inode.gid != 0 || is_directory), Errno::NotPermitted)
            }
        };
        if is_permitted { Ok(()) } else { Err(errno.into()) }
    }

    /// True if the client can act as a user who has `bits`, and who can search a directory.
    pub fn can_claim_access(self, rules: &AccessRules, bits: u16) -> bool {
        let granted_bits = match (rules.uid, rules.gid) {
            (0, 0) if rules.acl.is_none() => rules.mode,
            (0, _) => rules.mode | rules.mode >> 3,
            _ => 0o7,
        };
        !self.is_root_squashed || (bits | u16::from(rules.is_directory)) & !granted_bits == 0
    }

    /// The owner of a clone can read all of it, so the client must be able to read all of `tree`.
    pub fn can_clone_tree(self, tree: &ImageTree) -> bool {
        let is_readable = |rules: &AccessRules| self.can_claim_access(rules, 0o4);
        match &tree.directory.access_rules {
            Some(list) => list.iter().chain([&tree.root.get_access_rules()]).all(is_readable),
            None => !self.is_root_squashed,
        }
    }

    /// True if removing an entry of `directory` needs [`Permission::Own`] of the entry's inode.
    pub fn is_removal_restricted(self, directory: &Inode) -> bool {
        self.is_root_squashed && directory.uid == 0 && directory.mode & STICKY_BIT != 0
    }

    pub fn map_credentials(self, mut user: UserCredentials) -> UserCredentials {
        if self.is_root_squashed {
            let ids = user.groups.iter_mut().flatten().chain([&mut user.uid, &mut user.gid]);
            ids.for_each(|id| *id = self.map_id(*id));
            user.capabilities = 0;
        }
        user
    }

    /// The owner or group of what `id` creates.
    pub fn map_id(self, id: u32) -> u32 {
        if self.is_root_squashed && id == 0 { NOBODY_ID } else { id }
    }
}

impl Permission {
    pub fn is_change(self) -> bool {
        matches!(self, Self::Write | Self::Own | Self::SetGroupBit)
    }
}

impl Inode {
    /// For a directory above the subtree. Keeps only what a client needs to find its quotas and its tree.
    pub fn redact_ancestor(&mut self) {
        let empty = NewInode::new(self.kind, 0, 0, 0);
        let empty = empty.into_inode(self.id, self.parent, self.version, Default::default());
        *self = Self { quota: self.quota.take(), device: self.device, ..empty };
    }
}

impl UserCredentials {
    pub fn needs_superuser(&self) -> bool {
        let mut ids = self.groups.iter().flatten().chain([&self.uid, &self.gid]);
        self.capabilities & !(1 << crate::Capability::OwnerOverride as u32) != 0
            || ids.any(|id| *id == 0)
    }
}

impl NewInode {
    pub fn needs_superuser(&self) -> bool {
        // Any user can create a whiteout, which is character device 0.
        let is_device = self.kind == FileKind::BlockDevice
            || self.kind == FileKind::CharacterDevice && self.device != 0;
        self.uid == 0
            || self.gid == 0
            || is_device
            || self.security.has_value(SecurityXattr::Capability)
    }
}

impl AttributeChanges {
    pub fn needs_superuser(&self) -> bool {
        self.uid == Some(0) || self.gid == Some(0)
    }

    pub fn get_permission(&self) -> Permission {
        match (self.mode, self.uid, self.gid) {
            (None, None, None) if self.minimal_acl.is_none() => Permission::Write,
            (Some(mode), _, None) if mode & SETGID_BIT != 0 => Permission::SetGroupBit,
            _ => Permission::Own,
        }
    }
}
