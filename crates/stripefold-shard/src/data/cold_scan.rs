//! Finds the cold extents that are worth repacking. See docs/design/repacking.md.

use std::collections::BTreeMap;

use stripefold_protocol::{ErasureCode, Extent, Inode, InodeId, Result, Stripe, StripeId};

use crate::data::packs::FileRanges;
use crate::namespace::inodes::InodeRecord;
use crate::records::keys::build_inode_key;
use crate::records::reader::Reader;
use crate::records::store::collect_reads;

/// The inodes and extents that one page reads.
const PAGE_LENGTH: u64 = 1024;
/// A stripe is repacked if it takes more than this percentage of what the cluster's code needs for
/// its referenced bytes. 4+2 takes 109% of 8+3.
const MAX_SPACE_PERCENT: u64 = 108;
/// A stripe is sampled again once in this many scans, since it can have been held or unreadable.
const RESAMPLING_SCAN_COUNT: u64 = 64;

/// An inode and an offset in it.
pub type ScanPosition = (InodeId, u64);

#[derive(Clone, Copy)]
pub struct RepackCriteria {
    /// A file is cold if its bytes have not changed after this log index.
    pub cold_index: u64,
    /// An earlier scan has sampled the stripes of the inodes whose version is at most this.
    pub sampled_index: u64,
    /// Each scan has the next number.
    pub scan_number: u64,
    pub code: ErasureCode,
}

impl RepackCriteria {
    fn should_sample(&self, stripe: &Stripe, inode: &Inode) -> bool {
        let turn = stripe.id.sequence.wrapping_add(self.scan_number) % RESAMPLING_SCAN_COUNT;
        !stripe.id.is_repacked() && (inode.version > self.sampled_index || turn == 0)
    }

    fn has_overhead(&self, stripe: &Stripe, referenced_bytes: u64) -> bool {
        let stored_bytes = u64::from(stripe.length) * stripe.get_fragment_count() as u64;
        let needed_bytes = referenced_bytes * self.code.get_width() as u64;
        100 * stored_bytes * u64::from(self.code.data_count)
            > MAX_SPACE_PERCENT * needed_bytes * u64::from(stripe.data_count)
    }
}

/// A stripe with all the extents that refer to it, except for a pack: see [`Reader::list_cold_pack`].
pub struct ColdStripe {
    pub stripe: Stripe,
    pub files: Vec<FileRanges>,
    /// A move saves space only if the bytes compress.
    pub needs_sample: bool,
}

pub struct ColdPage {
    pub stripes: Vec<ColdStripe>,
    pub read_count: u64,
    pub next_start: Option<ScanPosition>,
}

impl Reader<'_> {
    /// Only a file that exceeds a page is split over pages.
    pub fn read_cold_page(
        &self,
        start: ScanPosition,
        criteria: RepackCriteria,
    ) -> Result<ColdPage> {
        let (mut files, mut read_count, mut next_start) = (Vec::new(), 0, None);
        // A stripe whose extents are on two pages is no candidate, so every other scan shifts the boundaries.
        let is_shifted = start.1 == 0 && criteria.scan_number % 2 == 1;
        let page_length = if is_shifted { PAGE_LENGTH / 2 } else { PAGE_LENGTH };
        let [start_key, end_key] = [start.0, InodeId(u64::MAX)].map(build_inode_key);
        self.store.scan_records(&start_key, &end_key, |_, record: InodeRecord| {
            let (inode, mut extents, is_first) = (&record.inode, Vec::new(), read_count == 0);
            let mut offset = if inode.id == start.0 { start.1 } else { 0 };
            if self.is_linked_or_pinned(inode)
                && !inode.is_read_only
                && inode.data_version <= criteria.cold_index
            {
                self.scan_extents(&record, offset, u64::MAX, |row| {
                    (offset, read_count) = (row.extent.get_end(), read_count + 1);
                    extents.push(row.extent);
                    read_count < page_length
                })?;
            }
            read_count += 1;
            let is_full = read_count > page_length;
            next_start = is_full.then_some((inode.id, if is_first { offset } else { 0 }));
            if is_first || !is_full {
                files.push((record.inode, extents));
            }
            Ok(!is_full)
        })?;
        let mut candidates = BTreeMap::new();
        for (inode, extents) in files {
            self.add_candidates(&inode, extents, criteria, &mut candidates);
        }
        let reads = candidates.into_values().map(|cold| self.complete_candidate(cold, criteria));
        let stripes = collect_reads(reads)?.into_iter().flatten().collect();
        Ok(ColdPage { stripes, read_count, next_start })
    }

    /// Adds each stripe of this shard with the extents of the first file that refers to it.
    fn add_candidates(
        &self,
        inode: &Inode,
        extents: Vec<Extent>,
        criteria: RepackCriteria,
        candidates: &mut BTreeMap<StripeId, ColdStripe>,
    ) {
        for extent in extents {
            let Some(stripe) = extent.find_stripe() else { continue };
            // A mistaken `erasure_code` must not reduce the redundancy of existing data (I10).
            if stripe.id.shard != self.state.id || stripe.parity_count > criteria.code.parity_count
            {
                continue;
            }
            let create_candidate = || ColdStripe {
                stripe,
                files: vec![FileRanges::from_inode(inode, self.index)],
                needs_sample: criteria.should_sample(&stripe, inode),
            };
            let file = &mut candidates.entry(stripe.id).or_insert_with(create_candidate).files[0];
            file.extents.extend((file.inode == inode.id).then_some(extent));
        }
    }

    /// Returns `None` unless a move can save space, and would free a stripe that is no pack.
    fn complete_candidate(
        &self,
        ColdStripe { stripe, files, needs_sample }: ColdStripe,
        criteria: RepackCriteria,
    ) -> Result<Option<ColdStripe>> {
        // This saves the read of the count.
        if !needs_sample && !criteria.has_overhead(&stripe, files[0].count_bytes()) {
            return Ok(None);
        }
        let referenced_bytes = self.read_reference_count(stripe.id)?;
        if referenced_bytes > stripe.length.into() {
            return Ok(None);
        }
        let has_overhead = criteria.has_overhead(&stripe, referenced_bytes);
        if !has_overhead && !needs_sample {
            return Ok(None);
        }
        let is_candidate = stripe.id.is_pack() || files[0].count_bytes() == referenced_bytes;
        Ok(is_candidate.then_some(ColdStripe { stripe, files, needs_sample: !has_overhead }))
    }

    /// Returns the extents of `pack`, and whether their move would free it. A page can have 1,024 packs of
    /// 4,096 extents, so each needs a read of its own, or the shard would apply no entry for seconds.
    pub fn list_cold_pack(&self, pack: StripeId) -> Result<(Vec<FileRanges>, bool)> {
        let files = self.list_pack_extents(pack)?;
        let listed_bytes: u64 = files.iter().map(FileRanges::count_bytes).sum();
        Ok((files, listed_bytes == self.read_reference_count(pack)?))
    }
}
