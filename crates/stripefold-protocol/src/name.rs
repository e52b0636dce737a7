//! File names and their order in a directory.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Errno, Error, InodeId, Result, ShardId};

pub const MAX_NAME_LENGTH: usize = 255;

/// Suffixes that tools append to a final name to form a temporary one. Part of the disk format.
const TEMPORARY_SUFFIXES: [&[u8]; 7] = [b".tmp", b".temp", b".lock", b".part", b".new", b"+", b"~"];

/// One path component: 1 to 255 arbitrary bytes without `/` or NUL, and neither `.` nor `..`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Name(Bytes);

impl Name {
    pub fn new(bytes: &[u8]) -> Result<Self> {
        Bytes::copy_from_slice(bytes).try_into()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The 63-bit sort key of this name in `directory`, which also selects its partition.
    ///
    /// The upper 16 bits ignore a temporary suffix, so renaming `x.tmp` to `x` stays in one shard.
    pub fn compute_hash(&self, directory: InodeId) -> u64 {
        let stem = TEMPORARY_SUFFIXES.iter().find_map(|suffix| self.0.strip_suffix(*suffix));
        let name_hash = xxh3_64_with_seed(&self.0, directory.0);
        let stem_hash = stem.map_or(name_hash, |stem| xxh3_64_with_seed(stem, directory.0));
        (stem_hash >> 48) << 47 | name_hash & ((1 << 47) - 1)
    }
}

/// Partitions own equal, ascending ranges of the name hash.
pub fn get_partition_index(name_hash: u64, partition_count: usize) -> usize {
    ((name_hash >> 47) as usize * partition_count) >> 16
}

/// The smallest name hash of a partition.
pub fn get_partition_start(partition_index: usize, partition_count: usize) -> u64 {
    ((partition_index << 16).div_ceil(partition_count) as u64) << 47
}

/// The shard that holds `name`. `partitions` is empty for a directory that is not split.
pub fn get_entry_shard(directory: InodeId, partitions: &[ShardId], name: &Name) -> ShardId {
    match partitions.len() {
        0 => directory.get_shard(),
        count => partitions[get_partition_index(name.compute_hash(directory), count)],
    }
}

impl TryFrom<Bytes> for Name {
    type Error = Error;

    fn try_from(bytes: Bytes) -> Result<Self> {
        if bytes.len() > MAX_NAME_LENGTH {
            return Err(Errno::NameTooLong.into());
        }
        if matches!(&*bytes, b"" | b"." | b"..") || bytes.contains(&b'/') || bytes.contains(&0) {
            return Err(Errno::InvalidArgument.into());
        }
        Ok(Self(bytes))
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{}\"", self.0.escape_ascii())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn decoding_rejects_invalid_names() {
        for bytes in [&b""[..], b".", b"..", b"a/b", b"a\0", &[b'x'; 256]] {
            assert!(decode::<Name>(&encode(&Bytes::copy_from_slice(bytes))).is_err());
        }
        let name = Name::new(b"\xff\n").unwrap();
        assert_eq!(decode::<Name>(&encode(&name)).unwrap(), name);
    }

    #[test]
    fn temporary_name_shares_the_partition_but_not_the_hash() {
        for index in 0..100 {
            let [final_hash, temporary_hash] = ["", ".tmp"].map(|suffix| {
                Name::new(format!("{index}.o{suffix}").as_bytes()).unwrap().compute_hash(InodeId(7))
            });
            assert_ne!(final_hash, temporary_hash);
            assert_eq!(
                get_partition_index(final_hash, 251),
                get_partition_index(temporary_hash, 251)
            );
        }
    }
}
