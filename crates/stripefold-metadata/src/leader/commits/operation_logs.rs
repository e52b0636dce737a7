//! Answers the requests that carry an operation log.

use std::sync::Arc;

use stripefold_protocol::metadata::{
    ApplyLog, Effects, LeaseKey, LogReply, LoggedChange, ReplayLog,
};
use stripefold_protocol::{Error, FileKind, InodeId, Result};
use stripefold_shard::{Command, Reply};

use crate::leader::Leader;

/// The inodes that `request` moves to another directory.
fn list_moved_inodes(request: &ApplyLog) -> Vec<InodeId> {
    let moves = request.operations.iter().filter(|operation| {
        matches!(&operation.change, LoggedChange::Rename { source, target, .. } if source.0 != target.0)
    });
    moves.map(|operation| operation.inode).collect()
}

impl Leader {
    pub async fn replay_log(self: &Arc<Self>, owner: u64, request: ReplayLog) -> Result<Effects> {
        let ReplayLog { ref log, cache, ref preconditions } = request;
        if log.mutation.is_some() || preconditions.len() != log.operations.len() {
            return Err(Error::Invalid(
                "a replay needs one item of preconditions per operation, and no mutation".into(),
            ));
        }
        let moved_ids = list_moved_inodes(log);
        let output = self.propose_after(log.observed_time, Command::ReplayLog { owner, request });
        let Reply::Log(report, _) = output.await?.reply else { return Err(Error::Busy) };
        // From the report, because an earlier attempt can have applied the operations.
        let name_keys = report.entries.iter().map(|change| LeaseKey::Contents(change.directory));
        let inode_keys = report.inodes.iter().flat_map(|inode| {
            inode.get_lease_key().into_iter().chain([LeaseKey::Contents(inode.id)])
        });
        self.wait_for_revocations(&Vec::from_iter(name_keys.chain(inode_keys)), cache).await?;
        self.wait_for_file_leases(&report.inodes, cache).await;
        self.invalidate_moved_scopes(&moved_ids, &report).await;
        Ok(report)
    }

    async fn invalidate_moved_scopes(&self, moved_ids: &[InodeId], report: &Effects) {
        for inode in &report.inodes {
            if inode.kind == FileKind::Directory && moved_ids.contains(&inode.id) {
                Box::pin(self.invalidate_scopes(inode.id)).await;
            }
        }
    }

    pub async fn apply_log(
        self: &Arc<Self>,
        owner: u64,
        is_disk_full: bool,
        request: ApplyLog,
    ) -> Result<LogReply> {
        let origin = (request.mutation.as_ref())
            .map(|mutation| (mutation.session.id, mutation.sequence, mutation.cache));
        if origin.is_some() {
            self.check_transaction_count()?;
        }
        let (time, ticket, session) = (request.observed_time, request.ticket, request.session.id);
        let moved_ids = list_moved_inodes(&request);
        let command = Command::ApplyLog { owner, is_disk_full, request };
        let cache = origin.map(|(_, _, cache)| cache).unwrap_or_default();
        let output = self.propose_with_ticket(time, command, ticket, (session, cache));
        let Reply::Log(report, progress) = output.await?.reply else { return Err(Error::Busy) };
        self.invalidate_moved_scopes(&moved_ids, &report).await;
        let mutation_result = match progress.zip(origin) {
            Some((Ok(progress), origin)) => {
                Some(self.finish_mutation(Reply::Progress(progress), origin).await?)
            }
            Some((Err(error), _)) => Some(Err(error)),
            None => None,
        };
        Ok(LogReply { report, mutation_result })
    }
}
