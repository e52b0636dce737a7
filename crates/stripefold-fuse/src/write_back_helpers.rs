//! Keeps the helper that writes a file's pages back, if a program calls `stat` in a loop. SQLite does that
//! in each transaction, and a new helper takes longer than the whole transaction.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_coherence::CallQueue;
use stripefold_platform::Runtime;
use stripefold_protocol::InodeId;

use crate::file_data::HELPER_POLL_INTERVAL;

/// A `close` has to wait for the end of a kept helper, so a file needs this many write-backs without one.
const MIN_WRITE_BACK_COUNT: u32 = 4;
const MAX_FILE_COUNT: usize = 16;
/// A helper cannot wake a task. Without dirty pages it answers sooner than a timer would.
const MAX_BLOCKING_DURATION: Duration = Duration::from_micros(500);

struct RecentFile {
    inode: InodeId,
    write_back_count: u32,
    queue: Option<Arc<CallQueue>>,
}

impl Drop for RecentFile {
    fn drop(&mut self) {
        self.queue.iter().for_each(|queue| queue.close_queue());
    }
}

/// The file that has last needed a new helper is last.
#[derive(Default)]
pub struct WriteBackHelpers(Mutex<Vec<RecentFile>>);

impl WriteBackHelpers {
    /// Returns true if a kept helper has written the pages of `inode` back during the call.
    pub async fn repeat_write_back(&self, runtime: &Runtime, inode: InodeId) -> bool {
        let queue = (self.0.lock().iter().find(|file| file.inode == inode))
            .and_then(|file| file.queue.clone());
        let Some(queue) = queue else { return false };
        let Some(number) = queue.add_request() else { return false };
        let mut timeout = MAX_BLOCKING_DURATION;
        loop {
            match queue.wait_for_result(number, std::mem::take(&mut timeout)) {
                Some(is_written) => return is_written,
                None => runtime.sleep(HELPER_POLL_INTERVAL.get_value()).await,
            }
        }
    }

    /// Call before a new helper starts. Ends the previous one, and returns the queue that the new one serves.
    pub fn replace_helper(&self, inode: InodeId) -> Option<Arc<CallQueue>> {
        let mut files = self.0.lock();
        let previous = files.extract_if(.., |file| file.inode == inode).next();
        let write_back_count = previous.map_or(0, |file| file.write_back_count).saturating_add(1);
        let queue = (write_back_count >= MIN_WRITE_BACK_COUNT).then(Arc::default);
        if files.len() == MAX_FILE_COUNT {
            files.remove(0);
        }
        files.push(RecentFile { inode, write_back_count, queue: queue.clone() });
        queue
    }

    pub fn end_helper(&self, inode: InodeId) {
        self.0.lock().retain(|file| file.inode != inode);
    }
}
