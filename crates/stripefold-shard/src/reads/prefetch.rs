//! The records that a command will probably read. Loading them in advance overlaps their disk reads
//! with those of other commands. They are only hints: a command that misses a record asks for it.

use stripefold_protocol::metadata::{
    ApplyLog, FileChange, LeaseKey, MAX_BATCH_LENGTH, Operation, TemporaryTree,
};
use stripefold_protocol::{ExtentData, InodeId};

use crate::command::Command;
use crate::data::extent_moves::ExtentMove;
use crate::data::packs::PackCommit;
use crate::records::garbage_queues::GarbageItem;
use crate::records::reader::{Prefetch, Reader};
use crate::workflows::steps::Step;

impl Prefetch {
    pub fn get_inode(&self) -> InodeId {
        let (Self::Name(id, _)
        | Self::Directory(id)
        | Self::Inode(id)
        | Self::Stripes(id)
        | Self::Links(id)) = self;
        *id
    }

    pub(crate) fn list_for_command(command: &Command) -> Vec<Self> {
        match command {
            Command::Mutate { request, .. } => Self::list_for_operation(&request.operation),
            Command::ApplyLog { request, .. } => Self::list_for_log(request),
            Command::ExecuteStep(request) => Self::list_for_step(&request.step),
            Command::GrantLeases { keys, .. } => Self::list_for_grants(keys),
            Command::ChangeLocks { inode, .. } => vec![Self::Inode(*inode)],
            Command::ReceiveUsage(_, batch) => batch.list_inodes().map(Self::Inode).collect(),
            Command::PurgeInodes(items) => Self::list_for_purge(items),
            Command::CommitPack(PackCommit { files, .. })
            | Command::MoveExtents(ExtentMove { files, .. }) => {
                files.iter().map(|file| Self::Inode(file.inode)).collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn list_for_operation(operation: &Operation) -> Vec<Self> {
        match operation {
            Operation::Create { directory, name, .. }
            | Operation::CreateReserved { directory, name, .. }
            | Operation::MakeDirectory { directory, name, .. }
            | Operation::CreateTemporaryTree(TemporaryTree { directory, name, .. }, _)
            | Operation::Link { directory, name, .. }
            | Operation::AttachImage { directory, name, .. }
            | Operation::Unlink { directory, name }
            | Operation::RemoveExpected { directory, name, .. }
            | Operation::RemoveTree { directory, name, .. }
            | Operation::RemoveDirectory { directory, name } => {
                vec![Self::Name(*directory, name.clone())]
            }
            Operation::CreateAndCommit { file, .. } => {
                vec![Self::Name(file.directory, file.name.clone())]
            }
            Operation::Rename(rename) | Operation::RenameExpected(rename, _) => vec![
                Self::Name(rename.source_directory, rename.source_name.clone()),
                Self::Name(rename.target_directory, rename.target_name.clone()),
            ],
            Operation::CreateWholeFile(file) => vec![Self::Name(file.directory, file.name.clone())],
            Operation::CompleteRename(rename) => {
                vec![Self::Name(rename.source.directory, rename.target_name.clone())]
            }
            Operation::ShareExtents(request) => vec![Self::Links(request.inode)],
            Operation::Commit { inode, changes, .. }
                if !matches!(changes[..], [] | [FileChange::RequireOwners(_)]) =>
            {
                vec![Self::Links(*inode)]
            }
            Operation::Commit { inode, .. }
            | Operation::SetQuota { directory: inode, .. }
            | Operation::Compact { inode, .. }
            | Operation::SetXattr { inode, .. } => vec![Self::Inode(*inode)],
            Operation::ChangeOwnership { directory, .. }
            | Operation::CreateUnlinked { directory, .. } => vec![Self::Inode(*directory)],
            Operation::SetPinned { inodes, is_pinned: true } => {
                inodes.iter().take(MAX_BATCH_LENGTH).copied().map(Self::Inode).collect()
            }
            Operation::SetPinned { .. }
            | Operation::ChangeImage { .. }
            | Operation::ChangeSnapshots(_)
            | Operation::AdvanceWatermarks => Vec::new(),
        }
    }

    pub fn list_for_log(request: &ApplyLog) -> Vec<Self> {
        let logged =
            request.operations.iter().map(|operation| match operation.list_names().next() {
                Some((directory, name)) => Self::Name(directory, name.clone()),
                None => Self::Inode(operation.inode),
            });
        let mutation = request.mutation.iter();
        logged
            .chain(mutation.flat_map(|request| Self::list_for_operation(&request.operation)))
            .collect()
    }

    pub fn list_for_step(step: &Step) -> Vec<Self> {
        match step {
            Step::LockEntry { directory, name, .. }
            | Step::TransferEntry { directory, name, .. }
            | Step::ReceiveEntry { directory, name, .. }
            | Step::ReplaceEntry { directory, name, .. } => {
                vec![Self::Name(*directory, name.clone())]
            }
            Step::Expiry(step) => step.list_prefetch_items(),
            Step::AddLink(entry) => vec![Self::Inode(entry.inode)],
            Step::ReadParent(inode)
            | Step::DropLink(inode)
            | Step::CheckState(inode, _)
            | Step::CheckAccess(inode, ..)
            | Step::TouchInode { inode, .. } => {
                vec![Self::Inode(*inode)]
            }
            _ => Vec::new(),
        }
    }

    pub fn list_for_grants(keys: &[LeaseKey]) -> Vec<Self> {
        keys.iter().map(|key| Self::Directory(key.get_directory())).collect()
    }

    pub fn list_for_purge(items: &[GarbageItem<InodeId>]) -> Vec<Self> {
        items.iter().map(|item| Self::Stripes(item.value)).collect()
    }
}

impl Reader<'_> {
    /// Reads only for the side effect of recording cache misses.
    pub fn prefetch(&self, item: &Prefetch) {
        match item {
            Prefetch::Name(directory, name) => {
                drop((self.find_inode(*directory), self.look_up(*directory, name.clone())));
            }
            Prefetch::Directory(id) => drop((self.find_partition(*id), self.find_inode(*id))),
            Prefetch::Inode(id) | Prefetch::Links(id) => drop(self.find_inode(*id)),
            Prefetch::Stripes(id) => {
                let extents = self.read_inode(*id).ok().flatten().and_then(|inode| inode.extents);
                for extent in extents.into_iter().flatten() {
                    if let ExtentData::Stripe { stripe, .. } = extent.data {
                        drop(self.get_stripe_state(stripe.id));
                    }
                }
            }
        }
    }
}
