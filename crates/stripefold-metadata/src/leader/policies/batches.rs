//! Removes the files of a round in batches.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use futures::channel::oneshot;
use stripefold_platform::Backoff;
use stripefold_protocol::metadata::ExpiryCutoffs;
use stripefold_protocol::{Errno, Error, Feature, InodeId, Result, ShardId, get_entry_shard};
use stripefold_shard::{Command, ExpiredFile, ExpiryBatch};

use super::pass::Pass;
use super::walk::WalkedFile;

const MAX_BATCH_FILE_COUNT: usize = 8192;
/// Client requests of a shard can wait behind all of its part of a batch.
const MAX_SHARD_FILE_COUNT: usize = 2048;
/// For the names of the files and the ACLs of their directories, which the record of the workflow has.
const MAX_BATCH_BYTES: usize = 128 << 10;
const MAX_BATCH_DIRECTORY_COUNT: usize = 256;
/// The files of a batch that still conflict after this long are left to the next pass.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Batcher<'a> {
    pass: &'a Pass<'a>,
    cutoffs: ExpiryCutoffs,
    files: Vec<WalkedFile>,
    byte_count: usize,
    /// The number of `files` that each shard has to change.
    shard_file_counts: BTreeMap<ShardId, usize>,
    parents: BTreeMap<InodeId, InodeId>,
}

impl<'a> Batcher<'a> {
    pub fn new(pass: &'a Pass<'a>, cutoffs: ExpiryCutoffs) -> Self {
        let (files, shard_file_counts, parents) = Default::default();
        Self { pass, cutoffs, files, byte_count: 0, shard_file_counts, parents }
    }

    pub async fn add_file(&mut self, file: WalkedFile) -> Result<()> {
        let mut directory = &file.directory;
        while let Some((parent, _)) = &directory.parent
            && !self.parents.contains_key(&directory.id)
        {
            self.parents.insert(directory.id, parent.id);
            self.byte_count += directory.rules.acl.as_ref().map_or(0, |acl| acl.len());
            directory = parent;
        }
        self.byte_count += file.name.as_bytes().len();
        let shards = BTreeSet::from([file.shard, file.inode.get_shard()]);
        let counts = shards.into_iter().map(|shard| {
            *self.shard_file_counts.entry(shard).and_modify(|count| *count += 1).or_insert(1)
        });
        self.files.push(file);
        if counts.max() >= Some(MAX_SHARD_FILE_COUNT)
            || self.files.len() >= MAX_BATCH_FILE_COUNT
            || self.byte_count >= MAX_BATCH_BYTES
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
        self.byte_count = 0;
        self.shard_file_counts.clear();
        while !files.is_empty() {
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
                    outcome @ Err(Error::Posix(Errno::WouldBlock)) => {
                        pass.leader.record_expiry_delay(pass.root, &self.cutoffs, &file.times);
                        pass.record_outcome(&file, &outcome)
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
        mut parents: BTreeMap<InodeId, InodeId>,
    ) -> Result<Vec<Result<()>>> {
        let Pass { leader, root, policy, policy_index, .. } = self.pass;
        let root_parent = self.pass.check_root_reachable().await?;
        if leader.cluster.get_map().supports(Feature::FileUses) {
            parents.insert(*root, root_parent);
        }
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
