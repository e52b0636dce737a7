//! Policies of directories, and the requests of an expiry pass. See docs/design/expiry.md.

use std::mem::discriminant;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Versioned;
use super::access_times::MAX_ATIME_AGE;
use crate::{
    AccessRules, Capability, Errno, Error, Inode, InodeId, Result, Role, ShardId, Timestamp,
    UserCredentials, define_request,
};

/// The limit of [`ExpiryReport::paths`].
pub const MAX_REPORTED_PATH_COUNT: usize = 1000;

/// A new kind of rule is a variant at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PolicyRule {
    ExpireAfter(Duration),
    ExpireUnused(Duration),
    MaxBytes(u64),
    /// Each new subdirectory gets [`crate::DirectoryFlag::AutomaticTree`].
    OwnChildren,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// A pass removes only what this user could remove.
    pub setter: UserCredentials,
    /// In ascending order, with at most one of each kind.
    pub rules: Vec<PolicyRule>,
}

impl Policy {
    /// Replaces the rule of the same kind.
    pub fn insert_rule(&mut self, rule: PolicyRule) {
        self.rules.retain(|other| discriminant(other) != discriminant(&rule));
        self.rules.push(rule);
        self.rules.sort();
    }

    pub fn has_expiry_rules(&self) -> bool {
        self.rules.iter().any(|rule| *rule != PolicyRule::OwnChildren)
    }

    pub fn validate_rules(&self) -> Result<()> {
        use PolicyRule::*;
        let is_zero = |rule: &PolicyRule| {
            matches!(rule, ExpireAfter(Duration::ZERO) | ExpireUnused(Duration::ZERO) | MaxBytes(0))
        };
        if self.rules.is_empty()
            || self.rules.iter().any(is_zero)
            || !self.rules.is_sorted_by(|a, b| a < b && discriminant(a) != discriminant(b))
        {
            return Err(Error::Invalid(format!(
                "a policy needs distinct rules with limits above 0, but has {:?}",
                self.rules
            )));
        }
        Ok(())
    }

    /// Only root can change a policy that root has set, whoever owns the directory.
    pub fn check_replaceable(&self, caller: &UserCredentials) -> Result<()> {
        let is_permitted = self.setter.uid != 0 || caller.has_capability(Capability::Fowner);
        is_permitted.then_some(()).ok_or(Errno::NotPermitted.into())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryReport {
    pub file_count: u64,
    pub removed_count: u64,
    pub removed_bytes: u64,
    /// Files that were due, but open or in use.
    pub busy_count: u64,
    /// Directories that the setter cannot list, and due files that the setter cannot remove.
    pub denied_count: u64,
    /// In a dry run, the first removed files, relative to the policy's directory.
    pub paths: Vec<Bytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PolicyStatus {
    pub policy: Policy,
    /// How far the time from which ages count is behind the cluster's.
    pub clock_lag: Duration,
    /// The end and the result of the last pass under the present leader.
    pub last_pass: Option<(Timestamp, Result<ExpiryReport>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPolicy {
    pub directory: InodeId,
}
define_request!(5800, GetPolicy => Versioned<Option<PolicyStatus>>, Role::ANY);

/// Returns once no removal of the previous policy is in progress. Fails with `Conflict` if the policy
/// can have changed since `read_index`, so that a delayed duplicate has no effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangePolicy {
    pub directory: InodeId,
    /// A policy without rules is removed.
    pub policy: Policy,
    pub read_index: u64,
}
define_request!(5801, ChangePolicy => Versioned<()>, Role::ANY);

/// Starts the pass `id` unless the leader knows it, and waits briefly for its end. The flag in the reply
/// is true once it has ended. A pass that is no longer polled is cancelled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunPolicy {
    pub directory: InodeId,
    pub id: u64,
    /// Counts what this policy would remove, instead of running the stored one.
    pub dry_run: Option<Policy>,
}
define_request!(5802, RunPolicy => Versioned<(ExpiryReport, bool)>, Role::ANY);

/// Returns one item for each of `inodes`, without recalling a write lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeInodes {
    pub shard: ShardId,
    pub inodes: Vec<InodeId>,
}
define_request!(5804, DescribeInodes => Vec<InodeDescription>, Role::NODE);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InodeDescription {
    /// Removed, or neither a regular file nor a directory.
    Ignored,
    File {
        uid: u32,
        bytes: u64,
        times: FileTimes,
        is_open: bool,
    },
    Directory {
        parent: InodeId,
        rules: AccessRules,
        is_read_only: bool,
    },
}

/// Returns those of `roots` that `shard` has recorded as temporary trees.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindTemporaryTrees {
    pub shard: ShardId,
    pub roots: Vec<InodeId>,
}
define_request!(5805, FindTemporaryTrees => Vec<InodeId>, Role::NODE);

/// Returns once each session of `shard` has closed or pinned the files that it had open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinOpenFiles {
    pub shard: ShardId,
}
define_request!(5806, PinOpenFiles => (), Role::NODE);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileTimes {
    pub mtime: Timestamp,
    /// The last recorded write or read.
    pub use_time: Timestamp,
    /// The end of the period in which a read would not have been recorded.
    pub max_use_time: Timestamp,
}

impl FileTimes {
    /// A file of a clone or an import has the times of its source, but counts as unused only from
    /// `clone_time` on.
    pub fn from_inode(inode: &Inode, clone_time: Option<Timestamp>) -> Self {
        let &Inode { atime, mtime, ctime, .. } = inode;
        let max_use_time = match atime.saturating_add(MAX_ATIME_AGE) {
            _ if atime <= mtime => mtime,
            // The first read after a change is recorded.
            end if atime <= ctime => end.min(ctime),
            end => end,
        };
        let raise_time = |time: Timestamp| clone_time.map_or(time, |minimum| time.max(minimum));
        Self {
            mtime,
            use_time: raise_time(atime.max(mtime)),
            max_use_time: raise_time(max_use_time),
        }
    }
}

/// A file is due if one of its times is before the cutoff of the same name.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ExpiryCutoffs {
    pub mtime: Option<Timestamp>,
    pub use_time: Option<Timestamp>,
    pub max_use_time: Option<Timestamp>,
}

impl ExpiryCutoffs {
    pub fn is_due(&self, times: &FileTimes) -> bool {
        Some(times.mtime) < self.mtime
            || Some(times.use_time) < self.use_time
            || Some(times.max_use_time) < self.max_use_time
    }
}
