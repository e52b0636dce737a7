//! The identity of a user's process, and the permission checks that the kernel would make for it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Acl, Errno, FileKind, Inode, Result, SecurityXattr};

pub const READ_ACCESS: u16 = 0o4;
pub const WRITE_ACCESS: u16 = 0o2;
/// For a directory, the permission to search it.
pub const EXECUTE_ACCESS: u16 = 0o1;
pub const STICKY_BIT: u16 = 0o1000;
pub const SETUID_BIT: u16 = 0o4000;
pub const SETGID_BIT: u16 = 0o2000;

/// The discriminants are Linux's capability numbers.
#[derive(Clone, Copy, Debug)]
pub enum Capability {
    Chown = 0,
    DacOverride = 1,
    DacReadSearch = 2,
    Fowner = 3,
    Fsetid = 4,
    SysAdmin = 21,
    Mknod = 27,
    Setfcap = 31,
    /// Not in Linux. Ignores the modes of the user's own inodes, which `chmod` could change.
    OwnerOverride = 63,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserCredentials {
    pub uid: u32,
    pub gid: u32,
    /// The supplementary groups. If they are unknown, a check passes only if it would with any.
    pub groups: Option<Vec<u32>>,
    /// A bit per [`Capability`].
    pub capabilities: u64,
}

/// The part of an inode that permission checks read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AccessRules {
    pub is_directory: bool,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// The encoded access ACL.
    pub acl: Option<Bytes>,
}

impl Inode {
    /// The hash of the group and the access ACL. Part of the protocol.
    pub fn compute_access_hash(&self) -> u64 {
        let acl = self.get_access_rules().acl.unwrap_or_default();
        xxhash_rust::xxh3::xxh3_64_with_seed(&acl, self.gid.into())
    }

    pub fn get_access_rules(&self) -> AccessRules {
        let is_directory = self.kind == FileKind::Directory;
        let acl = self.security.get_value(SecurityXattr::AccessAcl, self.mode).ok();
        AccessRules { is_directory, mode: self.mode, uid: self.uid, gid: self.gid, acl }
    }
}

impl UserCredentials {
    pub const ROOT: Self = Self { uid: 0, gid: 0, groups: Some(Vec::new()), capabilities: !0 };

    pub fn has_capability(&self, capability: Capability) -> bool {
        self.capabilities >> capability as u32 & 1 != 0
    }

    pub fn can_list_every_directory(&self) -> bool {
        self.has_capability(Capability::DacOverride)
            || self.has_capability(Capability::DacReadSearch)
    }

    /// `None` if that is unknown.
    pub fn is_in_group(&self, gid: u32) -> Option<bool> {
        if gid == self.gid { Some(true) } else { Some(self.groups.as_ref()?.contains(&gid)) }
    }

    /// True if the user may act as the owner of an inode that belongs to `uid`.
    pub fn is_owner(&self, uid: u32) -> bool {
        self.uid == uid || self.has_capability(Capability::Fowner)
    }

    /// Fails with `EACCES` unless the user has all of the `*_ACCESS` bits in `access`.
    pub fn check_access(&self, rules: &AccessRules, access: u16) -> Result<()> {
        let mode_access = match self.is_in_group(rules.gid) {
            _ if self.uid == rules.uid => rules.mode >> 6,
            Some(true) => rules.mode >> 3,
            Some(false) => rules.mode,
            None => rules.mode >> 3 & rules.mode,
        };
        let search_access = if rules.is_directory { EXECUTE_ACCESS } else { 0 };
        let privileged_access = if self.has_capability(Capability::DacOverride)
            || self.uid == rules.uid && self.has_capability(Capability::OwnerOverride)
        {
            READ_ACCESS | WRITE_ACCESS | search_access | u16::from(rules.mode & 0o111 != 0)
        } else if self.has_capability(Capability::DacReadSearch) {
            READ_ACCESS | search_access
        } else {
            0
        };
        let is_granted = match &rules.acl {
            // Linux ignores an ACL whose mask is empty.
            Some(acl) if self.uid != rules.uid && rules.mode & 0o070 != 0 => {
                Acl::parse(acl)?.permits_access(self, rules.gid, access)
            }
            _ => access & !mode_access == 0,
        };
        (is_granted || access & !privileged_access == 0)
            .then_some(())
            .ok_or(Errno::AccessDenied.into())
    }

    /// True if the user can read the inode, and search it if it is a directory.
    pub fn can_copy(&self, rules: &AccessRules) -> bool {
        let search_access = if rules.is_directory { EXECUTE_ACCESS } else { 0 };
        self.check_access(rules, READ_ACCESS | search_access).is_ok()
    }

    /// The check of `unlink` and `rmdir`, for an entry of `directory` that belongs to `entry_uid`.
    pub fn check_removal(&self, directory: &AccessRules, entry_uid: u32) -> Result<()> {
        self.check_access(directory, WRITE_ACCESS | EXECUTE_ACCESS)?;
        let is_permitted = directory.mode & STICKY_BIT == 0
            || self.is_owner(directory.uid)
            || self.is_owner(entry_uid);
        is_permitted.then_some(()).ok_or(Errno::NotPermitted.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_user(groups: Option<Vec<u32>>) -> UserCredentials {
        UserCredentials { uid: 1000, gid: 1000, groups, capabilities: 0 }
    }

    fn build_rules(mode: u16, uid: u32) -> AccessRules {
        AccessRules { is_directory: true, mode, uid, gid: 50, acl: None }
    }

    #[test]
    fn unknown_groups_get_the_lesser_access() {
        let users = [Some(vec![50]), Some(vec![]), None].map(build_user);
        for (mode, expected) in
            [(0o750, [true, false, false]), (0o705, [false, true, false]), (0o755, [true; 3])]
        {
            let rules = build_rules(mode, 0);
            let actual =
                users.each_ref().map(|user| user.check_access(&rules, READ_ACCESS).is_ok());
            assert_eq!(actual, expected, "mode {mode:o}");
        }
    }

    #[test]
    fn privilege_comes_from_capabilities_and_not_from_uid_0() {
        let rules = build_rules(0o700, 1000);
        UserCredentials::ROOT.check_removal(&rules, 1000).unwrap();
        let restricted = UserCredentials { capabilities: 0, ..UserCredentials::ROOT };
        assert_eq!(restricted.check_removal(&rules, 1000), Err(Errno::AccessDenied.into()));
    }

    #[test]
    fn sticky_directory_protects_entries_of_others() {
        let user = build_user(None);
        user.check_removal(&build_rules(0o1777, 0), 1000).unwrap();
        user.check_removal(&build_rules(0o1777, 1000), 7).unwrap();
        assert_eq!(user.check_removal(&build_rules(0o1777, 0), 7), Err(Errno::NotPermitted.into()));
    }
}
