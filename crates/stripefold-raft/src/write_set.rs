//! The changes that one command has made to a group's store, as the content of a log entry.
//!
//! A write set is the byte [`WRITE_SET_VERSION`] and then, per key in ascending order, a [`Head`],
//! the key and the value.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_protocol::{Error, Result};

use crate::GroupStore;
use crate::group_store::Change;
use crate::write_set_parts::JOIN_VERSION;

pub const WRITE_SET_VERSION: u8 = 2;

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Action {
    Delete,
    Put { length: usize },
    PutNew { length: usize },
}

#[derive(Serialize, Deserialize)]
struct Head {
    key_length: usize,
    action: Action,
}

pub(crate) struct RecordedChange<B = Bytes> {
    pub key: B,
    pub value: Option<B>,
    /// The key was absent before this change.
    pub is_new: bool,
    /// The previous element of the overlay, for a rollback.
    pub replaced: Option<Change>,
}

impl GroupStore {
    /// Returns the result of `change_store` and the net effect of its changes.
    pub fn record_write_set<T>(&mut self, change_store: impl FnOnce(&mut Self) -> T) -> (T, Bytes) {
        self.recorded_changes = Some(Vec::with_capacity(16));
        let result = change_store(self);
        self.recorded_length = 0;
        (result, encode_write_set(self.recorded_changes.take().unwrap_or_default()))
    }

    /// The bytes of the keys and values that the running [`Self::record_write_set`] has changed.
    pub fn get_recorded_length(&self) -> usize {
        self.recorded_length
    }

    /// Passes each key and its new value to `observe`. The values share the allocation of `write_set`.
    pub fn apply_write_set(
        &mut self,
        write_set: &Bytes,
        mut observe: impl FnMut(&[u8], Option<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        let is_join = write_set.first() == Some(&JOIN_VERSION);
        let joined = is_join.then(|| self.take_write_set_parts(write_set)).transpose()?;
        let write_set = joined.as_ref().unwrap_or(write_set);
        let Some((&WRITE_SET_VERSION, mut changes)) = write_set.split_first() else {
            return Err(Error::Invalid(format!(
                "a log entry has version {:?}, but this program reads {WRITE_SET_VERSION}",
                write_set.first()
            )));
        };
        while !changes.is_empty() {
            let RecordedChange { key, value, is_new, .. } = decode_change(&mut changes)
                .ok_or_else(|| {
                    let offset = write_set.len() - changes.len();
                    Error::Corrupt(format!("a write set is malformed at offset {offset}"))
                })?;
            observe(key, value)?;
            self.change_overlay(key, value.map(|value| write_set.slice_ref(value)), is_new);
        }
        Ok(())
    }
}

pub(crate) fn encode_write_set(mut changes: Vec<RecordedChange>) -> Bytes {
    let get_length = |change: &RecordedChange| change.value.as_ref().map(Bytes::len);
    let lengths =
        changes.iter().map(|change| 8 + change.key.len() + get_length(change).unwrap_or(0));
    let mut bytes = Vec::with_capacity(1 + lengths.sum::<usize>());
    bytes.push(WRITE_SET_VERSION);
    changes.sort_by(|left, right| left.key.cmp(&right.key));
    for run in changes.chunk_by(|left, right| left.key == right.key) {
        let last = &run[run.len() - 1];
        let action = match (get_length(last), run[0].is_new) {
            (None, true) => continue,
            (None, false) => Action::Delete,
            (Some(length), false) => Action::Put { length },
            (Some(length), true) => Action::PutNew { length },
        };
        let head = Head { key_length: last.key.len(), action };
        bytes = postcard::to_extend(&head, bytes).expect("a head has only integers");
        bytes.extend_from_slice(&last.key);
        bytes.extend_from_slice(last.value.as_deref().unwrap_or_default());
    }
    bytes.into()
}

/// The length of the longest value in `write_set`, which [`encode_write_set`] has returned.
pub(crate) fn find_max_value_length(write_set: &[u8]) -> usize {
    let mut changes = &write_set[1..];
    let changes = std::iter::from_fn(|| decode_change(&mut changes));
    changes.filter_map(|change| Some(change.value?.len())).max().unwrap_or(0)
}

fn decode_change<'a>(changes: &mut &'a [u8]) -> Option<RecordedChange<&'a [u8]>> {
    let (Head { key_length, action }, rest) = postcard::take_from_bytes(changes).ok()?;
    *changes = rest;
    let mut take_bytes = |length| changes.split_off(..length);
    let key = take_bytes(key_length)?;
    let value = match action {
        Action::Delete => None,
        Action::Put { length } | Action::PutNew { length } => Some(take_bytes(length)?),
    };
    Some(RecordedChange {
        key,
        value,
        is_new: matches!(action, Action::PutNew { .. }),
        replaced: None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOLDEN_WRITE_SET: &[u8] = b"\x02\x01\x02\x03anew\x01\x01\x01bB\x02\x00cc";

    #[test]
    fn write_set_has_the_net_effect_in_the_golden_bytes() {
        let ((), write_set) = GroupStore::new_in_memory().record_write_set(|store| {
            store.delete("cc");
            store.put_new("a", "first");
            store.put_new("temporary", "value");
            store.delete("b");
            store.put_new("b", "B");
            store.put("a", "new");
            store.delete("temporary");
        });
        assert_eq!(write_set, GOLDEN_WRITE_SET);

        let (mut store, mut keys) = (GroupStore::new_in_memory(), Vec::new());
        store.put("cc", "old");
        let observe = |key: &[u8], _: Option<&[u8]>| {
            keys.push(key.to_vec());
            Ok(())
        };
        store.apply_write_set(&GOLDEN_WRITE_SET.into(), observe).unwrap();
        assert_eq!(keys, [&b"a"[..], b"b", b"cc"]);
        let values = ["a", "b", "cc"].map(|key| store.get(key.as_bytes()).unwrap());
        assert_eq!(values, [Some("new".into()), Some("B".into()), None]);
    }

    #[test]
    fn truncated_or_newer_write_set_is_refused() {
        let apply = |bytes| {
            GroupStore::new_in_memory().apply_write_set(&Bytes::from_static(bytes), |_, _| Ok(()))
        };
        assert!(matches!(apply(&GOLDEN_WRITE_SET[..7]), Err(Error::Corrupt(_))));
        assert!(matches!(apply(b"\x04"), Err(Error::Invalid(_))));
    }
}
