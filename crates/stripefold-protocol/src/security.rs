//! ACLs and file capabilities. They are part of the inode, so that permission checks, inheritance
//! and write-back need no further message.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::metadata::NewInode;
use crate::{Acl, Errno, FileKind, Inode, Result, SETGID_BIT};

pub const PERMISSION_BITS: u16 = 0o777;
/// The size of Linux's `vfs_ns_cap_data`.
const MAX_CAPABILITY_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SecurityXattr {
    AccessAcl,
    DefaultAcl,
    Capability,
}

impl SecurityXattr {
    pub fn from_name(name: &[u8]) -> Option<Self> {
        let xattrs = [Self::AccessAcl, Self::DefaultAcl, Self::Capability];
        xattrs.into_iter().find(|xattr| xattr.get_name() == name)
    }

    pub fn get_name(self) -> &'static [u8] {
        match self {
            Self::AccessAcl => b"system.posix_acl_access",
            Self::DefaultAcl => b"system.posix_acl_default",
            Self::Capability => b"security.capability",
        }
    }
}

/// The inode's mode overrides the owner, mask and other entries of the stored access ACL, so a
/// `chmod` changes nothing here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecurityXattrs(BTreeMap<SecurityXattr, Bytes>);

impl SecurityXattrs {
    pub fn has_acl(&self) -> bool {
        self.0.keys().any(|xattr| *xattr != SecurityXattr::Capability)
    }

    pub fn has_value(&self, xattr: SecurityXattr) -> bool {
        self.0.contains_key(&xattr)
    }

    pub fn count_bytes(&self) -> usize {
        self.0.values().map(Bytes::len).sum()
    }

    pub fn list_names(&self) -> impl Iterator<Item = Bytes> {
        self.0.keys().map(|xattr| xattr.get_name().into())
    }

    pub fn find_access_acl(&self, mode: u16) -> Option<Acl> {
        Some(self.find_acl(SecurityXattr::AccessAcl)?.with_mode(mode))
    }

    /// True if `getxattr` gives the same values for both, on inodes with `mode`.
    pub fn has_equal_values(&self, other: &Self, mode: u16) -> bool {
        (self.0.keys().chain(other.0.keys()))
            .all(|xattr| self.get_value(*xattr, mode) == other.get_value(*xattr, mode))
    }

    fn find_acl(&self, xattr: SecurityXattr) -> Option<Acl> {
        Acl::parse(self.0.get(&xattr)?).ok()
    }

    /// The result of `getxattr` for an inode with `mode`.
    pub fn get_value(&self, xattr: SecurityXattr, mode: u16) -> Result<Bytes> {
        let value = match xattr {
            SecurityXattr::AccessAcl => self.find_access_acl(mode).map(|acl| acl.to_bytes()),
            _ => self.0.get(&xattr).cloned(),
        };
        value.ok_or(Errno::NoData.into())
    }

    /// `setxattr`, or `removexattr` without a `value`, for an inode of `kind`. An access ACL also
    /// sets the permission bits of `mode`.
    pub fn set_value(
        &mut self,
        xattr: SecurityXattr,
        value: Option<&[u8]>,
        kind: FileKind,
        mode: &mut u16,
    ) -> Result<()> {
        let value = match (xattr, value) {
            (_, None) => None,
            (SecurityXattr::Capability, Some(value)) if value.len() > MAX_CAPABILITY_BYTES => {
                return Err(Errno::InvalidArgument.into());
            }
            (SecurityXattr::Capability, Some(value)) => Some(Bytes::copy_from_slice(value)),
            _ if kind == FileKind::Symlink => return Err(Errno::NotSupported.into()),
            (SecurityXattr::DefaultAcl, _) if kind != FileKind::Directory => {
                return Err(Errno::AccessDenied.into());
            }
            (SecurityXattr::DefaultAcl, Some(value)) => Some(Acl::parse(value)?.to_bytes()),
            (SecurityXattr::AccessAcl, Some(value)) => {
                let acl = Acl::parse(value)?;
                *mode = *mode & !PERMISSION_BITS | acl.get_permission_bits();
                (!acl.is_minimal()).then(|| acl.to_bytes())
            }
        };
        self.remove_value(xattr);
        self.0.extend(value.map(|value| (xattr, value)));
        Ok(())
    }

    pub fn remove_value(&mut self, xattr: SecurityXattr) {
        self.0.remove(&xattr);
    }

    /// Checks received values for an inode of `kind`.
    pub fn validate(&self, kind: FileKind) -> Result<()> {
        (self.0.iter()).try_for_each(|(xattr, value)| {
            Self::default().set_value(*xattr, Some(value), kind, &mut 0)
        })
    }
}

impl NewInode {
    /// Applies the setgid bit and the ownership policy of `parent`, and its default ACL or else the umask.
    pub fn inherit_from(mut self, parent: &Inode) -> Self {
        let is_directory = self.kind == FileKind::Directory;
        if is_directory && parent.has_flag(crate::DirectoryFlag::OwnsChildren) {
            self.device = crate::DirectoryFlag::AutomaticTree as u32;
        }
        if parent.mode & SETGID_BIT != 0 {
            self.gid = parent.gid;
            self.mode |= if is_directory { SETGID_BIT } else { 0 };
        }
        match parent.security.find_acl(SecurityXattr::DefaultAcl) {
            _ if self.kind == FileKind::Symlink => {}
            None => self.mode &= !self.umask,
            Some(acl) => {
                self.mode &= !PERMISSION_BITS | acl.get_permission_bits();
                if !acl.is_minimal() {
                    self.security.0.insert(SecurityXattr::AccessAcl, acl.to_bytes());
                }
                if is_directory {
                    self.security.0.insert(SecurityXattr::DefaultAcl, acl.to_bytes());
                }
            }
        }
        self
    }
}
