//! Changes of attributes. A client applies them to what it shows, and the shard to what it stores.

use serde::{Deserialize, Serialize};

use crate::{Inode, MODE_MASK, PERMISSION_BITS, SETGID_BIT, SETUID_BIT, SecurityXattr, Timestamp};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeChanges {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub atime: Option<TimeChange>,
    pub mtime: Option<TimeChange>,
    /// The time of the last change of data, which becomes the mtime unless `mtime` is set.
    #[serde(default)]
    pub write_time: Option<Timestamp>,
    /// The time of the last change of any kind, which becomes the ctime. Without it the shard dates
    /// the changes.
    #[serde(default)]
    pub change_time: Option<Timestamp>,
    /// Permission bits that replace the access ACL and those of the mode.
    #[serde(default)]
    pub minimal_acl: Option<u16>,
    /// Clears the setuid bit, and the setgid bit of a group-executable file, unless `mode` is set.
    #[serde(default)]
    pub should_clear_setid: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeChange {
    Now,
    At(Timestamp),
}

fn clear_setid_bits(mode: u16) -> u16 {
    mode & !(SETUID_BIT | if mode & 0o010 != 0 { SETGID_BIT } else { 0 })
}

impl AttributeChanges {
    /// True for a change of the mode, the owners or the ACL.
    pub fn has_permissions(&self) -> bool {
        self.mode.or(self.minimal_acl).is_some() || self.uid.or(self.gid).is_some()
    }

    /// These changes as made at `time`.
    pub fn with_time(self, time: Timestamp, has_data_changes: bool) -> Self {
        let resolve =
            |change| if change == TimeChange::Now { TimeChange::At(time) } else { change };
        Self {
            atime: self.atime.map(resolve),
            mtime: self.mtime.map(resolve),
            write_time: has_data_changes.then_some(time),
            change_time: Some(time),
            ..self
        }
    }

    /// Adds changes that were made after these.
    pub fn merge_later(&mut self, later: Self) {
        if later.should_clear_setid {
            self.mode = self.mode.map(clear_setid_bits);
        }
        *self = Self {
            mode: later.mode.or(self.mode),
            uid: later.uid.or(self.uid),
            gid: later.gid.or(self.gid),
            atime: later.atime.or(self.atime),
            mtime: later.mtime.or(self.mtime.filter(|_| later.write_time.is_none())),
            write_time: later.write_time.or(self.write_time),
            change_time: later.change_time.or(self.change_time),
            should_clear_setid: later.should_clear_setid || self.should_clear_setid,
            minimal_acl: later
                .minimal_acl
                .or(self.minimal_acl.map(|bits| later.mode.unwrap_or(bits))),
        };
    }

    /// Idempotent, so `inode` may include the changes already.
    pub fn apply_to(&self, inode: &mut Inode) {
        let change_time = self.change_time.unwrap_or(inode.ctime);
        let resolve = |change| match change {
            TimeChange::Now => change_time,
            TimeChange::At(time) => time,
        };
        if self.should_clear_setid {
            inode.mode = clear_setid_bits(inode.mode);
        }
        inode.mode = self.mode.map_or(inode.mode, |mode| mode & MODE_MASK);
        if let Some(bits) = self.minimal_acl {
            inode.mode = inode.mode & !PERMISSION_BITS | bits & PERMISSION_BITS;
            inode.security.remove_value(SecurityXattr::AccessAcl);
        }
        inode.uid = self.uid.unwrap_or(inode.uid);
        inode.gid = self.gid.unwrap_or(inode.gid);
        inode.atime = self.atime.map_or(inode.atime, resolve);
        inode.mtime = self.mtime.map(resolve).or(self.write_time).unwrap_or(inode.mtime);
        inode.ctime = inode.ctime.max(change_time);
    }
}
