//! What a restricted client needs for the operations that its log repeats.
//!
//! An applied operation has no further effect, and can itself have ended the client's access, as the
//! removal of a file's last name in the subtree does. So only its report needs a permission.

use std::any::Any;

use crate::access::{Access, list_logged_accesses};
use crate::metadata::{ApplyLog, Effects, LogReply, ReplayLog};
use crate::{InodeId, Permission, Request};

/// What becomes of an item of [`crate::access::list_accesses`].
#[derive(Clone, Copy)]
pub enum Requirement {
    Unchanged,
    Dropped,
    /// Without this permission, the response has to omit the inode.
    Report(InodeId, Permission),
}

pub fn find_log(request: &impl Request) -> Option<&ApplyLog> {
    let request: &dyn Any = request;
    request.downcast_ref().or_else(|| Some(&request.downcast_ref::<ReplayLog>()?.log))
}

/// For a prefix of the accesses of `request`, whose operations before `applied_end` are applied.
pub fn list_requirements(request: &impl Request, applied_end: u64) -> Vec<Requirement> {
    let Some(log) = find_log(request) else { return Vec::new() };
    let replay = (request as &dyn Any).downcast_ref::<ReplayLog>();
    let positions = (0..).map(|index| log.start.saturating_add(index));
    let mut requirements = Vec::new();
    for (operation, position) in log.operations.iter().zip(positions.clone()) {
        let is_reported = replay.is_some() || position >= log.report_start;
        requirements.extend(list_logged_accesses(operation).into_iter().map(
            |access| match access {
                Access::Inode(id, _) if position < applied_end => {
                    let has_name = operation.list_names().any(|(directory, _)| directory == id);
                    let permission =
                        if has_name { Permission::Search } else { Permission::Inspect };
                    if is_reported {
                        Requirement::Report(id, permission)
                    } else {
                        Requirement::Dropped
                    }
                }
                _ => Requirement::Unchanged,
            },
        ));
    }
    // The accesses of a mutation would come first, and the shard refuses a replay with one.
    if let Some(replay) = replay.filter(|_| log.mutation.is_none()) {
        for (preconditions, position) in replay.preconditions.iter().zip(positions) {
            let requirement =
                if position < applied_end { Requirement::Dropped } else { Requirement::Unchanged };
            requirements.extend(preconditions.iter().flatten().map(|_| requirement));
        }
    }
    requirements
}

/// Makes the report in `response` show `hidden_inodes` as it shows purged ones.
pub fn redact_report(response: &mut dyn Any, hidden_inodes: &[InodeId]) {
    let report = match response.downcast_mut::<LogReply>() {
        Some(reply) => Some(&mut reply.report),
        None => response.downcast_mut::<Effects>(),
    };
    let Some(report) = report else { return };
    report.inodes.retain(|inode| !hidden_inodes.contains(&inode.id));
    for change in &mut report.entries {
        change.entry.take_if(|_| hidden_inodes.contains(&change.directory));
    }
}
