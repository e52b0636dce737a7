//! Gives an inode the owners, extended attributes, mode and mtime of another, as `rsync -aAX` does.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use bytes::Bytes;
use rustix::fs::{AtFlags, CWD, Mode, Timespec, Timestamps, UTIME_OMIT, XattrFlags};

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

    /// The ACLs come last, since they can remove the permission to set the others.
    fn read_copied_xattrs(&self, file: &File) -> Result<Vec<(Bytes, Bytes)>> {
        let mut xattrs = read_xattrs(file)?;
        xattrs.retain(|(name, _)| {
            let is_privileged = self.uid == 0 && !name.starts_with(b"system.");
            is_privileged || name.starts_with(b"user.") || name.starts_with(ACL_PREFIX)
        });
        xattrs.sort_by_key(|(name, _)| name.starts_with(ACL_PREFIX));
        Ok(xattrs)
    }

    fn copy_xattrs(&self, source: &File, target: &File) -> Result<bool> {
        let (mut added, mut removed) =
            (self.read_copied_xattrs(source)?, self.read_copied_xattrs(target)?);
        let expected_names = Vec::from_iter(added.iter().map(|(name, _)| name.clone()));
        added.retain(|xattr| !removed.contains(xattr));
        removed.retain(|(name, _)| !expected_names.contains(name) && name != SELINUX_NAME);
        if added.is_empty() && removed.is_empty() {
            return Ok(false);
        }
        self.grant_owner_access(target)?;
        let path = get_descriptor_path(target);
        let describe_failure =
            |name: &[u8]| format!("cannot change extended attribute {}", name.escape_ascii());
        for (name, _) in removed {
            rustix::fs::removexattr(&path, &name[..]).with_context(|| describe_failure(&name))?;
        }
        for (name, value) in added {
            rustix::fs::setxattr(&path, &name[..], &value, XattrFlags::empty())
                .with_context(|| describe_failure(&name))?;
        }
        Ok(true)
    }

    /// Changes only what differs, and returns whether anything did. Each step can undo a later one.
    pub fn copy_attributes(&self, source: &OpenInode, target: &File) -> Result<bool> {
        let (expected, mut actual) = (&source.metadata, target.metadata()?);
        let path = get_descriptor_path(target);
        let uid = if self.uid == 0 { expected.uid() } else { actual.uid() };
        let can_set_group = self.uid == 0 || self.groups.contains(&expected.gid());
        let gid = if can_set_group { expected.gid() } else { actual.gid() };
        let mut is_changed = (uid, gid) != (actual.uid(), actual.gid());
        if is_changed {
            std::os::unix::fs::chown(&path, Some(uid), Some(gid))
                .with_context(|| format!("cannot set owner {uid}:{gid}"))?;
        }
        is_changed |= self.copy_xattrs(&source.file, target)?;
        if is_changed {
            actual = target.metadata()?;
        }
        let keeps_setid_bits = expected.is_dir() || (uid, gid) == (expected.uid(), expected.gid());
        let mode = if keeps_setid_bits { expected.mode() } else { expected.mode() & !SETID_BITS };
        if actual.mode() != mode && !expected.is_symlink() {
            set_mode(target, mode)?;
            is_changed = true;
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
