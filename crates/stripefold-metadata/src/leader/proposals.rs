//! Appends commands to the log, and passes the events of their entries to the owners of those.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use stripefold_protocol::clients::DirectoryLoad;
use stripefold_protocol::{Result, Timestamp};
use stripefold_raft::Urgency;
use stripefold_shard::{Command, Output, Reply, ShardState, TimedCommand};

use super::Leader;

/// Continues in a task if it is dropped early. The entry is applied anyway, and without its events a
/// transaction would get no driver and a session no notification.
struct Proposal {
    leader: Arc<Leader>,
    completion: Option<BoxFuture<'static, Result<Output>>>,
}

impl Future for Proposal {
    type Output = Result<Output>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let completion = self.completion.as_mut().expect("the proposal has not completed");
        let result = ready!(completion.poll_unpin(context));
        self.completion = None;
        Poll::Ready(result)
    }
}

impl Drop for Proposal {
    fn drop(&mut self) {
        if let Some(completion) = self.completion.take() {
            self.leader.spawn(completion.map(drop));
        }
    }
}

impl Leader {
    /// Appends `command` to the log in call order. The events of the entry are handled even if the
    /// future is dropped.
    pub fn propose(
        self: &Arc<Self>,
        command: Command,
    ) -> impl Future<Output = Result<Output>> + Send + use<> {
        self.propose_after(Timestamp::default(), command)
    }

    /// Like [`Self::propose`], and gives the entry a time after `observed_time`.
    pub fn propose_after(
        self: &Arc<Self>,
        observed_time: Timestamp,
        command: Command,
    ) -> impl Future<Output = Result<Output>> + Send + use<> {
        self.propose_command(observed_time, command, Urgency::Immediate(None))
    }

    /// Like [`Self::propose`], for a command that no client waits for.
    pub fn propose_deferred(
        self: &Arc<Self>,
        command: Command,
    ) -> impl Future<Output = Result<Output>> + Send + use<> {
        self.propose_command(Timestamp::default(), command, Urgency::Deferred)
    }

    pub fn propose_command(
        self: &Arc<Self>,
        observed_time: Timestamp,
        command: Command,
        urgency: Urgency<ShardState>,
    ) -> impl Future<Output = Result<Output>> + Send + use<> {
        let time = self.node.clock.choose_time_after(observed_time);
        let busy_shards = self.node.busy_shards.find_shards(self.runtime.now());
        let name_attempt = self.begin_name_attempt(&command);
        let is_name_reserved = name_attempt.as_ref().is_some_and(|attempt| attempt.is_reserved);
        let command = TimedCommand { time, command, busy_shards, is_name_reserved };
        let proposal = self.is_current().then(|| self.executor.execute(command, urgency));
        let leader = self.clone();
        let completion = async move {
            let mut output = proposal.ok_or_else(|| leader.create_not_leader_error())?.await?;
            // The timers of this term say nothing about leases that another leader has renewed.
            if !leader.is_current() {
                return Err(leader.create_not_leader_error());
            }
            leader.handle_events(&mut output);
            name_attempt
                .into_iter()
                .for_each(|attempt| leader.end_name_attempt(attempt, &output.reply));
            match output.reply {
                Reply::Refused(error) => Err(error),
                _ => Ok(output),
            }
        };
        Proposal { leader: self.clone(), completion: Some(completion.boxed()) }
    }

    fn handle_events(self: &Arc<Self>, output: &mut Output) {
        let mut events = std::mem::take(&mut output.events);
        self.policies.handle_events(&mut events);
        self.watches.record_changes(&events.watch_keys);
        self.sessions.handle_events(&events, output.index);
        self.leases.handle_events(&events, &self.runtime);
        for (directory, _) in events.entry_changes {
            self.reads.record_load(directory, DirectoryLoad::ONE_CHANGE);
        }
        if events.has_unlocked_entry {
            self.reads.retry_blocked_reads();
        }
        for directory in events.recalled_directories {
            self.start_recall(directory);
        }
        for item in events.lazy_items {
            drop(self.materialize_item(item));
        }
        for number in events.started_transactions {
            drop(self.drive_transaction(number));
        }
    }
}
