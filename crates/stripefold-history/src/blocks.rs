//! File content in which every block names its write and is bound to its file and offset.

use anyhow::{Context, Result, ensure};
use stripefold_bench::ContentKey;

use crate::record::{FileId, OperationId, Outcome};

const BLOCK_SIZE: usize = 512;
const HEADER_SIZE: usize = 8;
/// A multiple of the page size, since a reader can see a truncation zero a part of a page.
pub const HEAD_LENGTH: usize = 64 << 10;

fn derive_write_key(key: ContentKey, id: OperationId) -> ContentKey {
    key.derive_key(id.0.into()).derive_key(id.1.into())
}

fn derive_file_key(key: ContentKey, file: FileId) -> ContentKey {
    let (kind, worker, index) = match file {
        FileId::Replaced(worker, index) => (0, worker, index),
        FileId::InPlace(worker, index) => (1, worker, index),
        FileId::Synced(worker) => (2, worker, 0),
        FileId::Truncated(worker) => (3, worker, 0),
        FileId::Linked(worker) => (4, worker, 0),
    };
    key.derive_key(kind).derive_key(worker.into()).derive_key(index.into())
}

/// The lengths cover inline data, short stripes and several stripes.
fn get_file_length(key: ContentKey, file: FileId, id: OperationId) -> usize {
    let key = match file {
        FileId::Replaced(..) => derive_write_key(key, id),
        _ => key,
    };
    let max_block_count = match key.0 % 100 {
        0..30 => 2,
        30..70 => 32,
        70..99 => 512,
        _ => 16_384,
    };
    let head_length = if matches!(file, FileId::Truncated(_)) { HEAD_LENGTH } else { 0 };
    head_length + (1 + (key.0 >> 32) as usize % max_block_count) * BLOCK_SIZE
}

fn encode_blocks(key: ContentKey, id: OperationId, length: usize) -> Vec<u8> {
    let mut data = vec![0; length];
    derive_write_key(key, id).fill_buffer(0, &mut data);
    for block in data.chunks_mut(BLOCK_SIZE) {
        block[..4].copy_from_slice(&id.0.to_le_bytes());
        block[4..HEADER_SIZE].copy_from_slice(&id.1.to_le_bytes());
    }
    data
}

fn decode_block(key: ContentKey, offset: usize, block: &[u8]) -> Result<OperationId> {
    ensure!(block.len() == BLOCK_SIZE, "the last block has {} bytes", block.len());
    let words = block.as_chunks().0;
    let id = OperationId(u32::from_le_bytes(words[0]), u32::from_le_bytes(words[1]));
    let result =
        derive_write_key(key, id).verify_data((offset + HEADER_SIZE) as u64, &block[HEADER_SIZE..]);
    result.map(|()| id).with_context(|| format!("the block header is {id:?}"))
}

pub fn encode_file(key: ContentKey, file: FileId, id: OperationId) -> Vec<u8> {
    let key = derive_file_key(key, file);
    encode_blocks(key, id, get_file_length(key, file, id))
}

pub fn decode_file(key: ContentKey, file: FileId, data: &[u8]) -> Result<Outcome> {
    let key = derive_file_key(key, file);
    if matches!(file, FileId::Truncated(_)) {
        return decode_parts(key, get_file_length(key, file, OperationId(0, 0)), data);
    }
    let blocks = data.chunks(BLOCK_SIZE).enumerate();
    let writes = blocks.map(|(index, block)| decode_block(key, index * BLOCK_SIZE, block));
    let mut writes = writes.collect::<Result<Vec<_>>>()?;
    writes.dedup();
    let length = writes.first().map(|id| get_file_length(key, file, *id));
    Ok(Outcome::Content { writes, is_complete: length == Some(data.len()) })
}

fn decode_parts(key: ContentKey, length: usize, data: &[u8]) -> Result<Outcome> {
    ensure!(data.len() <= length, "the file has {} bytes instead of {length}", data.len());
    let decode_part = |range: std::ops::Range<usize>| {
        let writes = range.step_by(BLOCK_SIZE).map(|offset| {
            let block = &data[offset.min(data.len())..data.len().min(offset + BLOCK_SIZE)];
            block
                .iter()
                .any(|byte| *byte != 0)
                .then(|| decode_block(key, offset, block))
                .transpose()
        });
        let mut writes = writes.collect::<Result<Vec<_>>>()?;
        writes.dedup();
        anyhow::Ok(writes)
    };
    Ok(Outcome::Parts {
        head: decode_part(0..HEAD_LENGTH)?,
        tail: decode_part(HEAD_LENGTH..length)?,
    })
}

pub fn encode_log_entry(key: ContentKey, id: OperationId) -> Vec<u8> {
    encode_blocks(key, id, BLOCK_SIZE)
}

pub fn decode_log(key: ContentKey, data: &[u8]) -> Result<Outcome> {
    let entries = data.chunks(BLOCK_SIZE).enumerate().map(|(index, block)| {
        decode_block(key, 0, block)
            .with_context(|| format!("entry {index} of {} bytes", data.len()))
    });
    Ok(Outcome::Log(entries.collect::<Result<_>>()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removed_tail_and_a_hole_are_missing_blocks() {
        let (key, id, file) = (ContentKey(1), OperationId(0, 7), FileId::Truncated(0));
        let mut data = encode_file(key, file, id);
        let create_parts = |tail| Outcome::Parts { head: vec![Some(id)], tail: vec![tail] };
        assert_eq!(decode_file(key, file, &data).unwrap(), create_parts(Some(id)));
        assert_eq!(decode_file(key, file, &data[..HEAD_LENGTH]).unwrap(), create_parts(None));
        data[HEAD_LENGTH..].fill(0);
        assert_eq!(decode_file(key, file, &data).unwrap(), create_parts(None));
        data.push(0);
        assert!(decode_file(key, file, &data).is_err());
    }

    #[test]
    fn detects_changed_moved_foreign_and_missing_blocks() {
        let (key, id, file) = (ContentKey(1), OperationId(0, 7), FileId::InPlace(0, 0));
        let encode =
            |index| (FileId::InPlace(0, index), encode_file(key, FileId::InPlace(0, index), id));
        let (large_file, data) = (1..).map(encode).find(|(_, data)| data.len() > 2048).unwrap();
        let decode = |data: &[u8]| decode_file(key, large_file, data).ok();
        let create_content = |is_complete| Some(Outcome::Content { writes: vec![id], is_complete });
        assert_eq!(decode(&data), create_content(true));
        assert_eq!(decode(&data[..BLOCK_SIZE]), create_content(false));
        assert_eq!(decode(&data[BLOCK_SIZE..]), None);
        assert_eq!(decode(&encode_file(key, file, id)), None);
        assert_eq!(decode(&[0; BLOCK_SIZE]), None);
        for offset in [0, 5, 700] {
            let mut changed = data.clone();
            changed[offset] ^= 1;
            assert_eq!(decode(&changed), None);
        }
    }
}
