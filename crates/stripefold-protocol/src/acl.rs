//! POSIX ACLs in the encoding of Linux's extended attributes (`posix_acl_xattr.h`).

use bytes::Bytes;

use crate::{Errno, Result, UserCredentials};

/// One page, the most that FUSE transfers. It holds 511 entries.
pub const MAX_ACL_BYTES: usize = 4096;
const HEADER: [u8; 4] = 2u32.to_le_bytes();
const UNDEFINED_ID: u32 = u32::MAX;

// The tags, in the order of the entries.
const OWNER: u16 = 0x01;
const NAMED_USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const NAMED_GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHER: u16 = 0x20;

struct AclEntry {
    tag: u16,
    permissions: u16,
    id: u32,
}

/// A valid ACL.
pub struct Acl(Vec<AclEntry>);

impl Acl {
    /// Applies the rules of Linux's `posix_acl_valid`.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        if bytes.len() > MAX_ACL_BYTES {
            return Err(Errno::ArgumentTooLong.into());
        }
        let Some((chunks, [])) = bytes.strip_prefix(&HEADER).map(<[u8]>::as_chunks) else {
            return Err(Errno::InvalidArgument.into());
        };
        let decode_entry = |chunk: &[u8; 8]| {
            let word = u64::from_le_bytes(*chunk);
            let (tag, permissions) = (word as u16, (word >> 16) as u16);
            let is_named = matches!(tag, NAMED_USER | NAMED_GROUP);
            AclEntry {
                tag,
                permissions,
                id: if is_named { (word >> 32) as u32 } else { UNDEFINED_ID },
            }
        };
        let entries: Vec<_> = chunks.iter().map(decode_entry).collect();
        let tags = || entries.iter().map(|entry| entry.tag);
        let unnamed_tags: Vec<_> =
            tags().filter(|tag| !matches!(*tag, NAMED_USER | NAMED_GROUP)).collect();
        let is_complete = unnamed_tags == [OWNER, OWNING_GROUP, MASK, OTHER]
            || tags().eq([OWNER, OWNING_GROUP, OTHER]);
        let is_valid =
            is_complete && tags().is_sorted() && entries.iter().all(|entry| entry.permissions <= 7);
        is_valid.then_some(Self(entries)).ok_or(Errno::InvalidArgument.into())
    }

    pub fn from_mode(mode: u16) -> Self {
        let create_entry = |tag| AclEntry { tag, permissions: 0, id: UNDEFINED_ID };
        Self([OWNER, OWNING_GROUP, OTHER].map(create_entry).into()).with_mode(mode)
    }

    /// This ACL for another owning group, without the permissions that anybody would gain by that.
    pub fn restrict_for_new_group(mut self) -> Self {
        let intersect_entries = |tags: [u16; 3]| {
            let entries = self.0.iter().filter(|entry| tags.contains(&entry.tag));
            entries.fold(7, |permissions, entry| permissions & entry.permissions)
        };
        // A member of the new group can have matched any of these, and one of the old becomes other.
        let group_permissions = intersect_entries([OWNING_GROUP, NAMED_GROUP, OTHER]);
        let other_permissions = intersect_entries([OWNING_GROUP, MASK, OTHER]);
        for entry in &mut self.0 {
            match entry.tag {
                OWNING_GROUP => entry.permissions = group_permissions,
                OTHER => entry.permissions = other_permissions,
                _ => {}
            }
        }
        self
    }

    pub fn to_bytes(&self) -> Bytes {
        let entries = self.0.iter().flat_map(|&AclEntry { tag, permissions, id }| {
            (u64::from(tag) | u64::from(permissions) << 16 | u64::from(id) << 32).to_le_bytes()
        });
        HEADER.into_iter().chain(entries).collect()
    }

    /// The kernel refuses to load such an ACL. It shows this id for one outside a user namespace.
    pub fn has_undefined_id(&self) -> bool {
        self.0
            .iter()
            .any(|entry| matches!(entry.tag, NAMED_USER | NAMED_GROUP) && entry.id == UNDEFINED_ID)
    }

    /// True if each user has all of the `*_ACCESS` bits in `access`.
    pub fn permits_everyone(&self, access: u16) -> bool {
        self.0.iter().all(|entry| access & !entry.permissions == 0)
    }

    /// True if the permission bits of a mode express all of it.
    pub fn is_minimal(&self) -> bool {
        self.0.len() == 3
    }

    /// The index of each entry that the mode mirrors, with the shift of its bits. The group bits
    /// are those of the mask, if there is one.
    fn list_mode_entries(&self) -> [(usize, u16); 3] {
        [(0, 6), (self.0.len() - 2, 3), (self.0.len() - 1, 0)]
    }

    pub fn get_permission_bits(&self) -> u16 {
        self.list_mode_entries()
            .map(|(index, shift)| self.0[index].permissions << shift)
            .iter()
            .sum()
    }

    /// This ACL after a `chmod` to `mode`.
    pub fn with_mode(mut self, mode: u16) -> Self {
        for (index, shift) in self.list_mode_entries() {
            self.0[index].permissions = mode >> shift & 7;
        }
        self
    }

    /// True if `user`, who is not the owner, has all of the `*_ACCESS` bits in `access`.
    pub fn permits_access(&self, user: &UserCredentials, owning_gid: u32, access: u16) -> bool {
        let has_access = |entry: &AclEntry| access & !entry.permissions == 0;
        let [_, mask, other] = self.list_mode_entries().map(|(index, _)| &self.0[index]);
        let has_masked_access = |entry: &AclEntry| has_access(entry) && has_access(mask);
        if let Some(entry) =
            self.0.iter().find(|entry| (entry.tag, entry.id) == (NAMED_USER, user.uid))
        {
            return has_masked_access(entry);
        }
        let check_groups = |membership| {
            let entries = self.0.iter().filter(move |entry| match entry.tag {
                OWNING_GROUP => user.is_in_group(owning_gid) == membership,
                tag => tag == NAMED_GROUP && user.is_in_group(entry.id) == membership,
            });
            entries.map(has_masked_access)
        };
        // Without a known group, the user can be in any one of the others, or in none.
        check_groups(Some(true))
            .max()
            .unwrap_or_else(|| has_access(other) && check_groups(None).all(|is_granted| is_granted))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_entries(entries: &[(u16, u16, u32)]) -> Result<Acl> {
        let entries =
            entries.iter().map(|&(tag, permissions, id)| AclEntry { tag, permissions, id });
        Acl::parse(&Acl(entries.collect()).to_bytes())
    }

    #[test]
    fn invalid_acls_are_refused() {
        for tags in [
            &[][..],
            &[OWNER, OTHER],
            &[OWNER, NAMED_USER, OWNING_GROUP, OTHER],
            &[OWNER, OWNING_GROUP, NAMED_USER, MASK, OTHER],
            &[OWNER, OWNING_GROUP, OTHER, 0x40],
        ] {
            let entries: Vec<_> = tags.iter().map(|tag| (*tag, 7, 0)).collect();
            assert_eq!(
                parse_entries(&entries).err(),
                Some(Errno::InvalidArgument.into()),
                "{tags:?}"
            );
        }
        assert!(parse_entries(&[(OWNER, 8, 0), (OWNING_GROUP, 0, 0), (OTHER, 0, 0)]).is_err());
    }

    #[test]
    fn first_matching_class_decides_access() {
        let acl = parse_entries(&[
            (OWNER, 7, 0),
            (NAMED_USER, 3, 10),
            (OWNING_GROUP, 4, 0),
            (NAMED_GROUP, 2, 21),
            (MASK, 6, 0),
            (OTHER, 5, 0),
        ]);
        let acl = acl.unwrap();
        assert_eq!(acl.get_permission_bits(), 0o765);
        for (uid, groups, expected) in [
            (10, Some(vec![20]), &[2][..]),
            (11, Some(vec![20, 21]), &[2, 4]),
            (11, Some(vec![21]), &[2]),
            (11, Some(vec![]), &[1, 4, 5]),
            (11, None, &[]),
        ] {
            let user = UserCredentials { uid, gid: 99, groups, capabilities: 0 };
            let is_permitted = |access: &u16| acl.permits_access(&user, 20, *access);
            assert_eq!((1..8).filter(is_permitted).collect::<Vec<_>>(), expected, "{user:?}");
        }
    }
}
