//! Reads a store of version 1: a fjall 3 database with one keyspace.
//!
//! fjall's own recovery skips damaged batches and refuses some torn ones, so this parses its journals.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use bytes::{Buf, Bytes};
use lsm_tree::{AbstractTree, Guard, SeqNo};
use stripefold_platform::WriteBatch;
use xxhash_rust::xxh3::Xxh3;

use super::tree::{self, convert_error, describe_damage};

pub const MARKER_NAME: &str = "version";
/// The content of the marker, and the end of each batch.
const MAGIC: &[u8] = b"FJL\x03";
const KEYSPACE_ID: u64 = 1;
const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
/// The greatest ratio of LZ4.
const MAX_COMPRESSION_RATIO: usize = 256;

/// Returns all pairs in ascending order.
pub fn read_pairs(
    path: &Path,
) -> io::Result<impl Iterator<Item = io::Result<(Bytes, Bytes)>> + use<>> {
    let marker = fs::read(path.join(MARKER_NAME))?;
    if marker != MAGIC {
        let (actual, expected) = (marker.escape_ascii(), MAGIC.escape_ascii());
        let message = format!("the store has version \"{actual}\", but not \"{expected}\"");
        return Err(io::Error::new(ErrorKind::Unsupported, message));
    }
    let batches = read_journals(path)?;
    let (tree, counter) = tree::open_tree(&path.join(format!("keyspaces/{KEYSPACE_ID}")))?;
    for (sequence_number, batch) in batches {
        if sequence_number >= counter.get() {
            for (key, value) in batch {
                match value {
                    Some(value) => tree.insert(&*key, &*value, sequence_number),
                    None => tree.remove(&*key, sequence_number),
                };
            }
        }
    }
    Ok(tree.iter(SeqNo::MAX, None).map(|item| {
        let (key, value) = item.into_inner().map_err(convert_error)?;
        Ok((Bytes::from_owner(key), Bytes::from_owner(value)))
    }))
}

fn read_journals(path: &Path) -> io::Result<Vec<(SeqNo, WriteBatch)>> {
    let (numbers, mut batches) = (list_journal_numbers(path)?, Vec::<(SeqNo, _)>::new());
    for number in &numbers {
        let mut input = Bytes::from(fs::read(path.join(format!("{number}.jnl")))?);
        while let Some(batch) = parse_batch(&mut input, batches.last().map(|batch| batch.0)) {
            batches.push(batch);
        }
        // Journals are preallocated. Only the last can end in a torn write, which leaves a prefix.
        if Some(number) != numbers.last() && input.iter().any(|byte| *byte != 0) {
            return Err(describe_damage(format!("the sealed journal {number} is damaged")));
        }
    }
    Ok(batches)
}

fn list_journal_numbers(path: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(path)? {
        let name = entry?.file_name();
        numbers
            .extend(name.to_str().and_then(|name| name.strip_suffix(".jnl")?.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    if numbers.is_empty() || numbers.windows(2).any(|pair| pair[1] != pair[0] + 1) {
        return Err(describe_damage(format!("a journal is missing; present are {numbers:?}")));
    }
    Ok(numbers)
}

/// Advances `journal` only if it starts with a whole and valid batch.
fn parse_batch(journal: &mut Bytes, previous: Option<SeqNo>) -> Option<(SeqNo, WriteBatch)> {
    let input = &mut journal.clone();
    take_tag(input, START_TAG)?;
    let (item_count, sequence_number) =
        (input.try_get_u32_le().ok()?, input.try_get_u64_le().ok()?);
    let (mut batch, mut checksum) = (Vec::new(), Xxh3::new());
    for _ in 0..item_count {
        let item = input.clone();
        take_tag(input, ITEM_TAG)?;
        let (is_deletion, is_compressed) =
            (input.try_get_u8().ok()? != 0, input.try_get_u8().ok()? != 0);
        input.try_get_u64_le().ok().filter(|id| *id == KEYSPACE_ID)?;
        let key_length = usize::from(input.try_get_u16_le().ok()?);
        let value_length = input.try_get_u32_le().ok()? as usize;
        let stored_length = input.try_get_u32_le().ok()? as usize;
        let (key, mut value) = (take_bytes(input, key_length)?, take_bytes(input, stored_length)?);
        checksum.update(&item[..item.len() - input.len()]);
        if is_compressed {
            let max_length = value_length.min(MAX_COMPRESSION_RATIO * stored_length);
            value = lz4_flex::decompress(&value, max_length).ok()?.into();
        }
        batch.push((key, (!is_deletion).then_some(value)));
    }
    take_tag(input, END_TAG)?;
    let is_valid = input.try_get_u64_le().ok()? == checksum.digest()
        && take_bytes(input, MAGIC.len())? == MAGIC
        && Some(sequence_number) > previous;
    is_valid.then(|| {
        *journal = input.clone();
        (sequence_number, batch)
    })
}

fn take_tag(input: &mut Bytes, expected: u8) -> Option<()> {
    (input.try_get_u8().ok()? == expected).then_some(())
}

fn take_bytes(input: &mut Bytes, length: usize) -> Option<Bytes> {
    (length <= input.len()).then(|| input.split_to(length))
}
