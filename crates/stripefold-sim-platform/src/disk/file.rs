//! Sparse file contents and their behaviour in a crash.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rand::Rng;

/// The unit of an atomic write.
const SECTOR_LENGTH: u64 = 512;

#[derive(Clone)]
pub(super) enum Change {
    Write(u64, Bytes),
    SetLength(u64),
}

#[derive(Clone, Default)]
pub(super) struct Content {
    /// Disjoint written ranges by offset. Everything else is zero.
    pub extents: BTreeMap<u64, Bytes>,
    pub length: u64,
}

impl Content {
    fn split_at(&mut self, offset: u64) {
        if let Some((start, bytes)) = self.extents.range_mut(..offset).next_back()
            && start + bytes.len() as u64 > offset
        {
            let tail = bytes.split_off((offset - start) as usize);
            self.extents.insert(offset, tail);
        }
    }

    pub fn apply_change(&mut self, change: Change) {
        match change {
            Change::Write(offset, bytes) => {
                let end = offset + bytes.len() as u64;
                self.split_at(offset);
                self.split_at(end);
                self.extents.extract_if(offset..end, |_, _| true).for_each(drop);
                self.extents.insert(offset, bytes);
                self.length = self.length.max(end);
            }
            Change::SetLength(length) => {
                self.split_at(length);
                self.extents.split_off(&length);
                self.length = length;
            }
        }
    }

    pub fn read_range(&self, offset: u64, length: usize) -> Vec<u8> {
        let end = offset + length as u64;
        let mut output = vec![0; length];
        for (&start, bytes) in self.extents.range(..end).rev() {
            let (low, high) = (start.max(offset), (start + bytes.len() as u64).min(end));
            if high <= low {
                break;
            }
            output[(low - offset) as usize..(high - offset) as usize]
                .copy_from_slice(&bytes[(low - start) as usize..(high - start) as usize]);
        }
        output
    }

    pub fn flip_bit(&mut self, offset: u64, bit_index: u8) {
        if offset < self.length {
            let byte = self.read_range(offset, 1)[0] ^ (1 << bit_index);
            self.apply_change(Change::Write(offset, vec![byte].into()));
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct File {
    /// What reads return.
    pub cached: Content,
    pub durable: Content,
    /// Unsynced changes with their operation numbers.
    unsynced: VecDeque<(u64, Change)>,
}

impl File {
    pub fn add_change(&mut self, operation_number: u64, change: Change) {
        self.cached.apply_change(change.clone());
        self.unsynced.push_back((operation_number, change));
    }

    pub fn sync_through(&mut self, operation_number: u64) {
        while let Some((_, change)) = self.unsynced.pop_front_if(|(n, _)| *n <= operation_number) {
            self.durable.apply_change(change);
        }
    }

    /// Makes a random part of the unsynced changes durable and forgets the rest.
    pub fn sync_partially(&mut self, random: &mut impl Rng) {
        let changes = std::mem::take(&mut self.unsynced);
        if changes.is_empty() {
            return;
        }
        let mut pieces = Vec::new();
        for (_, change) in changes {
            match change {
                Change::Write(mut offset, mut bytes) => {
                    for _ in 0..2 {
                        let cut = offset + random.random_range(0..=bytes.len() as u64);
                        let length = (cut - cut % SECTOR_LENGTH).saturating_sub(offset);
                        pieces.push(Change::Write(offset, bytes.split_to(length as usize)));
                        offset += length;
                    }
                    pieces.push(Change::Write(offset, bytes));
                }
                change => pieces.push(change),
            }
        }
        pieces.retain(|piece| !matches!(piece, Change::Write(_, bytes) if bytes.is_empty()));
        match random.random_range(0..4) {
            0 => pieces.clear(),
            1 => pieces.truncate(random.random_range(0..=pieces.len())),
            _ => pieces.retain(|_| random.random_bool(0.7)),
        }
        pieces.into_iter().for_each(|piece| self.durable.apply_change(piece));
    }

    pub fn lose_power(&mut self, random: &mut impl Rng) {
        self.sync_partially(random);
        self.cached = self.durable.clone();
    }
}
