//! The policies of the directories whose home is this shard. See docs/design/expiry.md.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{InodeBatch, PinId};
use stripefold_protocol::metadata::{
    ChangePolicy, FileTimes, InodeDescription, Policy, PolicyRule,
};
use stripefold_protocol::{
    DirectoryFlag, EXECUTE_ACCESS, Errno, Error, FileKind, Inode, InodeId, READ_ACCESS, Result,
    Timestamp, encode,
};
use stripefold_raft::GroupStore;

use crate::applier::Applier;
use crate::namespace::file_uses::UseTracking;
use crate::namespace::inodes::{self, InodeRecord};
use crate::namespace::leases::write_leases;
use crate::records::keys::{Prefix, build_encoded_key};
use crate::records::reader::Reader;
use crate::records::store::{collect_reads, define_tables};

const MAX_POLICY_COUNT: usize = 4096;
/// For each user other than root.
const MAX_USER_POLICY_COUNT: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub struct PolicyRecord {
    pub policy: Policy,
    /// The root of the setter's certificate. A pass needs the path from it. Release 0.5.0 has stored the
    /// highest directory up to that root from which the setter could reach the policy's.
    pub top_directory: InodeId,
    /// The log index at which the policy was set.
    pub index: u64,
    pub clock: PolicyClock,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PolicyClock {
    /// Follows the cluster's time, but does not jump forward with it.
    pub time: Timestamp,
    /// The value of `time` at the end of the last pass.
    pub pass_time: Option<Timestamp>,
}

define_tables! {
    pub struct Policies {
        records: Table<InodeId, PolicyRecord> = Policies,
        /// One row with the log index at which a policy was last removed.
        removal_index: Table<(), u64> = PolicyRemovalIndex,
        /// The id of the certificate with which each policy was set, unless that preceded `use_tracking`.
        certificate_ids: Table<InodeId, u64> = PolicyCertificates,
        use_tracking: Table<(), UseTracking> = UseTracking,
    }
}

impl Policies {
    pub fn get_records(&self) -> &BTreeMap<InodeId, PolicyRecord> {
        &self.records
    }

    pub fn find_certificate_id(&self, directory: InodeId) -> Option<u64> {
        self.certificate_ids.get(&directory).copied()
    }

    pub fn find_use_tracking(&self) -> Option<UseTracking> {
        self.use_tracking.get(&()).copied()
    }

    pub(crate) fn set_use_tracking(&mut self, store: &mut GroupStore, tracking: UseTracking) {
        self.use_tracking.insert(store, (), tracking);
    }

    /// `None` if the policy that was set at `index` has been replaced or removed.
    pub fn find_record(&self, directory: InodeId, index: u64) -> Option<&PolicyRecord> {
        self.records.get(&directory).filter(|record| record.index == index)
    }
}

/// Its value is the time from which all files of the attachment count as unused. Its inodes have the times of the image, and can
/// outlive its root, so the key lasts as long as the attachment.
fn build_clone_time_key(attachment: PinId) -> Vec<u8> {
    build_encoded_key(Prefix::CloneTimes, attachment)
}

/// The attachments that one query or step has met, which saves a read for each further inode.
/// The time is `None` unless one is recorded.
#[derive(Default)]
pub(crate) struct CloneTimes(BTreeMap<PinId, Option<Timestamp>>);

impl CloneTimes {
    pub(crate) fn read_file_times(
        &mut self,
        reader: &Reader<'_>,
        record: &InodeRecord,
    ) -> Result<FileTimes> {
        let times = reader.read_use_times(&record.inode)?;
        let Some(InodeBatch { attachment, .. }) = record.batch else { return Ok(times) };
        let time = match self.0.entry(attachment) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                *entry.insert(reader.store.get_record(&build_clone_time_key(attachment))?)
            }
        };
        Ok(times.with_use(time.unwrap_or(Timestamp(i128::MAX))))
    }
}

impl Reader<'_> {
    /// Also returns those attachments of `ids` for which no pass has recorded a time.
    pub fn describe_inodes(&self, ids: &[InodeId]) -> Result<(Vec<InodeDescription>, Vec<PinId>)> {
        let mut clone_times = CloneTimes::default();
        let descriptions =
            collect_reads(ids.iter().map(|id| self.describe_inode(*id, &mut clone_times)))?;
        let mut undated_attachments = Vec::new();
        for (attachment, time) in clone_times.0 {
            // Damage can leave an inode without its attachment, which then never gets a time.
            if time.is_none() && self.has_attachment(attachment)? {
                undated_attachments.push(attachment);
            }
        }
        Ok((descriptions, undated_attachments))
    }

    fn describe_inode(
        &self,
        id: InodeId,
        clone_times: &mut CloneTimes,
    ) -> Result<InodeDescription> {
        let record = self.find_materialized_inode(id)?;
        let Some(record) = record.filter(|record| record.inode.link_count > 0) else {
            return Ok(InodeDescription::Ignored);
        };
        // The time of a clone is due as soon as a pass meets any of its inodes.
        let (times, inode) = (clone_times.read_file_times(self, &record)?, &record.inode);
        Ok(match inode.kind {
            FileKind::Regular => InodeDescription::File {
                uid: inode.uid,
                bytes: inode.allocated_bytes,
                times,
                is_open: self.state.pins.is_pinned(id),
            },
            FileKind::Directory => {
                let &Inode { parent, is_read_only, .. } = inode;
                let rules = inode.get_access_rules();
                match self.find_arrival_time(id)?.filter(|_| !is_read_only) {
                    Some(arrival_time) => {
                        InodeDescription::MovedDirectory { parent, rules, arrival_time }
                    }
                    None => InodeDescription::Directory { parent, rules, is_read_only },
                }
            }
            _ => InodeDescription::Ignored,
        })
    }
}

pub(crate) fn change_policy(
    applier: &mut Applier,
    ChangePolicy { directory, policy, read_index }: ChangePolicy,
    top_directory: InodeId,
    certificate_id: u64,
) -> Result<()> {
    let inode = applier.get_reader().get_inode(directory)?.inode;
    if inode.kind != FileKind::Directory || inode.link_count == 0 {
        return Err(Errno::NotDirectory.into());
    }
    inode.check_writable()?;
    let (Policies { records, removal_index, .. }, setter) =
        (&mut applier.state.policies, &policy.setter);
    let previous = records.get(&directory);
    if !setter.is_owner(inode.uid) {
        return Err(Errno::NotPermitted.into());
    }
    previous.map(|record| record.policy.check_replaceable(setter)).transpose()?;
    let change_index = previous.map(|record| &record.index).or(removal_index.get(&()));
    if change_index > Some(&read_index) {
        return Err(Error::Conflict);
    }
    if policy.rules.is_empty() {
        update_policy_flag(applier, directory, &policy)?;
        remove_policy(applier, directory);
        return Ok(());
    }
    policy.validate_rules()?;
    setter.check_access(&inode.get_access_rules(), READ_ACCESS | EXECUTE_ACCESS)?;
    let others = records.iter().filter(|(id, _)| **id != directory);
    let own_count = others.clone().filter(|(_, other)| other.policy.setter.uid == setter.uid);
    if others.count() >= MAX_POLICY_COUNT
        || setter.uid != 0 && own_count.count() >= MAX_USER_POLICY_COUNT
    {
        return Err(Errno::QuotaExceeded.into());
    }
    // The cluster's time can have jumped since the policy was first set.
    let time = previous.map_or(applier.time, |record| record.clock.time);
    update_policy_flag(applier, directory, &policy)?;
    if applier.state.policies.find_use_tracking().is_some() {
        applier.state.policies.certificate_ids.insert(applier.store, directory, certificate_id);
    }
    let clock = PolicyClock { time, pass_time: None };
    let record = PolicyRecord { policy, top_directory, index: applier.index, clock };
    applier.state.policies.records.insert(applier.store, directory, record);
    Ok(())
}

/// Clients read the flag under the lease of the directory's attributes, so no partition needs the policy.
fn update_policy_flag(applier: &mut Applier, directory: InodeId, policy: &Policy) -> Result<()> {
    let mut record = applier.get_reader().get_inode(directory)?;
    let is_set = policy.rules.contains(&PolicyRule::OwnChildren);
    if record.inode.has_flag(DirectoryFlag::OwnsChildren) != is_set {
        write_leases::check_no_other_writer(applier, &record.inode)?;
        record.inode.set_flag(DirectoryFlag::OwnsChildren, is_set);
        inodes::update_inode(applier, record);
    }
    Ok(())
}

/// Also drops the policies of removed directories. Records only the first clocks if the entry fills.
pub(crate) fn record_policy_clocks(
    applier: &mut Applier,
    clocks: Vec<(InodeId, u64, PolicyClock)>,
) -> Result<()> {
    for (directory, index, clock) in clocks {
        if applier.is_entry_full() {
            break;
        }
        let Some(record) = applier.state.policies.find_record(directory, index).cloned() else {
            continue;
        };
        if applier.get_reader().find_partition(directory)?.is_some() {
            let record = PolicyRecord { clock, ..record };
            applier.state.policies.records.insert(applier.store, directory, record);
        } else {
            remove_policy(applier, directory);
        }
    }
    Ok(())
}

pub(crate) fn write_clone_time(applier: &mut Applier, attachment: PinId) {
    applier.store.put_new(build_clone_time_key(attachment), encode(&applier.time));
}

pub(crate) fn renew_clone_time(applier: &mut Applier, attachment: PinId) {
    applier.store.put(build_clone_time_key(attachment), encode(&applier.time));
}

/// For attachments from before the cluster supported policies.
pub(crate) fn record_clone_times(applier: &mut Applier, attachments: Vec<PinId>) -> Result<()> {
    for attachment in attachments {
        if applier.get_reader().has_attachment(attachment)?
            && applier.store.get(&build_clone_time_key(attachment))?.is_none()
        {
            write_clone_time(applier, attachment);
        }
    }
    Ok(())
}

pub(crate) fn delete_clone_time(applier: &mut Applier, attachment: PinId) -> Result<()> {
    if applier.store.get(&build_clone_time_key(attachment))?.is_some() {
        applier.store.delete(build_clone_time_key(attachment));
    }
    Ok(())
}

fn remove_policy(applier: &mut Applier, directory: InodeId) {
    applier.state.policies.records.remove(applier.store, directory);
    applier.state.policies.certificate_ids.remove(applier.store, directory);
    applier.state.policies.removal_index.insert(applier.store, (), applier.index);
}
