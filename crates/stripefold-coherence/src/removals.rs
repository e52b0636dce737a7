//! The directory that an `rmdir`, or a rename over a directory, marks as removed in the kernel.
//!
//! After a successful reply, the kernel sets `S_DEAD` on the inode that it has looked up, which then lists
//! no entries. The request has only the name, and another mount can have moved that inode meanwhile.
//! So the change runs only if every directory that the kernel can have looked up is removed afterwards.
//! Otherwise the kernel repeats the call, and then finds an alias that no other call can get.

use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Result};

use crate::repetitions::request_repetition;
use crate::state::State;
use crate::{Coherence, KernelId, Location, ThreadId};

/// Covers a repeated call. Another thread's cached name would be one more directory that it can have found.
const UNCACHED_DURATION: Tunable = Tunable::from_secs(1);

/// The directories that a call can have found at `location`.
pub struct RemovalTargets {
    thread: ThreadId,
    location: Location,
    directories: Vec<InodeId>,
}

impl Coherence {
    /// `thread` removes or replaces `location`. Call it before [`Self::begin_change`].
    pub fn list_removal_targets(&self, thread: ThreadId, location: Location) -> RemovalTargets {
        let directories = self.0.state.lock().list_resolved_directories(thread, &location);
        RemovalTargets { thread, location, directories }
    }

    /// Runs `remove`, which has to fail with `Stale` if the name refers to another inode than its argument.
    /// Fails with `Stale` if one of `targets` would outlast the change.
    pub async fn remove_target<T, F: Future<Output = Result<T>>>(
        &self,
        targets: Option<RemovalTargets>,
        remove: impl Fn(Option<InodeId>) -> F,
    ) -> Result<T> {
        let Some(RemovalTargets { thread, location, mut directories }) = targets else {
            return remove(None).await;
        };
        loop {
            if directories.len() <= 1 {
                match remove(directories.first().copied()).await {
                    Err(Error::Posix(Errno::Stale)) if !directories.is_empty() => {}
                    result => return result,
                }
            }
            let linked = Box::pin(self.list_linked_directories(&directories)).await?;
            if linked == directories {
                // The repeated call waits for the purge, after which only its own LOOKUP counts.
                self.update_state(|state| {
                    state.invalidate_source(&location, linked[0]);
                    let end = self.0.kernel.read_clock() + UNCACHED_DURATION.get_value();
                    state.ensure_directory(location.0).suspend_caching(end);
                    if let Some(record) = state.threads.get_mut(&thread).filter(|_| thread != 0) {
                        record.repeated_removal = Some(location);
                    }
                });
                return Err(request_repetition());
            }
            directories = linked;
        }
    }

    async fn list_linked_directories(&self, directories: &[InodeId]) -> Result<Vec<InodeId>> {
        let mut linked = Vec::new();
        for &id in directories {
            match self.0.client.get_attributes(id).await {
                Ok(reply) => linked.extend((reply.inode.link_count > 0).then_some(id)),
                Err(Error::Posix(Errno::Stale)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(linked)
    }
}

impl State {
    /// Call it for each LOOKUP. If `thread` is repeating its removal of `location`, returns an alias for the
    /// directory `inode` that only this reply has, so that the kernel may mark it as removed.
    pub(crate) fn create_removal_alias(
        &mut self,
        thread: ThreadId,
        location: &Location,
        inode: Option<&Inode>,
    ) -> Option<KernelId> {
        let record = self.threads.get_mut(&thread)?;
        let removal = record.repeated_removal.take_if(|removal| removal == location)?;
        let inode = inode
            .filter(|inode| inode.kind == FileKind::Directory && record.repeated_call.is_some())?;
        // The kernel follows a failed revalidation with another LOOKUP.
        record.repeated_removal = Some(removal);
        record.lookups.as_mut()?.last.is_removal_alias = true;
        let id = self.create_alias(inode, location);
        self.aliases.find_dentry(id)?.is_dead = true;
        Some(id)
    }

    /// The call has used either the last LOOKUP of `thread`, or a later reply that is a recorded source.
    fn list_resolved_directories(&self, thread: ThreadId, location: &Location) -> Vec<InodeId> {
        let last_lookup = self.find_last_lookup(thread, location);
        let mut inodes =
            self.list_sources_after(location, last_lookup.map_or(0, |last| last.arrival));
        match last_lookup {
            Some(last) if last.is_removal_alias => {}
            Some(last) => inodes.extend(last.inode.filter(|inode| !inodes.contains(inode))),
            // The previous process of the mount has answered the LOOKUP.
            None if inodes.is_empty() => inodes.extend(self.aliases.find_directory_inode(location)),
            None => {}
        }
        inodes.retain(|inode| self.aliases.is_directory(*inode));
        inodes
    }
}
