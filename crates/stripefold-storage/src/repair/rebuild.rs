//! Fills the slots that the cluster map assigns to this node as incomplete.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{pending, select_all};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use stripefold_platform::{Backoff, Instant, Task};
use stripefold_protocol::{ClusterMap, Error, NodeId, PlacementGroup, Result, Slot};

use super::fetch::restore_fragments;
use super::inventory::{check_until_done, compare_slot, create_missed_holder_error};
use super::listing::{GroupListing, ListedFragment};
use super::source::list_sources;
use crate::node::{Node, find_slot};
use crate::store::{Fragment, Reader, SlotId};

const SLOT_CONCURRENCY: usize = 2;
const RETRY_CONCURRENCY: usize = 2;
/// The next page of a listing arrives and starts before the last batch of a page ends.
const PAGE_CONCURRENCY: usize = 2;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// With more unrestored fragments than this, the next attempt lists the group again.
const MAX_REMAINDER_LENGTH: usize = 4096;

/// The rebuild of one slot in one epoch.
struct Job {
    group: Arc<PlacementGroup>,
    /// The slots of the group that are not fully readable. The highest value runs first.
    damage: usize,
    /// Of the last attempt, unless that failed.
    outcome: Option<Outcome>,
    backoff: Backoff,
    state: JobState,
}

#[derive(Default)]
struct Outcome {
    /// The listed fragments that the slot still lacks.
    remainder: Vec<Fragment>,
    has_missed_holder: bool,
}

enum JobState {
    WaitingUntil(Instant),
    Running(Task<Result<Outcome>>),
    Done,
}

pub async fn rebuild_slots(node: Arc<Node>) {
    node.wait_until_joined().await;
    let mut maps = node.cluster.watch_map();
    maps.mark_changed();
    let (mut jobs, mut second_passes) = (BTreeMap::new(), BTreeMap::new());
    loop {
        let retry_time = schedule_jobs(&node, &mut jobs);
        let retry = async {
            match retry_time {
                Some(time) => node.runtime.sleep_until(time).await,
                None => pending().await,
            }
        };
        tokio::select! {
            biased;
            (slot, result) = wait_for_attempt(&mut jobs) => {
                let Some(job) = jobs.get_mut(&slot) else { continue };
                if let Some(pass) = job.finish_attempt(&node, slot, result) {
                    second_passes.insert(slot, pass);
                }
            }
            Ok(()) = maps.changed() => update_jobs(&node, &node.cluster.get_map(), &mut jobs),
            () = retry => {}
        }
    }
}

/// A new epoch starts a job again, because only a listing behind its fence completes the slot.
fn update_jobs(node: &Node, map: &ClusterMap, jobs: &mut BTreeMap<SlotId, Job>) {
    let mut previous_jobs = std::mem::take(jobs);
    for (slot, group) in node.list_held_slots(map, false) {
        let damage = count_damaged_slots(map, &group);
        let previous_job = previous_jobs.remove(&slot).filter(|job| job.group.epoch == group.epoch);
        let job = match previous_job {
            Some(job) => Job { group, damage, ..job },
            None => {
                let state = JobState::WaitingUntil(node.runtime.now());
                Job {
                    group,
                    damage,
                    outcome: None,
                    backoff: Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
                    state,
                }
            }
        };
        jobs.insert(slot, job);
    }
    let mut estimates = node.reports.expected_slot_bytes.lock();
    *estimates = jobs.keys().map(|slot| (*slot, estimates.get(slot).copied().flatten())).collect();
}

fn count_damaged_slots(map: &ClusterMap, group: &PlacementGroup) -> usize {
    let is_up = |id: &NodeId| map.nodes.get(id).is_some_and(|node| node.is_up);
    let is_readable = |slot: &&Slot| {
        !slot.has_lost_fragments && is_up(&slot.holder) && slot.previous_holders.iter().all(is_up)
    };
    group.slots.len() - group.slots.iter().filter(is_readable).count()
}

/// Starts the most damaged jobs that are due. Returns the time at which another one becomes due.
fn schedule_jobs(node: &Arc<Node>, jobs: &mut BTreeMap<SlotId, Job>) -> Option<Instant> {
    let now = node.runtime.now();
    let (mut running_jobs, mut due_jobs, mut retry_times) = (Vec::new(), Vec::new(), Vec::new());
    for (slot, job) in jobs {
        match job.state {
            JobState::WaitingUntil(time) if time > now => retry_times.push(time),
            JobState::WaitingUntil(_) => due_jobs.push((*slot, job)),
            JobState::Running(_) => running_jobs.push(job),
            JobState::Done => {}
        }
    }
    due_jobs.sort_by_key(|(_, job)| Reverse(job.damage));
    for (slot, job) in due_jobs {
        // A job that keeps failing must not keep interrupting others, so retries get extra tasks.
        let is_retry = job.backoff.has_failed();
        if running_jobs.len() >= SLOT_CONCURRENCY + usize::from(is_retry) * RETRY_CONCURRENCY {
            running_jobs.sort_by_key(|running| Reverse(running.damage));
            match running_jobs.pop_if(|running| !is_retry && running.damage < job.damage) {
                Some(interrupted) => interrupted.state = JobState::WaitingUntil(now),
                None => continue,
            }
        }
        let attempt = run_attempt(node.clone(), slot, job.group.clone(), job.outcome.take());
        job.state = JobState::Running(node.runtime.spawn_scoped(attempt));
        running_jobs.push(job);
    }
    retry_times.into_iter().min()
}

async fn wait_for_attempt(jobs: &mut BTreeMap<SlotId, Job>) -> (SlotId, Result<Outcome>) {
    let running_jobs = jobs.iter_mut().filter_map(|(slot, job)| match &mut job.state {
        JobState::Running(task) => Some((*slot, task)),
        _ => None,
    });
    let (slots, tasks): (Vec<_>, Vec<_>) = running_jobs.unzip();
    if tasks.is_empty() {
        return pending().await;
    }
    let (result, index, _) = select_all(tasks).await;
    (slots[index], result)
}

impl Job {
    /// Returns the second pass over a complete slot whose listing has missed a holder.
    fn finish_attempt(
        &mut self,
        node: &Arc<Node>,
        slot: SlotId,
        result: Result<Outcome>,
    ) -> Option<Task> {
        let reason = match result {
            Ok(outcome) if outcome.remainder.is_empty() => {
                tracing::debug!(?slot, epoch = self.group.epoch, "rebuilt slot");
                node.reports.report_slot(slot, self.group.epoch, true);
                self.state = JobState::Done;
                let pass = run_second_pass(node.clone(), slot);
                return outcome.has_missed_holder.then(|| node.runtime.spawn_scoped(pass));
            }
            Ok(outcome) => {
                let (count, stripe) = (outcome.remainder.len(), outcome.remainder[0].stripe.id);
                self.outcome = Some(outcome);
                format!("{count} stripes, such as {stripe}, have too few fragments")
            }
            Err(error) => error.to_string(),
        };
        self.state =
            JobState::WaitingUntil(node.runtime.now() + self.backoff.take_delay(&node.runtime));
        self.backoff.log_failure(format_args!("complete slot {slot:?}"), reason);
        None
    }
}

/// A restart ends it, but then compares the inventories, which also waits for every holder.
async fn run_second_pass(node: Arc<Node>, slot: SlotId) {
    let is_settled = |map: &Arc<ClusterMap>| {
        find_slot(map, slot).is_none_or(|(_, slot)| slot.is_complete || slot.holder != node.id)
    };
    drop(node.cluster.watch_map().wait_for(is_settled).await);
    let node = &node;
    let restore_and_check = |slot, group: Arc<PlacementGroup>| async move {
        match restore_slot(node.clone(), slot, group.clone(), false).await? {
            Outcome { has_missed_holder: true, .. } => Err(create_missed_holder_error()),
            Outcome { remainder, .. } if remainder.is_empty() => Ok(()),
            // Tells writes in flight from committed stripes, and reports the latter.
            _ => compare_slot(node, slot, group).await,
        }
    };
    check_until_done(node, [slot].into(), restore_and_check).await;
}

async fn run_attempt(
    node: Arc<Node>,
    slot: SlotId,
    group: Arc<PlacementGroup>,
    previous: Option<Outcome>,
) -> Result<Outcome> {
    let Some(previous) = previous else { return restore_slot(node, slot, group, true).await };
    let sources = list_sources(&group);
    let remainder = discard_unneeded(&node, previous.remainder).await?.into_iter();
    let listed = remainder.map(|fragment| ListedFragment { fragment, sources: sources.clone() });
    Ok(Outcome { remainder: restore_needed(&node, slot, listed.collect()).await?, ..previous })
}

async fn restore_slot(
    node: Arc<Node>,
    slot: SlotId,
    group: Arc<PlacementGroup>,
    may_skip_late_source: bool,
) -> Result<Outcome> {
    let node = &node;
    let pages =
        stream::try_unfold(GroupListing::new(node, group, slot), |mut listing| async move {
            let Some(mut page) = listing.read_page(may_skip_late_source).await? else {
                return Ok(None);
            };
            let mut estimates = node.reports.expected_slot_bytes.lock();
            estimates.entry(slot).and_modify(|bytes| *bytes = Some(listing.slot_bytes));
            page.retain(|listed| !listed.sources.contains(&listing.target));
            let has_missed_holder = listing.has_missed_holder;
            let restore = restore_needed(node, slot, page);
            Ok(Some((
                restore.map_ok(move |remainder| Outcome { remainder, has_missed_holder }),
                listing,
            )))
        });
    let mut results = pages.try_buffer_unordered(PAGE_CONCURRENCY).boxed();
    let (mut outcome, mut remainder_length) = (Outcome::default(), 0);
    while let Some(page) = results.try_next().await? {
        remainder_length += page.remainder.len();
        outcome.remainder.extend(page.remainder);
        outcome.remainder.truncate(MAX_REMAINDER_LENGTH);
        outcome.has_missed_holder |= page.has_missed_holder;
    }
    if remainder_length > MAX_REMAINDER_LENGTH {
        return Err(Error::Unavailable(format!(
            "{remainder_length} stripes have too few fragments"
        )));
    }
    Ok(outcome)
}

async fn restore_needed(
    node: &Node,
    slot: SlotId,
    fragments: Vec<ListedFragment>,
) -> Result<Vec<Fragment>> {
    let unrestored = restore_fragments(node, slot, fragments).await?;
    discard_unneeded(node, unrestored.iter().map(|listed| listed.fragment).collect()).await
}

/// Removes the fragments that a client has written in the meantime, and those of dead stripes.
async fn discard_unneeded(node: &Node, fragments: Vec<Fragment>) -> Result<Vec<Fragment>> {
    if fragments.is_empty() {
        return Ok(fragments);
    }
    let mut fragments =
        node.store.run_reader(|reader: Reader<'_>| reader.select_absent(fragments)).await?;
    let states =
        node.query_stripe_states(fragments.iter().map(|fragment| fragment.stripe.id)).await;
    fragments.retain(|fragment| {
        !states.get(&fragment.stripe.id).is_some_and(|state| state.is_garbage())
    });
    Ok(fragments)
}
