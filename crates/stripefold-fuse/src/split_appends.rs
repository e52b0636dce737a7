//! Joins the parts of an append through the page cache, so that no other mount's append comes between them.
//!
//! A descriptor that gets `O_APPEND` or `RWF_APPEND` after its open is not direct. The kernel then ends a
//! WRITE at a page that it has not loaded, and only the caller's arguments show that more will follow.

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
use crate::procfs::Registers;

/// A bad address, a fatal signal or `RLIMIT_FSIZE` ends a write early. The wait for its next part has
/// several steps, so that a pause of the mount does not end it.
const WAIT_STEP: Duration = Duration::from_millis(100);
const WAIT_STEP_COUNT: usize = 20;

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

impl Adapter {
    /// Returns when the client has each acknowledged byte of `inode`. A helper does not wait, since the
    /// writer can depend on it.
    pub async fn wait_for_split_append(&self, caller: Caller, inode: InodeId) {
        if let Some(append) = self.split_appends.find_append(inode)
            && !self.coherence.is_helper(caller.thread_id)
        {
            append.end.wait().await;
        }
    }

    /// True if `request` with `length` bytes needs [`Self::write_part`].
    pub fn can_be_split(&self, request: WriteRequest, length: usize) -> bool {
        let is_incomplete = |call: Registers| match call.get_buffer_length() {
            Some(total_length) => total_length > length as u64,
            None => {
                (request.offset + length as u64).is_multiple_of(rustix::param::page_size() as u64)
            }
        };
        !request.is_write_back()
            && (request.is_append()
                && !request.is_direct()
                && request.call.is_some_and(is_incomplete)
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
                (request.caller, request.call) == (first.caller, first.call)
                    && request.offset == first.offset + parts.len() as u64
            };
            let length = append.data.lock().as_mut().filter(is_next_part).map(|parts| {
                parts.extend_from_slice(data);
                parts.len() as u64
            });
            match length {
                Some(length) if length < append.total_length => return Ok(()),
                Some(_) => return self.end_append(&append, request.request_id, data.len()).await,
                None => _ = append.end.wait().await,
            }
        }
        let total_length = self.find_total_length(request).await.unwrap_or(0);
        // A restart waits for it.
        let permit = self.invalidator.get_admission().try_acquire_permit(Gate::Calls);
        if total_length <= data.len() as u64
            || total_length > MAX_REQUEST_BYTES.into()
            || permit.is_none()
        {
            return self.write_whole(request, data).await;
        }
        let (data, end) = (Some(data.to_vec()).into(), SetOnce::new());
        let append = Arc::new(SplitAppend { first_request: request, total_length, data, end });
        self.split_appends.0.write().insert(request.inode, append.clone());
        let adapter = self.clone();
        self.client.get_runtime().spawn(async move {
            let (_permit, runtime) = (permit, adapter.client.get_runtime());
            for _ in 0..WAIT_STEP_COUNT {
                if runtime.run_with_timeout(WAIT_STEP, append.end.wait()).await.is_ok() {
                    return;
                }
            }
            drop(adapter.end_append(&append, request.request_id, 0).await);
        });
        Ok(())
    }

    async fn find_total_length(&self, request: WriteRequest) -> Option<u64> {
        let call = request.call.filter(|_| request.is_append() && !request.is_direct())?;
        match call.get_buffer_length() {
            None => {
                self.processes
                    .read_vector_length(self.client.get_runtime(), request.caller.0, &call)
                    .await
            }
            length => length,
        }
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
