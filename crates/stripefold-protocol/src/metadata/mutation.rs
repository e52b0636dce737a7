//! Mutations, which take effect exactly once (I6).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{AttributeChanges, Grant, LeaseKey, SessionHandle};
use crate::acknowledgement::Ticket;
use crate::image::{AttachOptions, ImageChange, ImageId, ImageTree};
use crate::{
    CacheId, Entry, Errno, Extent, ExtentData, FileKind, Inode, InodeId, MAX_SYMLINK_LENGTH,
    MODE_MASK, Name, Result, Role, SecurityXattrs, SessionId, ShardId, Stripe, Timestamp,
    define_request,
};

/// `sequence - completed_below` must stay below this.
pub const MAX_SEQUENCE_WINDOW: u64 = 65_536;
/// The limit of inline bytes in one commit.
pub const MAX_COMMIT_INLINE_BYTES: u64 = 1 << 20;

/// Returns after the other caches that held a lease on the changed data have dropped it.
///
/// After a transient error the client sends the same `sequence` again, to any leader. Every other
/// error means that this sequence had no effect, except for `SessionExpired` on a repeated attempt.
/// A client that abandons a mutation drops its leases and takes a new [`CacheId`], because the
/// mutation can still take effect and would not revoke them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mutate {
    pub session: SessionHandle,
    pub cache: CacheId,
    /// Counts from 0 in each session, without gaps.
    pub sequence: u64,
    /// The client retries no smaller sequence. The shard forgets their results and refuses them.
    pub completed_below: u64,
    /// No stripe with a smaller sequence is in a commit that is unanswered or still to be sent.
    pub stripe_watermark: u64,
    /// The latest time that the client has seen or chosen. The shard dates the mutation after it.
    pub observed_time: Timestamp,
    pub operation: Operation,
    #[serde(default)]
    pub ticket: Option<Ticket>,
}
define_request!(120, Mutate => Effects, Role::ANY);

/// An operation on a name goes to the shard of that entry (the source entry, for a rename). Any
/// other operation goes to the shard of its inode.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// Fails with `Exists` if the name is present.
    Create {
        directory: InodeId,
        name: Name,
        inode: NewInode,
    },
    Link {
        directory: InodeId,
        name: Name,
        target: Entry,
    },
    Unlink {
        directory: InodeId,
        name: Name,
    },
    RemoveDirectory {
        directory: InodeId,
        name: Name,
    },
    /// Detaches the directory `root` if `user` may delete all below it. Fails with `Stale` unless the
    /// name refers to `root`.
    RemoveTree {
        directory: InodeId,
        name: Name,
        root: InodeId,
        user: crate::UserCredentials,
    },
    Rename(Rename),
    /// Applies `changes` in order and then `attributes`, in one log entry (I3).
    /// Several changes can refer to one stripe, but a stripe appears in
    /// only one commit. Fails with `Stale` if the inode no longer exists.
    Commit {
        inode: InodeId,
        changes: Vec<FileChange>,
        attributes: AttributeChanges,
    },
    /// Applies `Write` changes that hold the file's present bytes, and leaves the times alone.
    /// Fails with `Conflict` if a commit after `data_version` changed any of those ranges.
    Compact {
        inode: InodeId,
        data_version: u64,
        changes: Vec<FileChange>,
        #[serde(skip)]
        records: CompactionRecords,
    },
    /// A `value` of `None` removes the attribute.
    SetXattr {
        inode: InodeId,
        name: Bytes,
        value: Option<Bytes>,
        condition: XattrCondition,
    },
    /// Keeps an inode after its last unlink, until it is unpinned or the session ends.
    SetPinned {
        inodes: Vec<InodeId>,
        is_pinned: bool,
    },
    /// Only logs `completed_below` and `stripe_watermark`.
    AdvanceWatermarks,
    /// A deferred create and the file's first commit. Only logs of format 1 contain it.
    CreateAndCommit {
        file: ReservedFile,
        changes: Vec<FileChange>,
        attributes: AttributeChanges,
    },
    /// Like `Create`, but a directory of a private tree stays in this shard and is leased at once.
    MakeDirectory {
        directory: InodeId,
        name: Name,
        inode: NewInode,
        is_write_lease_requested: bool,
    },
    /// A regular file without a name, as for `O_TMPFILE`. It is purged like an unlinked file, unless
    /// a `Link` names it first.
    CreateUnlinked {
        directory: InodeId,
        inode: NewInode,
    },
    /// Fails with `Busy` if another session's ownership forbids the change.
    ChangeOwnership {
        directory: InodeId,
        change: OwnershipChange,
    },
    /// To the image's home shard, in the image's session.
    ChangeImage {
        image: ImageId,
        change: ImageChange,
    },
    /// Creates a lazy directory with the content of `tree`. Fails with `Exists` if the name is present.
    AttachImage {
        directory: InodeId,
        name: Name,
        tree: Box<ImageTree>,
        options: AttachOptions,
    },
    /// In the root directory's shard.
    ChangeSnapshots(Box<super::SnapshotChange>),
    SetQuota {
        directory: InodeId,
        limit: crate::usage::Usage,
    },
    /// Fails with `Stale` if a stripe has lost its references, and with `NotSupported` if the bytes
    /// have to be copied instead.
    ShareExtents(Box<SharedExtents>),
    /// Like `Create`, for a file whose number is from [`super::ReserveInodeNumbers`].
    CreateReserved {
        directory: InodeId,
        name: Name,
        inode: NewInode,
        id: InodeId,
    },
    /// Fails with `Exists` if the name is present.
    CreateTemporaryTree(super::TemporaryTree, Box<super::TreeContent>),
    /// Like `Unlink`, or `RemoveDirectory` for a directory. Fails with `Stale` if the name refers to
    /// another inode than `entry`.
    RemoveExpected {
        directory: InodeId,
        name: Name,
        entry: Entry,
    },
    /// Like `Rename`. Fails with `Stale` if the source or the target refers to another inode than the
    /// one that is given for it, or if an expected target directory is absent.
    RenameExpected(Rename, [Option<InodeId>; 2]),
    /// Fails with `Exists` if the name is present.
    CreateWholeFile(Box<WholeFile>),
    /// To the target's shard. Fails with `Exists` if the target is present, and with `Stale` if the
    /// reservation has ended.
    CompleteRename(super::ReservedRename),
}

/// A regular file whose name, bytes and extended attribute appear in one log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WholeFile {
    pub directory: InodeId,
    pub name: Name,
    pub inode: NewInode,
    pub changes: Vec<FileChange>,
    /// A name that starts with `user.`, and a value. The shard appends
    /// [`Inode::format_content_version`], so a reader can tell whether the value describes the bytes.
    pub xattr: Option<(Bytes, Bytes)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnershipChange {
    Own,
    Release,
    /// Replaces any owner of the directory. The write leases of that owner can then time out.
    TakeOver,
    /// Refused. It remains for the encoding of stored transactions.
    Reclaim(SessionId),
    /// Sets [`crate::DirectoryFlag::AutomaticTree`] on the root of a clone, which inherits nothing.
    MakeAutomatic,
}

/// Replaces `range` of a file with `extents`, which are in committed stripes, and holes between them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedExtents {
    pub inode: InodeId,
    pub range: std::ops::Range<u64>,
    pub extents: Vec<Extent>,
    pub attributes: AttributeChanges,
}

impl SharedExtents {
    /// A pack is not shared, because its compaction knows only the files that it was written for.
    pub fn find_shareable_stripe(extent: &Extent) -> Option<Stripe> {
        match extent.data {
            ExtentData::Stripe { stripe, .. } if !stripe.id.is_pack() => Some(stripe),
            _ => None,
        }
    }
}

/// A regular file that a client has created under a write lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReservedFile {
    pub directory: InodeId,
    pub name: Name,
    /// Its number is from [`super::ReserveInodeNumbers`].
    pub id: InodeId,
    pub inode: NewInode,
    /// When it was created. Without it the shard's time applies.
    #[serde(default)]
    pub time: Option<Timestamp>,
}

/// The client applies [`Self::inherit_from`] with the directory's leased attributes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewInode {
    pub kind: FileKind,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub device: u32,
    pub symlink_target: Bytes,
    #[serde(default)]
    pub security: SecurityXattrs,
    /// Only an input of [`Self::inherit_from`].
    #[serde(skip)]
    pub umask: u16,
}

impl NewInode {
    pub fn new(kind: FileKind, mode: u16, uid: u32, gid: u32) -> Self {
        let (device, symlink_target, security, umask) = Default::default();
        Self { kind, mode, uid, gid, device, symlink_target, security, umask }
    }

    pub fn validate(&self) -> Result<()> {
        self.security.validate(self.kind)?;
        match (self.kind == FileKind::Symlink, self.symlink_target.len()) {
            (false, 0) | (true, 1..=MAX_SYMLINK_LENGTH) => Ok(()),
            (true, 0) => Err(Errno::NotFound.into()),
            (true, _) => Err(Errno::NameTooLong.into()),
            (false, _) => Err(Errno::InvalidArgument.into()),
        }
    }

    /// The state of the inode right after its creation at log index `version`.
    pub fn into_inode(self, id: InodeId, parent: InodeId, version: u64, time: Timestamp) -> Inode {
        const DIRECTORY_SIZE: u64 = 4096;
        let Self { kind, mode, uid, gid, device, symlink_target, security, umask: _ } = self;
        let is_directory = kind == FileKind::Directory;
        Inode {
            id,
            kind,
            version,
            data_version: version,
            mode: mode & MODE_MASK,
            uid,
            gid,
            link_count: if is_directory { 2 } else { 1 },
            size: if is_directory { DIRECTORY_SIZE } else { symlink_target.len() as u64 },
            allocated_bytes: 0,
            extent_count: 0,
            device,
            atime: time,
            mtime: time,
            ctime: time,
            mtime_set_time: None,
            has_xattrs: false,
            security,
            parent,
            is_volatile: false,
            is_read_only: false,
            is_from_image: false,
            is_relinked: false,
            quota: None,
            partitions: Vec::new(),
            symlink_target,
            extents: Some(Vec::new()),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rename {
    pub source_directory: InodeId,
    pub source_name: Name,
    pub target_directory: InodeId,
    pub target_name: Name,
    /// The shard of the target entry. If it is stale the result is `DirectorySplit`.
    pub target_shard: ShardId,
    pub mode: RenameMode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
    /// Leaves a character device with number 0 and this owner under the source name.
    Whiteout {
        can_replace: bool,
        uid: u32,
        gid: u32,
    },
    /// Like `Replace`, for a file. Fails with `WouldBlock` if the target does not have that state. The
    /// target can be absent unless the state has a `data_version`.
    ReplaceUnchanged(ExpectedState),
    /// Like `ReplaceUnchanged`, and also compares [`Inode::compute_access_hash`]. Needs
    /// [`crate::Feature::AccessConditions`].
    ReplaceWithSameAccess(ExpectedState, u64),
}

impl RenameMode {
    pub fn find_expected_state(self) -> Option<ExpectedState> {
        match self {
            Self::ReplaceUnchanged(state) | Self::ReplaceWithSameAccess(state, _) => Some(state),
            _ => None,
        }
    }

    pub fn needs_target(self) -> bool {
        self == Self::Exchange
            || self.find_expected_state().is_some_and(|state| state.data_version.is_some())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpectedState {
    pub mode: u16,
    pub data_version: Option<u64>,
}

/// The owners against which a client has checked a change of permissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owners {
    pub uid: u32,
    pub gid: u32,
}

impl Owners {
    pub fn from_inode(inode: &Inode) -> Self {
        Self { uid: inode.uid, gid: inode.gid }
    }

    /// Fails with `Stale` if `inode` has other owners.
    pub fn check_inode(self, inode: &Inode) -> Result<()> {
        if self == Self::from_inode(inode) { Ok(()) } else { Err(Errno::Stale.into()) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileChange {
    Write {
        offset: u64,
        data: ExtentData,
    },
    /// Writes at the end of the file as the shard finds it.
    Append {
        data: ExtentData,
    },
    SetSize {
        size: u64,
    },
    /// Grows the file to at least `size`.
    Extend {
        size: u64,
    },
    /// Keeps the size.
    PunchHole {
        offset: u64,
        length: u64,
    },
    /// Removes `security.capability`, as `Write` and `Append` do. Changes no data.
    RemoveCapability,
    /// Refuses the commit if one after `data_version` can have changed the range: with `WouldBlock` if
    /// `can_merge`, and otherwise with `Io`.
    RequireUnchanged {
        offset: u64,
        length: u64,
        data_version: u64,
        can_merge: bool,
    },
    /// As the last change, refuses the commit with `Stale` if the inode, of any kind, has other owners.
    RequireOwners(Owners),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrCondition {
    None,
    MustBeAbsent,
    MustExist,
    /// Fails with `Stale` if the inode has other owners.
    OwnedBy(Owners),
}

/// The move records that the shard's leader has written for [`Operation::Compact`].
#[derive(Clone, Debug, Default)]
pub struct CompactionRecords {
    /// The new stripes, each with the stripe of its record.
    pub stripes: Vec<(crate::StripeId, Stripe)>,
    /// Makes the operation fail with `Conflict`.
    pub has_failed: bool,
}

/// Everything that a mutation changed, so that the caller can update the cache that it keeps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Effects {
    /// The new state of each changed inode, parent directories included unless they are split. A
    /// removed directory has a `link_count` of 0. An inode can appear in several versions.
    pub inodes: Vec<Inode>,
    pub entries: Vec<EntryChange>,
    /// The file offset of each `Append` change.
    pub append_offsets: Vec<u64>,
    /// The `data_version` before a commit. If the caller's cached bytes had this version, they are
    /// current after it applies its own changes.
    pub previous_data_version: u64,
    /// The leases of a new directory.
    #[serde(default)]
    pub grants: Vec<(LeaseKey, Grant)>,
    /// Several clients are adding entries to the directory of a new file at a high rate.
    #[serde(default)]
    pub is_directory_contended: bool,
    /// The shard has space beyond its reserves, so the mutation has used none of the session's grant.
    #[serde(default)]
    pub has_space: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryChange {
    pub shard: ShardId,
    /// The log index of the change in `shard`.
    pub index: u64,
    /// The time of the change, which the inode of a split directory does not record. 0 if another
    /// change of the same mutation dates the directory.
    pub time: Timestamp,
    pub directory: InodeId,
    pub name: Name,
    pub entry: Option<Entry>,
    /// Of the previous entry. False for a logged `rmdir`, which reports the removed inode instead.
    #[serde(default)]
    pub was_directory: bool,
}
