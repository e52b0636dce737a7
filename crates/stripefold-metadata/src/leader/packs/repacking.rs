//! Scans the shard for cold data that takes too much space, and moves it into compressed stripes of
//! the full code. See docs/design/repacking.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{
    ErasureCode, Error, ExtentData, InodeId, MAX_FRAGMENT_LENGTH, Membership, NodeKind, Result,
    Stripe, StripeId,
};
use stripefold_shard::{
    ColdStripe, Command, ExtentMove, FileDigest, FileRanges, FileRecords, PackSource, Reader,
    RepackCriteria, ScanPosition, collect_reads,
};
use stripefold_stripes::PackStore;

use super::extent_loading::compute_spans;
use super::packing::{MAX_PACK_EXTENT_COUNT, MAX_PACK_FILE_COUNT, Packer};
use crate::leader::Leader;
use crate::leader::index_clock::IndexClock;
use crate::stripe_states::{ReadFileDigests, count_votes};

const PAUSE_INTERVAL: Tunable = Tunable::from_secs(1);
/// How much unused `repack_rate` is kept, so that the work itself does not lower the rate.
const MAX_BURST: Tunable = Tunable::from_millis(250);
/// What a scanned inode or extent counts against `repack_rate`.
const RECORD_COST_BYTES: u64 = 256;
/// What the read of a stripe counts against `repack_rate` at least.
const MIN_READ_COST_BYTES: u64 = 16 << 10;
/// A pack gets no further file from this length on, since a snapshot of one file keeps its whole pack.
const TARGET_PACK_LENGTH: u64 = 1 << 20;
/// These two limit what is sorted by directory before it is packed.
const MAX_BATCH_EXTENT_COUNT: usize = 4096;
const MAX_BATCH_BYTES: u64 = 64 << 20;
/// A backup keeps the previous stripes, so repacking then needs further space.
const MAX_USED_PERCENT_WITH_BACKUPS: u8 = 80;
/// A file's data lease is revoked once in this many scans, since that drops the pages of a mapping.
const SCANS_PER_REVOCATION: u64 = 64;

/// Shared by the leaders of one node: the time until which its `repack_rate` is spent.
#[derive(Default)]
pub struct RepackBudget(Mutex<Instant>);

struct Repacker {
    leader: Arc<Leader>,
    /// Created for the first stripe, because the previous release cannot read its record.
    packer: Option<Packer>,
    clock: IndexClock,
    /// See [`RepackCriteria`].
    sampled_index: u64,
    scan_number: u64,
    /// Single extents by directory, inode and offset.
    batch: BTreeMap<(InodeId, InodeId, u64), FileRanges>,
    batch_bytes: u64,
    /// The files whose data leases were revoked in the last [`SCANS_PER_REVOCATION`] scans at most.
    revoked_files: BTreeSet<InodeId>,
    /// Those of this scan. It moves none of them, so that a mount which needs its lease can renew it.
    newly_revoked_files: BTreeSet<InodeId>,
    /// The last failure in this scan, which continues with other files.
    error: Option<Error>,
}

impl Leader {
    pub async fn run_repacking(self: Arc<Self>) {
        let settings = self.cluster.get_settings();
        let mut repacker = Repacker {
            leader: self.clone(),
            packer: None,
            clock: IndexClock::new(settings.repack_age),
            sampled_index: 0,
            scan_number: 0,
            batch: BTreeMap::new(),
            batch_bytes: 0,
            revoked_files: BTreeSet::new(),
            newly_revoked_files: BTreeSet::new(),
            error: None,
        };
        let mut worker = self.create_worker("repack the cold files of shard");
        loop {
            repacker.fence_other_packer().await;
            if settings.repack_rate.as_u64() == 0 {
                return;
            }
            repacker.advance_clock();
            self.runtime.sleep(settings.repack_age).await;
            match worker.record_result(repacker.scan_shard().await) {
                Some(()) => counter!("stripefold_metadata_repack_scans_total"),
                None => counter!("stripefold_metadata_repack_failures_total"),
            }
            .increment(1);
        }
    }

    /// Waits while the cluster is degraded, overloaded or full (I12). Returns the code of new stripes.
    async fn wait_until_repackable(&self) -> ErasureCode {
        loop {
            let map = self.cluster.get_map();
            let is_space_short = map.nodes.values().any(|node| {
                (node.kind, node.membership) == (NodeKind::Storage, Membership::In)
                    && node.used_percent >= MAX_USED_PERCENT_WITH_BACKUPS
            });
            let is_blocked = |Reader { state, .. }: Reader<'_>| {
                state.needs_repair() || is_space_short && !state.list_backups().is_empty()
            };
            if !self.read(is_blocked)
                // If a lagging replica became the only one, it would refer to the deleted stripes.
                && self.are_followers_caught_up()
                && let Some(code) = self.packs.store.find_writable_code()
            {
                return code;
            }
            self.runtime.sleep(PAUSE_INTERVAL.get_value()).await;
        }
    }

    async fn spend_repack_budget(&self, byte_count: u64) {
        let rate = self.cluster.get_settings().repack_rate.as_u64();
        let end = {
            let mut spent_until = self.node.repack_budget.0.lock();
            let min_start = Instant(self.runtime.now().0.saturating_sub(MAX_BURST.get_value()));
            *spent_until = (*spent_until).max(min_start)
                + Duration::from_secs_f64(byte_count as f64 / rate as f64);
            *spent_until
        };
        self.runtime.sleep_until(end).await;
    }

    /// Returns no extent unless their move would free `pack`.
    async fn list_freeable_extents(self: &Arc<Self>, pack: StripeId) -> Result<Vec<FileRanges>> {
        let list_pack = move |reader: Reader<'_>| reader.list_cold_pack(pack);
        let (files, is_freed) = self.read_for_packing(list_pack).await?;
        let extent_count: usize = files.iter().map(|file| file.extents.len()).sum();
        self.spend_repack_budget(extent_count as u64 * RECORD_COST_BYTES).await;
        Ok(if is_freed { files } else { Vec::new() })
    }

    /// Returns what can still be moved of `files`, and what a majority stores as this replica does. The
    /// entry copies those records to all replicas, so a scan would spread any damage of this store (I10).
    async fn select_confirmed_files(
        self: &Arc<Self>,
        files: Vec<FileRanges>,
    ) -> Result<Vec<FileRanges>> {
        let read_files = move |reader: Reader<'_>| {
            let selections = files.iter().map(|file| reader.select_movable_extents(file));
            let mut files = collect_reads(selections)?;
            files.retain(|file| !file.extents.is_empty());
            let digests = files.iter().map(|file| reader.compute_file_digest(file.into()));
            Ok((reader.index, collect_reads(digests)?, files))
        };
        let (min_index, digests, files) = self.read_for_packing(read_files).await?;
        // The entry skips a file that has changed after `min_index`.
        let is_vote = |position: usize, digest: Option<FileDigest>| {
            digest == digests[position] || digest.is_some_and(|own| own.inode_version > min_index)
        };
        let records = files.iter().map(FileRecords::from).collect();
        let request = ReadFileDigests { shard: self.shard, min_index, files: records };
        let votes = count_votes(&self.cluster, &self.group, &request, files.len(), is_vote).await?;
        let files = files.into_iter().zip(votes);
        Ok(files.filter_map(|(file, is_confirmed)| is_confirmed.then_some(file)).collect())
    }
}

impl Repacker {
    /// Returns the last log index that is older than `repack_age`.
    fn advance_clock(&mut self) -> u64 {
        self.clock.advance(self.leader.runtime.now(), self.leader.read(|reader| reader.index))
    }

    /// Lets the storage nodes sweep the stripes that an earlier leader has not committed (I5).
    async fn fence_other_packer(&mut self) {
        let session = self.leader.read(|reader| reader.find_packer(PackSource::ColdFiles));
        if session != self.packer.as_ref().map(|packer| packer.session) {
            self.packer = Some(Packer::begin(self.leader.clone(), PackSource::ColdFiles).await);
        }
    }

    async fn scan_shard(&mut self) -> Result<()> {
        let (leader, mut next_start) = (self.leader.clone(), Some(ScanPosition::default()));
        let first_cold_index = self.advance_clock();
        let Self { sampled_index, scan_number, .. } = *self;
        while let Some(start) = next_start {
            let code = leader.wait_until_repackable().await;
            let cold_index = self.advance_clock();
            let criteria = RepackCriteria { cold_index, sampled_index, scan_number, code };
            let read_page = move |reader: Reader<'_>| reader.read_cold_page(start, criteria);
            let page = leader.read_for_packing(read_page).await?;
            leader.spend_repack_budget(page.read_count * RECORD_COST_BYTES).await;
            for ColdStripe { stripe, mut files, needs_sample } in page.stripes {
                if stripe.id.is_pack() {
                    files = leader.list_freeable_extents(stripe.id).await?;
                }
                if files.is_empty() || needs_sample && !self.is_compressible(stripe).await {
                    continue;
                }
                self.add_files(files);
                if self.batch.len() >= MAX_BATCH_EXTENT_COUNT || self.batch_bytes >= MAX_BATCH_BYTES
                {
                    self.flush_batch().await;
                }
            }
            next_start = page.next_start;
        }
        self.flush_batch().await;
        (self.sampled_index, self.scan_number) = (first_cold_index, scan_number + 1);
        if self.scan_number.is_multiple_of(SCANS_PER_REVOCATION) {
            self.revoked_files.clear();
        }
        self.revoked_files.append(&mut self.newly_revoked_files);
        self.error.take().map_or(Ok(()), Err)
    }

    async fn is_compressible(&mut self, stripe: Stripe) -> bool {
        self.leader.wait_until_repackable().await;
        let sample = self.leader.packs.store.sample_stripe(stripe).await;
        let (length, is_compressible) =
            sample.map_err(|error| self.error = Some(error)).unwrap_or_default();
        self.leader.spend_repack_budget(MIN_READ_COST_BYTES.max(length.into())).await;
        is_compressible
    }

    fn add_files(&mut self, files: Vec<FileRanges>) {
        for mut file in files {
            for extent in std::mem::take(&mut file.extents) {
                self.batch_bytes += extent.data.get_length();
                let key = (file.directory, file.inode, extent.offset);
                self.batch.insert(key, FileRanges { extents: vec![extent], ..file });
            }
        }
    }

    async fn flush_batch(&mut self) {
        let code = self.leader.wait_until_repackable().await;
        self.batch_bytes = 0;
        for files in divide_into_stripes(std::mem::take(&mut self.batch).into_values(), code) {
            self.error = self.move_files(files).await.err().or(self.error.take());
        }
        if let Some(packer) = self.packer.take() {
            self.packer = Some(packer.fence_stripes().await);
        }
    }

    /// A lost release or a repeated request leaves a lease that no mount uses, and that would keep its
    /// file from moving until the session ends.
    async fn revoke_data_leases(&mut self, files: &[FileRanges]) -> Result<()> {
        let mut ids = Vec::from_iter(files.iter().map(|file| file.inode));
        ids.retain(|id| !self.revoked_files.contains(id));
        self.leader.read(|reader| ids.retain(|id| reader.has_data_lease(*id)));
        ids.retain(|id| self.newly_revoked_files.insert(*id));
        if !ids.is_empty() {
            self.leader.propose(Command::RevokeDataLeases(ids)).await?;
        }
        Ok(())
    }

    async fn move_files(&mut self, mut files: Vec<FileRanges>) -> Result<()> {
        let leader = self.leader.clone();
        leader.wait_until_repackable().await;
        self.revoke_data_leases(&files).await?;
        files.retain(|file| !self.newly_revoked_files.contains(&file.inode));
        let mut files = leader.select_confirmed_files(files).await?;
        let extents = Vec::from_iter(files.iter().flat_map(|file| &file.extents));
        let spans = compute_spans(extents.iter().copied()).into_values();
        let read_cost = spans.map(|(_, span)| MIN_READ_COST_BYTES.max(span.len() as u64)).sum();
        let (mut contents, mut data) =
            (leader.load_extents(&extents).await.into_iter(), Vec::new());
        files.retain_mut(|file| {
            file.extents.retain(|_| {
                let content = contents.next().expect("each extent has a result");
                content.map(|bytes| data.extend(bytes)).map_err(|e| self.error = Some(e)).is_ok()
            });
            !file.extents.is_empty()
        });
        let result = if files.is_empty() { Ok(()) } else { self.commit_move(files, data).await };
        leader.spend_repack_budget(read_cost).await;
        result
    }

    /// `data` has the bytes of the extents of `files`.
    async fn commit_move(&mut self, files: Vec<FileRanges>, data: Vec<u8>) -> Result<()> {
        let leader = &self.leader;
        let packer = match &mut self.packer {
            Some(packer) => &*packer,
            packer => packer.insert(Packer::begin(leader.clone(), PackSource::ColdFiles).await),
        };
        // A stripe of one file needs no list of members, and copies can share it.
        let is_pack = files.len() > 1;
        let sources =
            files.iter().flat_map(|file| &file.extents).filter_map(|row| row.find_stripe());
        let min_parity_count = sources.map(|stripe| stripe.parity_count).max().unwrap_or_default();
        let allocate_id = || packer.allocate_id(is_pack);
        let stripe = leader.packs.store.write_cold_stripe(data.into(), allocate_id).await?;
        // The code can have changed since the scan (I10).
        if stripe.parity_count < min_parity_count {
            return Err(Error::Conflict);
        }
        let (mut copies, mut offset) = (files.clone(), 0);
        for extent in copies.iter_mut().flat_map(|file| &mut file.extents) {
            let length = extent.data.get_length() as u32;
            extent.data = ExtentData::Stripe { stripe, offset, length };
            offset += length;
        }
        let records = packer.write_move_records(&copies, &files).await?;
        leader.propose(Command::MoveExtents(ExtentMove { stripe, files, records })).await?;
        counter!("stripefold_metadata_cold_repacked_bytes_total").increment(stripe.length.into());
        let saved_bytes = stripe.length - stripe.get_stored_stripe().length;
        counter!("stripefold_metadata_compression_saved_bytes_total").increment(saved_bytes.into());
        Ok(())
    }
}

/// Groups single extents, which are sorted by file and offset, into the contents of stripes of `code`.
fn divide_into_stripes(
    parts: impl Iterator<Item = FileRanges>,
    code: ErasureCode,
) -> Vec<Vec<FileRanges>> {
    let max_length = u64::from(code.data_count) * u64::from(MAX_FRAGMENT_LENGTH);
    let max_length = max_length.min(PackStore::MAX_PACK_LENGTH as u64);
    // Each of these fits into a stripe.
    let mut files = Vec::<(FileRanges, u64)>::new();
    for part in parts {
        let extent = &part.extents[0];
        let starts = (extent.offset..extent.get_end()).step_by(max_length as usize);
        for extent in starts.filter_map(|start| extent.intersect(start, start + max_length)) {
            let extent_length = extent.data.get_length();
            match files.last_mut().filter(|(file, length)| {
                file.inode == part.inode
                    && length + extent_length <= max_length
                    && file.extents.len() < MAX_PACK_EXTENT_COUNT
            }) {
                Some((file, length)) => {
                    file.extents.push(extent);
                    *length += extent_length;
                }
                None => files.push((FileRanges { extents: vec![extent], ..part }, extent_length)),
            }
        }
    }
    let (mut stripes, mut pack) = (Vec::new(), Vec::<FileRanges>::new());
    let (mut pack_length, mut extent_count) = (0, 0);
    for (file, length) in files {
        if length >= TARGET_PACK_LENGTH {
            stripes.push(vec![file]);
            continue;
        }
        if pack_length >= TARGET_PACK_LENGTH
            || pack_length + length > max_length
            || extent_count + file.extents.len() > MAX_PACK_EXTENT_COUNT
            || pack.len() == MAX_PACK_FILE_COUNT
            // The entry moves each file only once.
            || pack.last().is_some_and(|last| last.inode == file.inode)
        {
            stripes.push(std::mem::take(&mut pack));
            (pack_length, extent_count) = (0, 0);
        }
        (pack_length, extent_count) = (pack_length + length, extent_count + file.extents.len());
        pack.push(file);
    }
    stripes.extend((!pack.is_empty()).then_some(pack));
    stripes
}
