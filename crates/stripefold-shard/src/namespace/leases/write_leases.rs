//! Write leases, under which a client changes a directory before the shard knows of it.
//!
//! Unlike the other leases, this one stays in force after its revocation, until an entry removes
//! that revocation. So the shard's log alone decides whether a logged operation is accepted.

use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{CacheId, Error, Inode, InodeId, Result, SessionId};

use crate::applier::Applier;
use crate::command::Contention;
use crate::namespace::cycle_checks;
use crate::namespace::directories::PartitionStatus;
use crate::namespace::leases::read_leases;
use crate::records::reader::Reader;

/// A client also requests leases that it may not use, so a directory with more readers keeps them.
const MAX_REVOKED_READER_COUNT: usize = 8;

/// The directory whose write lease covers `inode`.
pub fn find_covering_directory(inode: &Inode) -> Option<InodeId> {
    inode.get_lease_key().filter(|_| inode.partitions.is_empty()).map(LeaseKey::get_directory)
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

/// False if after the grant one cache could hide a change that another one has logged.
pub(crate) fn is_compatible_grant(
    applier: &Applier,
    key: LeaseKey,
    session: SessionId,
    cache: CacheId,
) -> Result<bool> {
    let (reader, leases, directory) =
        (applier.get_reader(), &applier.state.leases, key.get_directory());
    if reader.check_no_silent_owner(directory, cache).is_err() {
        return Ok(false);
    }
    let list_excluded_keys = || match applier.is_format_1 {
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
            reader.find_exclusive_holder(directory).is_none_or(|holder| holder == (session, cache))
                && !leases.has_revocations(key)
        }
        LeaseKey::Removal(..) => return Ok(false),
    };
    let max_holder_count = if applier.is_format_1 { 1 } else { 1 + MAX_REVOKED_READER_COUNT };
    // A pending revocation of the requester's own lease means that its cache can lack a change.
    let is_cache_current = list_excluded_keys()?.into_iter().all(|key| {
        leases.list_holders(key).nth(max_holder_count).is_none()
            && leases.list_holders(key).any(|holder| holder == (session, cache))
            && (leases.list_revoked_holders(key))
                .all(|holder| !applier.is_format_1 && holder.0 != session && holder.1 != cache)
    });
    let Some(partition) = reader.find_partition(directory)? else { return Ok(false) };
    Ok(is_cache_current
        && is_free
        && !applier.state.captures.is_write_lease_frozen(directory)
        && partition.status == PartitionStatus::Open
        && partition.locked_entry_count == 0
        && reader.find_fence(directory)?.is_none()
        // The holder could log a `chmod`, which an expiry batch would miss.
        && (applier.is_format_1 || !cycle_checks::is_parent_locked(applier, directory)?)
        && !partition.is_read_only
        && !partition.is_lazy
        && !reader.is_too_large(directory, &partition)?)
}

/// The leader delays the grant of the write lease until these revocations are complete.
pub(crate) fn revoke_read_leases(
    applier: &mut Applier,
    granted_key: LeaseKey,
    writer: CacheId,
) -> Result<()> {
    if granted_key.is_write_lease() && !applier.is_format_1 {
        for key in applier.get_reader().list_excluded_keys(granted_key.get_directory())? {
            read_leases::revoke_holders(applier, key, Some(writer));
        }
        read_leases::revoke_subdirectory_leases(applier, granted_key.get_directory(), Some(writer));
    }
    Ok(())
}

/// Gives `session` the leases that it has assumed for its logged `directory`. The write lease shares
/// the state of that of `parent`, so a recall or a takeover of a tree reaches its newest directories.
pub(crate) fn grant_logged_directory(
    applier: &mut Applier,
    session: SessionId,
    [parent, directory]: [InodeId; 2],
    grant_index: u64,
) -> Result<()> {
    let keys = [LeaseKey::Attributes, LeaseKey::Contents, LeaseKey::Exclusive];
    read_leases::insert_assumed_leases(
        applier,
        session,
        &keys.map(|build_key| build_key(directory)),
        grant_index,
    )?;
    applier.state.ownership.copy_lease(applier.store, parent, directory);
    if applier.state.leases.has_revocations(LeaseKey::Exclusive(parent)) {
        recall_write_lease(applier, directory);
    }
    Ok(())
}

pub(crate) fn recall_write_lease(applier: &mut Applier, directory: InodeId) {
    read_leases::revoke_holders(applier, LeaseKey::Exclusive(directory), None);
    applier.events.recalled_directories.push(directory);
}

/// Recalls the write lease of `directory`, unless `exempt_cache` holds it, and then fails
/// with `Conflict`. Fails with `Busy` if a silent owner has the directory.
pub(crate) fn check_no_write_lease(
    applier: &mut Applier,
    directory: InodeId,
    exempt_cache: Option<CacheId>,
) -> Result<()> {
    applier.get_reader().check_no_silent_owner(directory, applier.cache)?;
    let is_other = |(_, holder): &(SessionId, CacheId)| Some(*holder) != exempt_cache;
    let Some((_, holder)) = applier.get_reader().find_exclusive_holder(directory).filter(is_other)
    else {
        return Ok(());
    };
    if holder != applier.cache {
        let key = LeaseKey::Exclusive(directory);
        applier.events.contention.push(Contention { key, cache: applier.cache, has_revoked: true });
    }
    recall_write_lease(applier, directory);
    Err(Error::Conflict)
}

/// Recalls another cache's write lease that covers `inode`, and then fails with `Conflict`.
/// Fails with `ReadOnly` in a snapshot.
pub(crate) fn check_no_other_writer(applier: &mut Applier, inode: &Inode) -> Result<()> {
    inode.check_writable()?;
    applier.state.captures.check_not_frozen(inode.id)?;
    match find_covering_directory(inode).filter(|_| !applier.is_format_1) {
        Some(directory) => check_no_write_lease(applier, directory, Some(applier.cache)),
        None => Ok(()),
    }
}
