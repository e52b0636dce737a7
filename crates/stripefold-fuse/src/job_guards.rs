//! Keeps a job from using what is at its path once its workspace is no longer mounted there.
//!
//! The kernel detaches or moves a mount with the dentry of its mount point or of an ancestor. Only a reply
//! or a notification of this process causes that, so the job is marked before the kernel acts.
//!
//! The requests of a job outside the mount's PID namespace equal those of its user's other processes there.
//! So all of them wait until the supervisor has ended that job.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use stripefold_coherence::ThreadId;
use stripefold_platform::Instant;
use stripefold_protocol::{InodeId, Name};

use crate::commands::DirectoryToken;
use crate::procfs::ProcessTable;
use crate::slow_operations::Opcode::{self, *};

/// An attempt fails if an ancestor of the caller exits during it.
const MAX_ANCESTRY_ATTEMPTS: usize = 4;
/// A refused LOOKUP would detach the workspaces of other jobs.
const GUARDED_OPCODES: &[Opcode] = &[
    Setattr,
    Mknod,
    Mkdir,
    Symlink,
    Link,
    Unlink,
    Rmdir,
    Rename,
    Create,
    Tmpfile,
    Open,
    Setxattr,
    Removexattr,
    Ioctl,
];

#[derive(Clone, Serialize, Deserialize)]
pub struct JobGuard {
    /// All processes of the job descend from it.
    pub supervisor_id: ThreadId,
    /// The parent, name and inode of the mount point and of each ancestor below the root of its mount.
    pub entries: Vec<(InodeId, Name, InodeId)>,
    /// The supervisor's user, if it is outside the mount's PID namespace.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hidden_uid: Option<u32>,
    /// Set by the first request that waits for the job's end. A stopped supervisor delays none beyond it.
    #[serde(skip)]
    pub wait_deadline: OnceLock<Instant>,
}

impl JobGuard {
    /// Root's job can change its user.
    fn can_have_hidden_user(&self, uid: u32) -> bool {
        self.hidden_uid.is_some_and(|job_uid| [0, uid].contains(&job_uid))
    }

    /// False for the steps of a replacement, whose locks on the ancestors would keep a killed job from exiting.
    fn can_change_replacement(
        &self,
        inode: InodeId,
        rename_target: Option<(InodeId, &Name)>,
    ) -> bool {
        !self.entries.iter().any(|(parent, name, _)| match rename_target {
            Some(target) => target == (*parent, name),
            None => inode == *parent,
        })
    }
}

#[derive(Clone, Default)]
pub struct JobGuards(Arc<RwLock<State>>);

/// Dropping it removes the guard.
pub struct GuardRegistration(JobGuards, DirectoryToken);

impl GuardRegistration {
    /// Also returns whether the workspace is detached.
    pub fn save_state(&self) -> Option<(JobGuard, bool)> {
        let (State { attached, detached, .. }, token) = (&*self.0.0.read(), &self.1);
        let guard = attached.get(token).or(detached.get(token))?;
        Some((guard.clone(), detached.contains_key(token)))
    }
}

impl Drop for GuardRegistration {
    fn drop(&mut self) {
        self.0.remove_guard(self.1);
    }
}

#[derive(Default)]
struct State {
    attached: FxHashMap<DirectoryToken, JobGuard>,
    detached: FxHashMap<DirectoryToken, JobGuard>,
    /// Contains all inodes in the entries of `attached`.
    directories: FxHashSet<InodeId>,
}

impl JobGuards {
    pub fn insert_guard(
        &self,
        token: DirectoryToken,
        guard: JobGuard,
        is_detached: bool,
    ) -> GuardRegistration {
        let State { attached, detached, directories } = &mut *self.0.write();
        if is_detached { detached } else { &mut *attached }.insert(token, guard);
        let entries = attached.values().flat_map(|guard| &guard.entries);
        *directories = entries.flat_map(|(parent, _, inode)| [*parent, *inode]).collect();
        GuardRegistration(self.clone(), token)
    }

    /// Returns true if the workspace is still attached.
    pub fn remove_guard(&self, token: DirectoryToken) -> bool {
        let mut state = self.0.write();
        state.detached.remove(&token);
        state.attached.remove(&token).is_some()
    }

    /// Call it before the kernel learns that `name` refers to `inode`, or with `None` before it drops
    /// or moves the dentry.
    pub fn observe_name(&self, directory: InodeId, name: &Name, inode: Option<InodeId>) {
        let is_contradicted = |guard: &JobGuard| {
            guard.entries.iter().any(|(parent, guarded_name, guarded_inode)| {
                (*parent == directory && guarded_name == name) != (inode == Some(*guarded_inode))
            })
        };
        let state = self.0.read();
        if inode.iter().chain([&directory]).any(|id| state.directories.contains(id))
            && state.attached.values().any(is_contradicted)
        {
            drop(state);
            let State { attached, detached, .. } = &mut *self.0.write();
            detached.extend(attached.extract_if(|_, guard| is_contradicted(guard)));
        }
    }

    /// True if the request comes from a job whose workspace is detached, and would open or change a file.
    pub fn should_refuse(&self, opcode: Opcode, thread_id: u32, processes: &ProcessTable) -> bool {
        let is_in_job = |guard: &JobGuard| {
            guard.hidden_uid.is_none()
                && (0..MAX_ANCESTRY_ATTEMPTS)
                    .find_map(|_| processes.is_descendant(thread_id, guard.supervisor_id))
                    .unwrap_or(false)
        };
        GUARDED_OPCODES.contains(&opcode) && self.0.read().detached.values().any(is_in_job)
    }

    /// Like [`Self::should_refuse`], for a request that can come from such a job outside the PID namespace.
    pub fn can_be_from_hidden_job(&self, opcode: Opcode, thread_id: u32, uid: u32) -> bool {
        thread_id == 0
            && GUARDED_OPCODES.contains(&opcode)
            && self.0.read().detached.values().any(|guard| guard.can_have_hidden_user(uid))
    }

    /// True while that request has to wait. The waits for one job end `timeout` after the start of the first.
    pub fn should_wait(
        &self,
        uid: u32,
        (inode, rename_target): (InodeId, Option<(InodeId, &Name)>),
        now: Instant,
        timeout: Duration,
    ) -> bool {
        self.0.read().detached.values().any(|guard| {
            guard.can_have_hidden_user(uid)
                && guard.can_change_replacement(inode, rename_target)
                && now < *guard.wait_deadline.get_or_init(|| now + timeout)
        })
    }
}
