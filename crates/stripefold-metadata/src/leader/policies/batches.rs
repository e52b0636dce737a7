//! Collects the due files of a pass, and removes them in batches.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::try_join_all;
use stripefold_platform::{Backoff, Instant, Task};
use stripefold_protocol::metadata::{ExpiryCutoffs, PinOpenFiles};
use stripefold_protocol::{Errno, Error, InodeId, Result, ShardId, get_entry_shard};
use stripefold_shard::{Command, ExpiredFile, ExpiryBatch};

use super::pass::Pass;
use super::walk::WalkedFile;

const MAX_BATCH_FILE_COUNT: usize = 8192;
/// Client requests of a shard can wait behind all of its part of a batch.
const MAX_SHARD_FILE_COUNT: usize = 2048;
const MAX_BATCH_NAME_BYTES: usize = 128 << 10;
const MAX_BATCH_DIRECTORY_COUNT: usize = 256;
/// How often a pass asks the clients for their open files.
const PIN_INTERVAL: Duration = Duration::from_secs(10);
/// The files of a batch that still conflict after this long are left to the next pass.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Batcher<'a> {
    pass: &'a Pass<'a>,
    pub cutoffs: ExpiryCutoffs,
    files: Vec<WalkedFile>,
    name_bytes: usize,
    /// The number of `files` that each shard has to change.
    shard_file_counts: BTreeMap<ShardId, usize>,
    parents: BTreeMap<InodeId, InodeId>,
    /// The request for pins that runs beside the batches, and its start.
    pin_request: Option<(Option<Task<Result<()>>>, Instant)>,
}

impl<'a> Batcher<'a> {
    pub fn new(pass: &'a Pass<'a>) -> Self {
        let (cutoffs, files, shard_file_counts, parents) = Default::default();
        Self { pass, cutoffs, files, name_bytes: 0, shard_file_counts, parents, pin_request: None }
    }

    /// Returns once all files that were open two `PIN_INTERVAL`s ago, or at the first call, are pinned.
    pub async fn pin_open_files(&mut self) -> Result<()> {
        let leader = self.pass.leader.clone();
        let (runtime, now) = (&self.pass.leader.runtime, leader.runtime.now());
        let age = self.pin_request.as_ref().map(|(_, start)| now - *start);
        if age.is_some_and(|age| age < PIN_INTERVAL) {
            return Ok(());
        }
        if let Some((Some(previous_request), _)) = self.pin_request.take() {
            previous_request.await?;
        }
        let request = runtime.spawn_scoped(async move {
            let shards = (0..leader.cluster.get_map().shard_count).map(ShardId);
            let calls = shards.map(|shard| leader.call_policy_shard(shard, PinOpenFiles { shard }));
            try_join_all(calls).await.map(drop)
        });
        let request = match age.is_some_and(|age| age < 2 * PIN_INTERVAL) {
            true => Some(request),
            false => request.await.map(|()| None)?,
        };
        self.pin_request = Some((request, now));
        Ok(())
    }

    pub async fn add_file(&mut self, file: WalkedFile) -> Result<()> {
        let mut directory = &file.directory;
        // If the walk has met a directory under two parents, the first path is locked and checked.
        while let Some((parent, _)) = &directory.parent
            && !self.parents.contains_key(&directory.id)
        {
            self.parents.insert(directory.id, parent.id);
            directory = parent;
        }
        self.name_bytes += file.name.as_bytes().len();
        let shards = BTreeSet::from([file.shard, file.inode.get_shard()]);
        let counts = shards.into_iter().map(|shard| {
            *self.shard_file_counts.entry(shard).and_modify(|count| *count += 1).or_insert(1)
        });
        self.files.push(file);
        if counts.max() >= Some(MAX_SHARD_FILE_COUNT)
            || self.files.len() >= MAX_BATCH_FILE_COUNT
            || self.name_bytes >= MAX_BATCH_NAME_BYTES
            || self.parents.len() >= MAX_BATCH_DIRECTORY_COUNT
        {
            self.remove_files().await?;
        }
        Ok(())
    }

    pub async fn remove_files(&mut self) -> Result<()> {
        let (pass, runtime) = (self.pass, &self.pass.leader.runtime);
        let (mut files, parents) = (take(&mut self.files), take(&mut self.parents));
        let (mut deadline, mut backoff) = (None, Backoff::FOREGROUND);
        self.name_bytes = 0;
        self.shard_file_counts.clear();
        while !files.is_empty() {
            self.pin_open_files().await?;
            let outcomes = pass.run_with_pause(self.run_batch(&files, parents.clone())).await?;
            let removed_count = outcomes.iter().filter(|outcome| outcome.is_ok()).count();
            metrics::counter!("stripefold_metadata_expired_files_total")
                .increment(removed_count as u64);
            let can_retry =
                runtime.now() < *deadline.get_or_insert(runtime.now() + CONFLICT_TIMEOUT);
            for (mut file, outcome) in take(&mut files).into_iter().zip(outcomes) {
                match outcome {
                    Err(Error::Conflict) if can_retry => files.push(file),
                    Err(Error::DirectorySplit { directory, partitions }) if can_retry => {
                        file.shard = get_entry_shard(directory, &partitions, &file.name);
                        files.push(file);
                    }
                    outcome => pass.record_outcome(&file, &outcome),
                }
            }
            if !files.is_empty() {
                backoff.wait(runtime).await;
            }
        }
        Ok(())
    }

    async fn run_batch(
        &self,
        files: &[WalkedFile],
        parents: BTreeMap<InodeId, InodeId>,
    ) -> Result<Vec<Result<()>>> {
        let Pass { leader, root, policy, policy_index, .. } = self.pass;
        self.pass.check_root_reachable().await?;
        let describe_file =
            |WalkedFile { directory, shard, name, inode, .. }: &WalkedFile| ExpiredFile {
                shard: *shard,
                directory: directory.id,
                name: name.clone(),
                inode: *inode,
            };
        let batch = ExpiryBatch {
            id: leader.runtime.generate_u64(),
            root: *root,
            policy_index: policy_index.ok_or(Errno::Stale)?,
            cutoffs: self.cutoffs,
            user: policy.setter.clone(),
            parents,
            files: files.iter().map(describe_file).collect(),
        };
        let (sender, receiver) = oneshot::channel();
        {
            let mut senders = leader.policies.outcome_senders.lock();
            senders.retain(|_, sender| !sender.is_canceled());
            senders.insert(batch.id, sender);
        }
        leader.propose(Command::ExpireFiles(Box::new(batch))).await?;
        receiver.await.map_err(|_| Error::Busy)
    }
}
