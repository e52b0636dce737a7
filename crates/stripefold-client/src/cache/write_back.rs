//! Decides whether a call can return before its commit, and predicts what the shard will store.

use std::sync::Arc;

use stripefold_protocol::metadata::{
    AttributeChanges, Grant, LeaseKey, LoggedChange, LoggedOperation, NewInode, Owners, RenameMode,
};
use stripefold_protocol::{Entry, FileKind, Inode, InodeId, MAX_LINK_COUNT, Name, Timestamp};

use super::ownership::MAX_ANCESTOR_COUNT;
use super::{Partition, ShardCache};

impl ShardCache {
    /// Adds `directories` to the overlay, if the next operation can use their write leases. Returns
    /// the operation's `grant_index` and end position. Each lease has to be owned, so that no other
    /// client goes on without the operation after a lease term, and all in one tree.
    fn begin_operation(
        &mut self,
        directories: &[InodeId],
        is_excluding: bool,
    ) -> Option<(u64, u64)> {
        let (mut grant_index, mut tree) = (0, None);
        for &directory in directories {
            let grant = self.find_owned_grant(directory)?;
            (*tree.get_or_insert(grant.owned_tree) == grant.owned_tree).then_some(())?;
            grant_index = grant_index.max(grant.index);
            self.is_overlay_valid(directory).then_some(())?;
        }
        let end = self.log.reserve_position(is_excluding)?;
        for &directory in directories {
            let grants = self.find_read_grants(directory);
            self.log.overlay.add_directory(directory, grants, end);
        }
        Some((grant_index, end))
    }

    /// The exact state of `id` and the directory whose write lease covers it, unless a mutation in
    /// flight can change it or an image can have other names of it.
    pub fn find_changeable_inode(&mut self, id: InodeId) -> Option<(Inode, InodeId)> {
        let inode = self.find_inode(id).filter(|_| !self.changing_inodes.contains_key(&id))?;
        if inode.kind != FileKind::Directory {
            let is_linked = inode.link_count == 1 || inode.link_count > 1 && !inode.is_from_image;
            return is_linked.then(|| (Inode::clone(&inode), inode.parent));
        }
        let is_exact = inode.partitions.is_empty()
            && inode.link_count > 0
            && self.is_inode_covered(id, LeaseKey::Contents(id));
        is_exact.then(|| (Arc::unwrap_or_clone(self.overlay_directory(inode)), id))
    }

    /// The precondition for claiming an absent name in `directory`. Only its ctime shows that another
    /// client has claimed and removed the name. An outdated ctime can only refuse a replay.
    fn build_claim_precondition(&mut self, directory: InodeId) -> (InodeId, Timestamp) {
        let inode = self.find_inode(directory).filter(|_| self.get_partitions(directory).is_none());
        let ctime = (inode.map(|inode| self.overlay_directory(inode).ctime))
            .or_else(|| Some(self.find_partition_attributes(directory)?.0.change_time));
        (directory, ctime.unwrap_or_default())
    }

    /// Creates an inode under a name that is known to be absent.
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
        let mut parent = None;
        if inode.kind == FileKind::Directory {
            self.has_room_for_leases(3).then_some(())?;
            parent = Some(self.find_changeable_inode(directory)?.0);
        }
        let id = InodeId::new(partition.shard, self.find_inode_number()?);
        let grant = self.find_owned_grant(directory)?;
        let (grant_index, end) = self.begin_operation(&[directory], is_excluding)?;
        let claim = is_excluding.then(|| self.build_claim_precondition(directory));
        self.use_inode_number();
        let file = Arc::new(inode.clone().into_inode(id, directory, 0, time));
        self.hide_previous_name((directory, name), &file);
        let overlay = &mut self.log.overlay;
        overlay.set_name((directory, name), Some(Entry { inode: id, kind: file.kind }), time, end);
        overlay.set_inode(file.clone(), end);
        if let Some(parent) = parent {
            self.predict_subdirectory_change(parent, 1, time, end);
            self.assume_directory_leases(id, grant);
            let grants = self.find_read_grants(id);
            self.log.overlay.add_directory(id, grants, end);
        }
        let change = LoggedChange::Create { directory, name: name.clone(), inode: inode.clone() };
        self.append_operation(
            LoggedOperation { grant_index, time, inode: id, change },
            [claim, None],
        );
        Some(file)
    }

    /// Call it after the operation's `set_name` in `parent`.
    fn predict_subdirectory_change(
        &mut self,
        mut parent: Inode,
        added_count: i32,
        time: Timestamp,
        end: u64,
    ) {
        parent.link_count = parent.link_count.saturating_add_signed(added_count);
        parent.record_entry_change(time);
        self.log.overlay.set_inode(Arc::new(parent), end);
    }

    /// Adds a name that is known to be absent to the file `id`.
    pub fn log_link(
        &mut self,
        id: InodeId,
        (partition, name): (Partition, &Name),
        time: Timestamp,
    ) -> Option<Arc<Inode>> {
        let (directory, (mut inode, covering_directory)) =
            (partition.directory, self.find_changeable_inode(id)?);
        if inode.kind == FileKind::Directory
            || inode.link_count >= MAX_LINK_COUNT
            || self.find_name(partition, name)?.is_some()
        {
            return None;
        }
        // The lease of one name keeps other clients from removing the file before the link.
        let mut name_directories = self.list_owned_names(&inode).into_iter();
        let name_directory = name_directories.find(|id| !self.changing_inodes.contains_key(id))?;
        let (grant_index, end) =
            self.begin_operation(&[directory, covering_directory, name_directory], true)?;
        let preconditions =
            [Some((id, inode.ctime)), Some(self.build_claim_precondition(directory))];
        inode.link_count += 1;
        (inode.is_relinked, inode.ctime) = (true, inode.ctime.max(time));
        let inode = Arc::new(inode);
        self.hide_previous_name((directory, name), &inode);
        let entry = Entry { inode: id, kind: inode.kind };
        self.log.overlay.set_name((directory, name), Some(entry), time, end);
        self.log.overlay.set_inode(inode.clone(), end);
        self.record_name_hint(&inode, (directory, name));
        let change = LoggedChange::Link { directory, name: name.clone() };
        self.append_operation(
            LoggedOperation { grant_index, time, inode: id, change },
            preconditions,
        );
        Some(inode)
    }

    /// Removes a name of a file, or if `is_directory` that of an empty directory.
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
        inode.link_count = if is_directory { 0 } else { inode.link_count - 1 };
        inode.ctime = inode.ctime.max(time);
        let inode = Arc::new(inode);
        self.log.overlay.set_inode(inode.clone(), end);
        self.log.overlay.set_name((directory, name), None, time, end);
        self.forget_name_hint(id, (directory, name));
        if let Some(parent) = parent {
            self.predict_subdirectory_change(parent, -1, time, end);
            self.abandon_lease(LeaseKey::Exclusive(id));
        }
        let change = LoggedChange::Remove { directory, name: name.clone() };
        self.append_operation(
            LoggedOperation { grant_index, time, inode: id, change },
            preconditions,
        );
        Some(inode)
    }

    /// The directories from `source` and from `target` up to their common ancestor, unless `moved` is one
    /// of them or of another tree. Under their write leases, no other move can make this one a cycle.
    fn list_move_path(
        &mut self,
        moved: InodeId,
        [source, target]: [InodeId; 2],
    ) -> Option<Vec<InodeId>> {
        let root = self.find_owned_grant(moved)?.owned_tree;
        let [mut source_path, mut path] = [source, target].map(|mut id| {
            let mut path = Vec::new();
            while self.find_owned_grant(id).is_some_and(|grant| grant.owned_tree == root)
                && path.len() < MAX_ANCESTOR_COUNT
                && let Some((inode, _)) = self.find_changeable_inode(id)
            {
                path.push(std::mem::replace(&mut id, inode.parent));
            }
            path
        });
        let ancestor = *path.iter().find(|id| source_path.contains(id))?;
        for path in [&mut source_path, &mut path] {
            path.truncate(path.iter().position(|id| *id == ancestor)?);
        }
        path.extend(source_path.into_iter().chain([ancestor]));
        (!path.contains(&moved)).then_some(path)
    }

    /// Renames a file within this shard, or a directory to an absent name in its tree.
    pub fn log_rename(
        &mut self,
        [source, target]: [(Partition, &Name); 2],
        mode: RenameMode,
        time: Timestamp,
    ) -> Option<()> {
        let (entry, replaced) =
            (self.find_name(source.0, source.1)??, self.find_name(target.0, target.1)?);
        let is_directory = entry.kind == FileKind::Directory;
        let is_valid = match replaced {
            Some(replaced) => mode == RenameMode::Replace && replaced != entry && !is_directory,
            None => matches!(mode, RenameMode::Replace | RenameMode::NoReplace),
        };
        if !is_valid || is_directory && self.is_tree_root(entry.inode) {
            return None;
        }
        let [source, target] =
            [source, target].map(|(partition, name)| (partition.directory, name));
        let (mut inode, covering_directory) = self.find_changeable_inode(entry.inode)?;
        let mut directories = vec![source.0, target.0, covering_directory];
        let mut preconditions =
            [Some((inode.id, inode.ctime)), Some(self.build_claim_precondition(target.0))];
        let (mut replaced_inode, mut parents) = (None, Vec::new());
        if let Some(replaced) = replaced {
            let (inode, covering_directory) = self.find_changeable_inode(replaced.inode)?;
            (inode.kind != FileKind::Directory && inode.link_count == 1).then_some(())?;
            preconditions[1] = Some((inode.id, inode.ctime));
            directories.push(covering_directory);
            replaced_inode = Some(Inode { link_count: 0, ctime: inode.ctime.max(time), ..inode });
        }
        if is_directory && source.0 != target.0 {
            directories.extend(self.list_move_path(inode.id, [source.0, target.0])?);
            for (parent, added_count) in [(source.0, -1), (target.0, 1)] {
                parents.push((self.find_changeable_inode(parent)?.0, added_count));
            }
            inode.parent = target.0;
        }
        let (grant_index, end) = self.begin_operation(&directories, true)?;
        (inode.is_relinked, inode.ctime) = (true, inode.ctime.max(time));
        self.hide_previous_name(target, &inode);
        self.log.overlay.set_name(source, None, time, end);
        self.log.overlay.set_name(target, Some(entry), time, end);
        self.record_name_hint(&inode, target);
        for inode in replaced_inode.into_iter().chain([inode]) {
            self.log.overlay.set_inode(Arc::new(inode), end);
        }
        for (parent, added_count) in parents {
            self.predict_subdirectory_change(parent, added_count, time, end);
        }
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
        let mut directories = vec![covering_directory];
        if inode.kind != FileKind::Directory {
            // A file stays under the lease of its first directory after a name has left the owned tree.
            let name_directories = self.list_owned_names(&inode);
            (name_directories.len() == inode.link_count as usize).then_some(())?;
            directories.extend(name_directories);
        }
        let (grant_index, end) = self.begin_operation(&directories, false)?;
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

    /// Assumes the lease of the data of `id`, a file for which this client has never had one. Another client's
    /// commit recalls the write lease first, so the shard records the grant before it. Returns the
    /// grant's index and the exact inode.
    pub fn log_data_lease(&mut self, id: InodeId, time: Timestamp) -> Option<(u64, Arc<Inode>)> {
        let (key, (inode, directory)) = (LeaseKey::Contents(id), self.find_changeable_inode(id)?);
        self.has_room_for_leases(1).then_some(())?;
        let (grant_index, end) = self.begin_operation(&[directory], false)?;
        let inode = Arc::new(inode);
        self.log.overlay.set_inode(inode.clone(), end);
        let grant = Grant { index: grant_index, ..Grant::default() };
        self.install_grant(key, Some(grant), Some(self.generation));
        let change = LoggedChange::LeaseData;
        self.append_operation(LoggedOperation { grant_index, time, inode: id, change }, [None; 2]);
        Some((grant_index, inode))
    }
}
