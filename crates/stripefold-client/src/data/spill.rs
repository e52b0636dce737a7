//! Moves delayed stores from the write buffer to local storage. No signal ends the kernel's wait for a write-back, and
//! the unanswered ones use up the background requests that the reads of all files need. See journal/stores-after-close.md.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use stripefold_protocol::timing::Tunable;

use super::batch::{Batch, Buffer, Change};
use super::file::File;
use super::{BaseContent, Files, WriteBase};

const SPILL_INTERVAL: Tunable = Tunable::from_millis(50);
const RETRY_DELAY: Tunable = Tunable::from_secs(1);
/// Covers the memory of a spilled change, with its base and its claim.
const CHANGE_CHARGE: usize = 512;
/// Bounds the number of spilled batches, each of which can need a mapping.
const MIN_BATCH_CHARGE: usize = 16 << 10;

/// Returns the concatenation of its argument, in storage that the operating system can evict from memory. Can block.
pub type SpillStorage = Arc<dyn Fn(&[Bytes]) -> io::Result<Bytes> + Send + Sync>;

impl Batch {
    fn compute_spilled_charge(&self) -> usize {
        MIN_BATCH_CHARGE.max(self.changes.len() * CHANGE_CHARGE)
    }

    fn can_spill(&self) -> bool {
        self.outlasts_outage
            && !self.is_open()
            && self.charge.get_length() > self.compute_spilled_charge()
    }

    /// The data of a sealed batch, and then the copies of its pages from before the stores.
    fn iterate_buffers(&mut self) -> impl Iterator<Item = &mut Bytes> {
        let data = if let Buffer::Sealed(bytes) = &mut self.buffer { Some(bytes) } else { None };
        let bases = self.changes.iter_mut().filter_map(|change| match change {
            Change::Write {
                base: Some(WriteBase { content: BaseContent::Bytes(bytes), .. }),
                ..
            } => Some(bytes),
            _ => None,
        });
        data.into_iter().chain(bases).filter(|bytes| !bytes.is_empty())
    }
}

impl File {
    /// Never returns if the client has a [`SpillStorage`].
    pub(super) async fn spill_delayed_stores(self: Arc<Self>) {
        let Some(storage) = self.context.spill_storage.get() else { return };
        let (runtime, mut has_failed) = (&self.context.runtime, false);
        loop {
            let result = self.spill_batches(storage.clone()).await;
            if let Err(error) = &result
                && !has_failed
            {
                tracing::warn!(inode = %self.id, %error, "cannot move delayed stores to a local file");
            }
            has_failed = result.is_err();
            let delay = if has_failed { RETRY_DELAY } else { SPILL_INTERVAL };
            runtime.sleep(delay.get_value()).await;
        }
    }

    async fn spill_batches(&self, storage: SpillStorage) -> io::Result<()> {
        let parts: Arc<[Bytes]> = {
            let mut state = self.state.lock();
            if !state.is_delayed() {
                return Ok(());
            }
            let batches = state.batches.iter_mut().filter(|batch| batch.can_spill());
            batches.flat_map(Batch::iterate_buffers).map(|bytes| bytes.clone()).collect()
        };
        if parts.is_empty() {
            return Ok(());
        }
        let spilled_parts = parts.clone();
        let mut spilled =
            self.context.runtime.run_blocking(move || storage(&spilled_parts)).await?;
        // Batches can have been committed or cropped meanwhile. While `parts` lives, an address identifies its bytes.
        let copies: FxHashMap<_, _> =
            parts.iter().map(|part| (part.as_ptr(), spilled.split_to(part.len()))).collect();
        let mut state = self.state.lock();
        let is_spilled = |batch: &&mut Batch| copies.contains_key(&batch.get_bytes().as_ptr());
        for batch in state.batches.iter_mut().filter(is_spilled) {
            for bytes in batch.iterate_buffers() {
                if let Some(copy) = copies.get(&bytes.as_ptr()) {
                    *bytes = copy.slice(..bytes.len());
                }
            }
            batch.charge.limit_length(batch.compute_spilled_charge());
        }
        Ok(())
    }
}

impl Files {
    pub fn set_spill_storage(&self, storage: SpillStorage) {
        self.0.spill_storage.get_or_init(|| storage);
    }
}
