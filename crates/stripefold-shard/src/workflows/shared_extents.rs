//! `copy_file_range`: gives a file extents that refer to the stripes of another.
//!
//! A stripe of the file's shard gets further references. Like an image, a copy *holds* the stripes
//! of other shards, until its file is emptied or purged.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageId, validate_extents};
use stripefold_protocol::metadata::{FileChange, MAX_PAGE_LENGTH, SharedExtents};
use stripefold_protocol::{Errno, Error, InodeId, Result, SessionId, ShardId, Stripe, encode};

use crate::applier::Applier;
use crate::data::commits;
use crate::namespace::copies::{Copies, parse_copy_key};
use crate::namespace::leases::write_leases;
use crate::namespace::placement;
use crate::records::garbage_queues::ImageResource;
use crate::records::keys::{Prefix, build_encoded_end, build_encoded_key};
use crate::trees::images;
use crate::workflows::Workflow;
use crate::workflows::image_changes::ImageStep;
use crate::workflows::steps::Step;
use crate::workflows::transactions::{Execution, WorkflowResult};

/// Bounds the record of the transaction that releases holds.
const MAX_RELEASE_STEP_COUNT: usize = 1024;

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
    pub(crate) fn share_extents(&mut self, copy: Box<ExtentCopy>) -> WorkflowResult {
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

pub(crate) fn start_copy(
    applier: &Applier,
    session: SessionId,
    request: SharedExtents,
) -> Result<Workflow> {
    let SharedExtents { inode, range, extents, .. } = &request;
    validate_extents(extents, range.clone())?;
    let stripes = extents.iter().filter_map(SharedExtents::find_shareable_stripe);
    if range.is_empty() || extents.len() > stripes.clone().count().min(MAX_PAGE_LENGTH) {
        let count = extents.len();
        return Err(Error::Invalid(format!("cannot share the {count} extents of range {range:?}")));
    }
    stripes
        .map(|stripe| stripe.id.shard)
        .try_for_each(|shard| placement::validate_shard(applier, shard))?;
    let holder =
        ImageId { shard: applier.state.id, session: SessionId(applier.index), number: inode.0 };
    let data_version = applier.get_reader().get_inode(*inode)?.inode.data_version;
    Ok(Workflow::ShareExtents(Box::new(ExtentCopy { holder, request, session, data_version })))
}

pub(crate) fn commit_copy(applier: &mut Applier, copy: ExtentCopy) -> Result<()> {
    let mut stripes = copy.group_stripes();
    let SharedExtents { inode, range, extents, attributes } = copy.request;
    let mut record = applier.get_reader().get_inode(inode)?;
    write_leases::check_no_other_writer(applier, &record.inode)?;
    // While another shard was down, the client can have given up, lost its lock or written again.
    if record.inode.data_version != copy.data_version
        || applier.state.get_session(copy.session).is_err()
    {
        return Err(Errno::NotSupported.into());
    }
    for stripe in stripes.remove(&applier.state.id).unwrap_or_default() {
        applier.get_reader().check_stripe_referenced(stripe.id)?;
    }
    let first_index = record.copies.map_or(applier.index, |copies| copies.first_index);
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
    let references = commits::validate_changes(applier, copy.session, &record.inode, &changes)?;
    changes.extend(
        extents
            .into_iter()
            .map(|extent| FileChange::Write { offset: extent.offset, data: extent.data }),
    );
    commits::apply_commit(applier, record, changes, references, attributes)?;
    for shard in stripes.into_keys() {
        let key = build_encoded_key(Prefix::Copies, (inode, first_index, copy.holder, shard));
        applier.store.put_new(key, encode(&()));
    }
    Ok(())
}

/// Adds the release of their holds to `steps`. Copies that exceed the limit are queued again.
pub(crate) fn release_copies(
    applier: &mut Applier,
    (inode, first_index): (InodeId, u64),
    steps: &mut Vec<(ShardId, ImageStep)>,
) -> Result<()> {
    let (start, mut keys) = (build_encoded_key(Prefix::Copies, (inode, first_index)), Vec::new());
    applier.get_reader().store.scan_records(&start, &build_encoded_end(&start), |key, ()| {
        let (_, _, holder, shard) = parse_copy_key(key)?;
        steps.push((shard, ImageStep::ReleaseHolds(holder)));
        keys.push(key.to_vec());
        Ok(steps.len() < MAX_RELEASE_STEP_COUNT)
    })?;
    keys.into_iter().for_each(|key| applier.store.delete(key));
    if steps.len() >= MAX_RELEASE_STEP_COUNT {
        images::enqueue_if_unused(applier, ImageResource::Copies(inode, first_index))?;
    }
    Ok(())
}
