//! Repair of single fragments that a read, a scrub or a compaction found damaged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use stripefold_disk::{read_record_file, write_record_file};
use stripefold_platform::{Backoff, Disk, Instant, NodePlatform, Worker};
use stripefold_protocol::metadata::StripeState;
use stripefold_protocol::{Error, Result};
use tokio::sync::Notify;

use super::fetch::{Pull, pull_and_store};
use super::source::list_sources;
use crate::node::{Node, find_slot};
use crate::store::{FragmentKey, check_segment_files};

/// Further reports are dropped. The next read or scrub repeats them.
const MAX_QUEUE_LENGTH: usize = 1 << 16;
const REPAIR_CONCURRENCY: usize = 4;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// Holds the queue, which only the next scrub would fill again after a restart.
const FILE_NAME: &str = "suspect-fragments";
const PERSIST_INTERVAL: Duration = Duration::from_secs(1);

/// Each key with its `is_confirmed`.
type StoredSuspects = Vec<(FragmentKey, bool)>;

#[derive(Default)]
pub struct DamageQueue {
    suspects: Mutex<BTreeMap<FragmentKey, Suspect>>,
    has_news: Notify,
}

struct Suspect {
    /// The node has seen the damage itself and could not repair it.
    is_confirmed: bool,
    retry_time: Instant,
    backoff: Backoff,
}

impl DamageQueue {
    /// Blocks on the disk. An unreadable file counts as empty: the scrub finds the damage again.
    pub fn load(disk: &dyn Disk) -> Self {
        let queue = Self::default();
        for (key, is_confirmed) in read_suspects(disk) {
            queue.add_suspect(key);
            queue.suspects.lock().entry(key).and_modify(|item| item.is_confirmed = is_confirmed);
        }
        queue
    }

    pub fn add_suspect(&self, key: FragmentKey) {
        let mut suspects = self.suspects.lock();
        if suspects.len() < MAX_QUEUE_LENGTH {
            suspects.entry(key).or_insert(Suspect {
                is_confirmed: false,
                retry_time: Instant::default(),
                backoff: Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
            });
            self.has_news.notify_one();
        }
    }

    pub fn count_confirmed(&self) -> u64 {
        self.suspects.lock().values().filter(|suspect| suspect.is_confirmed).count() as u64
    }

    /// The number of reports that have not been examined yet.
    pub fn count_unexamined(&self) -> usize {
        self.suspects.lock().values().filter(|suspect| !suspect.backoff.has_failed()).count()
    }

    fn postpone_repair(&self, key: FragmentKey, now: Instant, is_confirmed: bool) {
        self.suspects.lock().entry(key).and_modify(|suspect| {
            suspect.is_confirmed = is_confirmed;
            suspect.retry_time = now + suspect.backoff.record_failure();
        });
    }
}

fn read_suspects(disk: &dyn Disk) -> StoredSuspects {
    read_record_file(disk, FILE_NAME).ok().flatten().unwrap_or_default()
}

/// Blocks on the disk.
pub async fn persist_damage(node: Arc<Node>, platform: NodePlatform) {
    let mut stored_suspects = read_suspects(&*platform.disk);
    let mut worker = Worker::new(&node.runtime, "write the list of damaged fragments");
    loop {
        node.runtime.sleep(PERSIST_INTERVAL).await;
        let suspects: StoredSuspects = node
            .damage
            .suspects
            .lock()
            .iter()
            .map(|(key, item)| (*key, item.is_confirmed))
            .collect();
        if suspects != stored_suspects {
            let result = write_record_file(&*platform.disk, FILE_NAME, &suspects).await;
            if worker.record_result(result).is_some() {
                stored_suspects = suspects;
            }
        }
    }
}

enum Outcome {
    Resolved,
    Damaged,
    /// The fragment is absent, and it is unknown whether it should exist.
    Undecided,
}

pub async fn repair_fragments(node: Arc<Node>) {
    node.wait_until_joined().await;
    let queue = &node.damage;
    loop {
        let now = node.runtime.now();
        let due_keys: Vec<_> = {
            let suspects = queue.suspects.lock();
            suspects
                .iter()
                .filter(|(_, item)| item.retry_time <= now)
                .map(|(key, _)| *key)
                .collect()
        };
        let process = async |key| {
            match repair_fragment(&node, key).await.unwrap_or(Outcome::Damaged) {
                Outcome::Resolved => drop(queue.suspects.lock().remove(&key)),
                Outcome::Damaged => queue.postpone_repair(key, node.runtime.now(), true),
                Outcome::Undecided => queue.postpone_repair(key, node.runtime.now(), false),
            };
        };
        stream::iter(due_keys).for_each_concurrent(REPAIR_CONCURRENCY, process).await;
        let retry_time = queue.suspects.lock().values().map(|suspect| suspect.retry_time).min();
        match retry_time {
            Some(time) => drop(node.runtime.run_until(time, queue.has_news.notified()).await),
            None => queue.has_news.notified().await,
        }
    }
}

async fn repair_fragment(node: &Node, key: FragmentKey) -> Result<Outcome> {
    let Err(error) = node.store.run_reader(move |reader| reader.verify_fragment(&key)).await else {
        return Ok(Outcome::Resolved);
    };
    let is_absent = error == Error::FragmentNotFound;
    let map = node.cluster.get_map();
    let Some((group, slot)) = find_slot(&map, key.slot) else { return Ok(Outcome::Resolved) };
    // The rebuild restores what an incomplete slot lacks.
    if slot.holder != node.id || (is_absent && !slot.is_complete) {
        return Ok(Outcome::Resolved);
    }
    // A repair into a deleted segment that is still open would hide the loss of the files.
    if !is_absent && !node.reports.get_verifications().is_disk_suspect {
        let result = node.store.run_reader(|item| check_segment_files(item.segments, item.index));
        if let Err(error @ Error::Corrupt(_)) = result.await {
            return Err(node.store.index.fail(error));
        }
    }
    let is_new = node.damage.suspects.lock().get(&key).is_some_and(|item| !item.is_confirmed);
    if is_new && !is_absent && !error.is_environment_failure() {
        node.suspect_disk();
    }
    let state = async || node.query_stripe_states([key.stripe]).await.remove(&key.stripe);
    if is_absent {
        match state().await {
            Some(StripeState::Committed) => {}
            Some(_) => return Ok(Outcome::Resolved),
            None => return Ok(Outcome::Undecided),
        }
    }
    let pull = Pull::from_all_sources(key.stripe, list_sources(group));
    if !pull_and_store(node, key.slot, vec![pull]).await?.is_empty() {
        tracing::warn!(stripe = %key.stripe, slot = ?key.slot, %error, "repaired fragment");
        metrics::counter!("stripefold_storage_repaired_fragments_total").increment(1);
        return Ok(Outcome::Resolved);
    }
    // With no local entry, the report can name a slot in which the stripe has no fragment. An
    // inventory comparison decides whether the slot is damaged.
    if is_absent {
        return Ok(Outcome::Resolved);
    }
    if state().await == Some(StripeState::Dead) {
        node.store.delete_stripes(&[(key.slot.group, key.stripe)]).await?;
        return Ok(Outcome::Resolved);
    }
    tracing::error!(stripe = %key.stripe, slot = ?key.slot, %error, "cannot repair fragment");
    Ok(Outcome::Damaged)
}

#[cfg(test)]
stripefold_golden::define_golden_tests!("disk-2", suspects: StoredSuspects);
