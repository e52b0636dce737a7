//! The content of an image: for each directory, a byte range of length-prefixed records.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::metadata::NewInode;
use crate::{
    AccessRules, Capability, Error, Extent, ExtentData, FileKind, Inode, MAX_FILE_SIZE,
    MAX_INLINE_LENGTH, MAX_LINK_COUNT, MAX_NAME_LENGTH, MAX_XATTR_BYTES, Name, Result, SETGID_BIT,
    SETUID_BIT, SecurityXattr, SecurityXattrs, Timestamp, UserCredentials, decode,
};

/// The limit of a record with its length prefix.
pub const MAX_IMAGE_RECORD_LENGTH: usize = 512 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageInode {
    pub kind: FileKind,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// Ignored unless the inode is a regular file.
    pub size: u64,
    pub device: u32,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
    pub symlink_target: Bytes,
    pub security: SecurityXattrs,
    pub xattrs: Vec<(Bytes, Bytes)>,
    /// In offset order. Each clone stores its own copy of the inline ones.
    pub extents: Vec<Extent>,
}

/// The location of a directory's records, and a summary of its descendants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageDirectory {
    pub range: Range<u64>,
    pub entry_count: u64,
    pub subdirectory_count: u32,
    /// The allocated bytes and the inodes of the descendants, counted once per name.
    pub byte_count: u64,
    pub inode_count: u64,
    /// A descendant has a further name outside this directory.
    pub has_external_links: bool,
    pub has_devices: bool,
    /// The distinct rules of the descendants, unless there are too many.
    pub access_rules: Option<Vec<AccessRules>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageEntry {
    pub name: Name,
    pub inode: ImageInode,
    pub target: ImageTarget,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageTarget {
    File,
    /// One of `link_count` entries with the same `id` and the same inode.
    HardLink {
        id: u64,
        link_count: u32,
    },
    Directory(ImageDirectory),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageRecord {
    Entry(Box<ImageEntry>),
    /// Further extents of the preceding entry.
    Extents(Vec<Extent>),
}

impl ImageInode {
    /// `extents` replaces `inode.extents`, which is absent for a long map.
    pub fn new(inode: &Inode, xattrs: Vec<(Bytes, Bytes)>, extents: Vec<Extent>) -> Self {
        let &Inode { kind, mode, uid, gid, size, atime, mtime, ctime, .. } = inode;
        let (symlink_target, security) = (inode.symlink_target.clone(), inode.security.clone());
        Self {
            kind,
            mode,
            uid,
            gid,
            size,
            device: inode.get_device_number(),
            atime,
            mtime,
            ctime,
            symlink_target,
            security,
            xattrs,
            extents,
        }
    }

    /// Mounts of earlier releases copy the flags of a directory or regular file into `device`.
    pub fn get_device_number(&self) -> u32 {
        if self.kind.has_flags_in_device() { 0 } else { self.device }
    }

    pub fn to_new_inode(&self) -> NewInode {
        NewInode {
            // A mount of 0.4.0 copies the flags of a directory into its images.
            device: if self.kind == FileKind::Directory { 0 } else { self.device },
            symlink_target: self.symlink_target.clone(),
            security: self.security.clone(),
            ..NewInode::new(self.kind, self.mode, self.uid, self.gid)
        }
    }

    /// Counts ACLs and file capabilities too.
    pub fn has_xattrs(&self) -> bool {
        !self.xattrs.is_empty() || self.security != SecurityXattrs::default()
    }

    pub fn get_access_rules(&self) -> AccessRules {
        let id = Default::default();
        self.to_new_inode().into_inode(id, id, 0, self.ctime).get_access_rules()
    }

    pub fn validate(&self) -> Result<()> {
        self.to_new_inode().validate()?;
        let xattr_bytes: usize =
            self.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum();
        if xattr_bytes > MAX_XATTR_BYTES
            || self.xattrs.iter().any(|(name, _)| !(1..=MAX_NAME_LENGTH).contains(&name.len()))
        {
            return Err(Error::Invalid(format!(
                "extended attributes of {xattr_bytes} bytes exceed the limit of {MAX_XATTR_BYTES}, \
                 or a name does not have 1 to {MAX_NAME_LENGTH} bytes"
            )));
        }
        validate_extents(
            &self.extents,
            0..if self.kind == FileKind::Regular { self.size } else { 0 },
        )
    }

    /// Removes what `cp -a` could not preserve for `user`: other owners, the setuid and setgid bits
    /// that refer to them, and privileged extended attributes. An inode that loses its group gets
    /// `inherited_gid`, that of a setgid parent.
    pub fn restrict_to(&mut self, user: &UserCredentials, inherited_gid: Option<u32>) {
        let owners = user.choose_owners(self.uid, self.gid, inherited_gid);
        let is_gid_inherited = inherited_gid.is_some() && !user.can_assign_group(self.gid);
        let has_same_owners = owners == (self.uid, self.gid);
        (self.uid, self.gid) = owners;
        if self.kind != FileKind::Directory && !(has_same_owners && user.is_owner(self.uid)) {
            self.mode &= !(SETUID_BIT | SETGID_BIT);
        }
        if user.is_in_group(self.gid) != Some(true) && !user.has_capability(Capability::Fsetid) {
            self.mode &= !SETGID_BIT;
        }
        if is_gid_inherited && self.kind == FileKind::Directory {
            self.mode |= SETGID_BIT;
        }
        if !user.has_capability(Capability::Setfcap) {
            self.security.remove_value(SecurityXattr::Capability);
        }
        if !user.has_capability(Capability::SysAdmin) {
            self.xattrs.retain(|(name, _)| name.starts_with(b"user."));
        }
    }
}

impl ImageDirectory {
    /// The directory's link count.
    pub fn count_links(&self) -> u32 {
        2 + self.subdirectory_count.min(super::MAX_IMAGE_ENTRY_COUNT as u32)
    }

    /// Makes the summary describe descendants after [`ImageInode::restrict_to`].
    pub fn restrict_to(&mut self, user: &UserCredentials, inherited_gid: Option<u32>) {
        for rules in self.access_rules.iter_mut().flatten() {
            (rules.uid, rules.gid) = user.choose_owners(rules.uid, rules.gid, inherited_gid);
        }
    }
}

impl UserCredentials {
    /// The uid and gid of this user's copy of an inode.
    pub fn choose_owners(&self, uid: u32, gid: u32, inherited_gid: Option<u32>) -> (u32, u32) {
        (
            if self.has_capability(Capability::Chown) { uid } else { self.uid },
            if self.can_assign_group(gid) { gid } else { inherited_gid.unwrap_or(self.gid) },
        )
    }

    /// Fails for a root whose capabilities the mount cannot see, unless a copy of an inode with these
    /// owners does not depend on them.
    pub fn check_owners_known(&self, uid: u32, gid: u32) -> Result<()> {
        let is_hidden_root = self.uid == 0 && self.groups.is_none() && self.capabilities == 0;
        if is_hidden_root && (uid, gid) != (self.uid, self.gid) {
            let message =
                "outside the mount's PID namespace, root needs CAP_SYS_ADMIN to keep owners";
            return Err(crate::Error::Invalid(message.into()));
        }
        Ok(())
    }

    fn can_assign_group(&self, gid: u32) -> bool {
        self.has_capability(Capability::Chown) || self.is_in_group(gid) == Some(true)
    }
}

/// Fails unless `extents` are valid, in order, disjoint and within the file range `range`.
pub fn validate_extents(extents: &[Extent], mut range: Range<u64>) -> Result<()> {
    if range.end > MAX_FILE_SIZE {
        return Err(crate::Errno::FileTooLarge.into());
    }
    for Extent { offset, data } in extents {
        let length = data.get_length();
        let max_length = match data {
            ExtentData::Inline(_) => MAX_INLINE_LENGTH as u64,
            ExtentData::Stripe { stripe, offset, .. } => {
                stripe.validate()?;
                stripe.length.saturating_sub(*offset).into()
            }
        };
        if !range.contains(offset) || !(1..=max_length.min(range.end - offset)).contains(&length) {
            return Err(Error::Invalid(format!(
                "extent of {length} bytes at offset {offset} is empty, exceeds {max_length} bytes \
                 or is outside {range:?}"
            )));
        }
        range.start = offset + length;
    }
    Ok(())
}

impl ImageRecord {
    /// A record of a trailer or footer.
    pub(super) fn wrap_bytes(bytes: Vec<u8>) -> Self {
        Self::Extents(vec![Extent { offset: 0, data: ExtentData::Inline(bytes.into()) }])
    }

    pub(super) fn unwrap_bytes(&self) -> Option<&[u8]> {
        match (self, self.get_extents()) {
            (Self::Extents(_), [Extent { data: ExtentData::Inline(bytes), .. }]) => Some(bytes),
            _ => None,
        }
    }

    pub(super) fn append_to(&self, bytes: &mut Vec<u8>) -> Result<()> {
        let start = bytes.len();
        bytes.extend([0; 4]);
        postcard::to_io(self, &mut *bytes).expect("sequences have a known length");
        let length = check_record_length(bytes.len() - start)?;
        bytes[start..start + 4].copy_from_slice(&(length as u32).to_le_bytes());
        Ok(())
    }

    /// Removes the first record from `bytes`. Returns `None` if `bytes` ends before that record does.
    pub fn take_from(bytes: &mut &[u8]) -> Result<Option<Self>> {
        let Some(prefix) = bytes.first_chunk() else { return Ok(None) };
        let length = check_record_length(u32::from_le_bytes(*prefix) as usize)?;
        bytes.split_off(..length).map(|record| decode(&record[4..])).transpose()
    }

    pub fn validate(&self) -> Result<()> {
        let Self::Entry(entry) = self else { return Ok(()) };
        let ImageEntry { name, inode, target } = &**entry;
        match (target, inode.kind == FileKind::Directory) {
            (ImageTarget::Directory(_), true)
            | (ImageTarget::File, false)
            | (ImageTarget::HardLink { link_count: 2..=MAX_LINK_COUNT, .. }, false) => {
                inode.validate()
            }
            _ => Err(Error::Invalid(format!("{name:?} of kind {:?} is {target:?}", inode.kind))),
        }
    }

    pub fn get_extents(&self) -> &[Extent] {
        match self {
            Self::Entry(entry) => &entry.inode.extents,
            Self::Extents(extents) => extents,
        }
    }
}

fn check_record_length(length: usize) -> Result<usize> {
    if (4..=MAX_IMAGE_RECORD_LENGTH).contains(&length) {
        return Ok(length);
    }
    Err(Error::Invalid(format!(
        "image record has {length} bytes, but must have 4 to {MAX_IMAGE_RECORD_LENGTH}"
    )))
}

/// Decodes the whole range of a directory. Each entry has all its extents.
pub fn decode_image_entries(mut bytes: &[u8]) -> Result<Vec<ImageEntry>> {
    let mut entries = Vec::<ImageEntry>::new();
    while !bytes.is_empty() {
        match (ImageRecord::take_from(&mut bytes)?, entries.last_mut()) {
            (Some(ImageRecord::Entry(entry)), _) => entries.push(*entry),
            (Some(ImageRecord::Extents(extents)), Some(last)) => last.inode.extents.extend(extents),
            _ => {
                return Err(Error::Invalid(format!(
                    "entry {} of an image directory is incomplete",
                    entries.len()
                )));
            }
        }
    }
    Ok(entries)
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", image_record: ImageRecord, image_footer: super::ImageFooter);
