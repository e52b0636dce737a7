//! Moves staged data into packs. See docs/design/data-path.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::join_all;
use metrics::counter;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Extent, ExtentData, Feature, Result, SessionId, StripeId, encode};
use stripefold_shard::{
    Command, FileRanges, MoveRecord, Output, PackCommit, PackSource, Reader, RecordStripes,
    collect_reads,
};
use stripefold_stripes::PackStore;
use tokio::sync::RwLock;

use super::MAX_PACKING_LAG;
use crate::leader::Leader;
use crate::leader::reads::ReadState;

/// Half the interval of checkpoints, so that most staged bytes never reach the store.
pub const PACKING_INTERVAL: Tunable = Tunable::from_millis(500);
/// These two limit the time for which one entry occupies the state machine.
pub const MAX_PACK_FILE_COUNT: usize = 512;
pub const MAX_PACK_EXTENT_COUNT: usize = 4096;
const MAX_CONCURRENT_PACKS: usize = 4;
/// The shard has a row in memory for each of them.
const MAX_UNFENCED_STRIPE_COUNT: u64 = 1024;
/// Limits the time for which a read holds the shard's lock.
const WINDOWS_PER_READ: usize = 32;

/// The files of one pack, whose extents are still inline.
#[derive(Default)]
pub struct PackContent {
    pub commit: PackCommit,
    length: usize,
    extent_count: usize,
    should_compress: bool,
}

impl PackContent {
    pub fn new(should_compress: bool) -> Self {
        Self { should_compress, ..Self::default() }
    }

    /// Returns the present content if `files` do not fit beside it, and starts a new pack.
    pub fn add_files(&mut self, files: Vec<FileRanges>) -> Option<Self> {
        let extents = files.iter().flat_map(|file| &file.extents);
        let length = extents.clone().map(|extent| extent.data.get_length() as usize).sum::<usize>();
        let extent_count = extents.count();
        let max_length = match self.should_compress {
            true => PackStore::MAX_COMPRESSED_PACK_LENGTH,
            false => PackStore::MAX_PACK_LENGTH,
        };
        let is_full = self.length + length > max_length
            || self.extent_count + extent_count > MAX_PACK_EXTENT_COUNT
            || self.commit.files.len() + files.len() > MAX_PACK_FILE_COUNT;
        let full_pack = is_full.then(|| std::mem::replace(self, Self::new(self.should_compress)));
        self.length += length;
        self.extent_count += extent_count;
        self.commit.files.extend(files);
        full_pack
    }
}

/// Owns the stripe ids of one source.
pub struct Packer {
    pub leader: Arc<Leader>,
    source: PackSource,
    pub session: SessionId,
    first_sequence: u64,
    stripe_count: AtomicU64,
}

impl Leader {
    /// Call before any client's command, which stages its extents only if the shard has a packer.
    pub fn start_packers(self: &Arc<Self>) {
        for source in [PackSource::StagedExtents, PackSource::SparsePacks] {
            let (leader, proposal) = (self.clone(), self.propose(Command::BeginPacking(source)));
            self.spawn(async move {
                let packer = Packer::create(leader, source, proposal.await).await;
                match source {
                    PackSource::StagedExtents => packer.run_packing().await,
                    _ => packer.run_compaction().await,
                }
            });
        }
    }

    /// Reads many keys. They can be stale, because the entry of a pack checks them again.
    pub(super) async fn read_for_packing<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: impl ReadState<T>,
    ) -> Result<T> {
        Ok(self.stop_on_disk_error(self.read_with_disk(Arc::new(read_state), true).await)?.value)
    }
}

impl Packer {
    /// Fences the stripes of the previous packer of `source`.
    pub async fn begin(leader: Arc<Leader>, source: PackSource) -> Self {
        let output = leader.propose_deferred(Command::BeginPacking(source)).await;
        Self::create(leader, source, output).await
    }

    pub fn allocate_id(&self, is_pack: bool) -> StripeId {
        let number = self.first_sequence + self.stripe_count.fetch_add(1, Ordering::Relaxed);
        let sequence = number + if is_pack { StripeId::PACK_BIT } else { 0 };
        StripeId { shard: self.leader.shard, session: self.session, sequence }
    }

    /// `output` is that of a first attempt to log `BeginPacking`.
    async fn create(leader: Arc<Leader>, source: PackSource, output: Result<Output>) -> Self {
        let propose = || leader.propose(Command::BeginPacking(source));
        let session = SessionId(match output {
            Ok(output) => output.index,
            Err(_) => {
                leader
                    .create_worker("begin packing in shard")
                    .retry_until_success(propose)
                    .await
                    .index
            }
        });
        // A shard that was restored from a copy can assign a session id again (I1).
        let first_sequence = leader.runtime.generate_u64() % (StripeId::PACK_BIT / 2);
        Self { leader, source, session, first_sequence, stripe_count: AtomicU64::new(0) }
    }

    /// Lets the storage nodes sweep the stripes of failed attempts (I5).
    pub async fn fence_stripes(self) -> Self {
        if self.stripe_count.load(Ordering::Relaxed) == 0 {
            return self;
        }
        Self::begin(self.leader, self.source).await
    }

    /// Like [`Self::fence_stripes`]. It waits for the other users only once there are many stripes.
    pub async fn fence_shared_stripes(packer: &RwLock<Self>) {
        let stripe_count = packer.read().await.stripe_count.load(Ordering::Relaxed);
        let guard = match stripe_count {
            0 => None,
            1..MAX_UNFENCED_STRIPE_COUNT => packer.try_write().ok(),
            _ => Some(packer.write().await),
        };
        if let Some(mut packer) = guard {
            *packer = Self::begin(packer.leader.clone(), packer.source).await;
        }
    }

    async fn run_packing(mut self) {
        let leader = self.leader.clone();
        let mut worker = leader.create_worker("pack the staged data of shard");
        loop {
            let start_time = leader.runtime.now();
            let is_packed = worker.record_result(self.pack_staged_windows().await).is_some();
            if !is_packed {
                counter!("stripefold_metadata_pack_failures_total").increment(1);
            }
            *leader.packs.credit_end.lock() =
                if is_packed { start_time + MAX_PACKING_LAG.get_value() } else { start_time };
            self = self.fence_stripes().await;
            leader.runtime.sleep_until(start_time + PACKING_INTERVAL.get_value()).await;
        }
    }

    async fn pack_staged_windows(&self) -> Result<()> {
        let leader = &self.leader;
        let mut windows = leader.read(|reader| reader.state.list_staged_windows());
        // Inode numbers ascend in the order of creation.
        windows.sort_unstable();
        // Unlinked files get packs of their own, which need no compaction.
        let mut open_packs: [PackContent; 2] = Default::default();
        let mut full_packs = Vec::new();
        for chunk in windows.chunks(WINDOWS_PER_READ) {
            let chunk = chunk.to_vec();
            let read_windows = move |reader: Reader<'_>| {
                let files = chunk.iter();
                collect_reads(files.map(|(_, id, window)| reader.read_staged_window(*id, *window)))
            };
            for file in leader.read_for_packing(read_windows).await? {
                full_packs.extend(open_packs[usize::from(file.is_unlinked)].add_files(vec![file]));
            }
            if full_packs.len() >= MAX_CONCURRENT_PACKS {
                self.commit_packs(std::mem::take(&mut full_packs), &[]).await?;
            }
        }
        full_packs.extend(open_packs);
        self.commit_packs(full_packs, &[]).await
    }

    /// The extents of `files` refer to the stripes that this packer has written from `sources`.
    pub async fn write_move_records(
        &self,
        files: &[FileRanges],
        sources: &[FileRanges],
    ) -> Result<RecordStripes> {
        let (mut records, store) = (Vec::new(), &self.leader.packs.store);
        if self.leader.cluster.get_map().supports(Feature::MoveRecords) {
            let may_use_reserve = self.source == PackSource::SparsePacks;
            for mut content in MoveRecord::describe_stripes(files, sources) {
                self.leader.add_earlier_moves(&mut content).await?;
                let (bytes, allocate_id) = (encode(&content), || self.allocate_id(false));
                let record = store.write_move_record(&bytes, allocate_id, may_use_reserve).await?;
                records.push((content.stripe.id, record));
            }
        }
        Ok(records)
    }

    pub async fn commit_packs(
        &self,
        packs: Vec<PackContent>,
        sources: &[FileRanges],
    ) -> Result<()> {
        join_all(packs.into_iter().map(|pack| self.commit_pack(pack, sources)))
            .await
            .into_iter()
            .collect()
    }

    async fn commit_pack(&self, content: PackContent, sources: &[FileRanges]) -> Result<()> {
        let PackContent { mut commit, length, should_compress, .. } = content;
        if commit.files.is_empty() && commit.sparse_packs.is_empty() {
            return Ok(());
        }
        if length > 0 {
            self.store_files(&mut commit.files, length, should_compress).await?;
        }
        // A state from before the packing of staged data has its bytes.
        if self.source == PackSource::SparsePacks {
            commit.records = self.write_move_records(&commit.files, sources).await?;
        }
        let leader = &self.leader;
        let output = leader.propose_deferred(Command::CommitPack(commit)).await?;
        match self.source {
            PackSource::StagedExtents => counter!("stripefold_metadata_packed_bytes_total"),
            _ => {
                // The emptied packs belong to the garbage that a request waits for.
                leader.garbage.extend_urgent_request(output.index);
                counter!("stripefold_metadata_repacked_bytes_total")
            }
        }
        .increment(length as u64);
        Ok(())
    }

    /// Writes the `length` inline bytes of `files`, and makes their extents refer to the stripes.
    async fn store_files(
        &self,
        files: &mut [FileRanges],
        length: usize,
        should_compress: bool,
    ) -> Result<()> {
        let mut data = Vec::with_capacity(length);
        for extent in files.iter().flat_map(|file| &file.extents) {
            if let ExtentData::Inline(bytes) = &extent.data {
                data.extend_from_slice(bytes);
            }
        }
        let allocate_id = || self.allocate_id(true);
        // A compaction frees at least twice the user data that it writes. Staged data can wait for space.
        let may_use_reserve = self.source == PackSource::SparsePacks;
        let store = &self.leader.packs.store;
        let stored = match should_compress {
            true => store.write_compressed_pack(&data.into(), allocate_id).await?,
            false => store.write_pack(&data.into(), allocate_id, may_use_reserve).await?,
        };
        let mut position = 0;
        for file in files {
            let sources = std::mem::take(&mut file.extents);
            for run in sources.chunk_by(|left, right| left.get_end() == right.offset) {
                let (mut offset, start) = (run[0].offset, position);
                position += (run[run.len() - 1].get_end() - offset) as usize;
                for data in stored.slice(start, position) {
                    let extent = Extent { offset, data };
                    offset = extent.get_end();
                    file.extents.push(extent);
                }
            }
        }
        Ok(())
    }
}
