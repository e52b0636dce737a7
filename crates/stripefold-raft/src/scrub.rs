//! Finds damage in the files that only the next start would read, while memory can still replace them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stripefold_platform::Worker;
use stripefold_protocol::{Error, Result};

use crate::RaftHost;
use crate::node::Node;

const MAX_TICK_INTERVAL: Duration = Duration::from_secs(60);
/// The pause after a segment, as a multiple of the time of its read.
const PAUSE_FACTOR: u32 = 4;

impl RaftHost {
    /// True from the discovery of a damaged file until it is replaced.
    pub fn has_damaged_files(&self) -> bool {
        let node = self.get_node();
        node.segments.has_damage() || node.has_damaged_store.load(Ordering::Relaxed)
    }
}

impl Node {
    /// Has the next batch repeat all that the log alone holds, except for entries.
    pub fn request_rewrites(self: &Arc<Self>) {
        for group in self.list_groups() {
            group.update(self, |replica| replica.request_rewrite());
        }
        self.witnesses.lock().mark_all_unwritten();
    }

    pub async fn rewrite_hard_states(self: &Arc<Self>) {
        self.request_rewrites();
        self.log_queue.wait_until_durable(self.log_queue.request_batch()).await;
    }

    /// Has the checkpointer remove the damaged segments.
    pub fn start_log_repair(&self) {
        if self.segments.has_damage() {
            self.log_queue.request_batch();
            self.checkpoints.request_checkpoint();
        }
    }
}

pub(crate) async fn run_scrubber(node: Arc<Node>) -> Result<()> {
    let pass_interval = node.comparison_interval / 2;
    let (mut next_pass_time, mut rewritten_counter) = (node.runtime.now(), 0);
    let mut worker = Worker::new(&node.runtime, "scrub the files of Raft");
    node.start_log_repair();
    loop {
        node.runtime.sleep(pass_interval.min(MAX_TICK_INTERVAL)).await;
        if !node.lifecycle.is_active() {
            continue;
        }
        // A replay can skip a corrupt record only if each group has a later one.
        if node.log_queue.get_counter().current != rewritten_counter {
            node.rewrite_hard_states().await;
            rewritten_counter = node.log_queue.get_counter().current;
        }
        let (now, segments) = (node.runtime.now(), node.segments.clone());
        let presence = node.runtime.run_blocking(move || segments.check_presence()).await;
        if (now >= next_pass_time || matches!(presence, Err(Error::Corrupt(_))))
            && worker.record_result(scrub_files(&node).await).is_some()
        {
            next_pass_time = now + pass_interval;
        }
    }
}

async fn scrub_files(node: &Node) -> Result<()> {
    for number in node.segments.list_numbers() {
        let (start, segments) = (node.runtime.now(), node.segments.clone());
        node.runtime.run_blocking(move || segments.scrub_segment(number)).await?;
        node.start_log_repair();
        node.runtime.sleep((node.runtime.now() - start) * PAUSE_FACTOR).await;
    }
    let stores = node.store.list_stores();
    let scrub_stores = move || stores.iter().try_for_each(|store| store.scrub_files());
    let result = node.runtime.run_blocking(scrub_stores).await;
    node.has_damaged_store.store(result.is_err(), Ordering::Relaxed);
    result.map_err(|error| node.lifecycle.report_disk_error(error))
}
