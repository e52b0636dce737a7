//! `copy_file_range`: gives a file extents that refer to the stripes of another.
//!
//! A stripe of the file's shard gets further references. Like an image, a copy *holds* the stripes
//! of other shards, until its file is emptied or purged.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageId, validate_extents};
use stripefold_protocol::metadata::{FileChange, MAX_PAGE_LENGTH, SharedExtents};
use stripefold_protocol::{
    Errno, Error, InodeId, Result, SessionId, ShardId, Stripe, decode, encode,
};

use super::images::{ImageResource, ImageStep, build_encoded_end, build_encoded_key};
use super::inodes::InodeRecord;
use super::keys::Prefix;
use super::transactions::{Execution, WorkflowResult};
use super::workflows::Workflow;
use super::{Applier, GarbageQueue, Reader, Step};

/// Bounds the record of the transaction that releases holds.
const MAX_RELEASE_STEP_COUNT: usize = 1024;

/// The copies from other shards since a file was last empty. Each has a key per shard.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Copies {
    /// The log index of the first.
    first_index: u64,
    /// A further one must start here or later, so a file holds stripes for each offset only once.
    end_offset: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtentCopy {
    /// Names the holds. No image has this id.
    pub holder: ImageId,
    request: SharedExtents,
    session: SessionId,
    /// The file's version when the copy began.
    data_version: u64,
}

impl ExtentCopy {
    fn group_stripes(&self) -> BTreeMap<ShardId, Vec<Stripe>> {
        let mut stripes = BTreeMap::<_, Vec<_>>::new();
        for stripe in self.request.extents.iter().filter_map(SharedExtents::find_shareable_stripe) {
            stripes.entry(stripe.id.shard).or_default().push(stripe);
        }
        stripes
    }
}

impl Execution<'_, '_> {
    pub(super) fn share_extents(&mut self, copy: Box<ExtentCopy>) -> WorkflowResult {
        let (image, local_shard, mut steps) = (copy.holder, self.get_local_shard(), Vec::new());
        for (shard, stripes) in copy.group_stripes() {
            if shard != local_shard {
                steps.push((shard, Step::Image(ImageStep::HoldStripes { image, stripes })));
                self.undo_steps.push((shard, Step::Image(ImageStep::ReleaseHolds(image))));
            }
        }
        self.run_steps(steps)?;
        self.run_step(local_shard, Step::CommitCopy(copy)).map(drop)
    }
}

impl Reader<'_> {
    pub(super) fn has_copies(&self, inode: InodeId, first_index: u64) -> Result<bool> {
        let copies = self.find_inode(inode)?.and_then(|record| record.copies);
        Ok(copies.is_some_and(|copies| copies.first_index == first_index))
    }
}

/// Returns the file, its [`Copies::first_index`], the holder and the shard of the holds.
pub(super) fn parse_copy_key(key: &[u8]) -> Result<(InodeId, u64, ImageId, ShardId)> {
    decode(&key[1..])
}

impl Applier<'_> {
    pub(super) fn start_copy(
        &self,
        session: SessionId,
        request: SharedExtents,
    ) -> Result<Workflow> {
        let SharedExtents { inode, range, extents, .. } = &request;
        validate_extents(extents, range.clone())?;
        let stripes = extents.iter().filter_map(SharedExtents::find_shareable_stripe);
        if range.is_empty() || extents.len() > stripes.clone().count().min(MAX_PAGE_LENGTH) {
            let count = extents.len();
            return Err(Error::Invalid(format!(
                "cannot share the {count} extents of range {range:?}"
            )));
        }
        stripes.map(|stripe| stripe.id.shard).try_for_each(|shard| self.validate_shard(shard))?;
        let holder =
            ImageId { shard: self.state.id, session: SessionId(self.index), number: inode.0 };
        let data_version = self.get_reader().get_inode(*inode)?.inode.data_version;
        Ok(Workflow::ShareExtents(Box::new(ExtentCopy { holder, request, session, data_version })))
    }

    pub(super) fn commit_copy(&mut self, copy: ExtentCopy) -> Result<()> {
        let mut stripes = copy.group_stripes();
        let SharedExtents { inode, range, extents, attributes } = copy.request;
        let mut record = self.get_reader().get_inode(inode)?;
        self.check_no_other_writer(&record.inode)?;
        // While another shard was down, the client can have given up, lost its lock or written again.
        if record.inode.data_version != copy.data_version
            || self.state.get_session(copy.session).is_err()
        {
            return Err(Errno::NotSupported.into());
        }
        for stripe in stripes.remove(&self.state.id).unwrap_or_default() {
            self.get_reader().check_stripe_referenced(stripe.id)?;
        }
        let first_index = record.copies.map_or(self.index, |copies| copies.first_index);
        if !stripes.is_empty() {
            let previous = record.copies.replace(Copies { first_index, end_offset: range.end });
            if previous.is_some_and(|copies| range.start < copies.end_offset) {
                return Err(Errno::NotSupported.into());
            }
        }
        let mut changes = vec![
            FileChange::PunchHole { offset: range.start, length: range.end - range.start },
            FileChange::Extend { size: range.end },
        ];
        let references = self.validate_changes(copy.session, &record.inode, &changes)?;
        changes.extend(
            extents
                .into_iter()
                .map(|extent| FileChange::Write { offset: extent.offset, data: extent.data }),
        );
        self.apply_commit(record, changes, references, attributes)?;
        for shard in stripes.into_keys() {
            let key = build_encoded_key(Prefix::Copies, (inode, first_index, copy.holder, shard));
            self.store.put_new(key, encode(&()));
        }
        Ok(())
    }

    /// Call it when `record` has lost all its extents.
    pub(super) fn end_copies(&mut self, record: &mut InodeRecord) {
        if let Some(copies) = record.copies.take() {
            let resource = ImageResource::Copies(record.inode.id, copies.first_index);
            self.enqueue(GarbageQueue::UnusedImages, &encode(&resource), &resource);
        }
    }

    /// Adds the release of their holds to `steps`. Copies that exceed the limit are queued again.
    pub(super) fn release_copies(
        &mut self,
        (inode, first_index): (InodeId, u64),
        steps: &mut Vec<(ShardId, ImageStep)>,
    ) -> Result<()> {
        let (start, mut keys) =
            (build_encoded_key(Prefix::Copies, (inode, first_index)), Vec::new());
        self.get_reader().store.scan_records(&start, &build_encoded_end(&start), |key, ()| {
            let (_, _, holder, shard) = parse_copy_key(key)?;
            steps.push((shard, ImageStep::ReleaseHolds(holder)));
            keys.push(key.to_vec());
            Ok(steps.len() < MAX_RELEASE_STEP_COUNT)
        })?;
        keys.into_iter().for_each(|key| self.store.delete(key));
        if steps.len() >= MAX_RELEASE_STEP_COUNT {
            self.enqueue_if_unused(ImageResource::Copies(inode, first_index))?;
        }
        Ok(())
    }
}
