//! Reads the records of lazy directories from their images and logs them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Shared, join_all};
use stripefold_protocol::image::{ImageId, ImageRecord, MAX_IMAGE_RECORD_LENGTH};
use stripefold_protocol::{Error, InodeId, NodeKind, Result};

use super::Leader;
use crate::state::{Command, DirectoryRecords, ImageSource, Prefetch, Reader, is_image_id};

/// The records and extents of one entry. Limits the time for which it occupies the state machine.
const MAX_BATCH_WEIGHT: usize = 2048;
/// Leadership is transferred once the read of an image has heard from no storage node for this long.
const STORAGE_ISOLATION_TIMEOUT: Duration = Duration::from_secs(2);

type Completion = Shared<oneshot::Receiver<Result<()>>>;

/// The directories that are being materialized.
#[derive(Default)]
pub struct Materializations(BTreeMap<InodeId, Completion>);

impl Leader {
    /// Returns once `directory` is not lazy. The work starts at once and outlasts the future.
    pub fn materialize_directory(
        self: &Arc<Self>,
        directory: InodeId,
    ) -> impl Future<Output = Result<()>> + use<> {
        let start_task = || {
            let (sender, receiver) = oneshot::channel();
            let leader = self.clone();
            self.spawn(async move {
                let result = leader.materialize_batches(directory).await;
                leader.materializations.lock().0.remove(&directory);
                drop(sender.send(result));
            });
            receiver.shared()
        };
        let mut materializations = self.materializations.lock();
        let completion = materializations.0.entry(directory).or_insert_with(start_task).clone();
        completion.map(|result| result.unwrap_or(Err(Error::NotLeader { leader: None })))
    }

    /// Saves a command that needs `items` a refusal per lazy ancestor. It meets any failure itself.
    pub async fn materialize_items(self: &Arc<Self>, mut items: Vec<Prefetch>) {
        items.retain(|item| is_image_id(item.get_inode()));
        let materialize_item = async |item: Prefetch| {
            let check = Arc::new(move |reader: Reader<'_>| reader.check_materialized(&item));
            while let Err(Error::LazyDirectory(id)) =
                self.read_with_disk(check.clone(), false).await
                && self.materialize_directory(id).await.is_ok()
            {}
        };
        if !items.is_empty() {
            let all = join_all(items.into_iter().map(|item| materialize_item(item).boxed()));
            drop(self.runtime.run_with_timeout(super::LOCKED_ENTRY_TIMEOUT, all).await);
        }
    }

    async fn materialize_batches(self: &Arc<Self>, directory: InodeId) -> Result<()> {
        let mut next_directory = directory;
        loop {
            let read_source = move |reader: Reader<'_>| reader.find_lazy_directory(next_directory);
            let source = self.read_with_disk(Arc::new(read_source), false).await;
            let result = match self.stop_on_disk_error(source)?.value {
                None if next_directory == directory => return Ok(()),
                None => Ok(()),
                Some(source) => self.materialize_batch(next_directory, source).await,
            };
            next_directory = match result {
                Err(Error::LazyDirectory(other_directory)) => other_directory,
                result => result.map(|()| directory)?,
            };
        }
    }

    /// The first batch of the records of `directory` in `range`, each with its own range.
    pub(super) async fn read_records(
        &self,
        directory: InodeId,
        image: ImageId,
        range: &Range<u64>,
    ) -> Result<Vec<(Range<u64>, ImageRecord)>> {
        let end = range.end.min(range.start.saturating_add(MAX_IMAGE_RECORD_LENGTH as u64));
        let bytes = tokio::select! {
            biased;
            bytes = self.image_reader.read_range(image, range.start..end) => bytes,
            never = self.watch_storage_isolation() => match never {},
        };
        bytes.and_then(|bytes| decode_batch(range.start, &bytes)).map_err(|error| {
            tracing::warn!(%image, %directory, %error, "cannot read a directory of an image");
            Error::Unavailable(format!(
                "cannot read directory {directory} of image {image}: {error}"
            ))
        })
    }

    /// A leader can keep its quorum without reaching the storage nodes that the controller hears.
    async fn watch_storage_isolation(&self) -> Infallible {
        loop {
            let start = self.runtime.now();
            self.runtime.sleep(STORAGE_ISOLATION_TIMEOUT).await;
            let (map, rpc) = (self.cluster.get_map(), self.cluster.get_rpc());
            let mut nodes =
                map.nodes.values().filter(|node| node.kind == NodeKind::Storage && node.is_up);
            if nodes.clone().next().is_some()
                && !nodes.any(|node| rpc.has_received_since(&node.address, start))
            {
                let result = self.group.transfer_to_any_follower();
                tracing::warn!(shard = %self.shard, ?result, "no storage node answers; transferring leadership");
            }
        }
    }

    async fn materialize_batch(
        self: &Arc<Self>,
        directory: InodeId,
        source: ImageSource,
    ) -> Result<()> {
        let ImageSource { image, position, .. } = source;
        let records =
            self.read_records(directory, image, &(position..source.directory.range.end)).await?;
        let byte_count = records.last().map_or(0, |(range, _)| range.end - position);
        self.disks.admit_records(records.len(), byte_count as usize).await?;
        metrics::counter!("stripefold_metadata_materialized_records_total")
            .increment(records.len() as u64);
        while self.read(|reader| reader.state.captures.is_materialization_frozen(directory)) {
            self.runtime.sleep(super::RETRY_DELAY).await;
        }
        self.propose(Command::Materialize(DirectoryRecords { directory, records })).await.map(drop)
    }
}

/// Decodes the first records of `bytes`, which start at the offset `position`.
fn decode_batch(mut position: u64, mut bytes: &[u8]) -> Result<Vec<(Range<u64>, ImageRecord)>> {
    let (mut records, mut weight, end) = (Vec::new(), 0, position + bytes.len() as u64);
    while weight < MAX_BATCH_WEIGHT
        && let Some(record) = ImageRecord::take_from(&mut bytes)?
    {
        record.validate()?;
        weight += 1 + record.get_extents().len();
        let start = std::mem::replace(&mut position, end - bytes.len() as u64);
        records.push((start..position, record));
    }
    if records.is_empty() && !bytes.is_empty() {
        return Err(Error::Invalid(format!("the record at offset {position} is incomplete")));
    }
    Ok(records)
}
