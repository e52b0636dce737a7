//! Serves the pages of captures, and ends the freezes and captures of silent clients.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{select, try_join_all};
use stripefold_protocol::metadata::{CapturePage, MAX_FREEZE_DURATION, ReadCapture, Versioned};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{CacheId, Result};
use stripefold_shard::{Capture, Captures, Reader};

use crate::leader::Leader;

const IDLE_DELAY: Tunable = Tunable::from_secs(5);
/// A client sends no request to this shard while it reads a round from the others.
const IDLE_TIMEOUT: Tunable = Tunable::from_secs(120);
const MAX_CONCURRENT_MATERIALIZATION_COUNT: usize = 64;

impl Leader {
    fn get_captures(&self) -> Captures {
        self.read(|reader| reader.state.captures.clone())
    }

    pub fn end_capture(&self, id: u64) {
        self.get_captures().end_capture(id);
    }

    pub async fn read_capture(
        self: Arc<Self>,
        request: ReadCapture,
    ) -> Result<Versioned<CapturePage>> {
        let ReadCapture { capture: id, sequence, roots, freeze_duration, .. } = request;
        let index = self.query(|_| Ok(())).await?.index;
        let captures = self.get_captures();
        let capture =
            if sequence == 0 { captures.start_capture(id) } else { captures.get_capture(id) }?;
        let guard = capture.page_lock.clone().lock_owned().await;
        capture.progress.lock().begin_page(sequence, &roots)?;
        if sequence == 0 {
            capture.progress.lock().origin = (self.term, index);
        }
        self.restart_capture_timers(id, capture.clone(), freeze_duration.min(MAX_FREEZE_DURATION));
        self.fill_page(id, &capture).await?;
        let page = capture.progress.lock().take_page();
        if !page.is_last {
            // The next request repeats a read that fails here.
            let leader = self.clone();
            self.spawn(async move {
                let _guard = guard;
                drop(leader.fill_page(id, &capture).await);
            });
        }
        Ok(Versioned { index, value: page })
    }

    async fn fill_page(self: &Arc<Self>, id: u64, capture: &Capture) -> Result<()> {
        let leader = self.clone();
        let read_batch = Arc::new(move |reader: Reader<'_>| {
            let check_write_lease =
                |directory| leader.check_no_logged_changes(reader, directory, CacheId::default());
            // A state that a Raft snapshot has replaced lacks the capture.
            let capture = reader.state.captures.get_capture(id)?;
            capture.progress.lock().read_batch(reader, check_write_lease)
        });
        while !capture.progress.lock().is_page_complete() {
            let result = self.read_with_disk(read_batch.clone(), true).await;
            let lazy_directories = self.stop_on_disk_error(result)?.value;
            for batch in lazy_directories.chunks(MAX_CONCURRENT_MATERIALIZATION_COUNT) {
                try_join_all(batch.iter().map(|id| self.materialize_directory(*id))).await?;
            }
        }
        Ok(())
    }

    fn restart_capture_timers(&self, id: u64, capture: Arc<Capture>, freeze_duration: Duration) {
        capture.requested.notify_waiters();
        let next_request = capture.requested.clone().notified_owned();
        capture.is_frozen.store(!freeze_duration.is_zero(), Ordering::Relaxed);
        capture.is_idle.store(false, Ordering::Relaxed);
        let (runtime, captures) = (self.runtime.clone(), self.get_captures());
        // The capture belongs to the replica's state, so this task outlives the term.
        self.runtime.spawn(async move {
            let expire_capture = async {
                runtime.sleep(freeze_duration).await;
                capture.is_frozen.store(false, Ordering::Relaxed);
                runtime.sleep(IDLE_DELAY.get_value()).await;
                capture.is_idle.store(true, Ordering::Relaxed);
                drop(capture);
                runtime.sleep(IDLE_TIMEOUT.get_value()).await;
                captures.end_capture(id);
            };
            select(pin!(next_request), pin!(expire_capture)).await;
        });
    }
}
