//! Keeps a job from using what is at its path once its workspace is no longer mounted there.
//!
//! The kernel detaches or moves a mount with the dentry of its mount point or of an ancestor. Only a reply
//! or a notification of this process causes that, so the job is marked before the kernel acts.

use std::sync::Arc;

use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use stripefold_coherence::ThreadId;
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
            (0..MAX_ANCESTRY_ATTEMPTS)
                .find_map(|_| processes.is_descendant(thread_id, guard.supervisor_id))
                .unwrap_or(false)
        };
        GUARDED_OPCODES.contains(&opcode) && self.0.read().detached.values().any(is_in_job)
    }
}
