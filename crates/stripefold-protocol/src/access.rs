//! What each request needs from a restricted certificate, and what its response discloses.
//!
//! A request that [`list_accesses`] does not name is refused to every restricted client.

use std::any::Any;

use serde::{Deserialize, Serialize};

use crate::clients::ReportFence;
use crate::controller::{GetCapacity, GetClusterMap, GetClusterStatus, GetCompactClusterMap};
use crate::history::{DescribeReplicas, FindLeader, FindTermTokens};
use crate::image::{AttachOptions, FindImageTree, FindLazyDirectory, ImageTree};
use crate::metadata::*;
use crate::space::{GetStorageSpace, RenewSpaceGrant, RequestStagingCredit};
use crate::storage::*;
use crate::usage::{
    CheckQuotaQueue, CheckUsageDelivery, GetNameCounts, GetQuotaUsage, GetRetainedBytes, GetUsage,
    ListOuterQuotas, ListUsage, RequestOuterCredit, RequestQuotaCredit, UsagePage,
};
use crate::{
    Entry, Extent, ExtentData, FileKind, Inode, InodeId, Name, Permission, Request, Role, Scope,
    StripeId, define_request,
};

/// Returns the secret that authenticates capabilities, from the root directory's shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCapabilityKey;
define_request!(620, GetCapabilityKey => [u8; 32], Role::NODE);

#[derive(Clone, Debug)]
pub enum Access {
    Inode(InodeId, Permission),
    /// Removes or replaces a name of a directory.
    Removal(InodeId, Name),
    /// Like `Removal`, and gives the inode another parent.
    Move(InodeId, Name),
    Superuser,
    /// A change that needs no permission of its own.
    Change,
    /// Reads a range of a stripe's user data.
    StripeRead(StripeId, std::ops::Range<u32>),
    StripeWrite(StripeId),
    /// Clones the tree of a [`Resource::from_tree`].
    TreeClone(Resource),
}

/// What a capability gives access to: the numbers `start..=last` of `domain`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resource {
    pub domain: Domain,
    pub start: u64,
    pub last: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Domain {
    /// The ids of inodes other than directories.
    Files,
    /// The offsets in a stripe's user data.
    StripeBytes(StripeId),
    /// The sequences of a session's stripes, to write and to read them.
    SessionStripes(SessionHandle),
    /// The start of the SHA-256 of an [`ImageTree`], all of whose fields a shard trusts.
    Tree([u8; 20]),
}

impl Resource {
    pub fn from_file(inode: InodeId) -> Self {
        Self { domain: Domain::Files, start: inode.0, last: inode.0 }
    }

    pub fn from_session(session: SessionHandle) -> Self {
        Self { domain: Domain::SessionStripes(session), start: 0, last: u64::MAX }
    }

    pub fn from_stripe_range(stripe: StripeId, start: u32, end: u32) -> Self {
        let last = end.saturating_sub(1).max(start).into();
        Self { domain: Domain::StripeBytes(stripe), start: start.into(), last }
    }

    pub fn from_tree(tree: &ImageTree) -> Self {
        let digest = ring::digest::digest(&ring::digest::SHA256, &crate::encode(tree));
        let prefix = *digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes");
        Self { domain: Domain::Tree(prefix), start: 0, last: 0 }
    }

    pub fn contains_resource(&self, other: &Self) -> bool {
        self.domain == other.domain && self.start <= other.start && other.last <= self.last
    }
}

impl Access {
    /// A capability for any one of these proves the access.
    pub fn list_resources(&self) -> impl Iterator<Item = Resource> {
        let get_session = |stripe: &StripeId| {
            Some(Resource::from_session(SessionHandle { shard: stripe.shard, id: stripe.session }))
        };
        let resources = match self {
            Self::Inode(inode, _) => [Some(Resource::from_file(*inode)), None],
            Self::StripeRead(stripe, range) => {
                let bytes = Resource::from_stripe_range(*stripe, range.start, range.end);
                [Some(bytes), get_session(stripe)]
            }
            Self::StripeWrite(stripe) => [get_session(stripe), None],
            Self::TreeClone(resource) => [Some(*resource), None],
            Self::Removal(..) | Self::Move(..) | Self::Superuser | Self::Change => [None, None],
        };
        resources.into_iter().flatten()
    }
}

/// Selects an arm by the type of `$value`, at compile time once the caller is monomorphized.
macro_rules! match_type {
    ($value:ident.$downcast:ident { $($($type:ty)|+ => $arm:expr,)+ } else $default:expr) => {
        $($(if let Some($value) = $value.$downcast::<$type>() {
            let _ = &$value;
            $arm
        } else)+)+ { $default }
    };
}

/// Returns `None` for a request that no restricted client may send.
pub fn list_accesses(request: &impl Request) -> Option<Vec<Access>> {
    use Access::Inode;
    use Permission::*;
    let request: &dyn Any = request;
    Some(match_type!(request.downcast_ref {
        // These name no file.
        GetClusterMap | GetClusterStatus | DescribeReplicas | FindLeader 
        | ReadClock | GetShardStatistics | GetStorageSpace | ProbeStorage | OpenSession => vec![],
        ReportFence | PollLeaders | GetCompactClusterMap | GetCapacity => vec![],
        ReadSlewedClock | FindTermTokens => vec![],
        // It only advances work that is due.
        DeleteRemovedTree => vec![],
        // These affect only a session, which belongs to one certificate.
        CloseSession  | PollRevocations | AcknowledgeRevocations | ReleaseLeases
        | ReserveInodeNumbers | RenewSpaceGrant | RequestStagingCredit | RenewSessions
        | PollLockRecalls | AcknowledgeLockRecall | ListAccessTimes => vec![],
        LiftChangeBarrier | AbandonSession | WaitForTransactions => vec![],
        // Their handlers authorize each directory, so that one refusal does not fail the batch.
        AcquireLeases | ReadTree => vec![],
        // Its handler ignores a session that has no revoked lease of the file.
        ReportBlockedRevocation => vec![],
        Lookup => vec![Inode(request.directory, Search)],
        LookupAndLease | GetInodesAndLease | GetStoredInodes | ReadCommittedDirectory => list_accesses(&request.0)?,
        BarrierChecked<Lookup> | BarrierChecked<LookupAndLease> | BarrierChecked<GetInodes>
        | BarrierChecked<GetInodesAndLease> | BarrierChecked<GetExtents>
        | BarrierChecked<ListChangedRanges> | BarrierChecked<ReadDirectory>
        | BarrierChecked<GetStoredInodes> | BarrierChecked<ReadTree> => list_accesses(&request.request)?,
        ReadDirectory | FindLazyDirectory | FindImageTree => vec![Inode(request.directory, Read)],
        FindSnapshot => vec![Inode(InodeId::ROOT, Search)],
        FindSnapshotTree => vec![Inode(request.0.root, Search)],
        WaitForRevocations | GetPartitionReport => vec![Inode(request.directory, Inspect)],
        GatherPartitionReports => vec![Inode(request.directory, Inspect)],
        GetInodes => request.inodes.iter().map(|inode| Inode(*inode, FindQuota)).collect(),
        GetExtents | GetXattrs | GetErasureVersion => vec![Inode(request.inode, Read)],
        ListChangedRanges => vec![Inode(request.inode, Read)],
        RequestLock => vec![Inode(request.inode, ReadOrWrite)],
        ReturnLocks | ReclaimLocks => vec![Inode(request.inode, Hold)],
        GetUsage => request.inodes.iter().map(|inode| Inode(*inode, ReadUsage)).collect(),
        ListUsage => vec![Inode(request.directory.id, Read), Inode(request.directory.id, Search)],
        GetNameCounts | ListXattrNames => vec![Inode(request.inode, Inspect)],
        GetQuotaUsage | GetRetainedBytes => vec![Inode(request.directory, ReadUsage)],
         CheckUsageDelivery => vec![Inode(request.directory, FindQuota)],
        // Their handlers check that the link exists.
        ListOuterQuotas => vec![Inode(request.0.inode, Inspect)],
        RequestOuterCredit => vec![Inode(request.0.inode, Write)],
        RequestQuotaCredit | CheckQuotaQueue => vec![Inode(request.directory, FindQuota)],
        WaitForName | LeaveNameQueue => vec![Inode(request.waiter.directory, Write)],
        RecordAccesses => {
            let reads = request.accesses.iter().map(|item| Inode(item.inode, Read));
            reads.chain([Access::Change]).collect()
        },
        RecordUses => request.inodes.iter().map(|inode| Inode(*inode, Read)).collect(),
        RenewTemporaryTree => vec![Inode(request.root, Own)],
        ForgetTemporaryTree => vec![Inode(request.0.root, Own)],
        LookupCommitted => list_accesses(&request.0)?,
        GetCommittedInodes => request.0.inodes.iter().map(|id| Inode(*id, Inspect)).collect(),
        PollChanges => request.keys.iter().map(|(key, _)| Inode(key.get_inode(), Inspect)).collect(),
        GetPolicy => vec![Inode(request.directory, Read)],
        ChangePolicy => list_policy_accesses(request.directory, Some(&request.policy)),
        RunPolicy => list_policy_accesses(request.directory, request.dry_run.as_ref()),
        ClaimMappedRange => vec![Inode(request.inode, Write)],
        Mutate => list_operation_accesses(&request.operation)?,
        ApplyLog => {
            let mut accesses: Vec<_> =
                request.operations.iter().flat_map(list_logged_accesses).collect();
            if let Some(mutation) = &request.mutation {
                accesses.extend(list_operation_accesses(&mutation.operation)?);
            }
            accesses
        },
        ReplayLog => {
            let mut accesses = list_accesses(&request.log)?;
            let inodes = request.preconditions.iter().flatten().flatten();
            accesses.extend(inodes.map(|(inode, _)| Inode(*inode, Inspect)));
            accesses
        },
        WriteFragment => vec![Access::StripeWrite(request.stripe.id)],
        ReadFragment | RepairFragment => list_fragment_accesses(&request.stripe),
        ReadOrRedirect => list_fragment_accesses(&request.0.stripe),
        ReadCachedFragment => list_fragment_accesses(&request.read.stripe),
        ReadStripeRange | DecodeStripeRange => {
            vec![Access::from_stripe_range(&request.stripe, request.range.clone())]
        },
    } else return None))
}

/// A pass acts as the setter of `policy`.
fn list_policy_accesses(directory: InodeId, policy: Option<&Policy>) -> Vec<Access> {
    let superuser =
        policy.filter(|policy| policy.setter.needs_superuser()).map(|_| Access::Superuser);
    [Access::Inode(directory, Permission::Own)].into_iter().chain(superuser).collect()
}

/// Checksums and parity depend on all bytes of `stripe`.
fn list_fragment_accesses(stripe: &crate::Stripe) -> Vec<Access> {
    vec![Access::from_stripe_range(stripe, 0..stripe.length)]
}

/// Stands for the stored bytes of a compressed stripe, each of which can disclose any of its user data.
const COMPRESSED_RANGE: std::ops::Range<u32> = 0..u32::MAX;

impl Access {
    /// The access to `range` of the bytes that `stripe` describes.
    pub fn from_stripe_range(stripe: &crate::Stripe, range: std::ops::Range<u32>) -> Self {
        let is_stored_form = stripe.id.find_compressed_length() == Some(stripe.length);
        Self::StripeRead(stripe.id, if is_stored_form { COMPRESSED_RANGE } else { range })
    }
}

/// Returns `None` for an operation that no restricted client may send. Add no wildcard arm.
fn list_operation_accesses(operation: &Operation) -> Option<Vec<Access>> {
    use Access::{Inode, Removal};
    use Permission::*;
    Some(match operation {
        Operation::Create { directory, inode, .. }
        | Operation::CreateUnlinked { directory, inode }
        | Operation::MakeDirectory { directory, inode, .. } => {
            list_creation_accesses(*directory, inode)
        }
        Operation::CreateReserved { directory, inode, id, .. } => {
            let mut accesses = list_creation_accesses(*directory, inode);
            accesses.push(Inode(*id, Inspect));
            accesses
        }
        Operation::CreateWholeFile(file) => {
            let accesses = list_creation_accesses(file.directory, &file.inode);
            file.changes.iter().all(is_own_data).then_some(accesses)?
        }
        Operation::Link { directory, target, .. } => {
            vec![Inode(*directory, Write), Inode(target.inode, Write)]
        }
        Operation::Unlink { directory, name }
        | Operation::RemoveDirectory { directory, name }
        | Operation::RemoveExpected { directory, name, .. } => {
            vec![Removal(*directory, name.clone())]
        }
        Operation::RemoveTree { directory, name, user, .. } => {
            let mut accesses = vec![Removal(*directory, name.clone())];
            accesses.extend(user.needs_superuser().then_some(Access::Superuser));
            accesses
        }
        Operation::Rename(rename) | Operation::RenameExpected(rename, _) => {
            let select_access = |is_moved| match rename.source_directory != rename.target_directory
            {
                true if is_moved => Access::Move,
                _ => Removal,
            };
            let is_exchange = rename.mode == RenameMode::Exchange;
            let mut accesses = vec![
                select_access(true)(rename.source_directory, rename.source_name.clone()),
                select_access(is_exchange)(rename.target_directory, rename.target_name.clone()),
            ];
            if let RenameMode::Whiteout { uid: 0, .. } | RenameMode::Whiteout { gid: 0, .. } =
                rename.mode
            {
                accesses.push(Access::Superuser);
            }
            accesses
        }
        Operation::Commit { inode, changes, attributes } => {
            let mut accesses = list_attribute_accesses(*inode, attributes);
            let is_write = !matches!(changes[..], [] | [FileChange::RequireOwners(_)]);
            accesses.extend(is_write.then_some(Inode(*inode, Write)));
            changes.iter().all(is_own_data).then_some(accesses)?
        }
        Operation::Compact { inode, changes, .. } => {
            changes.iter().all(is_own_data).then_some(vec![Inode(*inode, Write)])?
        }
        Operation::SetXattr { inode, name, .. } => match name {
            _ if name.starts_with(b"user.") => vec![Inode(*inode, Write)],
            _ if name.starts_with(b"system.") => vec![Inode(*inode, Own)],
            _ => vec![Inode(*inode, Own), Access::Superuser],
        },
        Operation::SetPinned { inodes, is_pinned: true } => {
            inodes.iter().map(|inode| Inode(*inode, Hold)).collect()
        }
        Operation::ChangeSnapshots(_) => return None,
        Operation::SetPinned { is_pinned: false, .. } | Operation::AdvanceWatermarks => vec![],
        Operation::ChangeOwnership { directory, .. } => vec![Inode(*directory, Own)],
        Operation::SetQuota { .. } | Operation::ShareExtents(_) => return None,
        Operation::CreateAndCommit { .. } | Operation::CompleteRename(_) => return None,
        Operation::ChangeImage { .. } => return None,
        Operation::AttachImage { directory, tree, options, .. } => {
            list_clone_accesses(*directory, tree, options)?
        }
        Operation::CreateTemporaryTree(TemporaryTree { directory, creator, .. }, content) => {
            let mut accesses = match &**content {
                TreeContent::EmptyDirectory(inode) => list_creation_accesses(*directory, inode),
                TreeContent::Image(tree, options) | TreeContent::KeptImage(tree, options) => {
                    list_clone_accesses(*directory, tree, options)?
                }
            };
            // The shard removes the tree as `creator`.
            accesses.extend(creator.needs_superuser().then_some(Access::Superuser));
            accesses
        }
    })
}

fn list_clone_accesses(
    directory: InodeId,
    tree: &ImageTree,
    options: &AttachOptions,
) -> Option<Vec<Access>> {
    let AttachOptions { is_read_only: false, new_owner: Some(owner), inherited_gid } = options
    else {
        return None;
    };
    let needs_superuser =
        owner.needs_superuser() || *inherited_gid == Some(0) || tree.directory.has_devices;
    let accesses =
        [Access::Inode(directory, Permission::Write), Access::TreeClone(Resource::from_tree(tree))];
    Some(accesses.into_iter().chain(needs_superuser.then_some(Access::Superuser)).collect())
}

/// True if the shard accepts only inline bytes or the session's own stripes in `change`.
fn is_own_data(change: &FileChange) -> bool {
    match change {
        FileChange::Write { .. }
        | FileChange::Append { .. }
        | FileChange::SetSize { .. }
        | FileChange::RemoveCapability
        | FileChange::RequireUnchanged { .. }
        | FileChange::RequireOwners(_)
        | FileChange::Extend { .. }
        | FileChange::PunchHole { .. } => true,
    }
}

pub(crate) fn list_logged_accesses(operation: &LoggedOperation) -> Vec<Access> {
    let mut accesses = match &operation.change {
        LoggedChange::Create { directory, inode, .. } => list_creation_accesses(*directory, inode),
        LoggedChange::SetAttributes(changes) => list_attribute_accesses(operation.inode, changes),
        LoggedChange::Link { directory, .. } => {
            [*directory, operation.inode].map(|id| Access::Inode(id, Permission::Write)).into()
        }
        LoggedChange::LeaseData => Vec::new(),
        // A write lease needs `Own`, so the sticky bit does not apply.
        LoggedChange::Remove { .. } | LoggedChange::Rename { .. } => {
            let names = operation.list_names();
            names.map(|(directory, _)| Access::Inode(directory, Permission::Own)).collect()
        }
    };
    // The response reports these inodes.
    accesses.extend(operation.list_inodes().map(|inode| Access::Inode(inode, Permission::Inspect)));
    accesses
}

fn list_creation_accesses(directory: InodeId, inode: &NewInode) -> Vec<Access> {
    let superuser = inode.needs_superuser().then_some(Access::Superuser);
    [Access::Inode(directory, Permission::Write)].into_iter().chain(superuser).collect()
}

fn list_attribute_accesses(inode: InodeId, changes: &AttributeChanges) -> Vec<Access> {
    let superuser = changes.needs_superuser().then_some(Access::Superuser);
    [Access::Inode(inode, changes.get_permission())].into_iter().chain(superuser).collect()
}

/// Removes the file data that `scope` cannot read from `response`, and returns the files and stripe
/// ranges that it names. The client gets a capability for each.
pub fn disclose_response<R: Request>(
    scope: Scope,
    request: &R,
    response: &mut R::Response,
) -> Vec<Resource> {
    let (request, response): (&dyn Any, &mut dyn Any) = (request, response);
    let mut disclosure = Disclosure { scope, resources: Vec::new() };
    match_type!(response.downcast_mut {
        SessionTerms => disclosure.resources.push(Resource::from_session(response.session)),
        std::ops::Range<u64> => if let Some(ReserveInodeNumbers { session }) = request.downcast_ref() {
            let get_id = |number| InodeId::new(session.shard, number).0;
            let (start, last) = (get_id(response.start), get_id(response.end - 1));
            disclosure.resources.push(Resource { domain: Domain::Files, start, last });
        },
        Versioned<Option<FoundEntry>> => disclosure.add_found_entries(response.value.iter_mut()),
        Versioned<Vec<Option<Inode>>> => disclosure.add_inodes(response.value.iter_mut().flatten()),
        Versioned<(Option<FoundEntry>, bool)> => {
            disclosure.add_found_entries(response.value.0.iter_mut())
        },
        Versioned<(Vec<Option<Inode>>, bool)> => {
            disclosure.add_inodes(response.value.0.iter_mut().flatten())
        },
        Versioned<PartitionReport> => disclosure.add_inodes(&mut response.value.inode),
        Versioned<DirectoryPage> => {
            disclosure.add_found_entries(response.value.entries.iter_mut().map(|(_, found)| found))
        },
        Versioned<Vec<TreeItem>> => {
            let directories = response.value.iter_mut().flat_map(|item| &mut item.content);
            let entries = directories.flat_map(|directory| &mut directory.entries);
            disclosure.add_found_entries(entries.map(|(_, found)| found))
        },
        Versioned<UsagePage> => {
            response.value.other_entries.iter().for_each(|(_, entry)| disclosure.add_entry(*entry))
        },
        Versioned<ExtentPage> => {
            disclosure.add_inodes([&mut response.value.inode]);
            disclosure.add_extents(&response.value.extents)
        },
        Versioned<Option<ImageTree>> => {
            // The handler of that request also checks a tree without a summary of its rules.
            if !request.is::<FindSnapshotTree>() {
                response.value.take_if(|tree| !scope.can_clone_tree(tree));
            }
            disclosure.resources.extend(response.value.as_ref().map(Resource::from_tree))
        },
        Effects => disclosure.add_effects(response),
        LogReply => {
            disclosure.add_effects(&mut response.report);
            if let Some(Ok(effects)) = &mut response.mutation_result {
                disclosure.add_effects(effects);
            }
        },
    } else ());
    disclosure.resources
}

struct Disclosure {
    scope: Scope,
    resources: Vec<Resource>,
}

impl Disclosure {
    fn add_entry(&mut self, entry: Entry) {
        let resource = Resource::from_file(entry.inode);
        if entry.kind != FileKind::Directory && self.resources.last() != Some(&resource) {
            self.resources.push(resource);
        }
    }

    fn add_found_entries<'a>(&mut self, entries: impl Iterator<Item = &'a mut FoundEntry>) {
        for found in entries {
            self.add_entry(found.entry);
            self.add_inodes(&mut found.inode);
        }
    }

    fn add_inodes<'a>(&mut self, inodes: impl IntoIterator<Item = &'a mut Inode>) {
        for inode in inodes {
            self.add_entry(Entry { inode: inode.id, kind: inode.kind });
            if self.scope.check_permission(inode, Permission::Read).is_err() {
                inode.extents = None;
            }
            self.add_extents(inode.extents.as_deref().unwrap_or_default());
        }
    }

    fn add_extents(&mut self, extents: &[Extent]) {
        for extent in extents {
            if let ExtentData::Stripe { stripe, offset, length } = extent.data {
                let is_whole = stripe.is_compressed() && length == stripe.length;
                let end = if is_whole { COMPRESSED_RANGE.end } else { offset + length };
                self.resources.push(Resource::from_stripe_range(stripe.id, offset, end));
            }
        }
    }

    fn add_effects(&mut self, effects: &mut Effects) {
        self.add_inodes(&mut effects.inodes);
        effects
            .entries
            .iter()
            .flat_map(|change| change.entry)
            .for_each(|entry| self.add_entry(entry));
    }
}
