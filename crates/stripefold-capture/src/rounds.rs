//! Reads a state that a live tree really had. See docs/design/trees.md.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::metadata::{
    CaptureRoot, EndCapture, MAX_BATCH_LENGTH, MAX_FREEZE_DURATION, ReadCapture,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, InodeId, Result, ShardId};

use crate::CaptureContext;
use crate::tree::CapturedTree;

/// A capture starts again after each failover of one of its shards.
const MAX_ATTEMPT_COUNT: usize = 16;
/// Rounds that have found changes in a completely read tree, before its first freeze.
const OPTIMISTIC_ROUND_COUNT: usize = 2;
/// Writers can keep adding subtrees in other shards, so that the tree is never completely read.
const MAX_UNFROZEN_ROUND_COUNT: usize = 32;
/// A timeout needs this many rounds without a new inode, because one can contain a pause of the process.
const MIN_STALLED_ROUND_COUNT: u32 = 4;
const MIN_FREEZE_DURATION: Tunable = Tunable::from_millis(250);
const MAX_ROUND_DELAY: Tunable = Tunable::from_millis(20);

/// Freezes of doubling length, each followed by as much time for the writers.
struct FreezeSchedule {
    end: Instant,
    duration: Duration,
}

impl FreezeSchedule {
    fn update_end(&mut self, now: Instant) {
        if now >= self.end + self.duration {
            self.duration =
                (self.duration * 2).clamp(MIN_FREEZE_DURATION.get_value(), MAX_FREEZE_DURATION);
            self.end = now + self.duration;
        }
    }
}

/// One attempt. Dropping it ends the capture in its shards.
struct Capture<'a, 'tree, C: CaptureContext> {
    context: &'a C,
    id: u64,
    next_sequences: Mutex<BTreeMap<ShardId, u64>>,
    origins: Mutex<BTreeMap<ShardId, (u64, u64)>>,
    tree: &'tree tokio::sync::Mutex<CapturedTree<'a, C>>,
    report_progress: &'tree (dyn Fn(u64) + Sync),
}

/// `image` holds each stripe of the result while the tree still refers to it, and others that may be
/// garbage. `report_progress` gets the number of inodes so far.
pub(crate) async fn read_tree<'a, C: CaptureContext>(
    context: &'a C,
    image: &'a C::Image,
    root: InodeId,
    report_progress: &(dyn Fn(u64) + Sync),
) -> Result<CapturedTree<'a, C>> {
    let (runtime, mut backoff) = (context.get_cluster().get_runtime(), Backoff::FOREGROUND);
    for _ in 0..MAX_ATTEMPT_COUNT {
        let (id, tree) = (runtime.generate_u64(), CapturedTree::new(context, image, root).into());
        let (next_sequences, origins) = Default::default();
        let capture =
            Capture { context, id, next_sequences, origins, tree: &tree, report_progress };
        let result = capture.read_until_unchanged().await;
        drop(capture);
        match result {
            Err(Error::Posix(Errno::Stale)) => drop(tree),
            Err(error) => return Err(error),
            Ok(()) => {
                let mut tree = tree.into_inner();
                tree.omit_staging_directories();
                return Ok(tree);
            }
        }
        backoff.wait(runtime).await;
    }
    Err(Error::Unavailable(format!(
        "failures have interrupted {MAX_ATTEMPT_COUNT} attempts to capture directory {root}"
    )))
}

/// Lazy directories are read after the last round. `capture` fails with `Stale` if one has been
/// removed and collected before its stripes are held.
pub(crate) async fn retry_stale_capture<T, F: Future<Output = Result<T>>>(
    capture: impl Fn() -> F,
) -> Result<T> {
    for attempt in 1..MAX_ATTEMPT_COUNT {
        match capture().await {
            Err(Error::Posix(Errno::Stale)) => tracing::debug!(attempt, "a capture is stale"),
            result => return result,
        }
    }
    capture().await
}

impl<C: CaptureContext> Capture<'_, '_, C> {
    /// The tree had the resulting state at the start of the last round.
    async fn read_until_unchanged(&self) -> Result<()> {
        let cluster = self.context.get_cluster();
        let (runtime, timeout) =
            (cluster.get_runtime(), cluster.get_settings().get_mutation_timeout());
        let mut freeze = FreezeSchedule { end: runtime.now(), duration: Duration::ZERO };
        let (mut complete_round_count, mut backoff) = (0, Backoff::FOREGROUND);
        let (mut max_inode_count, mut stall_duration, mut round_end) =
            (0, Duration::ZERO, runtime.now());
        for round in 1.. {
            let mut roots = std::mem::take(&mut self.tree.lock().await.unread_roots);
            for shard in self.next_sequences.lock().keys() {
                roots.entry(*shard).or_default();
            }
            let reads =
                roots.into_iter().map(|(shard, roots)| self.read_round(shard, roots, freeze.end));
            let rounds = try_join_all(reads).await?;
            let is_current = rounds.iter().all(|round| round.is_current);
            if is_current && rounds.iter().all(|round| round.record_count == 0) {
                break;
            }
            let (is_complete, inode_count) = {
                let mut tree = self.tree.lock().await;
                tree.hold_new_stripes().await?;
                (tree.unread_roots.is_empty(), tree.count_inodes())
            };
            let round_start = std::mem::replace(&mut round_end, runtime.now());
            stall_duration += (round_end - round_start).min(timeout / MIN_STALLED_ROUND_COUNT);
            if inode_count > max_inode_count {
                max_inode_count = inode_count;
                stall_duration = Duration::ZERO;
            } else if max_inode_count > 0 && stall_duration >= timeout {
                return Err(Error::Unavailable(
                    "operations in the tree have not ended within request_timeout".into(),
                ));
            }
            complete_round_count += usize::from(is_complete);
            if complete_round_count > OPTIMISTIC_ROUND_COUNT || round >= MAX_UNFROZEN_ROUND_COUNT {
                if is_complete && !is_current {
                    runtime
                        .sleep(backoff.take_delay(runtime).min(MAX_ROUND_DELAY.get_value()))
                        .await;
                }
                freeze.update_end(runtime.now());
            }
        }
        Ok(())
    }

    async fn read_round(
        &self,
        shard: ShardId,
        mut unsent_roots: Vec<CaptureRoot>,
        freeze_end: Instant,
    ) -> Result<Round> {
        let mut record_count = 0;
        loop {
            let now = self.context.get_cluster().get_runtime().now();
            let sequence = *self.next_sequences.lock().entry(shard).or_default();
            self.next_sequences.lock().insert(shard, sequence + 1);
            let request = ReadCapture {
                shard,
                capture: self.id,
                sequence,
                roots: unsent_roots.split_off(unsent_roots.len().saturating_sub(MAX_BATCH_LENGTH)),
                freeze_duration: freeze_end.max(now) - now,
            };
            let page = self.context.query_shard(shard, request).await?;
            // Another capture has not observed the changes since the earlier pages.
            if *self.origins.lock().entry(shard).or_insert(page.origin) != page.origin {
                tracing::debug!(%shard, origin = ?page.origin, "a retry has replaced the capture");
                return Err(Errno::Stale.into());
            }
            record_count += page.records.len();
            let mut tree = self.tree.lock().await;
            tree.apply_page(shard, page.records).await?;
            (self.report_progress)(tree.count_inodes() as u64);
            if page.is_last && unsent_roots.is_empty() {
                return Ok(Round { record_count, is_current: page.is_current });
            }
        }
    }
}

/// The result of a round in one shard.
struct Round {
    record_count: usize,
    is_current: bool,
}

impl<C: CaptureContext> Drop for Capture<'_, '_, C> {
    fn drop(&mut self) {
        for &shard in self.next_sequences.get_mut().keys() {
            let (cluster, request) =
                (self.context.get_cluster().clone(), EndCapture { shard, capture: self.id });
            self.context.get_cluster().get_runtime().spawn(async move {
                let deadline = cluster.get_runtime().now() + cluster.get_settings().request_timeout;
                drop(cluster.call_leader(shard, &request, deadline).await);
            });
        }
    }
}
