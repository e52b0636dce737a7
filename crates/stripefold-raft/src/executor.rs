//! Executes commands once, on the leader, and replicates their write sets.
//!
//! The executor has a copy of the state that includes its uncommitted entries. Reads never see that
//! copy: the group's own state follows by applying the write sets, as on a follower.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use stripefold_protocol::acknowledgement::Ticket;
use stripefold_protocol::timing::MAX_DEFERRAL;
use stripefold_protocol::{Error, Result};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc, oneshot};

use crate::deferral::{BUSY_PERIOD, Waiters};
use crate::group::{GroupCore, receive_result};
use crate::node::Node;
use crate::replica::{Completion, EntryTicket, Replica, WriteSetEntry};
use crate::write_set::find_max_value_length;
use crate::write_set_parts::split_write_set;
use crate::{CacheMisses, Group, GroupStore, MAX_COMMAND_LENGTH, StateMachine};

const MAX_QUEUE_LENGTH: usize = 1 << 16;
const MAX_BATCH_LENGTH: usize = 64;
/// A batch ends with the write set that reaches this size, since only a whole batch is refused.
const MAX_BATCH_SIZE: usize = 1 << 20;
/// A split write set has at least this many parts, so that they are far shorter than the limit.
const MIN_PART_COUNT: usize = 12;

/// Returns the length above which a write set is split, or `None` while a replica cannot join parts.
pub type SplitLength = Box<dyn Fn() -> Option<usize> + Send + Sync>;

/// A state machine whose [`StateMachine::apply`] takes write sets.
pub trait Executable: StateMachine {
    type Command: Clone + Send + 'static;
    type Reply: Send + 'static;

    /// Returns the state from which execution continues after `applied_index`.
    fn copy_for_execution(&self, applied_index: u64) -> Self;

    /// The changes of `store` become the entry at `index`. An error stops the host.
    fn execute(
        &mut self,
        index: u64,
        command: Self::Command,
        store: &mut GroupStore,
    ) -> Result<Self::Reply>;

    /// Records in `misses` what `command` would read from the disk. Only a hint: the commands
    /// before it in its batch have not run yet.
    fn prefetch(&self, command: &Self::Command, store: &GroupStore, misses: &CacheMisses);
}

/// Runs right after a command. Returns the encoded response to its client if nothing but the commit
/// of the entry has to precede that.
pub type Preview<M> = Box<dyn FnOnce(&M, &<M as Executable>::Reply) -> Option<Bytes> + Send + Sync>;

/// Makes the replicas acknowledge an entry to the client that has chosen `ticket`.
pub struct TicketRequest<M: Executable> {
    pub ticket: Ticket,
    /// Without it the client has to wait for the ordinary reply.
    pub preview: Option<Preview<M>>,
}

/// Holds the reply until its entry is applied, so that the caller is woken only once.
type ReplySender<M> = oneshot::Sender<Result<<M as Executable>::Reply>>;
type Request<M> = (<M as Executable>::Command, Urgency<M>, ReplySender<M>);

pub enum Urgency<M: Executable> {
    Immediate(Option<TicketRequest<M>>),
    /// In a busy group it waits for the next immediate command, for at most [`MAX_DEFERRAL`].
    Deferred,
}

fn has_immediate_request<M: Executable>(requests: &[Request<M>]) -> bool {
    requests.iter().any(|(_, urgency, _)| matches!(urgency, Urgency::Immediate(_)))
}

/// Accepts commands for one term.
pub struct Executor<M: Executable> {
    sender: mpsc::Sender<Request<M>>,
    /// Held while a batch is executed, and during a pause.
    batch_lock: Arc<Mutex<()>>,
    waiters: Arc<Waiters>,
}

impl<M: Executable> Executor<M> {
    /// The executor works until it is dropped or `stop` completes.
    pub fn start(
        group: Group<M>,
        term: u64,
        split_length: SplitLength,
        stop: BoxFuture<'static, ()>,
    ) -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUE_LENGTH);
        let node = group.node.clone();
        let batch_lock = Arc::<Mutex<()>>::default();
        let waiters = Arc::<Waiters>::default();
        let (task_lock, task_waiters) = (batch_lock.clone(), waiters.clone());
        let task = node.lifecycle.supervise(async move {
            tokio::select! {
                biased;
                () = stop => Ok(()),
                result = run_executor(group, term, split_length, receiver, &task_lock, &task_waiters) => result,
            }
        });
        node.runtime.spawn_inline_or_on_thread("raft-execute", task);
        Self { sender, batch_lock, waiters }
    }

    /// Deferred commands are executed at once while the result exists.
    pub fn suspend_deferral(&self) -> impl Drop {
        self.waiters.add_waiter()
    }

    /// Returns once `group` has applied all executed commands. Further ones wait for the guard.
    pub async fn pause_execution(&self, group: &Group<M>) -> Result<OwnedMutexGuard<()>> {
        let guard = self.batch_lock.clone().lock_owned().await;
        let last_index = group.core.replica.lock().get_last_index();
        group.wait_until_applied(last_index).await.map(|()| guard)
    }

    /// Enqueued at the call, in call order. Resolves after the local apply. `NotLeader` leaves the
    /// outcome unknown; `Busy` means overload and has no effect.
    pub fn execute(
        &self,
        command: M::Command,
        urgency: Urgency<M>,
    ) -> impl Future<Output = Result<M::Reply>> + use<M> {
        let (sender, receiver) = oneshot::channel();
        let is_full = matches!(
            self.sender.try_send((command, urgency, sender)),
            Err(mpsc::error::TrySendError::Full(_))
        );
        async move {
            if is_full {
                return Err(Error::Busy);
            }
            receive_result(receiver).await
        }
    }
}

async fn run_executor<M: Executable>(
    group: Group<M>,
    term: u64,
    split_length: SplitLength,
    mut receiver: mpsc::Receiver<Request<M>>,
    batch_lock: &Mutex<()>,
    waiters: &Waiters,
) -> Result<()> {
    let _exclusive_guard = group.core.executor_lock.lock().await;
    let (mut requests, mut busy_end, runtime) = (Vec::new(), None, &group.node.runtime);
    let mut splitting = Splitting { split_length, part_count: 0 };
    // A batch that the log refuses leaves the copy ahead of it, so another copy takes over.
    while let Some(mut copy) = StateCopy::create(&group).await {
        loop {
            if requests.is_empty() && receiver.recv_many(&mut requests, MAX_BATCH_LENGTH).await == 0
            {
                return Ok(());
            }
            if !has_immediate_request(&requests) && Some(runtime.now()) < busy_end {
                let receiving = receive_immediate_request(&mut receiver, &mut requests, waiters);
                drop(runtime.run_with_timeout(MAX_DEFERRAL, receiving).await);
            }
            if has_immediate_request(&requests) {
                busy_end = Some(runtime.now() + BUSY_PERIOD);
            }
            group.node.log_window.wait_for_space().await;
            let _batch_guard = batch_lock.lock().await;
            copy.prefetch(&group.node, &requests);
            if !copy.execute_batch(&group.node, &group.core, term, &mut splitting, &mut requests)? {
                break;
            }
        }
    }
    Ok(())
}

/// Also ends when the batch is full, or when a request can be waiting for it.
async fn receive_immediate_request<M: Executable>(
    receiver: &mut mpsc::Receiver<Request<M>>,
    requests: &mut Vec<Request<M>>,
    waiters: &Waiters,
) {
    let receiving = async {
        while receiver.recv_many(requests, MAX_BATCH_LENGTH - requests.len()).await > 0
            && !has_immediate_request(requests)
        {}
    };
    tokio::select! {
        biased;
        () = receiving => {}
        () = waiters.wait_for_waiter() => {}
    }
}

struct Splitting {
    split_length: SplitLength,
    /// The entries that precede that of the next command. A command dates its changes with the index of
    /// the entry that applies them, so it is executed again once its length is known.
    part_count: u32,
}

impl Splitting {
    /// Returns the number of parts that `write_set` needs, which is 0 if it fits in an entry.
    fn count_parts(&self, write_set: &[u8]) -> Result<u32> {
        let (length, split_length) = (write_set.len(), (self.split_length)());
        let indivisible_length = match split_length {
            Some(split_length) if length <= split_length => return Ok(0),
            // Snapshots and backups send each value in one message.
            Some(_) => find_max_value_length(write_set),
            None => length,
        };
        if indivisible_length > MAX_COMMAND_LENGTH {
            return Err(Error::Invalid(format!(
                "a command changes {indivisible_length} bytes at once, but the limit is {MAX_COMMAND_LENGTH}"
            )));
        }
        Ok(split_length.map_or(0, |split_length| (length * MIN_PART_COUNT / split_length) as u32))
    }
}

struct StateCopy<M> {
    machine: M,
    store: GroupStore,
    /// The store's older overlay has the changes up to this index.
    frozen_index: u64,
}

impl<M: Executable> StateCopy<M> {
    /// Returns `None` once the group is removed.
    async fn create(group: &Group<M>) -> Option<Self> {
        let last_index = group.core.replica.lock().get_last_index();
        group.wait_until_applied(last_index).await.ok()?;
        Some(group.read(|machine, store, index| Self {
            machine: machine.copy_for_execution(index),
            store: store.copy_for_execution(),
            frozen_index: index,
        }))
    }

    /// Executing would make one disk read at a time.
    fn prefetch(&self, node: &Node, requests: &[Request<M>]) {
        if !node.store.recent_misses.is_cold() {
            return;
        }
        let mut misses = CacheMisses::new(true);
        let mut commands: Vec<_> = requests.iter().map(|(command, ..)| command).collect();
        for _ in 0..CacheMisses::MAX_ROUND_COUNT {
            commands.retain(|command| {
                let previous_count = misses.get_count();
                self.machine.prefetch(command, &self.store, &misses);
                misses.get_count() > previous_count
            });
            if commands.is_empty() {
                return;
            }
            misses.load(&node.store);
        }
    }

    /// Takes a prefix of `requests`. Returns false if the copy has changes that the log lacks.
    fn execute_batch(
        &mut self,
        node: &Arc<Node>,
        core: &Arc<GroupCore>,
        term: u64,
        splitting: &mut Splitting,
        requests: &mut Vec<Request<M>>,
    ) -> Result<bool> {
        let mut part_count = std::mem::take(&mut splitting.part_count);
        let _proposal_guard = core.proposal_lock.lock();
        let replica = core.replica.lock();
        let (admission, stored_index) =
            (replica.admit_write_sets(node, term), replica.get_synced_checkpoint_index());
        drop(replica);
        let first_index = match admission {
            Ok(index) => index,
            Err(error) => {
                requests.drain(..).for_each(|(.., sender)| drop(sender.send(Err(error.clone()))));
                return Ok(true);
            }
        };
        if stored_index >= self.frozen_index {
            let stored_changes = self.store.rotate_overlays();
            node.runtime.spawn(async move { drop(stored_changes) });
            self.frozen_index = first_index - 1;
        }

        let (mut entries, mut size, mut is_logged) = (Vec::with_capacity(requests.len()), 0, true);
        let mut remaining_requests = std::mem::take(requests).into_iter();
        for (command, urgency, sender) in remaining_requests.by_ref() {
            let index = first_index + entries.len() as u64 + u64::from(part_count);
            let execute = |store: &mut _| self.machine.execute(index, command.clone(), store);
            let (reply, mut write_set) = self.store.record_write_set(execute);
            let reply = reply?;
            match splitting.count_parts(&write_set) {
                // The parts may be twice as long as planned, since a later index can have more bytes.
                Ok(needed_count) if needed_count <= 2 * part_count => {}
                result => {
                    match result {
                        Ok(needed_count) => {
                            splitting.part_count = needed_count;
                            requests.push((command, urgency, sender));
                        }
                        Err(error) => drop(sender.send(Err(core.record_refusal(node, error)))),
                    }
                    is_logged = false;
                    break;
                }
            }
            size += write_set.len();
            if part_count > 0 {
                metrics::counter!("stripefold_raft_split_write_sets_total").increment(1);
                let parts;
                (parts, write_set) = split_write_set(&write_set, std::mem::take(&mut part_count));
                entries.extend(parts.into_iter().map(|write_set| WriteSetEntry {
                    write_set,
                    ticket: None,
                    complete: Box::new(drop),
                }));
            }
            let ticket = if let Urgency::Immediate(ticket) = urgency { ticket } else { None };
            let ticket = ticket.map(|TicketRequest { ticket, preview }| EntryTicket {
                ticket,
                response: preview.and_then(|preview| preview(&self.machine, &reply)),
            });
            let complete: Completion = Box::new(|result| drop(sender.send(result.map(|_| reply))));
            entries.push(WriteSetEntry { write_set, ticket, complete });
            if size >= MAX_BATCH_SIZE {
                break;
            }
        }
        requests.extend(remaining_requests);
        let append =
            |replica: &mut Replica| replica.append_write_sets(node, term, first_index, entries);
        Ok(core.update(node, append) && is_logged)
    }
}
