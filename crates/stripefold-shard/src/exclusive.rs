//! Write leases, under which a client changes a directory before the shard knows of it.
//!
//! Unlike the other leases, this one stays in force after its revocation, until an entry removes
//! that revocation. So the shard's log alone decides whether a logged operation is accepted.

use std::ops::Range;

use stripefold_protocol::metadata::{
    AttributeChanges, FileChange, InodeBlock, LeaseKey, ReservedFile,
};
use stripefold_protocol::{CacheId, Errno, Error, FileKind, Inode, InodeId, Result, SessionId};

use super::directories::{NameState, PartitionStatus};
use super::{Applier, Contention, Reader};

/// A client also requests leases that it may not use, so a directory with more readers keeps them.
const MAX_REVOKED_READER_COUNT: usize = 8;

/// The directory whose write lease covers `inode`.
pub fn find_covering_directory(inode: &Inode) -> Option<InodeId> {
    inode.get_lease_key().filter(|_| inode.partitions.is_empty()).map(LeaseKey::get_directory)
}

fn check_not_directory(file: &ReservedFile) -> Result<()> {
    match file.inode.kind {
        FileKind::Directory => Err(Error::Invalid(format!("inode {} is a directory", file.id))),
        _ => Ok(()),
    }
}

impl Reader<'_> {
    /// A holder counts until its revocation is complete.
    pub fn find_exclusive_holder(&self, directory: InodeId) -> Option<(SessionId, CacheId)> {
        let (leases, key) = (&self.state.leases, LeaseKey::Exclusive(directory));
        leases.list_holders(key).next().or_else(|| leases.list_revoked_holders(key).next())
    }

    /// True if another cache than `cache` can have logged operations in `directory`.
    pub fn has_other_exclusive_holder(&self, directory: InodeId, cache: CacheId) -> bool {
        self.find_exclusive_holder(directory).is_some_and(|(_, holder)| holder != cache)
    }

    /// The read leases that the write lease of `directory` excludes.
    fn list_excluded_keys(&self, directory: InodeId) -> Result<Vec<LeaseKey>> {
        let is_split = self.find_partition(directory)?.is_some_and(|part| !part.shards.is_empty());
        let attributes_key = (!is_split).then_some(LeaseKey::Attributes(directory));
        Ok(attributes_key.into_iter().chain([LeaseKey::Contents(directory)]).collect())
    }
}

impl Applier<'_> {
    /// False if after the grant one cache could hide a change that another one has logged.
    pub(super) fn is_compatible_grant(
        &self,
        key: LeaseKey,
        session: SessionId,
        cache: CacheId,
    ) -> Result<bool> {
        let (reader, leases, directory) =
            (self.get_reader(), &self.state.leases, key.get_directory());
        if reader.check_no_silent_owner(directory, cache).is_err() {
            return Ok(false);
        }
        let list_excluded_keys = || match self.is_format_1 {
            true => Ok(vec![LeaseKey::Contents(directory)]),
            false => reader.list_excluded_keys(directory),
        };
        let is_free = match key {
            // The end of a lazy directory revokes only `Contents`.
            LeaseKey::Subdirectory(..)
                if reader.find_partition(directory)?.is_none_or(|partition| partition.is_lazy) =>
            {
                return Ok(false);
            }
            LeaseKey::Contents(_) | LeaseKey::Subdirectory(..) => {
                return Ok(!reader.has_other_exclusive_holder(directory, cache));
            }
            LeaseKey::Attributes(_) => {
                return Ok(!reader.has_other_exclusive_holder(directory, cache)
                    || !list_excluded_keys()?.contains(&key));
            }
            LeaseKey::Exclusive(_) => {
                reader
                    .find_exclusive_holder(directory)
                    .is_none_or(|holder| holder == (session, cache))
                    && !leases.has_revocations(key)
            }
            LeaseKey::Removal(..) => return Ok(false),
        };
        let max_holder_count = if self.is_format_1 { 1 } else { 1 + MAX_REVOKED_READER_COUNT };
        // A pending revocation of the requester's own lease means that its cache can lack a change.
        let is_cache_current = list_excluded_keys()?.into_iter().all(|key| {
            leases.list_holders(key).nth(max_holder_count).is_none()
                && leases.list_holders(key).any(|holder| holder == (session, cache))
                && (leases.list_revoked_holders(key))
                    .all(|holder| !self.is_format_1 && holder.0 != session && holder.1 != cache)
        });
        let Some(partition) = reader.find_partition(directory)? else { return Ok(false) };
        Ok(is_cache_current
            && is_free
            && !self.state.captures.is_write_lease_frozen(directory)
            && partition.status == PartitionStatus::Open
            && partition.locked_entry_count == 0
            && reader.find_fence(directory)?.is_none()
            && !partition.is_read_only
            && !partition.is_lazy
            && !partition.is_too_large(self.state.header.configuration))
    }

    /// The leader delays the grant of the write lease until these revocations are complete.
    pub(super) fn revoke_read_leases(
        &mut self,
        granted_key: LeaseKey,
        writer: CacheId,
    ) -> Result<()> {
        if granted_key.is_write_lease() && !self.is_format_1 {
            for key in self.get_reader().list_excluded_keys(granted_key.get_directory())? {
                self.revoke_holders(key, Some(writer));
            }
            self.revoke_subdirectory_leases(granted_key.get_directory(), Some(writer));
        }
        Ok(())
    }

    /// Gives `session` the leases that it has assumed for its logged `directory`. The write lease shares
    /// the state of that of `parent`, so a recall or a takeover of a tree reaches its newest directories.
    pub(super) fn grant_logged_directory(
        &mut self,
        session: SessionId,
        [parent, directory]: [InodeId; 2],
        grant_index: u64,
    ) -> Result<()> {
        let keys = [LeaseKey::Attributes, LeaseKey::Contents, LeaseKey::Exclusive];
        self.insert_assumed_leases(
            session,
            keys.map(|build_key| build_key(directory)),
            grant_index,
        )?;
        self.state.ownership.copy_lease(self.store, parent, directory);
        if self.state.leases.has_revocations(LeaseKey::Exclusive(parent)) {
            self.recall_exclusive_lease(directory);
        }
        Ok(())
    }

    pub(super) fn reserve_inode_numbers(&mut self) -> Range<u64> {
        let alignment = if self.is_format_1 { 1 } else { InodeBlock::LENGTH };
        let start = (self.state.header.last_inode_number + 1).next_multiple_of(alignment);
        self.state.header.last_inode_number = start + InodeBlock::LENGTH - 1;
        start..start + InodeBlock::LENGTH
    }

    pub(super) fn recall_exclusive_lease(&mut self, directory: InodeId) {
        self.revoke_holders(LeaseKey::Exclusive(directory), None);
        self.events.recalled_directories.push(directory);
    }

    /// Recalls the write lease of `directory`, unless `exempt_cache` holds it, and then fails
    /// with `Conflict`. Fails with `Busy` if a silent owner has the directory.
    pub(super) fn check_no_exclusive_lease(
        &mut self,
        directory: InodeId,
        exempt_cache: Option<CacheId>,
    ) -> Result<()> {
        self.get_reader().check_no_silent_owner(directory, self.cache)?;
        let is_other = |(_, holder): &(SessionId, CacheId)| Some(*holder) != exempt_cache;
        let Some((_, holder)) = self.get_reader().find_exclusive_holder(directory).filter(is_other)
        else {
            return Ok(());
        };
        if holder != self.cache {
            let key = LeaseKey::Exclusive(directory);
            self.events.contention.push(Contention { key, cache: self.cache, has_revoked: true });
        }
        self.recall_exclusive_lease(directory);
        Err(Error::Conflict)
    }

    /// Recalls another cache's write lease that covers `inode`, and then fails with `Conflict`.
    /// Fails with `ReadOnly` in a snapshot.
    pub(super) fn check_no_other_writer(&mut self, inode: &Inode) -> Result<()> {
        inode.check_writable()?;
        self.state.captures.check_not_frozen(inode.id)?;
        match find_covering_directory(inode).filter(|_| !self.is_format_1) {
            Some(directory) => self.check_no_exclusive_lease(directory, Some(self.cache)),
            None => Ok(()),
        }
    }

    /// Validates `file`, dates its entry, and returns its name and its inode.
    pub(super) fn prepare_reserved_file(
        &mut self,
        file: ReservedFile,
    ) -> Result<(NameState, Inode)> {
        let state = self.get_reader().read_unlocked_name(file.directory, file.name.clone())?;
        self.build_reserved_inode(&state, file).map(|inode| (state, inode))
    }

    /// Creates `file` without a write lease.
    pub(super) fn create_reserved_file(&mut self, file: ReservedFile) -> Result<()> {
        check_not_directory(&file)?;
        let state = self.read_changeable_name(file.directory, file.name.clone())?;
        let inode = self.build_reserved_inode(&state, file)?;
        let entry = self.insert_inode(inode);
        self.write_name(state, Some(entry), false)
    }

    fn build_reserved_inode(&mut self, state: &NameState, file: ReservedFile) -> Result<Inode> {
        let ReservedFile { directory, id, inode, time, .. } = file;
        let reader = self.get_reader();
        inode.validate()?;
        if state.record.entry.is_some() {
            return Err(Errno::Exists.into());
        }
        if id.get_shard() != self.state.id
            || !(1..=self.state.header.last_inode_number).contains(&id.get_number())
            || reader.find_inode(id)?.is_some()
        {
            return Err(Error::Invalid(format!("inode {id} has no unused, reserved number")));
        }
        self.entry_time = time.map_or(self.time, |time| time.min(self.time));
        Ok(inode.into_inode(id, directory, self.index, self.entry_time))
    }

    pub(super) fn create_and_commit(
        &mut self,
        session: SessionId,
        file: ReservedFile,
        changes: Vec<FileChange>,
        attributes: AttributeChanges,
    ) -> Result<()> {
        let holder = self.get_reader().find_exclusive_holder(file.directory);
        if holder.is_none_or(|(holder, _)| holder != session) {
            return Err(Errno::Stale.into());
        }
        check_not_directory(&file)?;
        let (state, inode) = self.prepare_reserved_file(file)?;
        self.validate_changes(session, &inode, &changes)?;

        let entry = self.insert_inode(inode);
        if !changes.is_empty() || attributes != AttributeChanges::default() {
            // The committed state has the same version, so the effects must not contain both.
            self.effects.inodes.clear();
            self.commit(session, self.get_reader().get_inode(entry.inode)?, changes, attributes)?;
            self.effects.previous_data_version = 0;
        }
        self.write_name(state, Some(entry), false)
    }
}
