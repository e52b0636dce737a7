//! Tells a replay, without any time, that no other client has changed an inode since the end of its
//! write lease. See docs/design/write-leases.md.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::LoggedOperation;
use stripefold_protocol::{Inode, InodeId, Result, SessionId, encode};

use crate::applier::{Applier, separate_fatal_error};
use crate::operations::operation_logs::list_existing_inodes;
use crate::records::keys::{Prefix, build_key};
use crate::records::reader::Reader;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum ChangeCounter {
    InodeVersion(u64),
    /// The entries of a split directory change without its inode.
    PartitionChangeCount(u64),
}

/// While its inode has `counter`, the operations of `session` from the grant index `start_index` on have no
/// conflict in it. Each change of another client raises the counter, so an outdated record has no effect.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReplayBaseline {
    session: SessionId,
    start_index: u64,
    counter: ChangeCounter,
}

fn build_baseline_key(id: InodeId) -> Vec<u8> {
    build_key(Prefix::ReplayBaselines, &[id.0], &[])
}

/// Includes the directories of its names, and an inode that it creates.
pub(super) fn list_changed_inodes(operation: &LoggedOperation) -> impl Iterator<Item = InodeId> {
    operation.list_names().map(|(directory, _)| directory).chain(operation.list_inodes())
}

impl Reader<'_> {
    fn read_change_counter(&self, id: InodeId) -> Result<ChangeCounter> {
        Ok(match self.find_partition(id)?.filter(|partition| !partition.shards.is_empty()) {
            Some(partition) => ChangeCounter::PartitionChangeCount(partition.change_count),
            None => ChangeCounter::InodeVersion(self.get_inode(id)?.inode.version),
        })
    }

    fn find_baseline(&self, id: InodeId, counter: ChangeCounter) -> Result<Option<ReplayBaseline>> {
        let baseline = self.store.get_record::<ReplayBaseline>(&build_baseline_key(id))?;
        Ok(baseline.filter(|baseline| baseline.counter == counter))
    }

    /// The inodes and directories of `operation` that no other client has changed since `session` has lost
    /// the write leases of `unleased_directories`, under which the operation would have needed no precondition.
    pub(super) fn list_unchanged_inodes(
        &self,
        session: SessionId,
        unleased_directories: &[InodeId],
        operation: &LoggedOperation,
    ) -> Result<Vec<InodeId>> {
        let is_covering =
            |holder, start_index| holder == session && start_index <= operation.grant_index;
        let end_indexes = unleased_directories.iter().map(|directory| {
            let lease = self.state.sessions.deferred_splits.get(directory)?;
            is_covering(lease.session, lease.start_index).then_some(lease.end_index)
        });
        let (end_index, mut ids) = (end_indexes.min().flatten(), Vec::new());
        let directories = operation.list_names().map(|(directory, _)| directory);
        for id in directories.chain(list_existing_inodes(operation)) {
            let counter = self.read_change_counter(id)?;
            if matches!(counter, ChangeCounter::InodeVersion(version) if Some(version) <= end_index)
                || (self.find_baseline(id, counter)?)
                    .is_some_and(|baseline| is_covering(baseline.session, baseline.start_index))
            {
                ids.push(id);
            }
        }
        Ok(ids)
    }
}

/// Call it at the end of a write lease that `session` has had since `start_index`.
pub(super) fn record_partition_baseline(
    applier: &mut Applier,
    directory: InodeId,
    (session, start_index): (SessionId, u64),
) -> Result<()> {
    let counter = separate_fatal_error(applier.get_reader().read_change_counter(directory))?;
    if let Ok(counter @ ChangeCounter::PartitionChangeCount(_)) = counter {
        let baseline = ReplayBaseline { session, start_index, counter };
        applier.store.put(build_baseline_key(directory), encode(&baseline));
    }
    Ok(())
}

/// Call it after operations of `session` that had no conflict in `ids`, if later ones can need a replay.
pub(super) fn record_own_changes(
    applier: &mut Applier,
    session: SessionId,
    ids: impl IntoIterator<Item = InodeId>,
) -> Result<()> {
    for id in ids {
        if let Ok(counter) = separate_fatal_error(applier.get_reader().read_change_counter(id))? {
            let baseline = ReplayBaseline { session, start_index: 0, counter };
            applier.store.put(build_baseline_key(id), encode(&baseline));
        }
    }
    Ok(())
}

/// Call it before this entry raises the version of `file` for a change that no call can observe, such as packing.
pub(crate) fn preserve_baseline(applier: &mut Applier, file: &Inode) -> Result<()> {
    let leases = &applier.state.sessions.deferred_splits;
    if leases.is_empty() {
        return Ok(());
    }
    let holder = match leases.get(&file.parent).filter(|lease| file.version <= lease.end_index) {
        Some(lease) => Some((lease.session, lease.start_index)),
        None => (applier.get_reader())
            .find_baseline(file.id, ChangeCounter::InodeVersion(file.version))?
            .map(|baseline| (baseline.session, baseline.start_index)),
    };
    if let Some((session, start_index)) = holder {
        let counter = ChangeCounter::InodeVersion(applier.index);
        let baseline = ReplayBaseline { session, start_index, counter };
        applier.store.put(build_baseline_key(file.id), encode(&baseline));
    }
    Ok(())
}

pub(crate) fn delete_baseline(applier: &mut Applier, id: InodeId) -> Result<()> {
    applier.delete_if_present(build_baseline_key(id))
}
