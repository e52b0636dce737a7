//! Changes of access times, and the ring buffer from which lease holders fetch them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{PinId, is_image_id};
use stripefold_protocol::metadata::{AccessTime, FileAccess, FileTimes, LeaseKey};
use stripefold_protocol::{Inode, InodeId, Result, SessionId, Timestamp, encode};

use crate::ShardState;
use crate::applier::Applier;
use crate::namespace::file_uses;
use crate::namespace::inodes::InodeRecord;
use crate::records::keys::{Prefix, build_inode_key, build_key};
use crate::records::reader::Reader;

const RING_BATCH_COUNT: u64 = 1024;
/// A lease holder fetches within two terms, so older batches are not read.
const MAX_AGE_IN_LEASE_TERMS: u32 = 12;

#[derive(Serialize, Deserialize)]
pub(crate) struct AccessBatch {
    index: u64,
    time: Timestamp,
    changes: BTreeMap<LeaseKey, Vec<AccessTime>>,
}

fn build_batch_key(number: u64) -> Vec<u8> {
    build_key(Prefix::AccessBatches, &[number % RING_BATCH_COUNT], &[])
}

fn is_atime_changed(inode: &Inode, access: &FileAccess) -> bool {
    inode.atime == access.previous_atime && inode.is_atime_outdated(access.time)
}

impl ShardState {
    /// The log index of the last change of an access time.
    pub fn get_access_index(&self) -> u64 {
        self.header.access_index
    }
}

impl Reader<'_> {
    fn find_accessed_inode(&self, access: &FileAccess) -> Result<Option<InodeRecord>> {
        Ok(self.find_inode(access.inode)?.filter(|record| record.inode.link_count > 0))
    }

    pub fn is_access_effective(&self, access: &FileAccess) -> Result<bool> {
        let Some(InodeRecord { inode, .. }) = self.find_accessed_inode(access)? else {
            return Ok(false);
        };
        Ok(is_atime_changed(&inode, access) || self.is_use_effective(&inode, access)?)
    }

    /// The attachment of `id`, if that inode is only in its image.
    pub fn find_unstored_attachment(&self, id: InodeId) -> Result<Option<PinId>> {
        if !is_image_id(id) || self.find_inode(id)?.is_some() {
            return Ok(None);
        }
        let source = self.find_run_by_id(id)?.map(|run| self.find_image_source(run.directory));
        Ok(source.transpose()?.flatten().map(|source| source.attachment))
    }

    pub fn list_access_times(
        &self,
        session: SessionId,
        after_index: u64,
    ) -> Result<Vec<AccessTime>> {
        let max_age = self.state.get_session(session)?.timeouts.lease_term * MAX_AGE_IN_LEASE_TERMS;
        let (header, mut times) = (&self.state.header, Vec::new());
        let is_needed = |batch: &AccessBatch| {
            batch.index > after_index && batch.time.saturating_add(max_age) > header.clock
        };
        for number in (0..header.access_batch_count).rev().take(RING_BATCH_COUNT as usize) {
            let Some(batch) = self.store.get_record(&build_batch_key(number))?.filter(is_needed)
            else {
                break;
            };
            let leased_changes = batch
                .changes
                .into_iter()
                .filter(|(key, _)| self.state.leases.find_start_index(*key, session).is_some());
            times.extend(leased_changes.flat_map(|(_, changes)| changes));
        }
        Ok(times)
    }
}

pub(crate) fn record_accesses(applier: &mut Applier, accesses: Vec<FileAccess>) -> Result<()> {
    let mut changes = BTreeMap::<_, Vec<_>>::new();
    for mut access in accesses {
        access.time = access.time.min(applier.time);
        let Some(mut record) = applier.get_reader().find_accessed_inode(&access)? else {
            continue;
        };
        if !is_atime_changed(&record.inode, &access) {
            if applier.get_reader().is_use_effective(&record.inode, &access)? {
                file_uses::record_use(applier, access.inode, FileTimes::with_read)?;
            }
            continue;
        }
        record.inode.atime = access.time;
        applier.store.put(build_inode_key(access.inode), encode(&record));
        if let Some(key) = record.inode.get_lease_key() {
            let change =
                AccessTime { inode: access.inode, ctime: record.inode.ctime, atime: access.time };
            changes.entry(key).or_default().push(change);
        }
    }
    let mut holders = BTreeSet::new();
    for &key in changes.keys() {
        holders.extend(applier.state.leases.list_holders(key).map(|(session, _)| session));
        // The image has the previous atime, so clients must stop reading the directory from it.
        if is_image_id(key.get_directory()) {
            applier.revoked_image_keys.push((key, None));
        }
        // A later grant must not validate the previous atime.
        applier.state.leases.record_change(key, applier.index);
    }
    if !holders.is_empty() {
        let (header, batch) = (
            &mut applier.state.header,
            AccessBatch { index: applier.index, time: applier.time, changes },
        );
        applier.store.put(build_batch_key(header.access_batch_count), encode(&batch));
        header.access_batch_count += 1;
        header.access_index = applier.index;
        applier.events.access_time_holders = holders;
    }
    Ok(())
}
