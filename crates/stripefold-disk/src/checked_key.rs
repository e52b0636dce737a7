//! A key in memory that is verified at each comparison. See journal/bugs/leader-replicated-damaged-record.md.
//!
//! One flipped bit in an ordinary key misdirects every search that passes it, and so hides intact keys.

use std::cmp::Ordering;

use xxhash_rust::xxh3::xxh3_64;

/// The sum of the words of a head and their complement. Not 0, so that zeroed memory is damage.
const HEAD_SUM: u64 = 0x9e37_79b9_7f4a_7c15;

/// Ends the process unless `is_intact`. The disk is not affected, so the next start has the right state.
#[inline]
#[track_caller]
pub(crate) fn assert_intact(is_intact: bool) {
    assert!(is_intact, "a structure in memory has a wrong checksum; check this machine's RAM");
}

/// Has the order of its bytes. The first `8 * WORD_COUNT - 1` are compared without following a pointer,
/// which was the largest cost of applying an entry on a follower.
///
/// Every use of a damaged key panics.
#[derive(Clone)]
pub struct CheckedKey<const WORD_COUNT: usize> {
    /// The first bytes, padded with zeros, and then their count, as big-endian words.
    head: [u64; WORD_COUNT],
    /// Completes the sum of `head` to `HEAD_SUM`.
    complement: u64,
    /// The other bytes, if any, and then their checksum.
    tail: Option<Box<[u8]>>,
}

impl<const WORD_COUNT: usize> CheckedKey<WORD_COUNT> {
    const HEAD_LENGTH: usize = 8 * WORD_COUNT - 1;

    pub fn new(key: &[u8]) -> Self {
        let (head, tail) = key.split_at(key.len().min(Self::HEAD_LENGTH));
        let mut words = [[0; 8]; WORD_COUNT];
        let bytes = words.as_flattened_mut();
        bytes[..head.len()].copy_from_slice(head);
        // A key with a tail counts one more byte, so that equal heads imply that both or none have one.
        bytes[Self::HEAD_LENGTH] = head.len() as u8 + u8::from(!tail.is_empty());
        let head = words.map(u64::from_be_bytes);
        let add_checksum = || [tail, &xxh3_64(tail).to_le_bytes()].concat().into();
        Self {
            head,
            complement: head.into_iter().fold(HEAD_SUM, u64::wrapping_sub),
            tail: (!tail.is_empty()).then(add_checksum),
        }
    }

    /// Returns the key's bytes, which replace the content of `buffer`.
    pub fn write_to<'a>(&self, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        let words = self.get_head().map(u64::to_be_bytes);
        buffer.clear();
        buffer.extend_from_slice(&words.as_flattened()[..self.get_count().min(Self::HEAD_LENGTH)]);
        if self.has_tail() {
            buffer.extend_from_slice(self.get_tail());
        }
        buffer
    }

    /// The memory that the key has allocated.
    pub fn measure_tail(&self) -> usize {
        self.tail.as_ref().map_or(0, |tail| tail.len())
    }

    /// Simulates damage of the bit at `index`. Returns false if the key has no such bit.
    #[doc(hidden)]
    pub fn flip_bit(&mut self, index: usize) -> bool {
        let mut words = self.head.iter_mut().chain([&mut self.complement]);
        if let Some(word) = words.nth(index / 64) {
            *word ^= 1 << (index % 64);
            return true;
        }
        let mut bytes = self.tail.iter_mut().flatten();
        bytes.nth(index / 8 - 8 * (WORD_COUNT + 1)).map(|byte| *byte ^= 1 << (index % 8)).is_some()
    }

    #[inline]
    fn get_head(&self) -> &[u64; WORD_COUNT] {
        assert_intact(self.head.into_iter().fold(self.complement, u64::wrapping_add) == HEAD_SUM);
        &self.head
    }

    fn get_count(&self) -> usize {
        (self.head[WORD_COUNT - 1] as u8).into()
    }

    fn has_tail(&self) -> bool {
        self.get_count() > Self::HEAD_LENGTH
    }

    fn get_tail(&self) -> &[u8] {
        let parts = self.tail.as_deref().and_then(<[u8]>::split_last_chunk);
        let (tail, checksum) = parts.unwrap_or((&[], &[0; 8]));
        assert_intact(xxh3_64(tail).to_le_bytes() == *checksum);
        tail
    }

    #[inline(never)]
    fn compare_tails(&self, other: &Self) -> Ordering {
        self.get_tail().cmp(other.get_tail())
    }
}

impl<const WORD_COUNT: usize> Ord for CheckedKey<WORD_COUNT> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match self.get_head().cmp(other.get_head()) {
            Ordering::Equal if self.has_tail() => self.compare_tails(other),
            ordering => ordering,
        }
    }
}

impl<const WORD_COUNT: usize> PartialOrd for CheckedKey<WORD_COUNT> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<const WORD_COUNT: usize> PartialEq for CheckedKey<WORD_COUNT> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<const WORD_COUNT: usize> Eq for CheckedKey<WORD_COUNT> {}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use proptest::prelude::*;

    use super::*;

    type Key = CheckedKey<3>;

    #[test]
    fn no_use_of_a_key_with_a_flipped_bit_returns() {
        for length in [0, 5, 23, 24, 40] {
            let intact = Key::new(&vec![b'k'; length]);
            let flip_bit = |index| {
                let mut key = intact.clone();
                key.flip_bit(index).then_some(key)
            };
            for damaged in (0..).map_while(flip_bit) {
                assert!(catch_unwind(|| intact.cmp(&damaged)).is_err());
                assert!(catch_unwind(|| damaged.cmp(&intact)).is_err());
                assert!(catch_unwind(|| damaged.write_to(&mut Vec::new()).len()).is_err());
            }
        }
    }

    proptest! {
        #[test]
        fn key_keeps_its_bytes_and_their_order(
            prefix in prop::collection::vec(0..2u8, 0..30),
            suffixes in prop::array::uniform2(prop::collection::vec(0..2u8, 0..4)),
        ) {
            let [left, right] = suffixes.map(|suffix| [&prefix[..], &suffix].concat());
            prop_assert_eq!(Key::new(&left).cmp(&Key::new(&right)), left.cmp(&right));
            prop_assert_eq!(Key::new(&left).write_to(&mut vec![9]).to_vec(), left);
        }
    }
}
