//! Keeps the kernel's name and attribute caches within the client's leases (I7).
//!
//! Every path walk checks a directory's mode before it uses a name in it, and attributes can be
//! invalidated without a lock. So a revocation only invalidates attributes, and never waits. The names
//! are purged while the next path walk waits for its GETATTR. See docs/design/kernel-coherence.md.

mod alias_ids;
mod aliases;
mod cached_names;
mod call_queue;
mod changes;
mod directory;
mod handover;
mod helpers;
mod hidden_renames;
mod kernel;
mod listing_markers;
mod locked_replies;
mod moved_directories;
mod moved_sources;
mod removals;
mod repetitions;
mod replies;
mod sources;
mod stalled_locks;
mod state;

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_client::{Client, KernelCache, LeaseId, LookupReply};
use stripefold_platform::BoxFuture;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Inode, InodeId, Name, Result};
use tokio::sync::Notify;

pub use self::call_queue::CallQueue;
pub use self::changes::{Change, ChangeOutcome};
use self::directory::Sequence;
pub use self::handover::SavedCoherence;
use self::helpers::{Helper, Helpers};
pub use self::kernel::*;
pub use self::removals::RemovalTargets;
pub use self::replies::{EntryTimeouts, ReplyKind};
use self::state::{Actions, State, Thread};

const SWEEP_INTERVAL: Tunable = Tunable::from_secs(2);

/// The owner of what the kernel caches for one mount.
#[derive(Clone)]
pub struct Coherence(Arc<Shared>);

struct Shared {
    client: Client,
    kernel: Arc<dyn Notifications>,
    threads: Arc<dyn Threads>,
    state: Mutex<State>,
    helpers: Helpers,
    /// Signals that a hazard has ended or a directory lock has been released.
    progress: Notify,
}

/// A request that uses or changes names or attributes. Keep it until its reply is written.
#[derive(Clone)]
pub struct Request {
    thread: ThreadId,
    arrival: Sequence,
    /// That of the thread's previous request.
    previous_arrival: Sequence,
    helper: Option<Arc<Helper>>,
    pending_reply: Arc<()>,
}

impl Request {
    pub fn watch_reply(&self) -> ReplyWatch {
        let pending_reply = Arc::downgrade(&self.pending_reply);
        ReplyWatch { thread: self.thread, arrival: self.arrival, pending_reply }
    }
}

/// See [`Coherence::is_reply_applied`].
#[derive(Clone)]
pub struct ReplyWatch {
    thread: ThreadId,
    arrival: Sequence,
    pending_reply: Weak<()>,
}

/// The answer to a LOOKUP.
pub enum Resolution {
    /// Needs [`Coherence::grant_entry`] or [`Coherence::grant_absence`].
    Name(LookupReply),
    /// Has no timeouts. Unless it is sent, call [`Coherence::forget_inode`].
    Node(KernelId, Arc<Inode>),
}

impl Coherence {
    /// Registers itself as the [`KernelCache`] of `client`.
    pub fn start(
        client: Client,
        kernel: Arc<dyn Notifications>,
        threads: Arc<dyn Threads>,
    ) -> Self {
        let (state, progress) = (Mutex::new(State::new(kernel.clone())), Notify::new());
        let shared = Arc::new(Shared {
            client,
            kernel,
            threads,
            state,
            helpers: Helpers::default(),
            progress,
        });
        let (weak, runtime) =
            (WeakCoherence(Arc::downgrade(&shared)), shared.client.get_runtime().clone());
        shared.client.set_kernel_cache(Arc::new(weak.clone()));
        shared.client.get_runtime().spawn(async move {
            while weak.call(Self::sweep).is_some() {
                runtime.sleep(SWEEP_INTERVAL.get_value()).await;
            }
        });
        Self(shared)
    }

    /// Call it for each LOOKUP, GETATTR, READDIRPLUS and change. A thread waits for these, so it has
    /// applied its previous reply.
    pub fn begin_request(&self, thread: ThreadId) -> Request {
        let pending_reply = Arc::new(());
        let (arrival, previous_arrival, is_new) = self.update_state(|state| {
            state.confirm_reply(thread);
            let arrival = state.create_sequence();
            let is_new = !state.threads.contains_key(&thread);
            let record = state.threads.entry(thread).or_default();
            record.pending_reply = Arc::downgrade(&pending_reply);
            (arrival, std::mem::replace(&mut record.request, arrival), is_new)
        });
        if is_new && thread != 0 && self.0.threads.is_observable(thread) {
            self.0.state.lock().threads.entry(thread).or_default().is_observable = true;
        } else if is_new {
            self.0.state.lock().record_hidden_caller();
        }
        let helper = self.0.helpers.read().get(&thread).cloned();
        Request { thread, arrival, previous_arrival, helper, pending_reply }
    }

    /// True only on evidence that the kernel has applied `reply`.
    pub fn is_reply_applied(&self, reply: &ReplyWatch) -> bool {
        let last_arrival =
            self.0.state.lock().threads.get(&reply.thread).map(|thread| thread.request);
        reply.thread != 0
            && (last_arrival > Some(reply.arrival)
                || reply.pending_reply.strong_count() == 0 && self.0.threads.is_idle(reply.thread))
    }

    pub async fn lookup_name(&self, request: &Request, location: &Location) -> Result<Resolution> {
        if let Some(helper) = &request.helper {
            return Box::pin(self.resolve_for_helper(helper, location)).await;
        }
        let reply = self.0.client.lookup(self.get_inode_id(location.0), &location.1).await?;
        let (sources, removal_alias) = self.update_state(|state| {
            state.record_unlocked_getattr(request.thread);
            let sources = state.record_lookup(request, location, &reply);
            let inode = moved_sources::find_inode(&reply);
            (sources, state.create_removal_alias(request.thread, location, inode))
        });
        if let LookupReply::Found(entry) = &reply {
            let inode = &entry.attributes.inode;
            if let Some(id) = removal_alias {
                return Ok(Resolution::Node(id, inode.clone()));
            }
            if !sources.is_empty()
                && let Some(id) =
                    Box::pin(self.check_sources(request, location, inode, sources)).await?
            {
                return Ok(Resolution::Node(id, inode.clone()));
            }
            self.prepare_lookup_reply(request, location, inode).await;
        }
        Ok(Resolution::Name(reply))
    }

    /// Call it for each OPEN and OPENDIR, which show that the path walk of `thread` has succeeded.
    pub fn end_path_walk(&self, thread: ThreadId) {
        self.update_state(|state| {
            state.confirm_reply(thread);
            state.end_path_walk(thread);
            state.record_unlocked_thread(thread);
        });
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let (result, actions) = {
            let mut state = self.0.state.lock();
            (update(&mut state), std::mem::take(&mut state.actions))
        };
        let Actions { invalid_attributes, ended_hazards, purges, probes, removals, has_progress } =
            actions;
        invalid_attributes.into_iter().for_each(|id| self.0.kernel.invalidate_attributes(id));
        for (directory, id) in ended_hazards {
            self.0.state.lock().ensure_directory(directory).hazards.remove(&id);
        }
        purges.into_iter().for_each(|directory| self.start_purge(directory));
        if !probes.is_empty() {
            self.0.client.get_runtime().spawn(self.clone().probe_locks(probes));
        }
        for (directory, name) in removals {
            let removal =
                self.0.kernel.invalidate_names(directory, vec![(name, NameInvalidation::Remove)]);
            // After a failure the directory only keeps both of its ids for longer.
            self.0.client.get_runtime().spawn(async move { drop(removal.await) });
        }
        if has_progress {
            self.0.progress.notify_waiters();
        }
        result
    }

    /// Ends after `timeout` at the latest. `condition` may depend only on what `progress` signals.
    async fn wait_until(&self, timeout: Duration, condition: impl Fn(&State) -> bool) {
        let wait = async {
            loop {
                let progress = self.0.progress.notified();
                if condition(&self.0.state.lock()) {
                    return;
                }
                progress.await;
            }
        };
        drop(self.0.client.get_runtime().run_with_timeout(timeout, wait).await);
    }

    /// Confirms the replies to the idle threads that `is_selected` accepts.
    fn poll_threads(&self, is_selected: impl Fn(ThreadId, &Thread) -> bool) {
        let replies: Vec<_> = (self.0.state.lock().threads.iter())
            // A thread is idle while it waits for its reply, too.
            .filter(|(id, thread)| {
                is_selected(**id, thread) && thread.pending_reply.strong_count() == 0
            })
            .map(|(id, thread)| (*id, thread.request))
            .collect();
        for (id, request) in replies.into_iter().filter(|(id, _)| self.0.threads.is_idle(*id)) {
            self.update_state(|state| state.record_idle_thread(id, request));
        }
    }

    fn sweep(&self) {
        self.poll_threads(|_, thread| !thread.reply.is_empty() || thread.repeated_call.is_some());
        let first_period = self.update_state(State::begin_period);
        let directories: Vec<_> = self.0.state.lock().directories.keys().copied().collect();
        let mut probes = BTreeSet::new();
        for id in directories {
            let mut state = self.0.state.lock();
            state.sweep_directory(id, first_period);
            if !state.list_uncached_sources(id).is_empty() {
                probes.insert(id);
            }
        }
        self.update_state(|state| {
            let threads = state.threads.values();
            let old_threads = threads.filter(|thread| thread.request < state.previous_period_start);
            probes.extend(old_threads.filter_map(Thread::find_source_directory));
            state.actions.probes.extend(probes);
        });
    }
}

/// Avoids a reference cycle through the client.
#[derive(Clone)]
struct WeakCoherence(Weak<Shared>);

impl WeakCoherence {
    fn call(&self, action: impl FnOnce(&Coherence)) -> Option<()> {
        self.0.upgrade().map(|shared| action(&Coherence(shared)))
    }
}

impl KernelCache for WeakCoherence {
    fn prepare_revocation(&self, directory: InodeId) -> Option<BoxFuture<'static, ()>> {
        Coherence(self.0.upgrade()?).wait_for_locked_replies(directory)
    }

    fn revoke_lease(&self, lease: LeaseId) {
        self.call(|coherence| {
            coherence.poll_threads(|_, thread| thread.reply.depends_on(lease));
            coherence.update_state(|state| state.revoke_lease(lease));
        });
    }

    fn refresh_times(&self, directory: InodeId) {
        self.call(|coherence| {
            coherence
                .update_state(|state| state.refresh_times(state.aliases.get_kernel_id(directory)));
        });
    }

    fn hide_previous_name(&self, directory: InodeId, name: &Name) {
        self.call(|coherence| {
            coherence.update_state(|state| state.hide_previous_name(directory, name))
        });
    }
}
