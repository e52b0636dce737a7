//! Commands that any user sends to a mount through an open directory, without cluster credentials.
//! docs/design/fuse.md describes the channel.

mod arguments;
mod channel;
mod clone;
mod context;
mod diff;
mod import;
mod inspection;
mod job_groups;
mod job_guards;
mod messages;
mod overlays;
mod ownership;
mod policies;
mod publication;
mod refusal;
mod removal;
mod restart;
mod server;
mod snapshots;
mod temporary_trees;
mod usage;
mod watches;
mod write_watches;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::arguments::ListArguments;
pub use self::channel::CommandChannel;
pub use self::clone::{CloneSource, CloneTreeWithOptions};
pub use self::context::CommandContext;
pub use self::diff::{Change, DiffEntry, DiffSnapshots, IdentifySnapshot};
pub use self::import::{ImportTree, RecordDecoder};
pub use self::inspection::{InspectLayer, ReleaseLayer};
pub use self::job_groups::MapOwnGroups;
pub use self::job_guards::{EndJobGuard, StartJobGuard};
pub use self::messages::{DirectoryToken, Progress};
pub use self::overlays::{MountOverlay, RemoveOverlayLayers};
pub use self::ownership::{ChangeOwnership, EndSilentOwnership};
pub use self::policies::{RunPolicy, SetPolicy, ShowPolicy, SimulatePolicy};
pub use self::publication::{LocateDirectory, RenameOwnDirectory};
pub use self::refusal::Refusal;
pub use self::removal::{ForceTreeRemoval, RemoveTree};
pub use self::restart::{RestartMount, RestartMountWithoutFence, RestartRequest};
pub(crate) use self::server::{CommandServer, SavedChannel};
pub use self::snapshots::{
    CreateSnapshot, CreateSnapshotFrom, DeleteSnapshot, FindSnapshot, ListScheduleFailures,
    ListSnapshots, OpenSnapshot, SetSnapshotSchedule,
};
pub use self::temporary_trees::{CreateKeptTree, CreateTemporaryTree, RemoveTemporaryTree};
pub use self::usage::{ReportQuotaUsage, ReportUsage, SetQuota};
pub use self::watches::{ReadWatchBatch, WaitForPath};
pub use self::write_watches::{CommitWatchedTree, WatchWrites};

/// The mount trusts no field of a command: any local process can send any value.
pub trait MountCommand: Serialize + DeserializeOwned + Send + 'static {
    type Reply: Serialize + DeserializeOwned;
    /// Identifies the command and its encoding. Change it together with the fields.
    const NAME: &'static str;
    /// Such a command is refused through a read-only mount. When it ends, the kernel drops the names
    /// and attributes that it has cached for the command's directory.
    const IS_MUTATING: bool;
    /// Such a command can run for any time, and its channel accepts another one afterwards. Its reply is
    /// an `Option`: a restart of the mount ends it with `None`, and the caller repeats it on a new channel.
    const IS_WAITING: bool = false;

    /// Must check the caller's permissions: the kernel has checked only that the caller could open
    /// the directory. It runs to its end, except within [`CommandContext::run_until_cancelled`].
    fn execute(
        self,
        context: &CommandContext,
    ) -> impl Future<Output = anyhow::Result<Self::Reply>> + Send;
}

fn register_commands(server: &mut CommandServer) {
    server.register_command::<CreateSnapshot>();
    server.register_command::<DeleteSnapshot>();
    server.register_command::<OpenSnapshot>();
    server.register_command::<IdentifySnapshot>();
    server.register_command::<DiffSnapshots>();
    server.register_command::<ListSnapshots>();
    server.register_command::<ListScheduleFailures>();
    server.register_command::<SetSnapshotSchedule>();
    server.register_command::<ChangeOwnership>();
    server.register_command::<EndSilentOwnership>();
    server.register_command::<RemoveTree>();
    server.register_command::<ForceTreeRemoval>();
    server.register_command::<RestartMount>();
    server.register_command::<RestartMountWithoutFence>();
    server.register_command::<ListArguments>();
    server.register_command::<clone::CloneTree>();
    server.register_command::<CloneTreeWithOptions>();
    server.register_command::<CreateSnapshotFrom>();
    server.register_command::<FindSnapshot>();
    server.register_command::<CreateTemporaryTree>();
    server.register_command::<CreateKeptTree>();
    server.register_command::<RemoveTemporaryTree>();
    server.register_command::<InspectLayer>();
    server.register_command::<ReleaseLayer>();
    server.register_command::<MountOverlay>();
    server.register_command::<RemoveOverlayLayers>();
    server.register_command::<StartJobGuard>();
    server.register_command::<EndJobGuard>();
    server.register_command::<MapOwnGroups>();
    server.register_command::<WatchWrites>();
    server.register_command::<RenameOwnDirectory>();
    server.register_command::<LocateDirectory>();
    server.register_command::<CommitWatchedTree>();
    server.register_command::<ReportUsage>();
    server.register_command::<ReportQuotaUsage>();
    server.register_command::<SetQuota>();
    server.register_command::<WaitForPath>();
    server.register_command::<ReadWatchBatch>();
    server.register_command::<ShowPolicy>();
    server.register_command::<SetPolicy>();
    server.register_command::<SimulatePolicy>();
    server.register_command::<RunPolicy>();
    server.register_command::<ImportTree>();
}
