//! System calls that the mount makes on itself, in *helper* threads, for what no notification can do.
//!
//! A helper's requests wait for no hazard, and its LOOKUPs get no timeout. The request that a helper
//! serves can hold any lock, so each wait for a helper is bounded.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use futures::channel::oneshot;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefold_client::LookupReply;
use stripefold_platform::BoxFuture;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, FileKind, Name, Result};

use crate::{
    Coherence, HelperAction, HelperCall, HelperThread, KernelId, Location, NameInvalidation,
    Request, Resolution, TEMPORARY_NAME_PREFIX, ThreadId,
};

const POLL_INTERVAL: Tunable = Tunable::from_millis(1);
/// Ends the wait for a blocked helper whose state `/proc` does not show.
const MAX_POLL_COUNT: usize = 500;
/// The helper for an absent name stays blocked until the directory lock is free.
const MAX_HELPER_COUNT: usize = 512;

pub type Helpers = Arc<RwLock<FxHashMap<ThreadId, Arc<Helper>>>>;

pub struct Helper {
    /// The inode that it opens.
    target: KernelId,
    /// The name in the root under which it finds `target`, if that is no directory.
    temporary_name: Option<Name>,
    /// The name that it then opens in `target`.
    name: Option<Name>,
    invalidation: Option<NameInvalidation>,
    /// Its purpose is that the kernel applies the attributes in a reply.
    is_refresh: bool,
    /// It can hold a duplicate of a program's descriptor.
    can_hold_descriptor: bool,
    takes_inode_lock: bool,
    thread: OnceLock<HelperThread>,
    has_sent_getattr: AtomicBool,
    has_looked_up_name: AtomicBool,
    is_cancelled: AtomicBool,
}

/// Ends before its thread does, since thread ids are reused.
struct Registration(Helpers, ThreadId);

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.write().remove(&self.1);
    }
}

struct RunningHelper {
    coherence: Coherence,
    helper: Arc<Helper>,
    result: BoxFuture<'static, io::Result<()>>,
}

impl Drop for RunningHelper {
    fn drop(&mut self) {
        self.helper.is_cancelled.store(true, SeqCst);
        if let Some(name) = &self.helper.temporary_name
            && self.helper.has_looked_up_name.load(SeqCst)
        {
            let location = (self.coherence.0.kernel.get_root(), name.clone());
            self.coherence.update_state(|state| state.actions.removals.push(location));
        }
    }
}

#[derive(PartialEq)]
enum Outcome {
    Succeeded,
    /// It has found no valid dentry for its name, and waits for the directory lock or another LOOKUP.
    Blocked,
    Failed,
    TimedOut,
}

impl RunningHelper {
    async fn wait_for_outcome(&mut self) -> Outcome {
        let (shared, helper) = (&self.coherence.0, &self.helper);
        for _ in 0..MAX_POLL_COUNT {
            let runtime = shared.client.get_runtime();
            match runtime.run_with_timeout(POLL_INTERVAL.get_value(), &mut self.result).await {
                Ok(Ok(())) => return Outcome::Succeeded,
                Ok(Err(_)) => return Outcome::Failed,
                Err(_) => {}
            }
            let is_in_last_step =
                helper.invalidation.is_none() || helper.has_sent_getattr.load(SeqCst);
            if is_in_last_step
                && helper.thread.get().is_some_and(|thread| shared.threads.is_blocked(thread))
            {
                return Outcome::Blocked;
            }
        }
        Outcome::TimedOut
    }
}

impl Helper {
    /// The result of its GETATTR of `id`. After `Stale` the kernel repeats the path walk, and then
    /// revalidates the name in spite of its timeout, and without the directory lock.
    pub fn check_getattr(&self, id: KernelId) -> Result<()> {
        let is_first = id == self.target && !self.has_sent_getattr.swap(true, SeqCst);
        if is_first && self.invalidation.is_some() { Err(Errno::Stale.into()) } else { Ok(()) }
    }
}

impl Coherence {
    pub fn is_helper(&self, thread: ThreadId) -> bool {
        self.0.helpers.read().contains_key(&thread)
    }

    pub fn is_refreshing_helper(&self, thread: ThreadId) -> bool {
        self.0.helpers.read().get(&thread).is_some_and(|helper| helper.is_refresh)
    }

    /// The helpers that can hold a duplicate of a descriptor of the file `id`.
    pub fn list_descriptor_holders(&self, id: KernelId) -> Vec<ThreadId> {
        let helpers = self.0.helpers.read();
        let holders =
            helpers.iter().filter(|(_, helper)| helper.target == id && helper.can_hold_descriptor);
        holders.map(|(thread, _)| *thread).collect()
    }

    /// The directory in `/proc` of the helper `thread`.
    pub fn find_helper_path(&self, thread: ThreadId) -> Option<String> {
        Some(self.0.helpers.read().get(&thread)?.thread.get()?.proc_path.clone())
    }

    /// The running helpers of [`Self::lock_inode`] and [`Self::confirm_free_lock`] for `id`.
    pub fn list_lock_helpers(&self, id: KernelId) -> Vec<ThreadId> {
        let helpers = self.0.helpers.read();
        let locking =
            helpers.iter().filter(|(_, helper)| helper.target == id && helper.takes_inode_lock);
        locking.map(|(thread, _)| *thread).collect()
    }

    /// Runs `action` on the regular file `id` to its end, even if the result is dropped.
    pub fn start_file_action(
        &self,
        id: KernelId,
        action: HelperAction,
    ) -> BoxFuture<'static, io::Result<()>> {
        let mut call = self.start_helper((id, FileKind::Regular), action, None);
        let (sender, receiver) = oneshot::channel();
        self.0.client.get_runtime().spawn(async move {
            drop(sender.send(call.result.as_mut().await));
            drop(call);
        });
        Box::pin(async { receiver.await.map_err(io::Error::other)? })
    }

    /// Takes and releases the lock of the regular file `id`. Calls `report_blocking` if that has to wait.
    pub async fn lock_inode(&self, id: KernelId, report_blocking: impl FnOnce()) -> bool {
        let mut call = self.start_helper((id, FileKind::Regular), HelperAction::LockInode, None);
        match call.wait_for_outcome().await {
            Outcome::Blocked | Outcome::TimedOut => report_blocking(),
            outcome => return outcome == Outcome::Succeeded,
        }
        call.result.as_mut().await.is_ok()
    }

    /// Returns true if a helper has taken and released the lock of `id`.
    pub async fn confirm_free_lock(&self, id: KernelId, kind: FileKind) -> bool {
        let mut call = self.start_helper((id, kind), HelperAction::LockInode, None);
        call.wait_for_outcome().await == Outcome::Succeeded
    }

    fn generate_unused_name(&self) -> Name {
        let name =
            format!("{TEMPORARY_NAME_PREFIX}{:x}", self.0.client.get_runtime().generate_u64());
        Name::new(name.as_bytes()).expect("the name is valid")
    }

    fn start_helper(
        &self,
        (target, kind): (KernelId, FileKind),
        action: HelperAction,
        invalidation: Option<NameInvalidation>,
    ) -> RunningHelper {
        metrics::counter!("stripefold_fuse_helper_calls_total").increment(1);
        let temporary_name = (kind != FileKind::Directory).then(|| self.generate_unused_name());
        let path = match &temporary_name {
            Some(name) => Some(vec![name.clone()]),
            None => self.0.state.lock().aliases.find_path(self.0.kernel.get_root(), target),
        };
        let helper = Arc::new(Helper {
            target,
            temporary_name,
            name: if let HelperAction::OpenName(name) = &action {
                Some(name.clone())
            } else {
                None
            },
            invalidation,
            is_refresh: matches!(
                action,
                HelperAction::RefreshPermissions
                    | HelperAction::RefreshLinkCount
                    | HelperAction::SetTimes
            ),
            can_hold_descriptor: matches!(&action, HelperAction::WriteBack(call) if !call.thread_ids.is_empty()),
            takes_inode_lock: matches!(action, HelperAction::LockInode),
            thread: OnceLock::new(),
            has_sent_getattr: false.into(),
            has_looked_up_name: false.into(),
            is_cancelled: false.into(),
        });
        let (helpers, registered) = (self.0.helpers.clone(), helper.clone());
        let register_thread = Box::new(move |thread: HelperThread| -> Box<dyn Send> {
            let id = registered.thread.get_or_init(|| thread).id;
            helpers.write().insert(id, registered);
            Box::new(Registration(helpers, id))
        });
        let call = self.0.kernel.run_helper(
            target,
            HelperCall {
                path,
                is_temporary: helper.temporary_name.is_some(),
                action,
                register_thread,
            },
        );
        let (sender, receiver) = oneshot::channel();
        self.0.client.get_runtime().spawn(async move { drop(sender.send(call.await)) });
        let result = Box::pin(async { receiver.await.map_err(io::Error::other)? });
        RunningHelper { coherence: self.clone(), helper, result }
    }

    fn open_name(
        &self,
        (directory, name): Location,
        invalidation: Option<NameInvalidation>,
    ) -> RunningHelper {
        let action = HelperAction::OpenName(name);
        self.start_helper((directory, FileKind::Directory), action, invalidation)
    }

    /// Needs no lock. Returns true if no path walk can find the present dentry at `location` any more.
    /// A rename that has already found it can still move it with its timeout.
    pub(crate) async fn force_revalidation(
        &self,
        location: Location,
        invalidation: NameInvalidation,
    ) -> bool {
        if self.0.helpers.read().len() >= MAX_HELPER_COUNT {
            return false;
        }
        let mut call = self.open_name(location, Some(invalidation));
        match call.wait_for_outcome().await {
            Outcome::Succeeded | Outcome::Failed => {
                call.helper.has_sent_getattr.load(SeqCst)
                    && call.helper.has_looked_up_name.load(SeqCst)
            }
            outcome => outcome == Outcome::Blocked,
        }
    }

    /// Needs no lock. Returns true if the kernel has a positive dentry at `location`, and has ended its timeout.
    pub(crate) async fn expire_hashed_dentry(&self, location: Location) -> bool {
        let mut call = self.open_name(location, Some(NameInvalidation::Expire));
        call.wait_for_outcome().await == Outcome::Succeeded
            && call.helper.has_looked_up_name.load(SeqCst)
    }

    /// Returns true if the kernel has the recorded directory at `location`.
    pub(crate) async fn confirm_location(&self, location: Location) -> bool {
        let mut call = self.open_name(location, None);
        call.wait_for_outcome().await == Outcome::Succeeded
            && call.helper.has_looked_up_name.load(SeqCst)
    }

    /// Returns true on evidence that the LOOKUP `request` in `id` is not for the last component of a
    /// change, whose thread would hold the lock of `id` exclusively.
    pub(crate) async fn confirm_path_walk(&self, request: &Request, id: KernelId) -> bool {
        let has_other_holder = || {
            let mut state = self.0.state.lock();
            let directory = state.ensure_directory(id);
            directory.change_count > 0 || directory.lock_event > request.arrival
        };
        if has_other_holder() {
            return true;
        }
        // The LOOKUP of a name without a dentry needs the shared lock.
        let mut call = self.open_name((id, self.generate_unused_name()), None);
        call.wait_for_outcome().await;
        call.helper.has_looked_up_name.load(SeqCst) || has_other_holder()
    }

    /// Makes the kernel apply the current mode and owner of `id`, and discard each earlier reply to a
    /// GETATTR or LOOKUP. `thread` waits for a GETATTR of `id`. Returns false if no helper can open `id`.
    pub async fn apply_permissions(
        &self,
        thread: ThreadId,
        id: KernelId,
        kind: FileKind,
    ) -> Result<bool> {
        if self.refresh_permissions(id, kind).await? {
            return Ok(true);
        }
        let root = self.0.kernel.get_root();
        let is_unhashed = kind == FileKind::Directory
            && self.0.state.lock().aliases.find_path(root, id).is_none();
        // Another mount has moved or removed it, so a repeated path walk no longer finds this dentry.
        if is_unhashed && self.is_first_attempt(thread, None) {
            // An invalidation would make the kernel discard the reply to another thread's check.
            return Err(Errno::Stale.into());
        }
        Ok(false)
    }

    /// Like [`Self::apply_permissions`], for a request that the caller answers with an error.
    pub async fn refresh_permissions(&self, id: KernelId, kind: FileKind) -> Result<bool> {
        let (runtime, mut setattr_call) = (self.0.client.get_runtime(), None);
        let timeout = self.0.client.get_cluster().get_settings().request_timeout;
        let mut total_delay = std::time::Duration::ZERO;
        while total_delay < timeout {
            let mut call = self.start_helper((id, kind), HelperAction::RefreshPermissions, None);
            match (&mut call.result).await {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Ok(result.is_ok() && call.helper.has_sent_getattr.load(SeqCst)),
            }
            // Writes can overtake each GETATTR, but no SETATTR, which takes the inode lock. If the waiting
            // request holds that lock, there are no such writes.
            if kind == FileKind::Regular && setattr_call.is_none() {
                setattr_call = Some(self.start_helper((id, kind), HelperAction::SetTimes, None));
            }
            let delay = POLL_INTERVAL.get_value().max(total_delay / 4);
            runtime.sleep(delay).await;
            total_delay += delay;
        }
        Err(Error::Timeout)
    }

    /// The answer to a LOOKUP of `helper`. `Interrupted` is the error after which the kernel keeps a dentry.
    pub(crate) async fn resolve_for_helper(
        &self,
        helper: &Helper,
        location @ (directory, name): &Location,
    ) -> Result<Resolution> {
        let is_last = (*directory, Some(name)) == (helper.target, helper.name.as_ref());
        let is_temporary = Some(name) == helper.temporary_name.as_ref();
        let recorded = self.0.state.lock().aliases.find_directory(location);
        let found = match recorded.or(is_temporary.then_some(helper.target)) {
            _ if is_last && helper.invalidation == Some(NameInvalidation::Remove) => None,
            // Even if another mount has moved it: a failed revalidation detaches the mounts below it.
            Some(id) => {
                Some((id, self.0.client.get_attributes(self.get_inode_id(id)).await?.inode))
            }
            None if is_last && helper.invalidation.is_some() => {
                match self.0.client.lookup(self.get_inode_id(*directory), name).await? {
                    LookupReply::Found(entry) => Some(entry.attributes.inode)
                        .filter(|inode| inode.kind != FileKind::Directory)
                        .map(|inode| (inode.id.into(), inode)),
                    LookupReply::Absent(_) => None,
                }
            }
            None if is_last => None,
            None => return Err(Errno::Interrupted.into()),
        };
        let mut state = self.0.state.lock();
        if helper.is_cancelled.load(SeqCst) || state.aliases.find_directory(location) != recorded {
            return Err(Errno::Interrupted.into());
        }
        helper.has_looked_up_name.fetch_or(is_last || is_temporary, SeqCst);
        let Some((id, inode)) = found else {
            // The kernel unhashes the dentry, which a later helper must not hash again.
            state.aliases.clear_location(location);
            return Err(Errno::NotFound.into());
        };
        state.aliases.count_lookup(id);
        Ok(Resolution::Node(id, inode))
    }
}
