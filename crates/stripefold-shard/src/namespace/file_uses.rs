//! The evidence for expiry that an inode's times lack: uses that keep the atime, the arrivals of
//! directories, and the marks of expiring files. See docs/design/expiry.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::PinId;
use stripefold_protocol::metadata::{FileAccess, FileTimes, USE_REPORT_INTERVAL};
use stripefold_protocol::{Error, FileKind, Inode, InodeId, Result, Timestamp, encode};

use crate::applier::{Applier, separate_fatal_error};
use crate::namespace::inodes::{self, InodeRecord};
use crate::namespace::leases::write_leases;
use crate::namespace::policies;
use crate::records::keys::{Prefix, build_inode_key, build_key};
use crate::records::reader::Reader;
use crate::sessions::replay_baselines;

/// An older mark ends with the next pin of its file. That only postpones a removal.
const MARK_LIFETIME: Duration = Duration::from_secs(60);
/// The mark of a file whose record of use covers the reads that were lost before the mark. A later
/// read pins the file, and so cannot be lost.
const SETTLED_MARK: u32 = 1;

/// A shard has one once the cluster supports [`stripefold_protocol::Feature::FileUses`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct UseTracking {
    /// Uses up to this time can be unrecorded.
    pub gap_time: Timestamp,
    /// Each session has seen the marks up to this log index, and has pinned what it had open.
    pub pinned_index: u64,
    /// A session has expired at this time, and can have read any file without a mark before.
    pub loss_time: Timestamp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct UseRecord {
    /// For a directory, `use_time` is that of its last move. `mtime` has the time up to which the reads
    /// before a settled mark can be lost.
    times: FileTimes,
    /// The inode's version after a pass has removed one of its links, which is no use.
    expiry_version: Option<u64>,
}

#[derive(Clone, Debug, Deserialize)]
pub enum UseChange {
    /// With the cluster's time.
    StartTracking(Timestamp),
    RecordGap(Timestamp),
    RecordPinnedIndex(u64),
    RecordCloneUses(Vec<PinId>),
    MarkFiles(Vec<InodeId>),
}

fn build_use_key(inode: InodeId) -> Vec<u8> {
    build_key(Prefix::FileUses, &[inode.0], &[])
}

impl Reader<'_> {
    fn find_use_record(&self, inode: InodeId) -> Result<Option<UseRecord>> {
        self.store.get_record(&build_use_key(inode))
    }

    pub(crate) fn find_arrival_time(&self, directory: InodeId) -> Result<Option<Timestamp>> {
        Ok(self.find_use_record(directory)?.map(|record| record.times.use_time))
    }

    /// Without the time of the file's clone.
    pub(crate) fn read_use_times(&self, inode: &Inode) -> Result<FileTimes> {
        let Some(UseRecord { times, expiry_version }) = self.find_use_record(inode.id)? else {
            return Ok(FileTimes::from_inode(inode, false));
        };
        let own_times = FileTimes::from_inode(inode, expiry_version == Some(inode.version));
        let max_use_time = own_times.max_use_time.max(times.max_use_time);
        Ok(FileTimes { max_use_time, ..own_times.with_use(times.use_time) })
    }

    /// True if `access`, which does not change the atime of `inode`, needs a record.
    pub(crate) fn is_use_effective(&self, inode: &Inode, access: &FileAccess) -> Result<bool> {
        let end = access.time.max(self.state.get_time()).saturating_add(USE_REPORT_INTERVAL);
        Ok(self.state.policies.find_use_tracking().is_some()
            && (inode.kind, inode.is_read_only) == (FileKind::Regular, false)
            && (!access.can_change_atime() || inode.is_atime_outdated(access.time))
            && self.find_use_record(inode.id)?.is_none_or(|record| record.times.max_use_time < end))
    }

    /// The time up to which reads of `inode` can be missing from its times.
    pub(crate) fn find_loss_time(&self, inode: &Inode) -> Option<Timestamp> {
        let tracking = self.state.policies.find_use_tracking();
        tracking.filter(|_| inode.device != SETTLED_MARK).map(|tracking| tracking.loss_time)
    }

    /// Like [`Self::find_loss_time`], and includes the loss that a settled mark has recorded.
    pub(crate) fn find_last_loss_time(&self, inode: &Inode) -> Result<Option<Timestamp>> {
        match self.find_loss_time(inode) {
            None => Ok(self.find_use_record(inode.id)?.map(|record| record.times.mtime)),
            time => Ok(time),
        }
    }

    /// False if a session can have `inode` open, or can open it, without a pin.
    pub(crate) fn is_mark_confirmed(&self, inode: &Inode) -> Result<bool> {
        let Some(tracking) = self.state.policies.find_use_tracking() else { return Ok(true) };
        let is_last_change = |record: UseRecord| record.expiry_version == Some(inode.version);
        Ok(inode.is_expiring()
            && (inode.version <= tracking.pinned_index
                || self.find_use_record(inode.id)?.is_some_and(is_last_change)))
    }
}

/// Call it when a session ends whose client can have reads that it has not committed.
pub(crate) fn record_lost_reads(applier: &mut Applier) {
    if let Some(tracking) = applier.state.policies.find_use_tracking() {
        let tracking = UseTracking { loss_time: applier.time, ..tracking };
        applier.state.policies.set_use_tracking(applier.store, tracking);
    }
}

pub(crate) fn record_use(
    applier: &mut Applier,
    inode: InodeId,
    add_use: impl FnOnce(FileTimes, Timestamp) -> FileTimes,
) -> Result<()> {
    if applier.state.policies.find_use_tracking().is_some() {
        let (mtime, use_time, max_use_time) = Default::default();
        let mut record = applier.get_reader().find_use_record(inode)?.unwrap_or(UseRecord {
            times: FileTimes { mtime, use_time, max_use_time },
            expiry_version: None,
        });
        record.times = add_use(record.times, applier.time);
        applier.store.put(build_use_key(inode), encode(&record));
    }
    Ok(())
}

/// Keeps the `times` of a file that still has links after this entry has removed one.
pub(crate) fn preserve_use_times(applier: &mut Applier, inode: InodeId, times: FileTimes) {
    if applier.state.policies.find_use_tracking().is_some() {
        let record = UseRecord { times, expiry_version: Some(applier.index) };
        applier.store.put(build_use_key(inode), encode(&record));
    }
}

pub(crate) fn delete_use_record(applier: &mut Applier, inode: InodeId) -> Result<()> {
    applier.delete_if_present(build_use_key(inode))
}

/// A file is in use until its pin ends, also if its client has died.
pub(crate) fn record_unpin(applier: &mut Applier, mut record: InodeRecord) -> Result<()> {
    let inode = &mut record.inode;
    if inode.kind != FileKind::Regular || inode.is_read_only {
        return Ok(());
    }
    record_use(applier, inode.id, FileTimes::with_use)?;
    if inode.is_expiring() && inode.device < encode_mark(applier.time.saturating_sub(MARK_LIFETIME))
    {
        replay_baselines::preserve_baseline(applier, inode)?;
        // A cache that keeps the mark only pins once more, so this needs no revocation.
        (inode.device, inode.version) = (0, applier.index);
        applier.store.put(build_inode_key(inode.id), encode(&record));
    }
    Ok(())
}

/// The value of [`Inode::device`] for a mark from `time`.
fn encode_mark(time: Timestamp) -> u32 {
    (time.0 / 1_000_000_000).clamp((SETTLED_MARK + 1).into(), u32::MAX.into()) as u32
}

pub(crate) fn change_uses(applier: &mut Applier, change: UseChange) -> Result<()> {
    let tracking = applier.state.policies.find_use_tracking();
    match change {
        UseChange::StartTracking(time) => {
            // A new shard has at most the root directory.
            let has_files = applier.state.header.inode_count > 1;
            let gap_time = if has_files { time } else { Timestamp::default() };
            let tracking = tracking.unwrap_or(UseTracking { gap_time, ..Default::default() });
            applier.state.policies.set_use_tracking(applier.store, tracking);
        }
        UseChange::RecordGap(gap_time) => {
            let tracking = UseTracking { gap_time, ..tracking.unwrap_or_default() };
            applier.state.policies.set_use_tracking(applier.store, tracking);
        }
        UseChange::RecordPinnedIndex(index) => {
            if let Some(mut tracking) = tracking {
                tracking.pinned_index = tracking.pinned_index.max(index);
                applier.state.policies.set_use_tracking(applier.store, tracking);
            }
        }
        UseChange::RecordCloneUses(attachments) => {
            for attachment in attachments {
                if applier.get_reader().has_attachment(attachment)? {
                    policies::renew_clone_time(applier, attachment);
                }
            }
        }
        UseChange::MarkFiles(inodes) => {
            let mut has_conflict = false;
            for id in inodes {
                let result = separate_fatal_error(mark_file(applier, id))?;
                has_conflict |= result == Err(Error::Conflict);
            }
            if has_conflict {
                return Err(Error::Conflict);
            }
        }
    }
    Ok(())
}

fn mark_file(applier: &mut Applier, id: InodeId) -> Result<()> {
    let is_linked_file = |InodeRecord { inode, .. }: &InodeRecord| {
        inode.kind == FileKind::Regular && inode.link_count > 0
    };
    let Some(mut record) = applier.get_reader().find_inode(id)?.filter(is_linked_file) else {
        return Ok(());
    };
    write_leases::check_no_other_writer(applier, &record.inode)?;
    let Some(loss_time) = applier.get_reader().find_loss_time(&record.inode) else { return Ok(()) };
    let is_confirmed = applier.get_reader().is_mark_confirmed(&record.inode)?;
    if is_confirmed {
        record_use(applier, id, |times, time| {
            let loss_time = loss_time.min(time);
            FileTimes { mtime: loss_time, ..times.with_lost_reads(loss_time) }
        })?;
    } else if !record.inode.is_expiring() {
        inodes::revoke_inode_lease(applier, &record.inode);
        replay_baselines::preserve_baseline(applier, &record.inode)?;
        record.inode.version = applier.index;
    }
    record.inode.device = if is_confirmed { SETTLED_MARK } else { encode_mark(applier.time) };
    applier.store.put(build_inode_key(id), encode(&record));
    Ok(())
}
