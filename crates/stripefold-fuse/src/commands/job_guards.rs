//! Starts and ends the [`JobGuard`] of `workspace run`.

use anyhow::Result;
use fuser::INodeNo;
use serde::{Deserialize, Serialize};
use stripefold_protocol::{InodeId, Name};

use super::{CommandContext, DirectoryToken, MountCommand};
use crate::job_guards::JobGuard;

/// Guards the caller's descendants until the channel is closed. It runs on their mount point.
#[derive(Serialize, Deserialize)]
pub struct StartJobGuard {
    /// The components of the mount point's path, which save listing its ancestors.
    pub expected_names: Vec<Name>,
    /// See [`JobGuard::uid`].
    pub can_change_uid: bool,
}

impl MountCommand for StartJobGuard {
    type Reply = ();
    const NAME: &'static str = "start-job-guard";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let CommandContext { adapter, client, directory, token, .. } = context;
        let root = InodeId(adapter.invalidator.to_kernel_id(INodeNo::ROOT).0);
        let entries = client.list_path_entries(root, *directory, &self.expected_names).await?;
        let (supervisor_id, uid) = context.caller_ids;
        let uid = (!self.can_change_uid || !context.is_operator && uid != 0).then_some(uid);
        let guards = adapter.invalidator.get_job_guards();
        let guard = guards.insert_guard(*token, JobGuard { supervisor_id, uid, entries }, false);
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
