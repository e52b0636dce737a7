//! File content in which every block names its write and is bound to its file and offset.

use anyhow::{Context, Result, ensure};
use stripefold_bench::ContentKey;

use crate::record::{FileId, OperationId, Outcome};

const BLOCK_SIZE: usize = 512;
const HEADER_SIZE: usize = 8;

fn derive_write_key(key: ContentKey, id: OperationId) -> ContentKey {
    key.derive_key(id.0.into()).derive_key(id.1.into())
}

fn derive_file_key(key: ContentKey, file: FileId) -> ContentKey {
    let (FileId::InPlace(worker, index) | FileId::Replaced(worker, index)) = file;
    let key = key.derive_key(matches!(file, FileId::InPlace(..)).into());
    key.derive_key(worker.into()).derive_key(index.into())
}

/// The lengths cover inline data, short stripes and several stripes.
fn get_file_length(key: ContentKey, file: FileId, id: OperationId) -> usize {
    let key = match file {
        FileId::InPlace(..) => key,
        FileId::Replaced(..) => derive_write_key(key, id),
    };
    let max_block_count = match key.0 % 100 {
        0..30 => 2,
        30..70 => 32,
        70..99 => 512,
        _ => 16_384,
    };
    (1 + (key.0 >> 32) as usize % max_block_count) * BLOCK_SIZE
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
    let blocks = data.chunks(BLOCK_SIZE).enumerate();
    let writes = blocks.map(|(index, block)| decode_block(key, index * BLOCK_SIZE, block));
    let mut writes = writes.collect::<Result<Vec<_>>>()?;
    writes.dedup();
    let length = writes.first().map(|id| get_file_length(key, file, *id));
    Ok(Outcome::Content { writes, is_complete: length == Some(data.len()) })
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
