//! The GETATTR of a path walk through a closed directory, and the purge that it waits for.
//!
//! A change checks the directory's mode again once it has the lock. If that GETATTR waits, it blocks
//! the purge, and nothing in the request tells it from that of a path walk. `ESTALE` is right for both:
//! the kernel releases the lock and repeats the system call.

use futures::future::try_join_all;
use stripefold_client::LookupReply;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, InodeId, Name, Result};

use crate::changes::UNCACHED_DURATION;
use crate::directory::{Gate, HazardKind, Sequence};
use crate::state::State;
use crate::{Coherence, KernelId, Request, SystemCall, ThreadId};

const MIN_POLL_INTERVAL: Tunable = Tunable::from_micros(500);
const MAX_POLL_INTERVAL: Tunable = Tunable::from_millis(50);
/// A purge that takes longer than this to get the lock is assumed to wait for a GETATTR.
const DEADLOCK_TIMEOUT: Tunable = Tunable::from_millis(3);
/// A repetition can queue for the directory lock for long. It can also end without a request.
const MAX_REPETITION_DURATION: Tunable = Tunable::from_secs(30);

impl Coherence {
    /// Call it before answering a GETATTR. Returns when a path walk may use the names in `id`.
    pub async fn pass_gate(&self, request: &Request, id: KernelId) -> Result<()> {
        // The mount can have been stopped, and this thread be the first to run again.
        self.0.client.revoke_lapsed_leases();
        let is_open = self.update_state(|state| {
            state.confirm_move(request, id);
            state.is_open(id)
        });
        if is_open { Ok(()) } else { Box::pin(self.wait_for_hazards(request, id)).await }
    }

    async fn wait_for_hazards(&self, request: &Request, id: KernelId) -> Result<()> {
        metrics::counter!("stripefold_fuse_delayed_walks_total").increment(1);
        let (runtime, settings) =
            (self.0.client.get_runtime(), self.0.client.get_cluster().get_settings());
        let lease_term = settings.get_effective_lease_term();
        // Twice the time in which every timeout that has started ends.
        let stall_timeout = 2 * lease_term.min(self.0.kernel.get_max_name_timeout());
        let (start, mut verified) = (runtime.now(), Vec::new());
        loop {
            let progress = self.0.progress.notified();
            self.poll_threads(|thread| {
                thread.reply.hazards.iter().any(|(directory, _)| *directory == id)
            });
            let (now, age) = (self.0.kernel.read_clock(), runtime.now() - start);
            let (gate, has_deadlocked, has_only_replaced) = {
                let mut state = self.0.state.lock();
                let directory = state.ensure_directory(id);
                let gate = directory.check_gate(request.arrival, &verified, now);
                let mut kinds = directory.hazards.values().map(|hazard| hazard.kind);
                (gate, directory.has_deadlocked, kinds.all(|kind| kind == HazardKind::Replaced))
            };
            match gate {
                Gate::Pass => return Ok(()),
                Gate::Verify(names) => {
                    self.start_purge(id);
                    let checks = names
                        .iter()
                        .map(|(hazard, name, inode)| self.verify_name(id, *hazard, name, *inode));
                    verified.extend(try_join_all(checks).await?);
                    continue;
                }
                _ if age >= 2 * lease_term + settings.request_timeout => {
                    return Err(Error::Timeout);
                }
                Gate::WaitForChange => {}
                // The thread of the change usually confirms it first.
                Gate::WaitForPurge { .. }
                    if has_only_replaced && age < MIN_POLL_INTERVAL.get_value() => {}
                Gate::WaitForPurge { can_hold_lock } => {
                    self.start_purge(id);
                    if can_hold_lock && (has_deadlocked || age >= DEADLOCK_TIMEOUT.get_value()) {
                        self.release_lock(request.thread, id, age >= stall_timeout)?;
                    }
                }
            }
            let interval =
                (age / 4).clamp(MIN_POLL_INTERVAL.get_value(), MAX_POLL_INTERVAL.get_value());
            drop(runtime.run_with_timeout(interval, progress).await);
        }
    }

    /// Returns `hazard`, which holds path walks from now on unless `name` still refers to `inode`.
    async fn verify_name(
        &self,
        directory: KernelId,
        hazard: Sequence,
        name: &Name,
        inode: InodeId,
    ) -> Result<Sequence> {
        match self.0.client.lookup(self.get_inode_id(directory), name).await {
            Ok(LookupReply::Found(entry)) if entry.attributes.inode.id == inode => {}
            Ok(_) | Err(Error::Posix(_)) => {
                self.0.state.lock().ensure_directory(directory).contradict(hazard)
            }
            Err(error) => return Err(error),
        }
        Ok(hazard)
    }

    /// Fails with `Stale` if the call of `thread` can hold the lock of `id` and the kernel would repeat
    /// it. If `is_overdue`, it also fails when in doubt.
    pub(crate) fn release_lock(
        &self,
        thread: ThreadId,
        id: KernelId,
        is_overdue: bool,
    ) -> Result<()> {
        let system_call = self.0.threads.read_system_call(thread);
        let is_first_attempt = self.is_first_attempt(thread, system_call);
        let is_released = match system_call {
            Some(SystemCall::Other) => false,
            Some(SystemCall::Bind) | None => is_overdue,
            _ => is_overdue || is_first_attempt,
        };
        if !is_released {
            return Ok(());
        }
        metrics::counter!("stripefold_fuse_repeated_changes_total").increment(1);
        // The repeated call cannot release its locks again, so no hazard may arise behind them. The
        // other directory of a rename is not known, and is likely to be one that has just been used.
        self.update_state(|state| {
            let mut directories = vec![id];
            if system_call == Some(SystemCall::Rename) {
                directories
                    .extend(state.threads.get(&thread).and_then(|thread| thread.last_lookup));
                directories.extend(
                    state
                        .directories
                        .iter()
                        .filter(|(_, directory)| {
                            directory.change_count > 0
                                || directory.change_end > state.previous_period_start
                        })
                        .map(|(id, _)| *id),
                );
            }
            directories.into_iter().for_each(|id| state.stop_caching_names(thread, id));
            state.ensure_directory(id).has_deadlocked = true;
        });
        Err(Errno::Stale.into())
    }

    /// Call it before any request of `thread` is answered with `ESTALE`.
    pub fn record_repetition(&self, thread: ThreadId) {
        let system_call = self.0.threads.read_system_call(thread);
        let mut state = self.0.state.lock();
        let start = state.sequence;
        if let Some(thread) = state.threads.get_mut(&thread) {
            (thread.repeated_call, thread.repetition_start) = (Some(system_call), start);
        }
    }

    pub(crate) fn start_purge(&self, id: KernelId) {
        if !std::mem::replace(&mut self.0.state.lock().ensure_directory(id).is_purging, true) {
            self.0.client.get_runtime().spawn(self.clone().purge_hazards(id));
        }
    }

    async fn purge_hazards(self, id: KernelId) {
        loop {
            let (mut hazards, mut names, mut inodes) = (Vec::new(), Vec::new(), Vec::new());
            let start = self.update_state(|state| {
                let directory = state.ensure_directory(id);
                for (hazard_id, hazard, invalidation) in directory.list_purge_batch() {
                    hazards.push(hazard_id);
                    names.push((hazard.name.clone(), invalidation));
                    if let HazardKind::RevokedAttributes(inode) = hazard.kind {
                        inodes.push(inode);
                    }
                }
                directory.is_purging = !hazards.is_empty();
                state.create_sequence()
            });
            if hazards.is_empty() {
                return;
            }
            if self.0.kernel.invalidate_names(id, names).await.is_err() {
                // The hazards end with their timeouts.
                self.0.state.lock().ensure_directory(id).is_purging = false;
                return;
            }
            // The replies that held the lock have created their inodes by now.
            inodes.into_iter().for_each(|inode| self.0.kernel.invalidate_attributes(inode));
            self.update_state(|state| {
                state.ensure_directory(id).end_purge_batch(&hazards, start);
                state.actions.has_progress = true;
            });
        }
    }
}

impl State {
    /// Lets no hazard arise in `id` while `thread` repeats its call.
    fn stop_caching_names(&mut self, thread: ThreadId, id: KernelId) {
        self.revoke_directory(id);
        let now = self.kernel.read_clock();
        let directory = self.ensure_directory(id);
        directory.uncached_until = now + UNCACHED_DURATION.get_value();
        directory.repeating_threads.insert(thread, now + MAX_REPETITION_DURATION.get_value());
    }
}
