//! The records of the inodes that the kernel holds. It can hold millions, most of which are only looked up.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_client::Permissions;
use stripefold_coherence::KernelId;
use stripefold_protocol::Timestamp;

use super::PermissionRecord;
use crate::kernel_size::KernelSize;
use crate::link_counts::KernelLinkCount;

/// The number of new or expanded records between two compactions.
const COMPACTION_INTERVAL: usize = 1 << 14;

/// Boxed, since a map has up to three slots per record while it grows.
type RecordMap = FxHashMap<KernelId, Box<PermissionRecord>>;

/// Has all information of a record whose inode has not changed, in a quarter of its memory.
#[derive(Clone)]
struct CompactRecord {
    sent: Permissions,
    inode_version: u64,
    ctime: i64,
    has_max_ctime: bool,
    lookup_count: u32,
    size: u64,
    link_count: u32,
}

impl CompactRecord {
    fn from_record(record: &PermissionRecord) -> Option<Self> {
        let PermissionRecord {
            sent: sent @ (_, uid, gid),
            version: 0,
            applied_version: 0,
            has_remote_chown: false,
            latest_owners: Some(((inode_version, ctime), owners)),
            lookup_count,
            ref size,
            ref link_count,
        } = *record
        else {
            return None;
        };
        let (size, max_ctime) = size.find_unchanged_state()?;
        (owners == (uid, gid) && max_ctime.is_none_or(|time| time == ctime)).then_some(Self {
            sent,
            inode_version,
            ctime: ctime.0.try_into().ok()?,
            has_max_ctime: max_ctime.is_some(),
            lookup_count: lookup_count.try_into().ok()?,
            size,
            link_count: link_count.find_idle_count()?,
        })
    }

    fn expand_record(&self) -> Box<PermissionRecord> {
        let (ctime, (_, uid, gid)) = (Timestamp(self.ctime.into()), self.sent);
        Box::new(PermissionRecord {
            sent: self.sent,
            version: 0,
            applied_version: 0,
            has_remote_chown: false,
            latest_owners: Some(((self.inode_version, ctime), (uid, gid))),
            lookup_count: self.lookup_count.into(),
            size: KernelSize::new(self.size).with_max_ctime(self.has_max_ctime.then_some(ctime)),
            link_count: KernelLinkCount::new(self.link_count),
        })
    }
}

/// Each inode is in at most one of the maps.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "RecordMap", into = "RecordMap")]
pub struct PermissionRecords {
    records: RecordMap,
    compact_records: FxHashMap<KernelId, Box<CompactRecord>>,
    /// The length of `records` after the last compaction.
    retained_count: usize,
}

impl From<RecordMap> for PermissionRecords {
    fn from(records: RecordMap) -> Self {
        Self { records, ..Self::default() }
    }
}

impl From<PermissionRecords> for RecordMap {
    fn from(PermissionRecords { mut records, compact_records, .. }: PermissionRecords) -> Self {
        records
            .extend(compact_records.into_iter().map(|(id, record)| (id, record.expand_record())));
        records
    }
}

impl PermissionRecords {
    pub fn has_record(&self, id: KernelId) -> bool {
        self.records.contains_key(&id) || self.compact_records.contains_key(&id)
    }

    pub fn find_record(&mut self, id: KernelId) -> Option<&mut PermissionRecord> {
        if !self.records.contains_key(&id) {
            let record = self.compact_records.remove(&id)?.expand_record();
            return Some(self.insert_record(id, record));
        }
        self.records.get_mut(&id).map(Box::as_mut)
    }

    pub fn ensure_record(
        &mut self,
        id: KernelId,
        create_record: impl FnOnce() -> Box<PermissionRecord>,
    ) -> &mut PermissionRecord {
        if !self.has_record(id) {
            return self.insert_record(id, create_record());
        }
        self.find_record(id).expect("the inode has a record")
    }

    pub fn remove_record(&mut self, id: KernelId) {
        self.records.remove(&id);
        self.compact_records.remove(&id);
        self.retained_count = self.retained_count.min(self.records.len());
        shrink_if_sparse(&mut self.records);
        shrink_if_sparse(&mut self.compact_records);
    }

    fn insert_record(
        &mut self,
        id: KernelId,
        record: Box<PermissionRecord>,
    ) -> &mut PermissionRecord {
        if self.records.len() >= 2 * self.retained_count + COMPACTION_INTERVAL {
            self.records.retain(|id, record| {
                let compact = CompactRecord::from_record(record);
                compact.map(|compact| self.compact_records.insert(*id, Box::new(compact))).is_none()
            });
            self.retained_count = self.records.len();
        }
        self.records.entry(id).or_insert(record)
    }
}

fn shrink_if_sparse<T>(map: &mut FxHashMap<KernelId, T>) {
    if map.capacity() > 8 * (COMPACTION_INTERVAL + map.len()) {
        map.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::metadata::NewInode;
    use stripefold_protocol::{FileKind, Inode, InodeId};

    use super::super::KernelPermissions;
    use super::*;

    #[test]
    fn records_of_unchanged_inodes_are_compacted_and_keep_all_fields() {
        const INODE_COUNT: u64 = 3 * COMPACTION_INTERVAL as u64;
        let (permissions, mut expected) = (KernelPermissions::default(), Vec::new());
        for index in 0..INODE_COUNT {
            let (id, ctime) = (InodeId(index), Timestamp(i128::from(index) << (index % 2 * 64)));
            let new_inode = NewInode::new(FileKind::Regular, 0o644, index as u32, 1);
            let mut inode = Inode { size: index, ..new_inode.into_inode(id, id, index, ctime) };
            permissions.record_reply(id.into(), &inode, 1 + index % 3);
            if index % 5 == 0 {
                inode.uid += 1;
                permissions.record_reply(id.into(), &inode, 0);
            }
            let mut table = permissions.0.lock();
            let record = table.find_record(id.into()).unwrap();
            match index % 7 {
                0 => record.size.changes.holder_count = 1,
                1 => record.size.max_size += 1,
                2 => record.size = KernelSize::new(index).with_max_ctime(Some(ctime)),
                3 => record.size = KernelSize::new(index).with_max_ctime(Some(Timestamp(-1))),
                _ => {}
            }
            expected.push(describe_record(record));
        }
        let mut table = permissions.0.lock();
        assert!(table.compact_records.len() > COMPACTION_INTERVAL / 8, "few records are compact");
        assert_eq!(RecordMap::from(table.clone()).len(), expected.len());
        for (id, expected) in (0..INODE_COUNT).map(KernelId).zip(expected) {
            assert_eq!(describe_record(table.find_record(id).unwrap()), expected);
            table.remove_record(id);
            assert!(!table.has_record(id));
        }
    }

    fn describe_record(record: &PermissionRecord) -> String {
        let PermissionRecord { sent, version, has_remote_chown, latest_owners, .. } = record;
        let counts = (record.lookup_count, record.link_count.find_idle_count());
        format!("{:?}", (sent, version, has_remote_chown, latest_owners, counts, &record.size))
    }
}
