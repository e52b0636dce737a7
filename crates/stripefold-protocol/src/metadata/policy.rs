//! Policies of directories, and the requests of an expiry pass. See docs/design/expiry.md.

use std::mem::discriminant;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Versioned;
use super::access_times::{MAX_ATIME_AGE, MIN_USE_AGE};
use crate::{
    AccessRules, Capability, Errno, Error, Inode, InodeId, Result, Role, ShardId, Timestamp,
    UserCredentials, define_request,
};

/// The limit of [`ExpiryReport::paths`].
pub const MAX_REPORTED_PATH_COUNT: usize = 1000;

/// For this long, [`PolicyRule::MaxBytes`] keeps a file whose last read can be lost. A job that is
/// repeated after the death of its mount reads its files again.
pub const LOST_READ_EVICTION_DELAY: Duration = Duration::from_secs(600);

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

    /// Refuses to make `uid` the setter if that would run an expiry rule of another user as `uid`.
    /// `is_inherited` is true for a rule that stays although the command does not name it.
    pub fn check_setter_change(
        &self,
        uid: u32,
        is_inherited: impl Fn(&PolicyRule) -> bool,
    ) -> Result<()> {
        let is_adopted = |rule: &_| *rule != PolicyRule::OwnChildren && is_inherited(rule);
        if uid != self.setter.uid && self.rules.iter().any(is_adopted) {
            return Err(Error::Invalid(format!(
                "the expiry rules of uid {} would run as uid {uid}; name each of them again, or \
                 remove the policy first",
                self.setter.uid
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
    /// A writable directory that has moved to `parent` at `arrival_time`.
    MovedDirectory {
        parent: InodeId,
        rules: AccessRules,
        arrival_time: Timestamp,
    },
}

/// Returns those of `roots` that `shard` has recorded as temporary trees.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindTemporaryTrees {
    pub shard: ShardId,
    pub roots: Vec<InodeId>,
}
define_request!(5805, FindTemporaryTrees => Vec<InodeId>, Role::NODE);

/// Makes [`Inode::is_expiring`] true for those of `inodes` that no write lease keeps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkExpiringFiles {
    pub shard: ShardId,
    pub inodes: Vec<InodeId>,
}
define_request!(7101, MarkExpiringFiles => (), Role::NODE);

/// Returns the times up to which `shard` can lack uses of any file, and of files without a mark.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUseGap {
    pub shard: ShardId,
}
define_request!(7102, GetUseGap => (Timestamp, Timestamp), Role::NODE);

/// Returns some directories whose policy has suspended rules, each with the reason.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSuspendedPolicies {
    pub shard: ShardId,
}
define_request!(7103, ListSuspendedPolicies => Vec<(InodeId, String)>, Role::ANY);

/// Returns once each session of `shard` has closed or pinned the files that it had open, and has
/// committed its accesses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinOpenFiles {
    pub shard: ShardId,
}
define_request!(5806, PinOpenFiles => (), Role::NODE);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileTimes {
    pub mtime: Timestamp,
    /// The last recorded read, change or arrival.
    pub use_time: Timestamp,
    /// The end of the period in which a read would not have been recorded.
    pub max_use_time: Timestamp,
}

impl FileTimes {
    /// The ctime counts as a use, because it follows each new name and each change of the other times.
    /// With `should_ignore_ctime`, the caller knows the uses up to it.
    pub fn from_inode(inode: &Inode, should_ignore_ctime: bool) -> Self {
        let &Inode { atime, mtime, ctime, .. } = inode;
        let change_time = if should_ignore_ctime { mtime } else { mtime.max(ctime) };
        let max_use_time = change_time.saturating_add(2 * MIN_USE_AGE);
        let times = Self { mtime, use_time: change_time, max_use_time };
        // The first read after a change is recorded.
        if atime > ctime { times.with_read(atime) } else { times }
    }

    pub fn with_use(self, time: Timestamp) -> Self {
        let (use_time, max_use_time) = (self.use_time.max(time), self.max_use_time.max(time));
        Self { use_time, max_use_time, ..self }
    }

    /// Adds reads up to `time` that may not have happened, and so leave the order of eviction.
    pub fn with_lost_reads(self, time: Timestamp) -> Self {
        Self { max_use_time: self.max_use_time.max(time), ..self }
    }

    /// Adds a read that can hide later ones.
    pub fn with_read(self, time: Timestamp) -> Self {
        let max_use_time = self.max_use_time.max(time.saturating_add(MAX_ATIME_AGE));
        Self { max_use_time, ..self.with_use(time) }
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
