//! Joins the parts of an append through the page cache, so that no other mount's append comes between them.
//!
//! A descriptor that gets `O_APPEND` or `RWF_APPEND` after its open is not direct. The kernel then ends a
//! WRITE at a page that it has not loaded, and only the caller's arguments show that more will follow.
//! Without them, the append ends when another request holds the inode lock.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use stripefold_protocol::{InodeId, Result};
use tokio::sync::SetOnce;

use crate::adapter::Adapter;
use crate::admission::Gate;
use crate::connection::MAX_REQUEST_BYTES;
use crate::dispatch::Caller;
use crate::file_data::WriteRequest;

/// A bad address, a fatal signal or `RLIMIT_FSIZE` ends a write early. The wait for its next part has
/// several steps, so that a pause of the mount does not end it.
const WAIT_STEP: Duration = Duration::from_millis(100);
const WAIT_STEP_COUNT: usize = 20;

/// Stands for the length of a call that `/proc` does not show. Several such calls can be joined.
const UNKNOWN_LENGTH: u64 = 4 * MAX_REQUEST_BYTES as u64;

struct SplitAppend {
    first_request: WriteRequest,
    total_length: u64,
    /// The acknowledged parts. `None` once they are being appended.
    data: Mutex<Option<Vec<u8>>>,
    end: SetOnce<()>,
}

/// At most one per file, whose inode lock the writer holds.
#[derive(Default)]
pub struct SplitAppends(RwLock<FxHashMap<InodeId, Arc<SplitAppend>>>);

impl SplitAppends {
    fn find_append(&self, inode: InodeId) -> Option<Arc<SplitAppend>> {
        self.0.read().get(&inode).cloned()
    }
}

fn ends_at_page_boundary(request: WriteRequest, length: usize) -> bool {
    request.get_range(length).end.is_multiple_of(rustix::param::page_size() as u64)
}

impl Adapter {
    /// Returns when the client has each acknowledged byte of `inode`. A helper does not wait, since the
    /// writer can depend on it, unless it `has_inode_lock`.
    pub async fn wait_for_split_append(
        self: &Arc<Self>,
        caller: Caller,
        inode: InodeId,
        has_inode_lock: bool,
    ) {
        let Some(append) = self.split_appends.find_append(inode) else { return };
        let first = append.first_request;
        // Either shows that the write has returned.
        if has_inode_lock || caller.is_visible() && caller.thread_id == first.caller.0 {
            Box::pin(self.end_returned_append(&append)).await;
        } else if !self.coherence.is_helper(caller.thread_id) {
            append.end.wait().await;
        }
    }

    /// For a request that the writer of a split append to `inode` cannot depend on.
    pub async fn wait_for_acknowledged_parts(&self, inode: InodeId) {
        if let Some(append) = self.split_appends.find_append(inode) {
            append.end.wait().await;
        }
    }

    /// True if `request` with `length` bytes needs [`Self::write_part`].
    pub fn can_be_split(&self, request: WriteRequest, length: usize) -> bool {
        let is_incomplete = || match request.call {
            Some(call) => call.get_buffer_length().is_none_or(|total| total > length as u64),
            None => ends_at_page_boundary(request, length),
        };
        !request.is_write_back()
            && (request.is_append() && !request.is_direct() && is_incomplete()
                || self.split_appends.find_append(request.inode).is_some())
    }

    /// A complete write, or a part of an append.
    pub async fn write_part(self: &Arc<Self>, request: WriteRequest, data: &[u8]) -> Result<()> {
        if !self.can_be_split(request, data.len()) {
            return self.write_whole(request, data).await;
        }
        if let Some(append) = self.split_appends.find_append(request.inode) {
            let first = append.first_request;
            let is_next_part = |parts: &&mut Vec<u8>| {
                (request.caller, request.handle, request.call)
                    == (first.caller, first.handle, first.call)
                    && request.is_append()
                    && request.is_cached()
                    && request.offset == first.offset + parts.len() as u64
            };
            let length = append.data.lock().as_mut().filter(is_next_part).map(|parts| {
                parts.extend_from_slice(data);
                parts.len() as u64
            });
            let can_continue = request.call.is_some() || ends_at_page_boundary(request, data.len());
            match length {
                Some(length) if length < append.total_length && can_continue => {
                    self.acknowledge_part(request, data.len());
                    return Ok(());
                }
                Some(_) => return self.end_append(&append, request.request_id, data.len()).await,
                None => self.end_returned_append(&append).await,
            }
        }
        let total_length = self.find_total_length(request, data.len()).await.unwrap_or(0);
        if total_length <= data.len() as u64 {
            return self.write_whole(request, data).await;
        }
        // A restart waits for it. One that has begun gives way, because this request keeps it from pausing.
        let permit = self.invalidator.get_admission().acquire_permit(Gate::Calls).await;
        let (length, data, end) = (data.len(), Some(data.to_vec()).into(), SetOnce::new());
        let append = Arc::new(SplitAppend { first_request: request, total_length, data, end });
        self.split_appends.0.write().insert(request.inode, append.clone());
        self.acknowledge_part(request, length);
        let adapter = self.clone();
        self.client.get_runtime().spawn(async move {
            let (_permit, runtime) = (permit, adapter.client.get_runtime());
            for _ in 0..WAIT_STEP_COUNT {
                if runtime.run_with_timeout(WAIT_STEP, append.end.wait()).await.is_ok() {
                    return;
                }
                adapter.request_inode_lock(request.inode);
            }
            drop(adapter.end_append(&append, request.request_id, 0).await);
        });
        Ok(())
    }

    /// Only the inode lock shows whether the call of a hidden caller ends with this part.
    fn acknowledge_part(self: &Arc<Self>, request: WriteRequest, length: usize) {
        if request.call.is_none() {
            self.record_possible_size(request.inode, request.get_range(length).end);
            self.request_inode_lock(request.inode);
        }
    }

    /// `None` unless `request`, which has `length` bytes, begins an append that is to be joined.
    async fn find_total_length(&self, request: WriteRequest, length: usize) -> Option<u64> {
        (request.is_append() && !request.is_direct()).then_some(())?;
        let Some(call) = request.call else {
            return ends_at_page_boundary(request, length).then_some(UNKNOWN_LENGTH);
        };
        let total_length = match call.get_buffer_length() {
            Some(length) => length,
            None if call.number == libc::SYS_io_submit => {
                self.find_submitted_write(request, call).await?.length
            }
            None => {
                let (runtime, thread_id) = (self.client.get_runtime(), request.caller.0);
                self.processes.read_vector_length(runtime, thread_id, &call).await?
            }
        };
        (total_length <= MAX_REQUEST_BYTES.into()).then_some(total_length)
    }

    /// Call once the write of `append` has returned. The next `fsync` or `close` reports a failure.
    async fn end_returned_append(self: &Arc<Self>, append: &SplitAppend) {
        drop(self.end_append(append, append.first_request.request_id, 0).await);
        append.end.wait().await;
    }

    async fn write_whole(self: &Arc<Self>, request: WriteRequest, data: &[u8]) -> Result<()> {
        let direct_change = self.write(request, data).await?;
        self.finish_write(request, data.len(), direct_change).await
    }

    /// Appends the parts so far, of which only the last `unacknowledged_length` bytes can still fail.
    async fn end_append(
        self: &Arc<Self>,
        append: &SplitAppend,
        request_id: u64,
        unacknowledged_length: usize,
    ) -> Result<()> {
        let (request, data) =
            (WriteRequest { request_id, ..append.first_request }, append.data.lock().take());
        let Some(data) = data else { return Ok(()) };
        let result = self.write(request, &data).await;
        if result.is_err()
            && let Err(error) =
                self.write(request, &data[..data.len() - unacknowledged_length]).await
        {
            drop(self.client.get_open_files().record_lost_write(request.handle, &error));
        }
        if result.is_err() {
            // The kernel adds the acknowledged parts to its size.
            self.record_possible_size(request.inode, request.offset + data.len() as u64);
        }
        self.split_appends.0.write().remove(&request.inode);
        let _ = append.end.set(());
        self.finish_write(request, data.len(), result?).await
    }
}
