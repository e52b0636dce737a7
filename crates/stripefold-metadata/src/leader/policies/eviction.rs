//! Chooses the least recently used files that bring a tree within a size, in bounded memory.

use std::collections::BTreeMap;
use std::mem::take;

use stripefold_protocol::Timestamp;

const MAX_BUCKET_COUNT: usize = 65_536;

/// The bytes of files by their time of use. Up to `MAX_BUCKET_COUNT` distinct times are exact.
#[derive(Default)]
pub struct UseHistogram {
    /// A bucket spans 2^`shift` nanoseconds.
    shift: u32,
    buckets: BTreeMap<i128, u64>,
}

/// Selects all files before one bucket, and those in it until they have `remaining_bytes`.
pub struct Eviction {
    shift: u32,
    last_bucket: i128,
    remaining_bytes: u64,
}

impl UseHistogram {
    pub fn add_file(&mut self, use_time: Timestamp, bytes: u64) {
        self.add_bytes(use_time.0 >> self.shift, bytes);
        while self.buckets.len() > MAX_BUCKET_COUNT {
            self.shift += 1;
            for (bucket, bytes) in take(&mut self.buckets) {
                self.add_bytes(bucket >> 1, bytes);
            }
        }
    }

    fn add_bytes(&mut self, bucket: i128, bytes: u64) {
        let total = self.buckets.entry(bucket).or_default();
        *total = total.saturating_add(bytes);
    }

    /// Returns `None` if nothing has to be removed, or can be.
    pub fn plan_eviction(self, mut excess_bytes: u64) -> Option<Eviction> {
        let mut eviction = None;
        for (last_bucket, bytes) in self.buckets {
            if excess_bytes == 0 {
                break;
            }
            let remaining_bytes = excess_bytes.min(bytes);
            eviction = Some(Eviction { shift: self.shift, last_bucket, remaining_bytes });
            excess_bytes -= remaining_bytes;
        }
        eviction
    }
}

impl Eviction {
    /// No file that was used from this time on is selected.
    pub fn get_cutoff(&self) -> Timestamp {
        Timestamp(self.last_bucket.saturating_add(1).saturating_mul(1 << self.shift))
    }

    pub fn select_file(&mut self, use_time: Timestamp, bytes: u64) -> bool {
        let bucket = use_time.0 >> self.shift;
        let is_needed = bucket == self.last_bucket && self.remaining_bytes > 0;
        if is_needed {
            self.remaining_bytes = self.remaining_bytes.saturating_sub(bytes);
        }
        is_needed || bucket < self.last_bucket
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_buckets_select_the_excess_from_the_oldest_files() {
        let times = || (0..200_000).map(|index| Timestamp(index * 7919 % 200_000 * 1000));
        let mut histogram = UseHistogram::default();
        times().for_each(|time| histogram.add_file(time, 10));
        assert!(histogram.buckets.len() <= MAX_BUCKET_COUNT);
        let mut eviction = histogram.plan_eviction(50_005).unwrap();
        let selected = Vec::from_iter(times().filter(|time| eviction.select_file(*time, 10)));
        assert_eq!(selected.len(), 5001);
        assert!(selected.iter().all(|time| *time < eviction.get_cutoff()));
        assert!(eviction.get_cutoff() < Timestamp(5010 * 1000));
    }
}
