//! Incompressible file content that any process can compute from a key and an offset.

use anyhow::{Result, bail};

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// Identifies the content of one file, or of one version of a block.
#[derive(Clone, Copy, Debug)]
pub struct ContentKey(pub u64);

fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    value ^ value >> 32
}

impl ContentKey {
    pub fn derive_key(self, number: u64) -> Self {
        Self(mix_bits(mix_bits(self.0.wrapping_add(GOLDEN_RATIO)).wrapping_add(number)))
    }

    /// `offset` is a multiple of 8.
    pub fn fill_buffer(self, offset: u64, buffer: &mut [u8]) {
        let mut state = self.0.wrapping_add((offset / 8).wrapping_mul(GOLDEN_RATIO));
        let (words, tail) = buffer.as_chunks_mut();
        for word in words {
            *word = mix_bits(state).to_le_bytes();
            state = state.wrapping_add(GOLDEN_RATIO);
        }
        tail.copy_from_slice(&mix_bits(state).to_le_bytes()[..tail.len()]);
    }

    pub fn verify_data(self, offset: u64, data: &[u8]) -> Result<()> {
        let mut buffer = [0; 4096];
        for (chunk, chunk_offset) in data.chunks(buffer.len()).zip((offset..).step_by(buffer.len()))
        {
            let expected = &mut buffer[..chunk.len()];
            self.fill_buffer(chunk_offset, expected);
            if chunk != expected {
                let equal_count =
                    chunk.iter().zip(expected).take_while(|(left, right)| left == right).count();
                bail!("wrong byte at offset {}", chunk_offset + equal_count as u64);
            }
        }
        Ok(())
    }
}
