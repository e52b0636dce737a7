//! Collects the due files of a pass, and removes those that the evidence of their shards still permits.

use std::collections::BTreeMap;
use std::mem::take;

use futures::future::try_join_all;
use stripefold_protocol::metadata::{ExpiryCutoffs, MarkExpiringFiles};
use stripefold_protocol::{Error, Feature, InodeId, Result, ShardId};

use super::batches::Batcher;
use super::pass::Pass;
use super::walk::WalkedFile;

/// A round waits once for all sessions, which takes seconds.
const MAX_ROUND_FILE_COUNT: usize = 65_536;
const MARKS_PER_REQUEST: usize = 2048;

pub struct Rounds<'a> {
    pass: &'a Pass<'a>,
    /// Without those of the suspended rules.
    cutoffs: ExpiryCutoffs,
    max_bytes: Option<u64>,
    files: Vec<WalkedFile>,
    /// Why a due file has stayed.
    suspension: Option<String>,
}

impl<'a> Rounds<'a> {
    pub fn new(pass: &'a Pass<'a>, cutoffs: ExpiryCutoffs, max_bytes: Option<u64>) -> Self {
        Self { pass, cutoffs, max_bytes, files: Vec::new(), suspension: None }
    }

    pub async fn add_file(&mut self, file: WalkedFile) -> Result<()> {
        self.files.push(file);
        if self.files.len() >= MAX_ROUND_FILE_COUNT { self.run_round().await } else { Ok(()) }
    }

    /// Fails with `Unavailable` if a suspended rule has left a file.
    pub async fn finish_rounds(mut self) -> Result<()> {
        self.run_round().await?;
        self.suspension.map_or(Ok(()), |reason| Err(Error::Unavailable(reason)))
    }

    async fn run_round(&mut self) -> Result<()> {
        let pass = self.pass;
        if let Some(reason) = super::schedule::describe_clock_lag(pass.clock_lag) {
            self.suspend_rules(reason, |cutoffs| {
                (cutoffs.mtime, cutoffs.max_use_time) = (None, None)
            });
        }
        // A mark slows the opens of a file, so the files of suspended rules get none.
        self.check_use_gaps().await?;
        if self.files.is_empty() {
            return Ok(());
        }
        let inodes = self.group_inodes();
        if pass.leader.cluster.get_map().supports(Feature::FileUses) {
            let mark_files = async |(&shard, inodes): (&ShardId, &Vec<InodeId>)| {
                for chunk in inodes.chunks(MARKS_PER_REQUEST) {
                    let request = MarkExpiringFiles { shard, inodes: chunk.into() };
                    pass.leader.call_policy_shard(shard, request).await?;
                }
                Ok(())
            };
            let marks = Vec::from_iter(inodes.iter().map(mark_files));
            pass.run_with_pause(try_join_all(marks)).await?;
        }
        pass.pin_open_files(inodes.into_keys().collect()).await?;
        // Only now has each session shown its release.
        self.check_use_gaps().await?;
        self.limit_eviction().await?;
        let mut batcher = Batcher::new(pass, self.cutoffs);
        for file in take(&mut self.files) {
            batcher.add_file(file).await?;
        }
        batcher.remove_files().await
    }

    fn group_inodes(&self) -> BTreeMap<ShardId, Vec<InodeId>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for file in &self.files {
            groups.entry(file.inode.get_shard()).or_default().push(file.inode);
        }
        groups
    }

    fn suspend_rules(&mut self, reason: String, remove_cutoffs: impl FnOnce(&mut ExpiryCutoffs)) {
        let file_count = self.files.len();
        remove_cutoffs(&mut self.cutoffs);
        self.files.retain(|file| self.cutoffs.is_due(&file.times));
        if self.files.len() < file_count {
            self.suspension.get_or_insert(reason);
        }
    }

    /// `ExpireUnused` needs all uses since its cutoff. `MaxBytes` needs only that they are recorded now.
    async fn check_use_gaps(&mut self) -> Result<()> {
        if self.cutoffs.use_time.or(self.cutoffs.max_use_time).is_none() {
            return Ok(());
        }
        let now = self.pass.leader.read_cluster_time();
        let [gap_time, _] =
            self.pass.fetch_use_gap(self.group_inodes().into_keys().collect()).await?;
        let reason = match gap_time >= Some(now) {
            true => {
                "--expire-unused and --max-bytes are suspended until all nodes, mounts and \
                     gateways are upgraded, because release 0.5.0 does not record every read"
            }
            false => {
                "--expire-unused is suspended until its age has passed since the upgrade from \
                 release 0.5.0 or the last repair, because earlier reads can be unrecorded"
            }
        };
        self.suspend_rules(reason.into(), |cutoffs| {
            cutoffs.max_use_time.take_if(|cutoff| gap_time >= Some(*cutoff));
            cutoffs.use_time.take_if(|_| gap_time >= Some(now));
        });
        Ok(())
    }

    /// Evicts only the present excess of the usage, which others can have lowered since the plan.
    async fn limit_eviction(&mut self) -> Result<()> {
        let Some(max_bytes) = self.max_bytes.filter(|_| self.cutoffs.use_time.is_some()) else {
            return Ok(());
        };
        let mut excess_bytes = self.pass.read_usage_bytes().await?.saturating_sub(max_bytes);
        let age_cutoffs = ExpiryCutoffs { use_time: None, ..self.cutoffs };
        // The files that go by their age come first.
        let mut ranks = Vec::from_iter(self.files.iter().enumerate().map(|(index, file)| {
            ((!age_cutoffs.is_due(&file.times)).then_some(file.times.use_time), index)
        }));
        ranks.sort_unstable();
        let mut selection = vec![false; ranks.len()];
        for (use_time, index) in ranks {
            selection[index] = use_time.is_none() || excess_bytes > 0;
            excess_bytes = excess_bytes.saturating_sub(self.files[index].bytes);
        }
        let mut selection = selection.into_iter();
        self.files.retain(|_| selection.next() == Some(true));
        Ok(())
    }
}
