//! Fills the slots that the cluster map assigns to this node as incomplete.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{pending, select_all};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use stripefold_platform::{Backoff, Instant, Task, record_damage_time};
use stripefold_protocol::controller::ReportRebuildFailure;
use stripefold_protocol::metadata::StripeState;
use stripefold_protocol::{
    ClusterMap, Errno, Error, NodeId, PlacementGroup, PlacementGroups, RaftGroupId, Result, Slot,
};

use super::abandonment::{abandon_lost_stripes, select_abandoned};
use super::fetch::restore_fragments;
use super::inventory::{check_until_done, compare_slot, create_missed_holder_error};
use super::listing::{GroupListing, ListedFragment};
use super::source::list_sources;
use crate::node::{Node, find_slot};
use crate::store::{Reader, SlotId};

const SLOT_CONCURRENCY: usize = 2;
const RETRY_CONCURRENCY: usize = 2;
/// The next page of a listing arrives and starts before the last batch of a page ends.
const PAGE_CONCURRENCY: usize = 2;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// With more unrestored fragments than this, the next attempt lists the group again.
const MAX_REMAINDER_LENGTH: usize = 4096;
/// So does the attempt after this many failures, because a stripe can have become partial.
const ATTEMPTS_PER_LISTING: u32 = 8;
const FAILURE_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// The rebuild of one slot in one epoch.
struct Job {
    group: Arc<PlacementGroup>,
    /// The slots of the group that are not fully readable. The highest value runs first.
    damage: usize,
    /// Of the last attempt, unless that failed.
    outcome: Option<Outcome>,
    /// The time and error of the last attempt.
    failure: Option<(Instant, Error)>,
    backoff: Backoff,
    state: JobState,
}

#[derive(Default)]
struct Outcome {
    /// The listed fragments that the slot still lacks.
    remainder: Vec<ListedFragment>,
    has_missed_holder: bool,
    /// The attempts since the listing.
    retry_count: u32,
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
    let mut searched_groups = PlacementGroups::default();
    let (mut report_time, mut _report) = (node.runtime.now(), None);
    loop {
        let has_failed_job = jobs.values().any(|job: &Job| job.get_recent_error(&node).is_some());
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
            Ok(()) = maps.changed() => {
                let map = node.cluster.get_map();
                // The search for new jobs reads all slots of the cluster.
                if !jobs.is_empty() || map.placement_groups != searched_groups {
                    update_jobs(&node, &map, &mut jobs);
                }
                searched_groups = map.placement_groups.clone();
            }
            () = node.runtime.sleep_until(report_time), if has_failed_job => {
                report_time = node.runtime.now() + FAILURE_REPORT_INTERVAL;
                _report = report_failures(&node, &jobs, report_time);
            }
            () = retry => {}
        }
    }
}

fn report_failures(node: &Node, jobs: &BTreeMap<SlotId, Job>, deadline: Instant) -> Option<Task> {
    let errors: Vec<_> = jobs.values().filter_map(|job| job.get_recent_error(node)).collect();
    let report = ReportRebuildFailure {
        node: node.id,
        slot_count: errors.len() as u32,
        is_disk_full: errors.contains(&&Errno::NoSpace.into()),
        reason: errors.first()?.to_string(),
    };
    let cluster = node.cluster.clone();
    Some(node.runtime.spawn_scoped(async move {
        drop(cluster.call_leader(RaftGroupId::CONTROLLER, &report, deadline).await);
    }))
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
                let assignment = &group.slots[usize::from(slot.index)];
                if assignment.has_lost_fragments && assignment.previous_holders.is_empty() {
                    record_damage_time(&node.runtime);
                }
                let state = JobState::WaitingUntil(node.runtime.now());
                Job {
                    group,
                    damage,
                    outcome: None,
                    failure: None,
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
    /// An attempt that runs for longer than the retry delay has overcome the previous error.
    fn get_recent_error(&self, node: &Node) -> Option<&Error> {
        let (time, error) = self.failure.as_ref()?;
        (node.runtime.now() - *time < 2 * MAX_RETRY_DELAY).then_some(error)
    }

    /// Returns the second pass over a complete slot whose listing has missed a holder.
    fn finish_attempt(
        &mut self,
        node: &Arc<Node>,
        slot: SlotId,
        result: Result<Outcome>,
    ) -> Option<Task> {
        let error = match result {
            Ok(outcome) if outcome.remainder.is_empty() => {
                tracing::debug!(?slot, epoch = self.group.epoch, "rebuilt slot");
                node.reports.report_slot(slot, self.group.epoch, true);
                (self.state, self.failure) = (JobState::Done, None);
                let pass = run_second_pass(node.clone(), slot);
                return outcome.has_missed_holder.then(|| node.runtime.spawn_scoped(pass));
            }
            Ok(outcome) => {
                let (count, stripe) =
                    (outcome.remainder.len(), outcome.remainder[0].fragment.stripe.id);
                self.outcome = (outcome.retry_count + 1 < ATTEMPTS_PER_LISTING).then_some(outcome);
                Error::Unavailable(format!(
                    "{count} stripes, such as {stripe}, have too few fragments"
                ))
            }
            Err(error) => error,
        };
        self.state =
            JobState::WaitingUntil(node.runtime.now() + self.backoff.take_delay(&node.runtime));
        self.backoff.log_failure(format_args!("complete slot {slot:?}"), &error);
        self.failure = Some((node.runtime.now(), error));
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
    let sources: Arc<[_]> = list_sources(&group).into();
    let remainder = discard_unneeded(&node, previous.remainder).await?.into_iter();
    let listed = remainder.map(|listed| ListedFragment { sources: sources.clone(), ..listed });
    let remainder = restore_needed(&node, slot, listed.collect()).await?;
    Ok(Outcome { remainder, retry_count: previous.retry_count + 1, ..previous })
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
            let Some(page) = listing.read_missing_fragments(may_skip_late_source).await? else {
                return Ok(None);
            };
            let mut estimates = node.reports.expected_slot_bytes.lock();
            estimates.entry(slot).and_modify(|bytes| *bytes = Some(listing.slot_bytes));
            let has_missed_holder = listing.has_missed_holder;
            let restore = restore_needed(node, slot, page);
            Ok(Some((
                restore.map_ok(move |remainder| Outcome {
                    remainder,
                    has_missed_holder,
                    retry_count: 0,
                }),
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
) -> Result<Vec<ListedFragment>> {
    let unrestored = restore_fragments(node, slot, fragments).await?;
    abandon_lost_stripes(node, &unrestored).await?;
    discard_unneeded(node, unrestored).await
}

/// Removes the fragments that a client has written in the meantime, and those of stripes that are
/// dead, abandoned, or partial and uncommitted. A rebuild therefore never waits for a client's session.
async fn discard_unneeded(
    node: &Node,
    mut listing: Vec<ListedFragment>,
) -> Result<Vec<ListedFragment>> {
    if listing.is_empty() {
        return Ok(listing);
    }
    let fragments = listing.iter().map(|listed| listed.fragment).collect();
    let absent =
        node.store.run_reader(|reader: Reader<'_>| reader.select_absent(fragments)).await?;
    let absent_ids: BTreeSet<_> = absent.iter().map(|fragment| fragment.stripe.id).collect();
    let states = node.query_stripe_states(absent_ids.iter().copied()).await;
    listing.retain(|listed| {
        let id = listed.fragment.stripe.id;
        let is_unneeded = |state: &StripeState| {
            state.is_garbage() || (listed.is_partial && *state == StripeState::Pending)
        };
        absent_ids.contains(&id) && !states.get(&id).is_some_and(is_unneeded)
    });
    let abandoned_ids = select_abandoned(node, &listing).await;
    listing.retain(|listed| !abandoned_ids.contains(&listed.fragment.stripe.id));
    Ok(listing)
}
