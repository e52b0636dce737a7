//! Blocks of stripes on the mount's own disk. Stripes are immutable, so nothing is invalidated or
//! synced. Only a block's checksum is trusted: any error or damage is a miss.

mod index;
mod writer;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::{mpsc, oneshot};
use metrics::counter;
use parking_lot::Mutex;
use stripefold_platform::{Disk, Instant, Runtime};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{BLOCK_SIZE, ClusterId, Inode, Result, Stripe, encode};
use stripefold_stripes::{Piece, StorageNodes, concatenate, read_piece};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use self::index::{BlockIndex, Location};
use self::writer::{Job, Writer};
use super::staged_files::MAX_STAGED_SIZE;

const BLOCK_LENGTH: usize = BLOCK_SIZE as usize;
/// A block on the disk: its bytes, padded with zeros, and their checksum.
const SLOT_LENGTH: usize = BLOCK_LENGTH + size_of::<u64>();
/// While so many bytes wait for the disk, further ones are not cached.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// A slower read is a miss, and no further read waits for the disk until it has ended.
const READ_TIMEOUT: Tunable = Tunable::from_secs(1);
const FLUSH_TIMEOUT: Tunable = Tunable::from_secs(5);

pub(super) struct DiskCache {
    runtime: Runtime,
    cluster_id: ClusterId,
    index: Arc<Mutex<BlockIndex>>,
    jobs: mpsc::UnboundedSender<Job>,
    queue_permits: Arc<Semaphore>,
    /// Each read that has timed out holds a clone.
    stalled_reads: Arc<()>,
}

/// The two halves of a hash of the cluster and of a stripe's description, with its content digest, or
/// of a version of a staged file.
#[derive(Clone, Copy)]
struct ContentKey {
    id: u64,
    checksum_seed: u64,
}

impl ContentKey {
    fn new(identity: &[u8]) -> Self {
        let hash = xxh3_128(identity);
        Self { id: hash as u64, checksum_seed: (hash >> 64) as u64 }
    }

    fn compute_checksum(self, block_number: u32, block: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(block, self.checksum_seed.wrapping_add(block_number.into())).to_le_bytes()
    }
}

impl DiskCache {
    /// Keeps what an earlier mount has left on `disk`, up to `capacity` bytes.
    pub async fn open(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        capacity: u64,
        cluster_id: ClusterId,
    ) -> Result<Self> {
        let index = Arc::<Mutex<BlockIndex>>::default();
        let writer_index = index.clone();
        let writer =
            runtime.run_blocking(move || Writer::load(disk, capacity, writer_index)).await?;
        let (jobs, receiver) = mpsc::unbounded();
        runtime.spawn_thread("disk-cache", writer.run_jobs(receiver));
        let queue_permits = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        Ok(Self { runtime, cluster_id, index, jobs, queue_permits, stalled_reads: Arc::default() })
    }

    fn compute_key(&self, stripe: &Stripe) -> ContentKey {
        ContentKey::new(&encode(&(self.cluster_id, "stripe", stripe)))
    }

    /// Returns the key and the block numbers of the content of `inode`, if it can have been staged.
    fn identify_file(&self, inode: &Inode) -> Option<(ContentKey, Range<u32>)> {
        // A restored copy of the cluster can repeat a `data_version`, but hardly with its time.
        let version = (inode.id, inode.data_version, inode.size, inode.mtime);
        (1..=MAX_STAGED_SIZE).contains(&inode.size).then(|| {
            let key = ContentKey::new(&encode(&(self.cluster_id, "file", version)));
            (key, 0..(inode.size as u32).div_ceil(BLOCK_SIZE))
        })
    }

    pub fn contains_file(&self, inode: &Inode) -> bool {
        self.identify_file(inode)
            .is_some_and(|(key, numbers)| self.index.lock().list_gaps(key.id, numbers).is_empty())
    }

    /// The whole content of `inode`, if it was cached while it was staged.
    pub async fn read_file(&self, inode: &Inode) -> Option<Bytes> {
        let (key, numbers) = self.identify_file(inode)?;
        Some(self.read_blocks(key, numbers).await?.slice(..inode.size as usize))
    }

    /// `content` is that of `inode`, which has no stripe yet.
    pub fn insert_file(&self, inode: &Inode, content: Bytes) {
        if let Some((key, numbers)) = self.identify_file(inode) {
            self.queue_blocks(key, numbers, content);
        }
    }

    /// True if the index has all blocks of `piece`. They can still turn out to be damaged.
    pub fn contains(&self, piece: &Piece) -> bool {
        let id = self.compute_key(&piece.stripe).id;
        self.index.lock().list_gaps(id, piece.get_block_numbers()).is_empty()
    }

    /// Reads from the disk, or else from the storage nodes and caches the result.
    pub async fn read_piece(
        &self,
        nodes: &Arc<StorageNodes>,
        piece: Piece,
        deadline: Instant,
    ) -> Result<Bytes> {
        let (key, blocks) = (self.compute_key(&piece.stripe), piece.extend_to_blocks());
        let bytes = match self.read_blocks(key, piece.get_block_numbers()).await {
            Some(bytes) => bytes,
            None => {
                counter!("stripefold_client_disk_cache_misses_total").increment(1);
                let bytes = read_piece(nodes, blocks, deadline).await?;
                self.queue_blocks(key, blocks.get_block_numbers(), bytes.clone());
                bytes
            }
        };
        Ok(bytes.slice((piece.start - blocks.start) as usize..(piece.end - blocks.start) as usize))
    }

    /// Verifies the cached parts of a miss too, since the caller's fetch replaces only absent blocks.
    async fn read_blocks(&self, key: ContentKey, numbers: Range<u32>) -> Option<Bytes> {
        let locations = self.index.lock().locate_blocks(key.id, numbers.clone());
        let mut parts = Vec::new();
        for location in locations {
            let slots = self.read_slots(&location).await?;
            let blocks = slots.and_then(|slots| verify_slots(key, location.numbers.start, &slots));
            let Some(blocks) = blocks else {
                counter!("stripefold_client_disk_cache_errors_total").increment(1);
                self.index.lock().remove_blocks(key.id, location.numbers);
                continue;
            };
            parts.push(blocks);
        }
        let length: usize = parts.iter().map(Bytes::len).sum();
        (length == numbers.len() * BLOCK_LENGTH).then(|| {
            counter!("stripefold_client_disk_cache_hits_total").increment(1);
            concatenate(parts)
        })
    }

    /// `None` while the disk is stalled, and `Some(None)` after an error.
    async fn read_slots(&self, location: &Location) -> Option<Option<Bytes>> {
        let (offset, length) = (location.offset, location.numbers.len() * SLOT_LENGTH);
        if let Some(slots) = location.file.read_cached_at(offset, length) {
            return Some(Some(slots));
        }
        if Arc::strong_count(&self.stalled_reads) > 1 {
            return None;
        }
        let (file, runtime) = (location.file.clone(), self.runtime.clone());
        let mut read = Box::pin(async move {
            runtime.run_blocking(move || file.read_at(offset, length).ok()).await
        });
        let result = self.runtime.run_with_timeout(READ_TIMEOUT.get_value(), &mut read).await.ok();
        if result.is_none() {
            let stalled_read = self.stalled_reads.clone();
            self.runtime.spawn(async move { drop((read.await, stalled_read)) });
        }
        result
    }

    /// `data` is all the user data of `stripe`.
    pub fn insert_stripe(&self, stripe: Stripe, data: &[u8]) {
        let key = self.compute_key(&stripe);
        for piece in Piece::split_range(stripe, 0, stripe.length).unwrap_or_default() {
            // A slice would keep the batch's whole buffer.
            let bytes = Bytes::copy_from_slice(&data[piece.start as usize..piece.end as usize]);
            self.queue_blocks(key, piece.get_block_numbers(), bytes);
        }
    }

    fn queue_blocks(&self, key: ContentKey, numbers: Range<u32>, data: Bytes) {
        match self.queue_permits.clone().try_acquire_many_owned(numbers.len() as u32 * BLOCK_SIZE) {
            Ok(permit) => {
                drop(self.jobs.unbounded_send(Job::Insert { key, numbers, data, permit }))
            }
            Err(_) => counter!("stripefold_client_disk_cache_skipped_bytes_total")
                .increment(data.len() as u64),
        }
    }

    /// Waits, for a bounded time, until the queued blocks are written.
    pub async fn flush(&self) {
        let (sender, receiver) = oneshot::channel();
        drop(self.jobs.unbounded_send(Job::Flush(sender)));
        drop(self.runtime.run_with_timeout(FLUSH_TIMEOUT.get_value(), receiver).await);
    }
}

/// Returns the padded blocks if all are valid.
fn verify_slots(key: ContentKey, first_number: u32, slots: &[u8]) -> Option<Bytes> {
    let mut blocks = Vec::with_capacity(slots.len());
    for (slot, number) in slots.chunks_exact(SLOT_LENGTH).zip(first_number..) {
        let (block, checksum) = slot.split_at(BLOCK_LENGTH);
        if checksum != key.compute_checksum(number, block) {
            return None;
        }
        blocks.extend_from_slice(block);
    }
    Some(blocks.into())
}

/// `data` starts with block `first_number`.
fn encode_slots(key: ContentKey, first_number: u32, data: &[u8]) -> Bytes {
    let mut slots = Vec::with_capacity(data.len().div_ceil(BLOCK_LENGTH) * SLOT_LENGTH);
    for (block, number) in data.chunks(BLOCK_LENGTH).zip(first_number..) {
        let start = slots.len();
        slots.extend_from_slice(block);
        slots.resize(start + BLOCK_LENGTH, 0);
        slots.extend(key.compute_checksum(number, &slots[start..]));
    }
    slots.into()
}
