//! Reads the records of lazy directories from their images and logs them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Shared, join_all};
use stripefold_protocol::image::{
    ImageRecord, ImageTarget, MAX_IMAGE_RECORD_LENGTH, MAX_UNSTORED_ENTRY_LENGTH, is_image_id,
};
use stripefold_protocol::{Errno, Error, InodeId, Result};
use stripefold_shard::{Command, DirectoryRecords, LazyItem, LazyRun, Prefetch, Reader};
use stripefold_stripes::ImageLocation;

use crate::leader::Leader;

/// The records and extents of one entry. Limits the time for which it occupies the state machine.
const MAX_BATCH_WEIGHT: usize = 2048;
const MAX_BATCH_RUN_COUNT: usize = 64;

type Completion = Shared<oneshot::Receiver<Result<()>>>;

/// The items that are being materialized.
#[derive(Default)]
pub struct Materializations(BTreeMap<LazyItem, Completion>);

impl Leader {
    /// Returns once `directory` is not lazy.
    pub fn materialize_directory(
        self: &Arc<Self>,
        directory: InodeId,
    ) -> impl Future<Output = Result<()>> + use<> {
        self.materialize_item(LazyItem::Directory(directory))
    }

    /// The work starts at once and outlasts the future. Repeat the read that has named `item`.
    pub fn materialize_item(
        self: &Arc<Self>,
        item: LazyItem,
    ) -> impl Future<Output = Result<()>> + Send + use<> {
        let start_task = |item: &LazyItem| {
            let (sender, receiver) = oneshot::channel();
            let (leader, item) = (self.clone(), item.clone());
            self.spawn(async move {
                let result = leader.run_materialization(&item).await;
                leader.trees.materializations.lock().0.remove(&item);
                drop(sender.send(result));
            });
            receiver.shared()
        };
        let completion =
            self.trees.materializations.lock().0.entry(item).or_insert_with_key(start_task).clone();
        completion.map(|result| result.unwrap_or(Err(Error::NotLeader { leader: None })))
    }

    /// Saves a command that needs `items` a refusal. It meets any failure itself.
    pub async fn materialize_items(self: &Arc<Self>, items: Vec<Prefetch>) {
        self.try_materialize_items(items, false).await;
    }

    /// Like [`Self::materialize_items`]. With `may_refuse`, the result is false if the disks are too full
    /// for an item.
    pub async fn try_materialize_items(
        self: &Arc<Self>,
        mut items: Vec<Prefetch>,
        may_refuse: bool,
    ) -> bool {
        items.retain(|item| is_image_id(item.get_inode()));
        let materialize_item = async |item: Prefetch| {
            let check = Arc::new(move |reader: Reader<'_>| reader.check_materialized(&item));
            let mut result = Ok(());
            while let Err(error) = self.read_with_disk(check.clone(), false).await
                && let Ok(item) = LazyItem::from_error(error)
            {
                // A failure counts only if no other request has materialized the item meanwhile.
                result?;
                result = self.materialize_item(item).await;
            }
            Ok(())
        };
        if items.is_empty() {
            return true;
        }
        let mut all = join_all(items.into_iter().map(|item| materialize_item(item).boxed()));
        let timeout = crate::leader::LOCKED_ENTRY_TIMEOUT.get_value();
        let results: Vec<Result<()>> = match self.runtime.run_with_timeout(timeout, &mut all).await
        {
            Ok(results) => results,
            // The command would only fail with `Conflict`, and be repeated.
            Err(_) if may_refuse && self.node.disks.is_full() => all.await,
            Err(_) => return true,
        };
        !(may_refuse && results.contains(&Err(Errno::NoSpace.into())))
    }

    /// Materializes those of `directories` that are short enough for a write lease.
    pub async fn materialize_for_write_leases(self: &Arc<Self>, directories: Vec<InodeId>) {
        self.materialize_items(directories.iter().copied().map(Prefetch::Inode).collect()).await;
        let mut items = Vec::new();
        for id in directories.into_iter().filter(|id| is_image_id(*id)) {
            if let Ok(Some(source)) =
                self.read_store(move |reader| reader.find_lazy_directory(id)).await
                && source.directory.entry_count
                    < self.cluster.get_settings().directory_split_entries
            {
                items.push(Prefetch::Directory(id));
            }
        }
        self.materialize_items(items).await
    }

    pub async fn read_store<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: impl Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        Ok(self.stop_on_disk_error(self.read_with_disk(Arc::new(read_state), false).await)?.value)
    }

    async fn run_materialization(self: &Arc<Self>, item: &LazyItem) -> Result<()> {
        let directory = match *item {
            LazyItem::Directory(directory) => return self.materialize_batches(directory).await,
            LazyItem::Name(directory, _) => directory,
            LazyItem::Inode(id) => {
                match self.read_store(move |reader| reader.find_run_by_id(id)).await? {
                    Some(run) => run.directory,
                    None => return self.materialize_links(id).await,
                }
            }
        };
        match self.materialize_entry(directory, item).await {
            Ok(false) => self.record_absent_item(directory, item.clone()).await?,
            Err(Error::LazyDirectory(directory)) => self.materialize_batches(directory).await?,
            // The repeated read meets the inode's new run, or the fence of a removal that has begun.
            Ok(true) | Err(Error::Conflict | Error::Posix(Errno::NotFound)) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// A concurrent materialization can have moved an inode from the runs of `directory` into those of
    /// a subdirectory. The repeated read then names it again.
    async fn record_absent_item(
        self: &Arc<Self>,
        directory: InodeId,
        item: LazyItem,
    ) -> Result<()> {
        if let LazyItem::Inode(id) = item {
            let run = self.read_store(move |reader| reader.find_run_by_id(id)).await?;
            if run.is_some_and(|run| run.directory != directory) {
                return Ok(());
            }
        }
        self.read(|reader| reader.state.absent_items.insert_item(item));
        Ok(())
    }

    /// Stores each name that `file` has in its image, so that all count its later sizes.
    async fn materialize_links(self: &Arc<Self>, file: InodeId) -> Result<()> {
        let read_tree = move |reader: Reader<'_>| reader.find_image_with_lazy_links(file);
        let Some((image, tree)) = self.read_store(read_tree).await? else { return Ok(()) };
        let search =
            self.node.image_reader.list_link_offsets(image, tree.range, file.0 - tree.first_id);
        for offsets in self.read_image(image, search).await?.chunks(MAX_BATCH_RUN_COUNT) {
            // The id that is reserved for a further name never gets an inode.
            let ids = offsets.iter().map(|offset| InodeId(tree.first_id + offset));
            let reads = ids.map(|id| self.query_in_background(move |reader| reader.read_inode(id)));
            for result in join_all(Vec::from_iter(reads)).await {
                match result {
                    Err(Error::Posix(Errno::NoSpace)) => return Err(Errno::NoSpace.into()),
                    Ok(_) | Err(Error::Posix(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        self.read(|reader| reader.state.absent_items.insert_item(LazyItem::Inode(file)));
        Ok(())
    }

    /// The lazy entries from `directory` down to `item`, and whether their tree is removed.
    pub async fn read_lazy_path(
        self: &Arc<Self>,
        directory: InodeId,
        item: &LazyItem,
    ) -> Result<Option<(Vec<DirectoryRecords>, bool)>> {
        let read_source = move |reader: Reader<'_>| {
            Ok((reader.find_image_source(directory)?, reader.is_removed(directory)?))
        };
        let (Some(source), is_removed) = self.read_store(read_source).await? else {
            return Ok(None);
        };

        let (image, range) = (source.image, source.directory.range);
        let index =
            self.read_image(image, self.node.image_reader.read_index(image, range.clone())).await?;
        let get_first_id = |run: &LazyRun| {
            let entry_index = index.count_entries_before(run.range.start);
            run.ids.start.saturating_sub(index.count_inodes_before(entry_index))
        };
        let (first_id, path) = match *item {
            LazyItem::Directory(_) => return Err(Error::LazyDirectory(directory)),
            LazyItem::Name(_, ref name) => {
                let Some(entry_index) = index.find_name(name) else { return Ok(None) };
                let position = index.get_record_range(entry_index).start;
                match self.read_store(move |reader| reader.find_run(directory, position)).await? {
                    Some(_) if is_removed => return Err(Errno::NotFound.into()),
                    Some(run) if run.range.contains(&position) => {
                        (get_first_id(&run), vec![(index.clone(), entry_index)])
                    }
                    _ => return Ok(None),
                }
            }
            LazyItem::Inode(id) => {
                let run = self.read_store(move |reader| reader.find_run_by_id(id)).await?;
                let Some(run) = run.filter(|run| run.directory == directory) else {
                    return Err(Error::Conflict);
                };
                let first_id = get_first_id(&run);
                let search = self.node.image_reader.find_path(image, range, id.0 - first_id);
                (first_id, self.read_image(image, search).await?)
            }
        };
        let records = self.read_path_records(directory, first_id, path);
        Ok(Some((self.read_image(image, records).await?, is_removed)))
    }

    /// Returns false if the runs of `directory` have nothing to store for `item`.
    async fn materialize_entry(
        self: &Arc<Self>,
        directory: InodeId,
        item: &LazyItem,
    ) -> Result<bool> {
        let Some((mut path, is_removed)) = self.read_lazy_path(directory, item).await? else {
            return Ok(false);
        };
        if !is_removed {
            let mut weight = 0;
            // The repeated read names the rest of a long path.
            path.retain(|entry| {
                let has_room = weight < MAX_UNSTORED_ENTRY_LENGTH;
                weight += count_bytes(entry);
                has_room
            });
            let size = measure_records(&path);
            self.log_records(directory, size, Command::MaterializePath(path)).await?;
            return Ok(true);
        }
        // Clients open no other kind of entry without a stored inode.
        let is_file = |entry: &DirectoryRecords| matches!(&entry.records[..], [(_, ImageRecord::Entry(first)), ..] if first.target == ImageTarget::File);
        if let Some(file) = path.pop().filter(|entry| entry.is_entry_complete && is_file(entry)) {
            let size = measure_records(std::slice::from_ref(&file));
            let command = Command::MaterializeUnlinked { ancestor: directory, file };
            self.log_records(directory, size, command).await?;
        }
        Ok(false)
    }

    /// The descendants of `directory`, where `path` starts, have the ids from `first_id` on.
    async fn read_path_records(
        &self,
        mut directory: InodeId,
        mut first_id: u64,
        path: Vec<ImageLocation>,
    ) -> Result<Vec<DirectoryRecords>> {
        let mut entries = Vec::new();
        for (index, entry_index) in path {
            let (id, range) =
                (first_id + index.get_offset(entry_index), index.get_record_range(entry_index));
            first_id += index.count_inodes_before(entry_index);
            let is_short = range.end - range.start <= MAX_UNSTORED_ENTRY_LENGTH;
            let max_weight = if is_short { usize::MAX } else { MAX_BATCH_WEIGHT };
            let records =
                self.node.image_reader.read_records(index.image, range.clone(), max_weight).await?;
            let is_entry_complete = records.last().is_some_and(|(last, _)| last.end == range.end);
            entries.push(DirectoryRecords { directory, records, first_id, is_entry_complete });
            directory = InodeId(id);
        }
        Ok(entries)
    }

    async fn materialize_batches(self: &Arc<Self>, directory: InodeId) -> Result<()> {
        let mut next_directory = directory;
        loop {
            next_directory = match self.materialize_batch(next_directory).await {
                Ok(false) if next_directory == directory => return Ok(()),
                Err(Error::LazyDirectory(other_directory)) => other_directory,
                result => result.map(|_| directory)?,
            };
        }
    }

    /// Returns false if `directory` is not lazy.
    async fn materialize_batch(self: &Arc<Self>, directory: InodeId) -> Result<bool> {
        let read_runs = move |reader: Reader<'_>| {
            Ok((
                reader.find_lazy_directory(directory)?,
                reader.list_runs(directory, 0, MAX_BATCH_RUN_COUNT)?,
            ))
        };
        let (Some(source), runs) = self.read_store(read_runs).await? else { return Ok(false) };
        let end = runs.first().ok_or(Errno::Io)?.range.start + MAX_IMAGE_RECORD_LENGTH as u64;
        let (mut batches, mut record_count, mut free_weight) = (Vec::new(), 0, MAX_BATCH_WEIGHT);
        for run in runs {
            if free_weight == 0 || run.range.start >= end {
                break;
            }
            let read = self.node.image_reader.read_records(source.image, run.range, free_weight);
            let (records, first_id) = (self.read_image(source.image, read).await?, run.ids.start);
            let extent_count: usize =
                records.iter().map(|(_, record)| record.get_extents().len()).sum();
            free_weight = free_weight.saturating_sub(records.len() + extent_count);
            record_count += records.len();
            batches.push(DirectoryRecords {
                directory,
                records,
                first_id,
                is_entry_complete: false,
            });
        }
        let size = (record_count, measure_records(&batches).1);
        self.log_records(directory, size, Command::Materialize(batches)).await?;
        Ok(true)
    }

    /// Each materialization is admitted here. See journal/materialization-admission.md.
    async fn log_records(
        self: &Arc<Self>,
        directory: InodeId,
        (record_count, byte_count): (usize, u64),
        command: Command,
    ) -> Result<()> {
        self.node.disks.admit_records(record_count, byte_count as usize).await?;
        metrics::counter!("stripefold_metadata_materialized_records_total")
            .increment(record_count as u64);
        while self.read(|reader| reader.state.captures.is_materialization_frozen(directory)) {
            self.runtime.sleep(crate::leader::RETRY_DELAY.get_value()).await;
        }
        self.propose(command).await.map(drop)
    }
}

pub fn count_bytes(batch: &DirectoryRecords) -> u64 {
    batch.records.iter().map(|(range, _)| range.end - range.start).sum()
}

/// Returns the number of `batches`, and the length of their records in the image.
fn measure_records(batches: &[DirectoryRecords]) -> (usize, u64) {
    (batches.len(), batches.iter().map(count_bytes).sum())
}
