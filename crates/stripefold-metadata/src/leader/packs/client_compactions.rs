//! Writes the move records for the short extents that a client merges. See docs/design/repacking.md.

use std::sync::Arc;
use std::time::Duration;

use stripefold_protocol::metadata::{
    CompactionRecords, FileChange, Mutate, Operation, SessionHandle,
};
use stripefold_protocol::{ClusterMap, Error, Extent, ExtentData, Feature, MAX_FILE_SIZE, Result};
use stripefold_shard::{FileRanges, Reader, RecordStripes};
use tokio::sync::OwnedRwLockReadGuard;

use super::packing::Packer;
use crate::leader::Leader;

/// The request can carry logged changes, which must not wait for long. The extents then stay as they are.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);

/// Keeps the records committable.
pub type PackerGuard = OwnedRwLockReadGuard<Packer>;

/// A repair follows even an uncommitted record, so it must name only valid stripes of the sender.
fn parse_copy(map: &ClusterMap, session: SessionHandle, change: &FileChange) -> Option<Extent> {
    let FileChange::Write {
        offset,
        data: ref data @ ExtentData::Stripe { stripe, offset: start, length },
    } = *change
    else {
        return None;
    };
    let slot_count = map.get_placement_group(stripe.group)?.slots.len();
    let is_valid = (stripe.id.shard, stripe.id.session) == (session.shard, session.id)
        && stripe.validate().is_ok()
        && stripe.iterate_slots().all(|slot| slot < slot_count)
        && start.checked_add(length).is_some_and(|end| start < end && end <= stripe.length)
        && offset <= MAX_FILE_SIZE - u64::from(length);
    is_valid.then(|| Extent { offset, data: data.clone() })
}

impl Leader {
    /// Adds the records to `request` if it is a compaction. Keep the result until that is executed.
    pub async fn attach_move_records(
        self: &Arc<Self>,
        owner: u64,
        request: &mut Mutate,
    ) -> Option<PackerGuard> {
        let Operation::Compact { inode, data_version, ref changes, ref mut records } =
            request.operation
        else {
            return None;
        };
        let map = Some(self.cluster.get_map()).filter(|map| map.supports(Feature::MoveRecords))?;
        let session = request.session;
        let extents: Option<_> =
            changes.iter().map(|change| parse_copy(&map, session, change)).collect();
        let write_records = Box::pin(async {
            let copies = FileRanges {
                inode,
                index: 0,
                directory: Default::default(),
                data_version,
                is_unlinked: false,
                window: None,
                extents: extents.ok_or(Error::Conflict)?,
            };
            self.read(|reader| reader.get_barrier_status(session.id, owner))?;
            self.write_compaction_records(copies).await
        });
        let timeout = RECORD_TIMEOUT.min(self.cluster.get_settings().get_max_mutation_delay() / 2);
        match self.runtime.run_with_timeout(timeout, write_records).await {
            Ok(Ok((stripes, guard))) => {
                *records = CompactionRecords { stripes, has_failed: false };
                Some(guard)
            }
            _ => {
                records.has_failed = true;
                None
            }
        }
    }

    async fn write_compaction_records(
        self: &Arc<Self>,
        copies: FileRanges,
    ) -> Result<(RecordStripes, PackerGuard)> {
        let packer = self.packs.compaction_packer.lock().upgrade().ok_or(Error::Busy)?;
        let (packer, ranges) = (packer.read_owned().await, copies.clone());
        let list_sources = move |reader: Reader<'_>| reader.list_compacted_extents(&ranges);
        let sources = self.read_for_packing(list_sources).await?;
        Ok((packer.write_move_records(&[copies], &[sources]).await?, packer))
    }
}
