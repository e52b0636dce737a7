//! Gives an inode the owners, extended attributes, mode and mtime of another, as `rsync -aAX` does.

use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use bytes::Bytes;
use rustix::fs::{AtFlags, CWD, Mode, Timespec, Timestamps, UTIME_OMIT, XattrFlags};
use stripefold_protocol::{PERMISSION_BITS, SETGID_BIT, SecurityXattr};

use super::reading::{OpenInode, get_descriptor_path, read_xattrs};

const SETID_BITS: u32 = 0o6000;
const OWNER_BITS: u32 = 0o700;
const ACL_PREFIX: &[u8] = b"system.posix_acl_";
/// The target's security policy assigns it, and refuses its removal.
const SELINUX_NAME: &[u8] = b"security.selinux";
/// From 1981 to 2038. A file system clamps a time outside its range without an error.
const PORTABLE_TIMES: std::ops::Range<i64> = 347_155_200..1 << 31;

/// The calling user. Only root keeps owners and privileged extended attributes.
pub struct Caller {
    uid: u32,
    groups: Vec<u32>,
    /// The first mtime that a target could not store.
    pub clamped_mtime: OnceLock<i64>,
    /// Describes the first owners and mode that a target has accepted but not stored.
    pub ignored_permissions: OnceLock<String>,
}

struct XattrChanges {
    added: Vec<(Bytes, Bytes)>,
    removed: Vec<(Bytes, Bytes)>,
}

impl XattrChanges {
    fn is_empty(&self) -> bool {
        self.added.is_empty() && self.removed.is_empty()
    }
}

fn set_owners(file: &File, (uid, gid): (u32, u32)) -> Result<()> {
    std::os::unix::fs::chown(get_descriptor_path(file), Some(uid), Some(gid))
        .with_context(|| format!("cannot set owner {uid}:{gid}"))
}

fn get_owners(metadata: &Metadata) -> (u32, u32) {
    (metadata.uid(), metadata.gid())
}

/// The mode of a copy with `owners`.
fn choose_mode(source: &Metadata, owners: (u32, u32)) -> u32 {
    let keeps_setid_bits = source.is_dir() || owners == get_owners(source);
    if keeps_setid_bits { source.mode() } else { source.mode() & !SETID_BITS }
}

fn read_access_acl(file: &File) -> Result<Option<Bytes>> {
    let is_access_acl =
        |name: &[u8]| SecurityXattr::from_name(name) == Some(SecurityXattr::AccessAcl);
    Ok(read_xattrs(file)?.into_iter().find(|(name, _)| is_access_acl(name)).map(|(_, value)| value))
}

fn set_mode(file: &File, mode: u32) -> Result<()> {
    rustix::fs::chmod(get_descriptor_path(file), Mode::from_raw_mode(mode))
        .with_context(|| format!("cannot set mode {:o}", mode & 0o7777))
}

impl Caller {
    pub fn read_credentials() -> Result<Self> {
        let groups = rustix::process::getgroups()?.into_iter().chain([rustix::process::getegid()]);
        let uid = rustix::process::geteuid().as_raw();
        Ok(Self {
            uid,
            groups: groups.map(|gid| gid.as_raw()).collect(),
            clamped_mtime: OnceLock::new(),
            ignored_permissions: OnceLock::new(),
        })
    }

    pub fn is_owner(&self, inode: &OpenInode) -> bool {
        self.uid == 0 || self.uid == inode.metadata.uid()
    }

    /// Lets the caller change its own `target`, until [`Self::copy_attributes`] sets the mode.
    pub fn grant_owner_access(&self, target: &File) -> Result<()> {
        let metadata = target.metadata()?;
        if self.uid != 0 && metadata.uid() == self.uid && !metadata.mode() & OWNER_BITS != 0 {
            set_mode(target, metadata.mode() | OWNER_BITS)?;
        }
        Ok(())
    }

    /// Removes the access to the directory `target` that `source` does not grant, and adds none.
    pub fn restrict_access(&self, source: &OpenInode, target: &File) -> Result<()> {
        let (expected, actual) = (&source.metadata, target.metadata()?);
        let (uid, gid) = self.choose_owners(expected, &actual);
        if uid != actual.uid() && actual.uid() != self.uid {
            set_owners(target, (self.uid, actual.gid()))?;
        }
        let shared_bits = u32::from(PERMISSION_BITS) & !OWNER_BITS;
        if actual.mode() & shared_bits == 0 {
            return Ok(());
        }
        let (acl, mode) = (read_access_acl(&source.file)?, expected.mode());
        let permitted_bits = if gid == actual.gid() && acl == read_access_acl(target)? {
            mode
        } else if acl.is_none() {
            // The classes have other members, so only what all users may do is permitted.
            (mode >> 3 & mode & 0o7) * 0o11
        } else {
            0
        };
        match actual.mode() & shared_bits & !permitted_bits {
            0 => Ok(()),
            // Write access exposes no data. The copy of the attributes reports the mode.
            excess_bits => set_mode(target, actual.mode() & !excess_bits)
                .or_else(|error| if excess_bits & 0o055 == 0 { Ok(()) } else { Err(error) }),
        }
    }

    fn choose_owners(&self, expected: &Metadata, actual: &Metadata) -> (u32, u32) {
        let can_set_group = self.uid == 0 || self.groups.contains(&expected.gid());
        (
            if self.uid == 0 { expected.uid() } else { actual.uid() },
            if can_set_group { expected.gid() } else { actual.gid() },
        )
    }

    /// True if [`Self::copy_attributes`] would change nothing.
    pub fn has_equal_attributes(&self, source: &OpenInode, target: &OpenInode) -> Result<bool> {
        let (expected, actual) = (&source.metadata, &target.metadata);
        let owners = self.choose_owners(expected, actual);
        Ok((owners, choose_mode(expected, owners)) == (get_owners(actual), actual.mode())
            && expected.modified()? == actual.modified()?
            && self.compare_xattrs(&source.file, &target.file)?.is_empty())
    }

    /// The ACLs come last, since they can remove the permission to set the others.
    fn read_copied_xattrs(&self, file: &File) -> Result<Vec<(Bytes, Bytes)>> {
        let mut xattrs = read_xattrs(file)?;
        xattrs.retain(|(name, _)| {
            self.uid == 0 || name.starts_with(b"user.") || name.starts_with(ACL_PREFIX)
        });
        xattrs.sort_by_key(|(name, _)| name.starts_with(ACL_PREFIX));
        Ok(xattrs)
    }

    fn compare_xattrs(&self, source: &File, target: &File) -> Result<XattrChanges> {
        let (mut added, mut removed) =
            (self.read_copied_xattrs(source)?, self.read_copied_xattrs(target)?);
        let expected_names = Vec::from_iter(added.iter().map(|(name, _)| name.clone()));
        added.retain(|xattr| !removed.contains(xattr));
        removed.retain(|(name, _)| !expected_names.contains(name) && name != SELINUX_NAME);
        Ok(XattrChanges { added, removed })
    }

    fn copy_xattrs(&self, source: &File, target: &File) -> Result<bool> {
        let changes = self.compare_xattrs(source, target)?;
        if changes.is_empty() {
            return Ok(false);
        }
        self.grant_owner_access(target)?;
        let path = get_descriptor_path(target);
        let describe_failure =
            |name: &[u8]| format!("cannot change extended attribute {}", name.escape_ascii());
        for (name, _) in changes.removed {
            rustix::fs::removexattr(&path, &name[..]).with_context(|| describe_failure(&name))?;
        }
        for (name, value) in changes.added {
            rustix::fs::setxattr(&path, &name[..], &value, XattrFlags::empty())
                .with_context(|| describe_failure(&name))?;
        }
        Ok(true)
    }

    /// Changes only what differs, and returns whether anything did. Each step can undo a later one.
    pub fn copy_attributes(&self, source: &OpenInode, target: &File) -> Result<bool> {
        let (expected, mut actual) = (&source.metadata, target.metadata()?);
        let path = get_descriptor_path(target);
        let owners = self.choose_owners(expected, &actual);
        let mut is_changed = owners != get_owners(&actual);
        if is_changed {
            set_owners(target, owners)?;
        }
        is_changed |= self.copy_xattrs(&source.file, target)?;
        if is_changed {
            actual = target.metadata()?;
        }
        let mode = choose_mode(expected, owners);
        if actual.mode() != mode && !expected.is_symlink() {
            set_mode(target, mode)?;
            (actual, is_changed) = (target.metadata()?, true);
        }
        // Linux clears the setgid bit for a caller outside the group.
        let is_mode_stored = (actual.mode() ^ mode) & !u32::from(SETGID_BIT) == 0;
        if get_owners(&actual) != owners || !is_mode_stored && !expected.is_symlink() {
            self.ignored_permissions
                .get_or_init(|| format!("{}:{} and {:o}", owners.0, owners.1, mode & 0o7777));
        }
        if actual.modified()? != expected.modified()? {
            let times = Timestamps {
                // With the source's atime, an expiry policy would take a new copy for unused.
                last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
                last_modification: Timespec {
                    tv_sec: expected.mtime(),
                    tv_nsec: expected.mtime_nsec(),
                },
            };
            rustix::fs::utimensat(CWD, &path, &times, AtFlags::empty())
                .context("cannot set its times")?;
            let mtime = expected.mtime();
            // FAT rounds by 2 s.
            if !PORTABLE_TIMES.contains(&mtime) && target.metadata()?.mtime().abs_diff(mtime) > 2 {
                self.clamped_mtime.get_or_init(|| mtime);
            }
            is_changed = true;
        }
        Ok(is_changed)
    }
}
