//! Reuse of stripe-sized buffers.
//!
//! The allocator returns such buffers to the kernel, and faulting them in again costs more than
//! filling them. See journal/stream-buffers.md.

use std::sync::Arc;

use parking_lot::Mutex;

/// Shorter buffers come from the allocator.
const MIN_POOLED_LENGTH: usize = 512 << 10;
/// The buffers that stay while none is in use.
const IDLE_BUFFER_COUNT: usize = 2;

pub struct BufferPool {
    buffer_capacity: usize,
    max_used_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    free_buffers: Vec<Vec<u8>>,
    used_count: usize,
}

/// Returns to its pool when it is dropped.
#[derive(Default)]
pub struct PooledBuffer {
    bytes: Vec<u8>,
    pool: Option<Arc<BufferPool>>,
}

impl BufferPool {
    pub fn new(buffer_capacity: usize, max_used_count: usize) -> Arc<Self> {
        Arc::new(Self { buffer_capacity, max_used_count, state: Mutex::default() })
    }

    /// Moves the bytes of `buffer` to a buffer of the pool if it is about to grow to a long `length`.
    pub fn prepare(self: &Arc<Self>, buffer: &mut PooledBuffer, length: usize) {
        if buffer.pool.is_some() || !(MIN_POOLED_LENGTH..=self.buffer_capacity).contains(&length) {
            return;
        }
        let mut state = self.state.lock();
        if state.used_count == self.max_used_count {
            return;
        }
        state.used_count += 1;
        let free_buffer = state.free_buffers.pop();
        drop(state);
        let mut bytes = free_buffer.unwrap_or_else(|| Vec::with_capacity(self.buffer_capacity));
        bytes.extend_from_slice(&buffer.bytes);
        *buffer = PooledBuffer { bytes, pool: Some(self.clone()) };
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let Some(pool) = &self.pool else { return };
        let mut state = pool.state.lock();
        state.used_count -= 1;
        self.bytes.clear();
        // An oversized append can have grown the buffer.
        self.bytes.shrink_to(pool.buffer_capacity);
        state.free_buffers.push(std::mem::take(&mut self.bytes));
        if state.used_count == 0 {
            state.free_buffers.truncate(IDLE_BUFFER_COUNT);
        }
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl AsMut<Vec<u8>> for PooledBuffer {
    fn as_mut(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }
}
