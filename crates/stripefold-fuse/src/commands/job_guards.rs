//! Starts and ends the [`JobGuard`] of `workspace run`.

use std::sync::OnceLock;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stripefold_client::LookupReply;
use stripefold_protocol::{EXECUTE_ACCESS, Errno, Error, InodeId, Name};

use super::{CommandContext, DirectoryToken, MountCommand};
use crate::job_guards::JobGuard;
use crate::wire::INodeNo;

/// Guards the caller's descendants until the channel is closed. It runs on their mount point or on an
/// ancestor. Returns false if `/proc` does not show the caller, whose job the mount can then at most delay.
#[derive(Serialize, Deserialize)]
pub struct StartJobGuard {
    /// The guarded components of the mount point's path: those below the root of the caller's mount.
    pub expected_names: Vec<Name>,
    /// The path from the channel's directory to the mount point.
    pub relative_names: Vec<Name>,
}

impl MountCommand for StartJobGuard {
    type Reply = bool;
    const NAME: &'static str = "start-job-guard";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<bool> {
        let (supervisor_id, uid) = context.caller_ids;
        if supervisor_id == 0 {
            // The access check can lack the caller's groups, and the supervisor watches the path itself.
            drop(self.insert_guard(context, Some(uid)).await);
        } else if context.adapter.processes.read_parent_id(supervisor_id).is_some() {
            return self.insert_guard(context, None).await.map(|()| true);
        }
        Ok(false)
    }
}

impl StartJobGuard {
    async fn insert_guard(self, context: &CommandContext, hidden_uid: Option<u32>) -> Result<()> {
        let CommandContext { adapter, client, token, caller_ids: (supervisor_id, _), .. } = context;
        let mut directory = context.directory;
        for name in &self.relative_names {
            context.check_access(directory, EXECUTE_ACCESS).await?;
            let LookupReply::Found(entry) = client.lookup(directory, name).await? else {
                return Err(Error::from(Errno::NotFound).into());
            };
            directory = entry.attributes.inode.id;
        }
        let root = InodeId(adapter.invalidator.to_kernel_id(INodeNo::ROOT).0);
        let mut entries = client.list_path_entries(root, directory, &self.expected_names).await?;
        entries.truncate(self.expected_names.len());
        let wait_deadline = OnceLock::new();
        let guard = JobGuard { supervisor_id: *supervisor_id, entries, hidden_uid, wait_deadline };
        let guard = adapter.invalidator.get_job_guards().insert_guard(*token, guard, false);
        adapter.commands.set_job_guard(*token, guard);
        Ok(())
    }
}

/// Ends the guard of another channel. Returns true if the workspace has stayed at its path.
#[derive(Serialize, Deserialize)]
pub struct EndJobGuard(pub DirectoryToken);

impl MountCommand for EndJobGuard {
    type Reply = bool;
    const NAME: &'static str = "end-job-guard";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<bool> {
        Ok(context.adapter.invalidator.get_job_guards().remove_guard(self.0))
    }
}
