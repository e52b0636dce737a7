//! A key that is compared without following a pointer.
//!
//! An overlay's keys are compared about 20 times per access, and those of a follower are not in the
//! CPU's cache. Behind pointers that was the largest cost of applying an entry.

/// Enough to tell inodes and directory entries apart.
const HEAD_LENGTH: usize = 23;

/// Has the order of its bytes.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OverlayKey {
    /// The first bytes, padded with zeros, and then their count, as big-endian words.
    head: [u64; 3],
    /// Never empty: glibc's `memcmp` of a dangling pointer takes a microcode assist.
    tail: Option<Box<[u8]>>,
}

impl OverlayKey {
    pub fn new(key: &[u8]) -> Self {
        let (head, tail) = key.split_at(key.len().min(HEAD_LENGTH));
        let mut words = [[0; 8]; 3];
        let bytes = words.as_flattened_mut();
        bytes[..head.len()].copy_from_slice(head);
        bytes[HEAD_LENGTH] = head.len() as u8;
        Self { head: words.map(u64::from_be_bytes), tail: (!tail.is_empty()).then(|| tail.into()) }
    }

    /// Returns the key's bytes, which replace the content of `buffer`.
    pub fn write_to<'a>(&self, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        let words = self.head.map(u64::to_be_bytes);
        let bytes = words.as_flattened();
        buffer.clear();
        buffer.extend_from_slice(&bytes[..bytes[HEAD_LENGTH].into()]);
        buffer.extend_from_slice(self.tail.as_deref().unwrap_or_default());
        buffer
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn key_keeps_its_bytes_and_their_order(
            prefix in prop::collection::vec(0..2u8, 0..30),
            suffixes in prop::array::uniform2(prop::collection::vec(0..2u8, 0..4)),
        ) {
            let [left, right] = suffixes.map(|suffix| [&prefix[..], &suffix].concat());
            prop_assert_eq!(OverlayKey::new(&left).cmp(&OverlayKey::new(&right)), left.cmp(&right));
            prop_assert_eq!(OverlayKey::new(&left).write_to(&mut vec![9]).to_vec(), left);
        }
    }
}
