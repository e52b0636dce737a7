//! Keys and values in one buffer, so that a snapshot needs no allocation per key.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_protocol::{Error, Result};

/// Each key and each value follows its length, a little-endian `u32`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PackedPairs(pub Bytes);

pub(crate) fn append_pair(buffer: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    for field in [key, value] {
        buffer.extend_from_slice(&(field.len() as u32).to_le_bytes());
        buffer.extend_from_slice(field);
    }
}

fn take_field<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(*rest.split_off(..size_of::<u32>())?.first_chunk()?);
    rest.split_off(..length as usize)
}

impl PackedPairs {
    /// Ends at a truncated pair.
    pub fn iterate_pairs(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || take_field(&mut rest).zip(take_field(&mut rest)))
    }

    /// Returns the pair count, and sets `last_key`. Fails unless all pairs are complete and their keys
    /// ascend from `last_key`.
    pub fn validate_pairs(&self, last_key: &mut Option<Vec<u8>>) -> Result<usize> {
        let (mut previous_key, mut pair_count, mut length) = (last_key.as_deref(), 0, 0);
        for (key, value) in self.iterate_pairs() {
            if previous_key.replace(key) >= Some(key) {
                return Err(Error::Invalid(format!("snapshot key {pair_count} is out of order")));
            }
            pair_count += 1;
            length += 2 * size_of::<u32>() + key.len() + value.len();
        }
        if length != self.0.len() {
            return Err(Error::Invalid(format!("snapshot pair {pair_count} is truncated")));
        }
        *last_key = previous_key.map(<[u8]>::to_vec);
        Ok(pair_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pack_keys(keys: &[&str]) -> PackedPairs {
        let mut buffer = Vec::new();
        keys.iter().for_each(|key| append_pair(&mut buffer, key.as_bytes(), b"value"));
        PackedPairs(buffer.into())
    }

    #[test]
    fn keys_must_ascend_within_and_across_chunks() {
        let mut last_key = None;
        assert_eq!(pack_keys(&["", "a", "b"]).validate_pairs(&mut last_key), Ok(3));
        assert_eq!(pack_keys(&[]).validate_pairs(&mut last_key), Ok(0));
        assert!(pack_keys(&["b"]).validate_pairs(&mut last_key).is_err());
        assert!(pack_keys(&["d", "c"]).validate_pairs(&mut last_key).is_err());
    }

    #[test]
    fn a_truncated_pair_is_invalid() {
        let PackedPairs(bytes) = pack_keys(&["key"]);
        for length in 1..bytes.len() {
            assert!(PackedPairs(bytes.slice(..length)).validate_pairs(&mut None).is_err());
        }
    }
}
