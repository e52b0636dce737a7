//! Log records and index entries.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_disk::{LogPosition, RECORD_HEADER_LENGTH};
use stripefold_erasure::{BlockLayout, FragmentBlocks};
use stripefold_protocol::{Error, PlacementGroupId, Result, Stripe, StripeId, decode, encode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SlotId {
    pub group: PlacementGroupId,
    pub index: u8,
}

/// Includes the slot, because a node can hold fragments of its present and of a past slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FragmentKey {
    pub slot: SlotId,
    pub stripe: StripeId,
}

/// The description of a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    pub stripe: Stripe,
    pub index: u8,
}

impl Fragment {
    /// The other methods require a valid fragment.
    pub fn validate(&self) -> Result<()> {
        self.stripe.validate()?;
        if usize::from(self.index) < self.stripe.get_fragment_count() {
            return Ok(());
        }
        Err(Error::Invalid(format!("{:?} has no fragment {}", self.stripe, self.index)))
    }

    /// Returns `None` if `stripe` is invalid or has no fragment in the slot.
    pub fn find_in_slot(stripe: Stripe, slot: SlotId) -> Option<Self> {
        stripe.validate().ok().filter(|()| stripe.group == slot.group)?;
        Some(Self { stripe, index: stripe.find_fragment_index(slot.index.into())? as u8 })
    }

    pub fn get_key(&self) -> FragmentKey {
        let index = self.stripe.iterate_slots().nth(self.index.into()).unwrap_or_default() as u8;
        FragmentKey { slot: SlotId { group: self.stripe.group, index }, stripe: self.stripe.id }
    }

    /// The length of the checksum table and the blocks.
    pub fn get_payload_length(&self) -> u32 {
        BlockLayout::locate_all(&self.stripe).map_or(0, |layout| layout.get_payload_length() as u32)
    }

    pub fn verify_payload(&self, payload: &Bytes) -> Result<()> {
        self.parse_payload(payload.clone())?.verify()
    }

    pub fn parse_payload(&self, payload: Bytes) -> Result<FragmentBlocks> {
        FragmentBlocks::parse_whole(&self.stripe, self.index, payload)
    }
}

/// A record's effect is unconditional, so that a replay reproduces the index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// Followed by the fragment's payload. Supersedes an earlier copy.
    Fragment(Fragment),
    Deletion(Vec<FragmentKey>),
    /// Writes to `group` with an epoch below `epoch` are rejected.
    Fence {
        group: PlacementGroupId,
        epoch: u64,
    },
}

impl Record {
    /// The length of the encoded record as 4 bytes, then the encoded record.
    pub fn encode_head(&self) -> Bytes {
        let body = encode(self);
        [&(body.len() as u32).to_le_bytes()[..], &body].concat().into()
    }

    pub fn measure_head(bytes: &[u8]) -> usize {
        bytes.first_chunk().map_or(0, |length| 4 + u32::from_le_bytes(*length) as usize)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Self::decode_head(bytes, bytes.len())
    }

    /// `bytes` start with the head of a record of `record_length` bytes.
    pub fn decode_head(bytes: &[u8], record_length: usize) -> Result<Self> {
        let (body, _) = bytes
            .split_first_chunk()
            .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize))
            .ok_or_else(|| {
                Error::Corrupt(format!(
                    "log record of {} bytes is shorter than its head",
                    bytes.len()
                ))
            })?;
        let record = decode(body)?;
        let expected_length = match &record {
            Self::Fragment(fragment) => {
                fragment.validate().map(|()| fragment.get_payload_length())?
            }
            _ => 0,
        };
        if record_length != Self::measure_head(bytes) + expected_length as usize {
            return Err(Error::Corrupt(format!("{record:?} has {record_length} bytes")));
        }
        Ok(record)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexEntry {
    pub fragment: Fragment,
    pub position: LogPosition,
    /// The length of the record's head and payload.
    pub record_length: u32,
}

impl IndexEntry {
    pub fn get_payload_offset(&self) -> u32 {
        self.record_length.saturating_sub(self.fragment.get_payload_length())
    }

    pub fn get_disk_length(&self) -> u64 {
        u64::from(self.record_length) + u64::from(RECORD_HEADER_LENGTH)
    }

    /// A position behind this record that is not behind the next one.
    pub fn get_next_position(&self) -> LogPosition {
        LogPosition { offset: self.position.offset.saturating_add(1), ..self.position }
    }
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("log-1", record: Record);

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", index_entry: IndexEntry);
