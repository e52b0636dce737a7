//! Decides whether a call can return before its commit, and predicts what the shard will store.

use std::sync::Arc;

use stripefold_protocol::metadata::{
    AttributeChanges, LeaseKey, LoggedChange, LoggedOperation, NewInode,
};
use stripefold_protocol::{Entry, FileKind, Inode, InodeId, Name, Timestamp};

use super::{DeferredCreate, Partition, ShardCache};

impl ShardCache {
    /// Adds `directories` to the overlay, if the next operation can use their write leases. Returns
    /// the operation's `grant_index` and end position.
    fn begin_operation(&mut self, directories: &[InodeId]) -> Option<(u64, u64)> {
        let mut grant_index = 0;
        for &directory in directories {
            let grant = self.find_leased_unit(LeaseKey::Exclusive(directory))?.0.grant?;
            grant_index = grant_index.max(grant.index);
            self.is_overlay_valid(directory).then_some(())?;
        }
        let end = Some(self.log.get_end() + 1).filter(|_| !self.log.is_full())?;
        for &directory in directories {
            let grants = self.find_read_grants(directory);
            self.log.overlay.add_directory(directory, grants, end);
        }
        Some((grant_index, end))
    }

    /// The exact state of `id` and the directory whose write lease covers it, unless a mutation in
    /// flight can change it or it has several names.
    fn find_changeable_inode(&mut self, id: InodeId) -> Option<(Inode, InodeId)> {
        let inode = self.find_inode(id).filter(|_| !self.changing_inodes.contains_key(&id))?;
        if inode.kind != FileKind::Directory {
            return (inode.link_count == 1).then(|| (Inode::clone(&inode), inode.parent));
        }
        let is_exact = inode.partitions.is_empty()
            && inode.link_count > 0
            && self.is_inode_covered(id, LeaseKey::Contents(id));
        is_exact.then(|| (Arc::unwrap_or_clone(self.overlay_directory(inode)), id))
    }

    /// Creates a regular file under a name that is known to be absent.
    pub fn log_create(
        &mut self,
        partition: Partition,
        name: &Name,
        inode: &NewInode,
        time: Timestamp,
    ) -> Option<(Arc<Inode>, Arc<DeferredCreate>)> {
        let directory = partition.directory;
        if !self.has_lease(LeaseKey::Exclusive(directory))
            || self.find_name(partition, name)?.is_some()
        {
            return None;
        }
        let id = InodeId::new(partition.shard, self.take_inode_number()?);
        let (grant_index, end) = self.begin_operation(&[directory])?;
        let file = Arc::new(inode.clone().into_inode(id, directory, 0, time));
        let overlay = &mut self.log.overlay;
        overlay.set_name((directory, name), Some(Entry { inode: id, kind: file.kind }), time, end);
        overlay.set_inode(file.clone(), end);
        let change = LoggedChange::Create { directory, name: name.clone(), inode: inode.clone() };
        let create =
            self.append_operation(LoggedOperation { grant_index, time, inode: id, change });
        Some((file, create?))
    }

    /// Removes the only name of a file, or if `is_directory` that of an empty directory.
    pub fn log_removal(
        &mut self,
        partition: Partition,
        name: &Name,
        is_directory: bool,
        time: Timestamp,
    ) -> Option<()> {
        let directory = partition.directory;
        let Entry { inode: id, kind } = self.find_name(partition, name)??;
        if is_directory != (kind == FileKind::Directory) {
            return None;
        }
        let (mut inode, covering_directory) = self.find_changeable_inode(id)?;
        let mut parent = None;
        if is_directory {
            let removed = Partition { directory: id, is_split: false, ..partition };
            self.find_listing(removed).filter(Vec::is_empty)?;
            parent = Some(self.find_changeable_inode(directory)?.0);
        }
        let (grant_index, end) = self.begin_operation(&[directory, covering_directory])?;
        (inode.link_count, inode.ctime) = (0, inode.ctime.max(time));
        self.log.overlay.set_inode(Arc::new(inode), end);
        self.log.overlay.set_name((directory, name), None, time, end);
        if let Some(mut parent) = parent {
            parent.link_count -= 1;
            parent.record_entry_change(time);
            self.log.overlay.set_inode(Arc::new(parent), end);
            self.abandon_lease(LeaseKey::Exclusive(id));
        }
        let change = LoggedChange::Remove { directory, name: name.clone() };
        self.append_operation(LoggedOperation { grant_index, time, inode: id, change });
        Some(())
    }

    pub fn log_attributes(
        &mut self,
        id: InodeId,
        changes: AttributeChanges,
        time: Timestamp,
    ) -> Option<Arc<Inode>> {
        let (mut inode, covering_directory) = self.find_changeable_inode(id)?;
        let (grant_index, end) = self.begin_operation(&[covering_directory])?;
        changes.with_time(time, false).apply_to(&mut inode);
        let inode = Arc::new(inode);
        self.log.overlay.set_inode(inode.clone(), end);
        let change = LoggedChange::SetAttributes(changes);
        self.append_operation(LoggedOperation { grant_index, time, inode: id, change });
        Some(inode)
    }
}
