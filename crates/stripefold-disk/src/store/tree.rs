//! Opening an `lsm-tree` with the checks that the library omits, and its errors.

use std::io::{self, ErrorKind};
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PartitioningPolicy;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, SeqNo, SequenceNumberCounter, Slice,
};
use rustix::io::Errno;
use stripefold_protocol::encode;
use xxhash_rust::xxh3::xxh3_128;

use crate::uncached_file::UncachedFile;
use crate::{CheckedKey, LogPosition};

pub const TREE_DIRECTORY: &str = "tree";
/// The least key. The tables hold all batches of the journal below the position in its value.
pub const POSITION_KEY: &[u8] = &[0];
/// The greatest key. `lsm-tree` compacts a table only into a level that spans its key range, so the
/// last level always holds this key and `POSITION_KEY`.
pub const END_KEY: &[u8] = &[u8::MAX; 32];
/// Views keep their own tables, so a flush or a compaction may drop all replaced values.
pub const GARBAGE_WATERMARK: SeqNo = SeqNo::MAX;

/// Only the conversion of version 1 reads through this cache. `lsm-tree` warns about a small one.
const CONVERSION_CACHE_BYTES: u64 = 256 << 20;
const OPEN_TABLE_LIMIT: usize = 256;

pub type Change = (Bytes, Option<Bytes>);
/// A key and its value, or `None` for a tombstone.
pub type Item = (Slice, Option<Slice>);
/// Its head tells directory entries apart, after the prefix of their key space.
pub type StoreKey = CheckedKey<4>;

pub fn create_tree(path: &Path, counter: SequenceNumberCounter) -> io::Result<AnyTree> {
    // Whole filter and index blocks do not fit into the cache once the store is large, and every
    // miss would read megabytes. See journal/key-value-store.md.
    Config::new(path, counter, Default::default())
        .use_cache(Arc::new(Cache::with_capacity_bytes(CONVERSION_CACHE_BYTES)))
        .use_descriptor_table(Some(Arc::new(DescriptorTable::new(OPEN_TABLE_LIMIT))))
        .filter_block_partitioning_policy(PartitioningPolicy::all(true))
        .index_block_partitioning_policy(PartitioningPolicy::all(true))
        .open()
        .map_err(convert_error)
}

/// Without the verification, `lsm-tree` would use a damaged manifest and replace a missing one.
pub fn open_tree(path: &Path) -> io::Result<(AnyTree, SequenceNumberCounter)> {
    verify_manifest(path)?;
    let counter = SequenceNumberCounter::default();
    let tree = create_tree(path, counter.clone())?;
    counter.set(tree.get_highest_persisted_seqno().map_or(0, |last| last + 1));
    Ok((tree, counter))
}

/// Returns the id of the current manifest.
pub fn verify_manifest(path: &Path) -> io::Result<u64> {
    let read_file = |name: &str| {
        let mut content = Vec::new();
        let file = UncachedFile::open(&path.join(name));
        file.and_then(|file| file.copy_content(&mut content))
            .map_err(convert_error)
            .map(|()| content)
    };
    let pointer = read_file("current")?;
    let (id, rest) = pointer.split_first_chunk().unwrap_or((&[0; 8], &[]));
    let id = u64::from_le_bytes(*id);
    let manifest = read_file(&format!("v{id}"))?;
    if rest != [&xxh3_128(&manifest).to_le_bytes()[..], &[0]].concat() {
        return Err(describe_damage(format!("manifest v{id} has a wrong checksum")));
    }
    Ok(id)
}

/// Writes `changes`, whose keys must ascend, as one run of tables. Atomic, and durable on return.
pub fn ingest_changes<B: Deref<Target = [u8]>>(
    tree: &AnyTree,
    changes: impl Iterator<Item = io::Result<(B, Option<B>)>>,
) -> io::Result<()> {
    let mut ingestion = tree.ingestion().map_err(convert_write_error)?;
    for change in changes {
        match change? {
            (key, Some(value)) => ingestion.write(&*key, &*value),
            (key, None) => ingestion.write_tombstone(&*key),
        }
        .map_err(convert_write_error)?;
    }
    ingestion.finish().map_err(convert_write_error)
}

/// For a tree with a single run, which is not rewritten.
pub fn move_to_last_level(tree: &AnyTree) -> io::Result<()> {
    tree.compact(Arc::new(Leveled::default()), GARBAGE_WATERMARK).map_err(convert_write_error)
}

pub fn encode_position(position: LogPosition) -> Bytes {
    encode(&position).into()
}

pub fn is_user_key(key: &[u8]) -> bool {
    POSITION_KEY < key && key < END_KEY && key.len() <= usize::from(u16::MAX)
}

pub fn check_key(key: &[u8]) -> io::Result<()> {
    if is_user_key(key) {
        return Ok(());
    }
    let (length, start) = (key.len(), &key[..key.len().min(END_KEY.len())]);
    let message = format!("the store cannot hold a key of {length} bytes that starts {start:02x?}");
    Err(io::Error::new(ErrorKind::InvalidInput, message))
}

/// For an operation that reads no old file, so that no error means damage.
pub fn convert_write_error(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) if error.kind() != ErrorKind::InvalidData => error,
        error => convert_error(error),
    }
}

pub fn describe_damage(description: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, description.into())
}

/// Damaged or unreadable content has the kind `InvalidData`. `lsm-tree` reports some damage with unrelated codes,
/// such as `EINVAL` for a seek to a corrupt offset, so only the errors of the environment are listed.
pub fn convert_error(error: impl Into<lsm_tree::Error>) -> io::Error {
    const ENVIRONMENT_ERRORS: [Errno; 10] = [
        Errno::NOSPC,
        Errno::DQUOT,
        Errno::ROFS,
        Errno::ACCESS,
        Errno::PERM,
        Errno::MFILE,
        Errno::NFILE,
        Errno::NOMEM,
        Errno::AGAIN,
        Errno::FBIG,
    ];
    match error.into() {
        // An error of a temporary file has a kind, but no code.
        lsm_tree::Error::Io(error)
            if ENVIRONMENT_ERRORS.iter().any(|code| match error.raw_os_error() {
                Some(actual) => actual == code.raw_os_error(),
                None => error.kind() == io::Error::from(*code).kind(),
            }) =>
        {
            error
        }
        error => io::Error::new(ErrorKind::InvalidData, error),
    }
}
