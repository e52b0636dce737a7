//! Decides whether a call can return before its commit, and predicts what the shard will store.

use std::sync::Arc;

use stripefold_protocol::metadata::{
    AttributeChanges, LeaseKey, LoggedChange, LoggedOperation, NewInode, Owners, RenameMode,
};
use stripefold_protocol::{Entry, FileKind, Inode, InodeId, Name, Timestamp};

use super::{Partition, ShardCache};

impl ShardCache {
    /// Adds `directories` to the overlay, if the next operation can use their write leases. Returns
    /// the operation's `grant_index` and end position. An operation that excludes other clients needs
    /// an owned tree, so that a lease timeout gives it no second winner.
    fn begin_operation(
        &mut self,
        directories: &[InodeId],
        is_excluding: bool,
    ) -> Option<(u64, u64)> {
        let (mut grant_index, mut is_owned) = (0, true);
        for &directory in directories {
            let grant = self.find_leased_scope(LeaseKey::Exclusive(directory))?.0.grant?;
            grant_index = grant_index.max(grant.index);
            is_owned &= grant.owned_tree.is_some();
            self.is_overlay_valid(directory).then_some(())?;
        }
        if !is_owned && (is_excluding || !self.context.has_unowned_write_back) {
            return None;
        }
        let end = self.log.reserve_position(is_excluding, is_owned)?;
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

    /// The precondition for claiming an absent name in `directory`. Only its ctime shows that another
    /// client has claimed and removed the name. An outdated ctime can only refuse a replay.
    fn build_claim_precondition(&mut self, directory: InodeId) -> (InodeId, Timestamp) {
        let inode = self.find_inode(directory).filter(|inode| inode.partitions.is_empty());
        let ctime = (inode.map(|inode| self.overlay_directory(inode).ctime))
            .or_else(|| Some(self.find_partition_attributes(directory)?.0.change_time));
        (directory, ctime.unwrap_or_default())
    }

    /// Creates anything but a directory, under a name that is known to be absent.
    pub fn log_create(
        &mut self,
        (partition, name): (Partition, &Name),
        inode: &NewInode,
        is_excluding: bool,
        time: Timestamp,
    ) -> Option<Arc<Inode>> {
        let directory = partition.directory;
        if !self.has_lease(LeaseKey::Exclusive(directory))
            || self.find_name(partition, name)?.is_some()
        {
            return None;
        }
        let id = InodeId::new(partition.shard, self.find_inode_number()?);
        let (grant_index, end) = self.begin_operation(&[directory], is_excluding)?;
        let claim = is_excluding.then(|| self.build_claim_precondition(directory));
        self.use_inode_number();
        let file = Arc::new(inode.clone().into_inode(id, directory, 0, time));
        self.hide_previous_name((directory, name), &file);
        let overlay = &mut self.log.overlay;
        overlay.set_name((directory, name), Some(Entry { inode: id, kind: file.kind }), time, end);
        overlay.set_inode(file.clone(), end);
        let change = LoggedChange::Create { directory, name: name.clone(), inode: inode.clone() };
        self.append_operation(
            LoggedOperation { grant_index, time, inode: id, change },
            [claim, None],
        );
        Some(file)
    }

    /// Removes the only name of a file, or if `is_directory` that of an empty directory.
    pub fn log_removal(
        &mut self,
        partition: Partition,
        name: &Name,
        is_directory: bool,
        time: Timestamp,
    ) -> Option<Arc<Inode>> {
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
        let (grant_index, end) = self.begin_operation(&[directory, covering_directory], false)?;
        let preconditions = [Some((id, inode.ctime)), None];
        (inode.link_count, inode.ctime) = (0, inode.ctime.max(time));
        let inode = Arc::new(inode);
        self.log.overlay.set_inode(inode.clone(), end);
        self.log.overlay.set_name((directory, name), None, time, end);
        if let Some(mut parent) = parent {
            parent.link_count -= 1;
            parent.record_entry_change(time);
            self.log.overlay.set_inode(Arc::new(parent), end);
            self.abandon_lease(LeaseKey::Exclusive(id));
        }
        let change = LoggedChange::Remove { directory, name: name.clone() };
        self.append_operation(
            LoggedOperation { grant_index, time, inode: id, change },
            preconditions,
        );
        Some(inode)
    }

    /// Renames a file with one name within this shard.
    pub fn log_rename(
        &mut self,
        [source, target]: [(Partition, &Name); 2],
        mode: RenameMode,
        time: Timestamp,
    ) -> Option<()> {
        let (entry, replaced) =
            (self.find_name(source.0, source.1)??, self.find_name(target.0, target.1)?);
        let is_valid = match replaced {
            Some(replaced) => mode == RenameMode::Replace && replaced != entry,
            None => matches!(mode, RenameMode::Replace | RenameMode::NoReplace),
        };
        let [source, target] =
            [source, target].map(|(partition, name)| (partition.directory, name));
        let (mut inodes, mut directories) = (Vec::new(), vec![source.0, target.0]);
        let mut preconditions = [None, Some(self.build_claim_precondition(target.0))];
        for changed in replaced.into_iter().chain([entry]) {
            let (mut inode, covering_directory) = self.find_changeable_inode(changed.inode)?;
            preconditions[usize::from(changed != entry)] = Some((inode.id, inode.ctime));
            (inode.link_count, inode.ctime) = ((changed == entry).into(), inode.ctime.max(time));
            (is_valid && inode.kind != FileKind::Directory).then(|| inodes.push(inode))?;
            directories.push(covering_directory);
        }
        let (grant_index, end) = self.begin_operation(&directories, true)?;
        self.hide_previous_name(target, inodes.last()?);
        inodes.into_iter().for_each(|inode| self.log.overlay.set_inode(Arc::new(inode), end));
        self.log.overlay.set_name(source, None, time, end);
        self.log.overlay.set_name(target, Some(entry), time, end);
        let [source, target] = [source, target].map(|(directory, name)| (directory, name.clone()));
        let change =
            LoggedChange::Rename { source, target, replaced: replaced.map(|entry| entry.inode) };
        self.append_operation(
            LoggedOperation { grant_index, time, inode: entry.inode, change },
            preconditions,
        );
        Some(())
    }

    /// Another client can use the new name of `inode` before the kernel has the reply. Its commit to
    /// a regular file under the directory's own lease revokes that lease.
    fn hide_previous_name(&self, (directory, name): (InodeId, &Name), inode: &Inode) {
        if inode.kind != FileKind::Regular || inode.parent != directory {
            self.context.kernel.get().inspect(|kernel| kernel.hide_previous_name(directory, name));
        }
    }

    pub fn log_attributes(
        &mut self,
        id: InodeId,
        changes: AttributeChanges,
        owners: Option<Owners>,
        time: Timestamp,
    ) -> Option<Arc<Inode>> {
        // Other clients read the root's mode and owner even while this one is silent.
        if self.is_tree_root(id) {
            return None;
        }
        let (mut inode, covering_directory) = self.find_changeable_inode(id)?;
        owners.map(|owners| owners.check_inode(&inode)).transpose().ok()?;
        // A file stays under the lease of its first directory after its name has left the owned tree.
        let is_moved_file = inode.is_relinked && inode.kind != FileKind::Directory;
        if is_moved_file && !self.context.has_unowned_write_back {
            return None;
        }
        let (grant_index, end) = self.begin_operation(&[covering_directory], false)?;
        let preconditions = [Some((id, inode.ctime)), None];
        changes.with_time(time, false).apply_to(&mut inode);
        let inode = Arc::new(inode);
        self.log.overlay.set_inode(inode.clone(), end);
        let change = LoggedChange::SetAttributes(changes);
        self.append_operation(
            LoggedOperation { grant_index, time, inode: id, change },
            preconditions,
        );
        Some(inode)
    }
}
