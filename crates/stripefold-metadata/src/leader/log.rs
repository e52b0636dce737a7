//! Answers the requests that carry an operation log.

use std::sync::Arc;

use stripefold_protocol::metadata::{ApplyLog, LogReply};
use stripefold_protocol::{Error, Result};

use super::Leader;
use super::early_replies::preview_log;
use crate::state::{Command, Reply};

impl Leader {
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
        let (time, ticket) = (request.observed_time, request.ticket);
        let command = Command::ApplyLog { owner, is_disk_full, request };
        let output = self.propose_with_ticket(time, command, ticket, preview_log);
        let Reply::Log(report, progress) = output.await?.reply else { return Err(Error::Busy) };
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
