//! The types of disk format 1 that several crates stored. They never change.
//!
//! A stored value becomes today's type by the names of its fields and variants, so a new field
//! needs only `#[serde(default)]`. Identifiers are plain integers here, which encode the same.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{decode, encode};

/// Decodes `bytes` as `Old` and converts the value.
///
/// A failure is `Invalid` and not `Corrupt`: the bytes had a valid checksum, so it would recur on
/// every replica, and none of them may discard its data for it.
pub fn upgrade<Old, New>(bytes: &[u8]) -> crate::Result<New>
where
    Old: Serialize + DeserializeOwned,
    New: DeserializeOwned,
{
    let convert = || -> Result<New, Box<dyn std::error::Error>> {
        let mut named_encoding = Vec::with_capacity(4 * bytes.len());
        ciborium::into_writer(&decode::<Old>(bytes)?, &mut named_encoding)?;
        Ok(ciborium::from_reader(&named_encoding[..])?)
    };
    convert().map_err(|error| {
        let type_name = std::any::type_name::<New>();
        crate::Error::Invalid(format!("cannot convert a {type_name} from format 1: {error}"))
    })
}

/// Like [`upgrade`], and encodes the result.
pub fn upgrade_bytes<Old, New>(bytes: &[u8]) -> crate::Result<Vec<u8>>
where
    Old: Serialize + DeserializeOwned,
    New: Serialize + DeserializeOwned,
{
    upgrade::<Old, New>(bytes).map(|value| encode(&value))
}

/// Derives the encoding for each of the given types.
#[macro_export]
macro_rules! define_frozen_types {
    ($($item:item)*) => {
        $(#[derive(serde::Serialize, serde::Deserialize)] $item)*
    };
}

pub type Timestamp = i128;

#[rustfmt::skip]
define_frozen_types! {
    pub enum NodeKind { Metadata, Storage }
    pub enum Membership { In, Draining, Out, Removed }
    pub struct Node {
        id: u64, kind: NodeKind, name: String, address: String, failure_domain: String,
        membership: Membership, is_up: bool, used_percent: u8, version: u64,
    }
    pub struct Slot {
        holder: u64, is_complete: bool, previous_holders: Vec<u64>, has_lost_fragments: bool,
    }
    pub struct PlacementGroup {
        id: u32, epoch: u64, version: u64, code: String, is_writable: bool, slots: Vec<Slot>,
    }
    pub struct ReplicaPlan {
        founding_id: u64, version: u64, founded_group_count: u32,
        leaving_replicas: BTreeSet<(u32, u64)>,
    }
    pub struct ClusterMap {
        version: u64, nodes: BTreeMap<u64, Node>, raft_groups: Vec<Vec<u64>>,
        replica_plan: ReplicaPlan, shard_count: u16, placement_groups: Vec<PlacementGroup>,
        revoked_certificates: Vec<u64>,
    }

    pub enum Codec { CauchyReedSolomon }
    pub struct StripeId { shard: u16, session: u64, sequence: u64 }
    pub struct Stripe {
        id: StripeId, group: u32, codec: Codec, data_count: u8, parity_count: u8, slot_mask: u32,
        rotation: u8, length: u32,
    }

    pub enum Errno {
        NotPermitted, NotFound, Interrupted, Io, NoSuchOffset, ArgumentTooLong, BadFileHandle,
        WouldBlock, Exists, NotDirectory, IsDirectory, InvalidArgument, FileTooLarge, NoSpace,
        TooManyLinks, OutOfRange, NameTooLong, NoLocks, NotEmpty, NoData, NotSupported, Stale,
        AccessDenied,
    }
    pub enum Error {
        Posix(Errno), NotLeader { leader: Option<u64> }, Timeout, Unreachable(String), Busy,
        Conflict, SessionExpired, DirectorySplit { directory: u64, partitions: Vec<u16> },
        StaleEpoch(Box<PlacementGroup>), WrongNode, FragmentNotFound, Corrupt(String),
        Unavailable(String), Unauthorized(String), Invalid(String), Disk(String),
    }

    pub enum FileKind { Regular, Directory, Symlink, Fifo, Socket, CharacterDevice, BlockDevice }
    pub enum ExtentData { Inline(Bytes), Stripe { stripe: Stripe, offset: u32, length: u32 } }
    pub struct Extent { offset: u64, data: ExtentData }
}
