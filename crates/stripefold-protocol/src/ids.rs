//! Identifiers.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($integer:ty), $format:literal) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }
    };
}

define_id!(
    /// Chosen at random by `stripefold init`.
    ClusterId(u64), "{:016x}"
);
define_id!(
    /// Identity of one data directory, random and non-zero. An empty disk gets a new one (I8).
    NodeId(u64), "{:016x}"
);
define_id!(
    /// Index of a metadata shard.
    ShardId(u16), "{}"
);
define_id!(
    /// A Raft group: the controller or a shard.
    RaftGroupId(u32), "{}"
);
define_id!(
    /// Index of a placement group.
    PlacementGroupId(u32), "{}"
);
define_id!(
    /// A shard in the upper 16 bits and a number that this shard never reuses in the lower 48.
    InodeId(u64), "{:#x}"
);
define_id!(
    /// A client's session in one shard: the log index that opened it, so it is never reused.
    SessionId(u64), "{}"
);
define_id!(
    /// Random identity of a client cache. A mutation does not revoke the leases of its own cache.
    CacheId(u64), "{:016x}"
);
define_id!(
    /// Random identity of a client process, shared by its sessions in all shards.
    ClientId(u64), "{:016x}"
);

impl RaftGroupId {
    pub const CONTROLLER: Self = Self(0);

    /// Returns `None` for the controller group.
    pub fn to_shard(self) -> Option<ShardId> {
        Some(ShardId(u16::try_from(self.0.checked_sub(1)?).ok()?))
    }
}

impl From<ShardId> for RaftGroupId {
    fn from(shard: ShardId) -> Self {
        Self(u32::from(shard.0) + 1)
    }
}

impl InodeId {
    pub const ROOT: Self = Self(1);

    pub fn new(shard: ShardId, number: u64) -> Self {
        Self(u64::from(shard.0) << 48 | number)
    }

    pub fn get_shard(self) -> ShardId {
        ShardId((self.0 >> 48) as u16)
    }

    pub fn get_number(self) -> u64 {
        self.0 & ((1 << 48) - 1)
    }
}

/// Unique across crashes, failovers and rollbacks (I1): a session's sequences start at a random
/// number. Only `session` can commit the stripe, in `shard`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StripeId {
    pub shard: ShardId,
    pub session: SessionId,
    pub sequence: u64,
}

impl StripeId {
    /// Set in the sequence of a pack. The sequences of a client are smaller.
    pub const PACK_BIT: u64 = 1 << 56;

    /// Set in the sequence of a stripe that repacking has written. The 14 bits below `PACK_BIT` are then
    /// its compressed length, or 0. So an extent has the same encoding in every release.
    const REPACKED_BIT: u64 = 1 << 57;
    const STORED_LENGTH_SHIFT: u32 = 42;
    pub const STORED_LENGTH_UNIT: u32 = 256;

    /// Set in the session of a move record. No client has such a session, so none can write one.
    const MOVE_RECORD_BIT: u64 = 1 << 63;

    /// Needs [`crate::Feature::MoveRecords`].
    pub fn mark_move_record(self) -> Self {
        Self { session: SessionId(self.session.0 | Self::MOVE_RECORD_BIT), ..self }
    }

    /// True for a stripe that lists the content of another one. See docs/design/repacking.md.
    pub fn is_move_record(self) -> bool {
        self.session.0 & Self::MOVE_RECORD_BIT != 0
    }

    /// The session or packer that can commit the stripe.
    pub fn get_writer(self) -> SessionId {
        SessionId(self.session.0 & !Self::MOVE_RECORD_BIT)
    }

    pub fn is_pack(self) -> bool {
        self.sequence & Self::PACK_BIT != 0
    }

    pub fn is_repacked(self) -> bool {
        self.sequence & Self::REPACKED_BIT != 0
    }

    /// `compressed_length` is a multiple of [`Self::STORED_LENGTH_UNIT`] below 4 MiB. Ids stay distinct
    /// if their sequences are less than 2^42 apart.
    pub fn mark_repacked(self, compressed_length: Option<u32>) -> Self {
        let unit_count = u64::from(compressed_length.unwrap_or(0) / Self::STORED_LENGTH_UNIT);
        let length_bits = unit_count << Self::STORED_LENGTH_SHIFT;
        assert!(length_bits < Self::PACK_BIT, "compressed_length is {compressed_length:?}");
        let kept_bits = self.sequence & (Self::PACK_BIT | ((1 << Self::STORED_LENGTH_SHIFT) - 1));
        Self { sequence: Self::REPACKED_BIT | length_bits | kept_bits, ..self }
    }

    pub fn find_compressed_length(self) -> Option<u32> {
        let unit_count = ((self.sequence % Self::PACK_BIT) >> Self::STORED_LENGTH_SHIFT) as u32;
        (self.is_repacked() && unit_count > 0).then_some(unit_count * Self::STORED_LENGTH_UNIT)
    }

    pub const ENCODED_LENGTH: usize = 18;

    /// Big-endian encoding, which sorts like the id.
    pub fn to_bytes(self) -> [u8; Self::ENCODED_LENGTH] {
        let mut bytes = [0; Self::ENCODED_LENGTH];
        bytes[..2].copy_from_slice(&self.shard.0.to_be_bytes());
        bytes[2..10].copy_from_slice(&self.session.0.to_be_bytes());
        bytes[10..].copy_from_slice(&self.sequence.to_be_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (shard, rest) = bytes.split_first_chunk()?;
        let (session, sequence) = rest.split_first_chunk()?;
        Some(Self {
            shard: ShardId(u16::from_be_bytes(*shard)),
            session: SessionId(u64::from_be_bytes(*session)),
            sequence: u64::from_be_bytes(sequence.try_into().ok()?),
        })
    }
}

impl fmt::Display for StripeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.shard, self.session, self.sequence)
    }
}
