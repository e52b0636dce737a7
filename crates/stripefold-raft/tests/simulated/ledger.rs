//! A state machine that records the order of its commands, and a checker for its clients.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use stripefold_protocol::{RaftGroupId, Result};
use stripefold_raft::{GroupStore, StateMachine};

const LENGTH_KEY: &[u8] = b"length";
/// Only this many payloads are kept, so that the store also sees deletes.
const KEPT_PAYLOAD_COUNT: u64 = 40;

pub struct Ledger {
    pub length: u64,
}

fn create_key(prefix: u8, position: u64) -> Vec<u8> {
    [&[prefix][..], &position.to_be_bytes()].concat()
}

fn parse_number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*bytes.first_chunk().unwrap())
}

pub fn create_command(id: u64, length: usize) -> Bytes {
    let mut command = id.to_be_bytes().to_vec();
    command.resize(length.max(8), id as u8);
    command.into()
}

impl StateMachine for Ledger {
    /// The position of the command.
    type Output = u64;

    fn load(_: RaftGroupId, _: u64, store: &GroupStore) -> Result<Self> {
        Ok(Self { length: store.get(LENGTH_KEY)?.map_or(0, |value| parse_number(&value)) })
    }

    fn apply(&mut self, _: u64, command: &Bytes, store: &mut GroupStore) -> Result<u64> {
        let position = self.length;
        assert_eq!(store.get(&create_key(b'i', position))?, None, "an entry is applied twice");
        store.put_new(create_key(b'i', position), command[..8].to_vec());
        store.put_new(create_key(b'p', position), command.to_vec());
        if let Some(old_position) = position.checked_sub(KEPT_PAYLOAD_COUNT) {
            store.delete(create_key(b'p', old_position));
        }
        self.length += 1;
        store.put(LENGTH_KEY, self.length.to_be_bytes().to_vec());
        Ok(position)
    }
}

impl Ledger {
    /// Returns the command ids in order, after checking the store against `self`.
    pub fn list_ids(&self, store: &GroupStore) -> Vec<u64> {
        let scan_ids = |prefix: u8| {
            let mut ids = Vec::new();
            let mut collect_id = |_: &[u8], value: &[u8]| {
                ids.push(parse_number(value));
                ControlFlow::Continue(())
            };
            store.scan(&[prefix], &[prefix + 1], &mut collect_id).unwrap();
            ids
        };
        let ids = scan_ids(b'i');
        assert_eq!(ids.len() as u64, self.length);
        assert_eq!(scan_ids(b'p'), ids[self.length.saturating_sub(KEPT_PAYLOAD_COUNT) as usize..]);
        ids
    }
}

/// What the clients of one group have observed.
#[derive(Default)]
pub struct History {
    acknowledged_ids: BTreeMap<u64, u64>,
    /// No later write or read may see a shorter ledger.
    pub observed_length: u64,
}

impl History {
    pub fn record_write(&mut self, length_at_start: u64, id: u64, position: u64) {
        assert!(position >= length_at_start, "a write precedes one that completed before it");
        assert_eq!(
            self.acknowledged_ids.insert(position, id),
            None,
            "position {position} is reused"
        );
        self.observed_length = self.observed_length.max(position + 1);
    }

    pub fn record_read(&mut self, length_at_start: u64, length: u64) {
        assert!(length >= length_at_start, "stale read: {length} after {length_at_start}");
        self.observed_length = self.observed_length.max(length);
    }

    pub fn check_ids(&self, ids: &[u64]) {
        assert!(ids.len() as u64 >= self.observed_length, "observed entries are lost");
        for (position, id) in &self.acknowledged_ids {
            assert_eq!(ids[*position as usize], *id, "the write at {position} is lost");
        }
    }
}
