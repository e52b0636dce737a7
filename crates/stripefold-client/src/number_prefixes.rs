//! Inode numbers that stay distinct when a program rounds them to doubles. See journal/inode-numbers.md.
//!
//! A number keeps the lower half of an id or a key, which git compares. Above 2^53 a double drops the lowest
//! bits, so the upper half has a *prefix* and a copy of those bits. Two numbers with one upper half then differ
//! by at least twice the distance between doubles.

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use stripefold_protocol::InodeId;
use xxhash_rust::xxh3::xxh3_64;

/// A double has each integer below 2 to this power.
const EXACT_BIT_COUNT: u32 = f64::MANTISSA_DIGITS;
/// The ids of each [`NumberLayout::from_top_bit`] below this one have fixed prefixes. That bit is for the
/// numbers in clones that release 0.5.0 has reported.
const FIXED_BIT_END: u32 = 60;
/// A fixed prefix is the lowest bits of the upper half of an id, and its other bits select the layout.
const FIXED_PREFIX_BIT_COUNT: u32 = 19;
const FIRST_FIXED_LAYOUT_INDEX: u64 = 1 << (EXACT_BIT_COUNT - 32 - FIXED_PREFIX_BIT_COUNT);
/// For the numbers that get a counter in place of their lower half.
const COUNTER_PREFIX: u32 = 0;

#[derive(Clone, Copy)]
pub struct NumberLayout {
    flag: u64,
    copied_bit_count: u32,
    prefix_bit_count: u32,
}

impl NumberLayout {
    /// For the reserved prefixes of a mount.
    pub(crate) const MOUNT: Self = Self::from_top_bit(61);
    /// Stays distinct when overlayfs sets bit 63 for `xino`, which needs bit 62 too.
    pub const OVERLAY: Self = Self { flag: 0, copied_bit_count: 12, prefix_bit_count: 18 };

    const fn from_top_bit(index: u32) -> Self {
        let copied_bit_count = index - 32 - FIXED_PREFIX_BIT_COUNT;
        Self { flag: 1 << index, copied_bit_count, prefix_bit_count: FIXED_PREFIX_BIT_COUNT }
    }

    pub(crate) const fn count_prefixes(self) -> u32 {
        1 << self.prefix_bit_count
    }

    pub(crate) fn compose_number(self, prefix: u32, lower_half: u32) -> u64 {
        let copy = u64::from(lower_half % (1 << self.copied_bit_count));
        self.flag
            | (copy << self.prefix_bit_count | u64::from(prefix)) << 32
            | u64::from(lower_half)
    }

    /// Adds the first prefix from `hash` on that is not in `reserved`, unless that has `max_count` of them.
    pub(crate) fn reserve_prefix(
        self,
        reserved: &mut FxHashSet<u32>,
        hash: u32,
        max_count: u32,
    ) -> Option<u32> {
        (reserved.len() < max_count as usize).then_some(())?;
        let mut prefixes =
            (hash % self.count_prefixes()..).map(|prefix| prefix % self.count_prefixes());
        prefixes.find(|prefix| *prefix != COUNTER_PREFIX && reserved.insert(*prefix))
    }
}

/// The number of `id` on every mount. `None` from shard 88 on.
pub(crate) fn find_fixed_number(InodeId(id): InodeId) -> Option<u64> {
    let Some(index) = (id >> (32 + FIXED_PREFIX_BIT_COUNT)).checked_sub(FIRST_FIXED_LAYOUT_INDEX)
    else {
        return Some(id);
    };
    let top_bit = Some(EXACT_BIT_COUNT + index as u32).filter(|bit| *bit < FIXED_BIT_END)?;
    let layout = NumberLayout::from_top_bit(top_bit);
    Some(layout.compose_number((id >> 32) as u32 % layout.count_prefixes(), id as u32))
}

/// The id of the inode that a mount shows with `number`. `None` if only that mount knows it.
pub fn decode_inode_number(number: u64) -> Option<InodeId> {
    let top_bit = Some(number.checked_ilog2()?).filter(|bit| *bit < FIXED_BIT_END)?;
    let Some(index) = top_bit.checked_sub(EXACT_BIT_COUNT) else { return Some(InodeId(number)) };
    let shift = 32 + FIXED_PREFIX_BIT_COUNT;
    Some(InodeId(
        ((FIRST_FIXED_LAYOUT_INDEX + u64::from(index)) << shift) | (number % (1 << shift)),
    ))
}

/// Gives distinct numbers to any values of 64 bits, and never changes one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NumberPrefixes {
    /// By the upper half of a value.
    prefixes: FxHashMap<u32, u32>,
    /// For the values that are left without a prefix.
    counters: FxHashMap<u64, u32>,
}

impl NumberPrefixes {
    /// The prefix is a hash of the upper half of `value`, unless `reserved` has that already.
    pub fn compose_number(
        &mut self,
        layout: NumberLayout,
        reserved: &mut FxHashSet<u32>,
        value: u64,
    ) -> u64 {
        let upper_half = (value >> 32) as u32;
        let reserve_prefix = || {
            // Otherwise the values that have counters could get a prefix that has become free.
            self.counters.is_empty().then_some(())?;
            let hash = xxh3_64(&upper_half.to_le_bytes()) as u32;
            layout.reserve_prefix(reserved, hash, layout.count_prefixes() / 4 * 3)
        };
        if let Some(prefix) = self.prefixes.get(&upper_half).copied().or_else(reserve_prefix) {
            self.prefixes.insert(upper_half, prefix);
            return layout.compose_number(prefix, value as u32);
        }
        let next_counter = self.counters.len() as u32 + 1;
        layout.compose_number(COUNTER_PREFIX, *self.counters.entry(value).or_insert(next_counter))
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::ShardId;
    use stripefold_protocol::image::IMAGE_ID_FLAG;

    use super::*;

    fn count_doubles(numbers: impl IntoIterator<Item = u64>) -> usize {
        FxHashSet::from_iter(numbers.into_iter().map(|number| (number as f64).to_bits())).len()
    }

    /// They cross a change of the upper half.
    fn list_ids(shard: u16) -> impl Iterator<Item = InodeId> {
        let numbers = (5 << 32) - 5000..(5 << 32) + 5000;
        let numbers = numbers.flat_map(|number| [number, number | IMAGE_ID_FLAG]);
        numbers.map(move |number| InodeId::new(ShardId(shard), number))
    }

    #[test]
    fn numbers_of_all_shards_are_distinct_as_doubles_and_keep_their_lower_half() {
        let shards = [0, 31, 32, 33, 39, 40, 63, 64, 87, 88, 89, 1023];
        let ids = Vec::from_iter(shards.into_iter().flat_map(list_ids));
        let (mut table, mut reserved) = (NumberPrefixes::default(), FxHashSet::default());
        let numbers = Vec::from_iter(ids.iter().map(|id| {
            let compose = || table.compose_number(NumberLayout::MOUNT, &mut reserved, id.0);
            find_fixed_number(*id).unwrap_or_else(compose)
        }));
        for (id, number) in ids.iter().zip(&numbers) {
            assert_eq!(*number as u32, id.0 as u32);
            assert!(*number == id.0 || id.get_shard().0 >= 32);
            assert_eq!(decode_inode_number(*number), (id.get_shard().0 < 88).then_some(*id));
        }
        assert_eq!(count_doubles(numbers), ids.len());
    }

    #[test]
    fn numbers_of_an_overlay_are_distinct_as_doubles_even_without_free_prefixes() {
        let upper_halves = (0..1 << 18).map(|index| 1 << 60 | index << 32);
        let ids = [0, 1, 1023].into_iter().flat_map(list_ids).map(|id| id.0);
        let values = Vec::from_iter(ids.chain(upper_halves).chain(list_ids(7).map(|id| id.0)));
        let (mut table, mut reserved) = (NumberPrefixes::default(), FxHashSet::default());
        let mut list_numbers = || {
            let compose =
                |value: &u64| table.compose_number(NumberLayout::OVERLAY, &mut reserved, *value);
            Vec::from_iter(values.iter().map(compose))
        };
        let numbers = list_numbers();
        assert!(list_numbers() == numbers && numbers.iter().all(|number| number >> 62 == 0));
        assert_eq!(count_doubles(numbers.iter().map(|number| number | 1 << 63)), values.len());
    }
}
