//! Checksums of the state machine's values, against damage in a node's memory or in its store.
//!
//! They are local to a replica: log entries, snapshots, digests and backups have plain values. A stored
//! value is followed by the tag of its key space and by its checksum, unless it was written before
//! protocol version 4 was active. The tag depends on the random generation, so a user cannot imitate it.

use std::ops::ControlFlow;

use bytes::BufMut;
use stripefold_platform::ScanVisitor;
use stripefold_protocol::{Error, Result};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::state_store::{KeySpace, StateStore};

pub(crate) const TRAILER_LENGTH: usize = size_of::<u64>() + size_of::<u32>();
/// A tag with this many wrong bits is still recognized.
const MAX_TAG_DISTANCE: u32 = 4;

/// Receives `None` in place of a damaged value.
pub(crate) type CheckedVisitor<'a> = &'a mut dyn FnMut(&[u8], Option<&[u8]>) -> ControlFlow<()>;

pub(crate) fn compute_checksum(key: &[u8], value: &[u8]) -> u32 {
    xxh3_64_with_seed(value, xxh3_64(key)) as u32
}

fn compute_tag(key_space: KeySpace) -> u64 {
    xxh3_64(&key_space.0.to_le_bytes())
}

pub(crate) fn append_trailer(buffer: &mut impl BufMut, key_space: KeySpace, checksum: u32) {
    buffer.put_u64_le(compute_tag(key_space));
    buffer.put_u32_le(checksum);
}

/// Returns the value without its trailer, or `None` if it is damaged. `key` has no prefix.
pub(crate) fn check_stored_value<'a>(
    key_space: KeySpace,
    key: &[u8],
    stored: &'a [u8],
) -> Option<&'a [u8]> {
    let Some((value, checksum)) = split_trailer(key_space, stored) else { return Some(stored) };
    (checksum == compute_checksum(key, value)).then_some(value)
}

/// Returns the value and its checksum, if `stored` has a trailer.
pub(crate) fn split_trailer(key_space: KeySpace, stored: &[u8]) -> Option<(&[u8], u32)> {
    let (rest, checksum) = stored.split_last_chunk()?;
    let (value, tag) = rest.split_last_chunk()?;
    let distance = (u64::from_le_bytes(*tag) ^ compute_tag(key_space)).count_ones();
    (distance <= MAX_TAG_DISTANCE).then(|| (value, u32::from_le_bytes(*checksum)))
}

/// Stops the host of `store`, so that another replica takes over.
pub(crate) fn report_damaged_value(store: Option<&StateStore>, key: &[u8]) -> Error {
    let error =
        Error::Corrupt(format!("the value of key \"{}\" has a wrong checksum", key.escape_ascii()));
    store.inspect(|store| store.lifecycle.report_failure(&error));
    error
}

/// Passes the values of `scan` to `visitor`, and reports the first damaged one.
pub(crate) fn scan_intact_values(
    store: Option<&StateStore>,
    visitor: ScanVisitor<'_>,
    scan: impl FnOnce(CheckedVisitor<'_>) -> Result<()>,
) -> Result<()> {
    let mut result = Ok(());
    scan(&mut |key, value| {
        let Some(value) = value else {
            result = Err(report_damaged_value(store, key));
            return ControlFlow::Break(());
        };
        visitor(key, value)
    })?;
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY_SPACE: KeySpace = KeySpace(1 << 32 | 7);
    const GOLDEN_VALUE: &[u8] = b"value\xcc\x32\xba\xe0\xfd\xe7\x8e\x27\x8e\x11\x11\x2e";

    #[test]
    fn no_flipped_bit_yields_another_value() {
        let mut stored = b"value".to_vec();
        append_trailer(&mut stored, KEY_SPACE, compute_checksum(b"key", b"value"));
        assert_eq!(stored, GOLDEN_VALUE);
        assert_eq!(check_stored_value(KEY_SPACE, b"key", &stored), Some(&b"value"[..]));
        assert_eq!(check_stored_value(KEY_SPACE, b"kez", &stored), None);
        for bit in 0..8 * stored.len() {
            let mut damaged = stored.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let value = check_stored_value(KEY_SPACE, b"key", &damaged);
            assert!(value.is_none_or(|value| value == b"value"), "bit {bit}");
        }
    }

    #[test]
    fn value_without_a_trailer_is_unchanged() {
        for value in [&[][..], &[0; TRAILER_LENGTH], &[255; 100]] {
            assert_eq!(check_stored_value(KEY_SPACE, b"key", value), Some(value));
        }
    }
}
