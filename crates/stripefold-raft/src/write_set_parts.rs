//! Logs a write set that exceeds an entry, so that no command is too large (I9).
//!
//! Ordinary entries store its *parts* as values, which checkpoints and snapshots therefore include.
//! A last entry, the byte [`JOIN_VERSION`] and their count, applies them at once and deletes them.

use std::ops::ControlFlow;

use bytes::Bytes;
use stripefold_protocol::{Error, Result, decode, encode};

use crate::GroupStore;
use crate::write_set::{RecordedChange, encode_write_set};

pub(crate) const JOIN_VERSION: u8 = 3;
/// No state machine with write sets may use this first byte of a key.
const PART_KEY_PREFIX: u8 = u8::MAX;

fn build_part_key(index: u32) -> Bytes {
    [&[PART_KEY_PREFIX][..], &index.to_be_bytes()].concat().into()
}

/// Returns `part_count` entries with the parts of `write_set`, and the entry that joins them.
pub(crate) fn split_write_set(write_set: &Bytes, part_count: u32) -> (Vec<Bytes>, Bytes) {
    let get_offset = |index| write_set.len() * index as usize / part_count as usize;
    let encode_part = |index| {
        let value = Some(write_set.slice(get_offset(index)..get_offset(index + 1)));
        let key = build_part_key(index);
        encode_write_set(vec![RecordedChange { key, value, is_new: false, replaced: None }])
    };
    ((0..part_count).map(encode_part).collect(), encode(&(JOIN_VERSION, part_count)).into())
}

impl GroupStore {
    /// Removes the parts that `join_entry` names, and returns their write set.
    pub(crate) fn take_write_set_parts(&mut self, join_entry: &[u8]) -> Result<Bytes> {
        let (_, part_count): (u8, u32) = decode(join_entry)?;
        let mut write_set = Vec::new();
        for index in 0..part_count {
            let key = build_part_key(index);
            let part = self.get(&key)?.ok_or_else(|| {
                Error::Corrupt(format!("part {index} of {part_count} of a write set is absent"))
            })?;
            write_set.extend_from_slice(&part);
            self.delete(key);
        }
        Ok(write_set.into())
    }

    /// Deletes the parts of a leader that was replaced before their last entry. Only the first command
    /// of a term may call it, because the executor's copy lacks the parts of its own term.
    pub fn delete_write_set_parts(&mut self) -> Result<()> {
        let mut keys = Vec::new();
        self.scan(&build_part_key(0), &build_part_key(u32::MAX), &mut |key, _| {
            keys.push(Bytes::copy_from_slice(key));
            ControlFlow::Continue(())
        })?;
        keys.into_iter().for_each(|key| self.delete(key));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_pairs(store: &GroupStore) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut pairs = Vec::new();
        let mut add_pair = |key: &[u8], value: &[u8]| {
            pairs.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        };
        store.scan(&[], &[u8::MAX; 8], &mut add_pair).unwrap();
        pairs
    }

    fn record_changes() -> (GroupStore, Bytes) {
        let mut store = GroupStore::new_in_memory();
        let ((), write_set) = store.record_write_set(|store| {
            store.put("a", "first");
            store.put("b", "second");
        });
        (store, write_set)
    }

    fn apply_entries(store: &mut GroupStore, entries: &[Bytes]) -> Result<()> {
        entries.iter().try_for_each(|entry| store.apply_write_set(entry, |_, _| Ok(())))
    }

    #[test]
    fn entries_have_the_golden_bytes() {
        let (parts, join_entry) = split_write_set(&"abcde".into(), 2);
        assert_eq!(
            parts,
            [&b"\x02\x05\x01\x02\xff\0\0\0\0ab"[..], b"\x02\x05\x01\x03\xff\0\0\0\x01cde"]
        );
        assert_eq!(join_entry, b"\x03\x02"[..]);
    }

    #[test]
    fn only_the_last_entry_changes_the_state() {
        let (expected, write_set) = record_changes();
        for part_count in 1..2 * write_set.len() as u32 {
            let (parts, join_entry) = split_write_set(&write_set, part_count);
            let mut store = GroupStore::new_in_memory();
            apply_entries(&mut store, &parts).unwrap();
            assert!(list_pairs(&store).iter().all(|(key, _)| key[0] == PART_KEY_PREFIX));
            apply_entries(&mut store, &[join_entry]).unwrap();
            assert_eq!(list_pairs(&store), list_pairs(&expected));
        }
    }

    #[test]
    fn abandoned_parts_affect_no_later_write_set_and_are_deleted() {
        let ((expected, write_set), mut store) = (record_changes(), GroupStore::new_in_memory());
        apply_entries(&mut store, &split_write_set(&"abandoned".into(), 5).0).unwrap();
        let (parts, join_entry) = split_write_set(&write_set, 2);
        apply_entries(&mut store, &[parts, vec![join_entry.clone()]].concat()).unwrap();
        store.delete_write_set_parts().unwrap();
        assert_eq!(list_pairs(&store), list_pairs(&expected));
        assert!(matches!(apply_entries(&mut store, &[join_entry]), Err(Error::Corrupt(_))));
    }
}
