//! Exclusive leases, under which a client creates files before the shard knows of them.
//!
//! Unlike the other leases, this one stays in force after its revocation, until an entry removes
//! that revocation. So the log alone decides whether a deferred create is accepted.

use std::ops::Range;

use stripefold_protocol::metadata::{AttributeChanges, FileChange, LeaseKey, ReservedFile};
use stripefold_protocol::{CacheId, Errno, Error, FileKind, InodeId, Result, SessionId};

use super::directories::PartitionStatus;
use super::inodes::validate_new_inode;
use super::{Applier, Contention, Reader};

const RESERVED_INODE_NUMBER_COUNT: u64 = 4096;

impl Reader<'_> {
    pub(super) fn find_exclusive_holder(&self, directory: InodeId) -> Option<(SessionId, CacheId)> {
        let (leases, key) = (&self.state.leases, LeaseKey::Exclusive(directory));
        leases.list_holders(key).next().or_else(|| leases.list_revoked_holders(key).next())
    }

    /// True if another cache than `cache` can have deferred creates in `directory`.
    pub fn has_other_exclusive_holder(&self, directory: InodeId, cache: CacheId) -> bool {
        self.find_exclusive_holder(directory).is_some_and(|(_, holder)| holder != cache)
    }

    /// False if after the grant one cache could deny a name that another one has created.
    pub(super) fn is_compatible_grant(
        &self,
        key: LeaseKey,
        session: SessionId,
        cache: CacheId,
    ) -> Result<bool> {
        let directory = match key {
            LeaseKey::Attributes(_) => return Ok(true),
            LeaseKey::Contents(id) => return Ok(!self.has_other_exclusive_holder(id, cache)),
            LeaseKey::Exclusive(directory) => directory,
        };
        let (leases, contents_key) = (&self.state.leases, LeaseKey::Contents(directory));
        // A pending revocation of the requester's own lease means that its cache can lack a name.
        let is_only_cache = leases.list_holders(contents_key).eq([(session, cache)])
            && leases.list_holders(key).all(|holder| holder == (session, cache))
            && [key, contents_key].iter().all(|key| leases.list_revoked_holders(*key).count() == 0);
        let Some(partition) = self.find_partition(directory)? else { return Ok(false) };
        Ok(is_only_cache
            && partition.status == PartitionStatus::Open
            && partition.locked_entry_count == 0
            && !partition.is_too_large(self.state.header.configuration))
    }
}

impl Applier<'_> {
    pub(super) fn reserve_inode_numbers(&mut self) -> Range<u64> {
        let start = self.state.header.last_inode_number + 1;
        self.state.header.last_inode_number += RESERVED_INODE_NUMBER_COUNT;
        start..start + RESERVED_INODE_NUMBER_COUNT
    }

    pub(super) fn recall_exclusive_lease(&mut self, directory: InodeId) {
        self.revoke_holders(LeaseKey::Exclusive(directory), None);
        self.events.recalled_directories.push(directory);
    }

    /// Recalls the exclusive lease of `directory`, unless `exempt_cache` holds it, and then fails
    /// with `Conflict`.
    pub(super) fn check_no_exclusive_lease(
        &mut self,
        directory: InodeId,
        exempt_cache: Option<CacheId>,
    ) -> Result<()> {
        let holder = self.get_reader().find_exclusive_holder(directory);
        let Some((_, holder)) = holder.filter(|(_, holder)| Some(*holder) != exempt_cache) else {
            return Ok(());
        };
        if holder != self.cache {
            let key = LeaseKey::Exclusive(directory);
            self.events.contention.push(Contention { key, cache: self.cache, has_revoked: true });
        }
        self.recall_exclusive_lease(directory);
        Err(Error::Conflict)
    }

    pub(super) fn create_and_commit(
        &mut self,
        session: SessionId,
        file: ReservedFile,
        changes: Vec<FileChange>,
        attributes: AttributeChanges,
    ) -> Result<()> {
        let ReservedFile { directory, name, id, inode, time } = file;
        let reader = self.get_reader();
        if reader.find_exclusive_holder(directory).is_none_or(|(holder, _)| holder != session) {
            return Err(Errno::Stale.into());
        }
        validate_new_inode(&inode)?;
        let state = reader.read_unlocked_name(directory, name)?;
        if state.record.entry.is_some() {
            return Err(Errno::Exists.into());
        }
        if inode.kind != FileKind::Regular
            || id.get_shard() != self.state.id
            || !(1..=self.state.header.last_inode_number).contains(&id.get_number())
            || reader.find_inode(id)?.is_some()
        {
            return Err(Error::Invalid(format!(
                "inode {id} of kind {:?} is not a regular file with an unused, reserved number",
                inode.kind
            )));
        }
        self.entry_time = time.map_or(self.time, |time| time.min(self.time));
        let inode = inode.into_inode(id, directory, self.index, self.entry_time);
        self.validate_changes(session, &inode, &changes)?;

        let entry = self.insert_inode(inode);
        if !changes.is_empty() || attributes != AttributeChanges::default() {
            // The committed state has the same version, so the effects must not contain both.
            self.effects.inodes.clear();
            self.commit(session, self.get_reader().get_inode(id)?, changes, attributes)?;
            self.effects.previous_data_version = 0;
        }
        self.write_name(state, Some(entry), false)
    }
}
