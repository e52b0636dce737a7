//! Saves the round trips of the two LOOKUPs that a rename within a shared directory sends under the
//! directory lock. See journal/shared-directories.md.
//!
//! The source is read during the call's path walk, if it is the file that the thread has created last.
//! The target is answered as absent, since the shard checks it when it executes the RENAME.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_client::LookupReply;
use stripefold_coherence::{KernelId, Location, Notifications, PermissionCheck, Request, ThreadId};
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{FileKind, InodeId, Name, Result};
use tokio::sync::SetOnce;

use crate::adapter::{Adapter, CallerIds};

const MAX_THREAD_COUNT: usize = 4096;
const STICKY_BIT: u16 = 0o1000;

/// A name, and its inode once the shard has answered.
type Prefetch = Arc<(Name, SetOnce<Option<InodeId>>)>;

#[derive(Default)]
struct ThreadRecord {
    created_name: Option<Location>,
    call: Option<CallRecord>,
}

struct CallRecord {
    check: PermissionCheck,
    prefetch: Option<Prefetch>,
    /// The first name that the call has looked up, which is a regular file.
    source: Option<Name>,
}

#[derive(Default)]
pub struct RenameLookups(Mutex<FxHashMap<ThreadId, ThreadRecord>>);

impl RenameLookups {
    fn update_thread<T>(&self, id: ThreadId, update: impl FnOnce(&mut ThreadRecord) -> T) -> T {
        let mut threads = self.0.lock();
        if threads.len() >= MAX_THREAD_COUNT {
            threads.clear();
        }
        update(threads.entry(id).or_default())
    }

    pub fn record_create(&self, thread: ThreadId, location: Location) {
        self.update_thread(thread, |record| record.created_name = Some(location));
    }
}

impl Adapter {
    /// Call it for each GETATTR.
    pub fn record_getattr(&self, thread: ThreadId, request: &Request, id: KernelId) {
        let Some(check) = self.coherence.begin_permission_check(request, id) else { return };
        let prefetch = self.rename_lookups.update_thread(thread, |record| {
            // A rename walks to the directory twice, for its source and for its target.
            let is_second_walk = record.call.as_ref().is_some_and(|call| {
                call.source.is_none() && call.check.is_followed_by(request, id)
            });
            let created = record.created_name.take_if(|created| is_second_walk && created.0 == id);
            let prefetch = created.map(|(_, name)| Arc::new((name, SetOnce::new())));
            record.call = Some(CallRecord { check, prefetch: prefetch.clone(), source: None });
            prefetch
        });
        if let Some(prefetch) = prefetch {
            let (client, directory) = (self.client.clone(), self.coherence.get_inode_id(id));
            self.client.get_runtime().spawn_inline(async move {
                _ = prefetch.1.set(client.prefetch_name(directory, &prefetch.0).await);
            });
        }
    }

    /// Returns the answer to a LOOKUP, and true if its name is known to be the target of a rename.
    pub async fn resolve_name(
        &self,
        caller @ (thread, _): CallerIds,
        request: &Request,
        (id, name): &Location,
    ) -> Result<(LookupReply, bool)> {
        let directory = self.coherence.get_inode_id(*id);
        let call =
            self.rename_lookups.0.lock().get_mut(&thread).and_then(|record| record.call.take());
        let call = call.and_then(|mut call| {
            self.coherence.extend_permission_check(&mut call.check, request, *id).then_some(call)
        });
        let Some(mut call) = call else {
            return Ok((self.lookup_unless_creating(caller, directory, name).await?, false));
        };
        // Only a rename looks up another name after a regular file.
        if call.source.take_if(|source| source != name).is_some() {
            return Ok((self.lookup_rename_target(caller, directory, name).await?, true));
        }
        let inode = match call.prefetch.take().filter(|prefetch| prefetch.0 == *name) {
            Some(prefetch) => *prefetch.1.wait().await,
            None => None,
        };
        let reply = match inode.and_then(|id| self.client.lookup_prefetched(directory, name, id)) {
            Some(entry) => {
                metrics::counter!("stripefold_fuse_prefetched_lookups_total").increment(1);
                LookupReply::Found(entry)
            }
            None => self.lookup_unless_creating(caller, directory, name).await?,
        };
        // A directory or a symlink can be a component of the target's path.
        if let LookupReply::Found(entry) = &reply
            && entry.attributes.inode.kind == FileKind::Regular
        {
            call.source = Some(name.clone());
            self.rename_lookups.update_thread(thread, |record| record.call = Some(call));
        }
        Ok((reply, false))
    }

    async fn lookup_rename_target(
        &self,
        caller @ (thread, ids): CallerIds,
        directory: InodeId,
        name: &Name,
    ) -> Result<LookupReply> {
        // The kernel checks the owner of a replaced file only if it knows that file.
        let can_replace_any_file =
            self.find_writable_parent(caller, directory, name).is_some_and(|parent| {
                parent.mode & STICKY_BIT == 0 || ids.is_some_and(|(uid, _)| uid == parent.uid)
            });
        if !can_replace_any_file || !self.processes.is_renaming_without_dentry(thread) {
            return self.client.lookup(directory, name).await;
        }
        metrics::counter!("stripefold_fuse_skipped_lookups_total").increment(1);
        Ok(LookupReply::Absent(Default::default()))
    }

    pub async fn rename(&self, names: [(InodeId, &Name); 2], mode: RenameMode) -> Result<()> {
        // The kernel may not know the target, and hold the replaced file under another name.
        if let Some(replaced) = self.client.replace_name(names, mode).await? {
            self.invalidator.invalidate_attributes(replaced.into());
        }
        Ok(())
    }
}
