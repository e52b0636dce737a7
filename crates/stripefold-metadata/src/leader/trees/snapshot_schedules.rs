//! Runs the snapshot schedules, one at a time, and their users take turns. Only the root directory's shard has any.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_capture::{CaptureContext, change_snapshots, prepare_snapshot, publish_snapshot};
use stripefold_protocol::Result;
use stripefold_protocol::metadata::{ScheduleFailure, SnapshotChange, SnapshotSchedule};
use stripefold_protocol::timing::Tunable;
use stripefold_shard::list_page;

use super::capture_context::NodeContext;
use crate::leader::Leader;

const CHECK_INTERVAL: Tunable = Tunable::from_millis(500);
const MAX_RETRY_DELAY: Tunable = Tunable::from_secs(60);

/// By the number of the schedule.
pub type ScheduleFailures = Mutex<BTreeMap<u64, ScheduleFailure>>;

impl Leader {
    pub fn list_schedule_failures(&self, after: Option<u64>) -> Vec<(u64, ScheduleFailure)> {
        list_page(&self.trees.schedule_failures.lock(), after)
    }

    pub fn count_schedule_failures(&self) -> usize {
        self.trees.schedule_failures.lock().len()
    }

    /// On a shared thread, a large capture would delay Raft's heartbeats beyond the election timeout.
    pub fn start_snapshot_schedules(self: &Arc<Self>, context: NodeContext) {
        let leader = self.clone();
        self.runtime.spawn_thread("schedules", async move {
            drop(leader.run_while_leading(leader.run_snapshot_schedules(context)).await);
        });
    }

    async fn run_snapshot_schedules(&self, context: NodeContext) {
        // The start of the last run of each user and of each schedule, and the earliest next one of the latter.
        let (mut user_times, mut run_times) = (BTreeMap::new(), BTreeMap::<_, (_, _)>::new());
        self.runtime.sleep(CHECK_INTERVAL.get_value()).await;
        loop {
            let now = self.runtime.now();
            let next_schedule = self.read(|reader| {
                let schedules = reader.state.snapshots.get_schedules();
                self.trees
                    .schedule_failures
                    .lock()
                    .retain(|number, _| schedules.contains_key(number));
                run_times.retain(|number, _| schedules.contains_key(number));
                let uids = BTreeSet::from_iter(schedules.values().map(|row| row.creator.uid));
                user_times.retain(|uid, _| uids.contains(uid));
                let number = (reader.state.list_due_schedules(context.choose_time()).into_iter())
                    .filter(|number| run_times.get(number).is_none_or(|(_, next)| *next <= now))
                    .min_by_key(|number| {
                        (user_times.get(&schedules[number].creator.uid), run_times.get(number))
                    })?;
                Some((number, schedules[&number].clone()))
            });
            let Some((number, schedule)) = next_schedule else {
                self.runtime.sleep(CHECK_INTERVAL.get_value()).await;
                continue;
            };
            user_times.insert(schedule.creator.uid, now);
            let Err(error) = self.run_schedule(&context, &schedule).await else {
                run_times.insert(number, (now, now + CHECK_INTERVAL.get_value()));
                self.trees.schedule_failures.lock().remove(&number);
                continue;
            };
            tracing::warn!(key = ?schedule.key, %error, "cannot run a snapshot schedule");
            metrics::counter!("stripefold_metadata_snapshot_failures_total").increment(1);
            let delay = schedule.policy.interval.min(MAX_RETRY_DELAY.get_value());
            run_times.insert(number, (now, self.runtime.now() + delay));
            let failure = ScheduleFailure { key: schedule.key, time: context.choose_time(), error };
            self.trees.schedule_failures.lock().insert(number, failure);
        }
    }

    /// Deletes old snapshots only after a new one exists, so a removed source keeps them.
    async fn run_schedule(
        &self,
        context: &NodeContext,
        SnapshotSchedule { key, creator, policy }: &SnapshotSchedule,
    ) -> Result<()> {
        let mut prepared = prepare_snapshot(context, key.clone(), None, creator, &drop).await?;
        prepared.snapshot.key = key.append_time(prepared.snapshot.time)?;
        prepared.snapshot.schedule = Some(key.name.clone());
        publish_snapshot(context, prepared).await?;
        self.confirm_leadership().await?;
        let keys: Vec<_> = self.read(|reader| {
            (reader.state.snapshots.get_records().values().rev())
                .filter(|snapshot| snapshot.schedule.as_ref() == Some(&key.name))
                .filter(|snapshot| {
                    snapshot.key.source == key.source && snapshot.creator_uid == creator.uid
                })
                .skip(policy.keep_count as usize)
                .map(|snapshot| snapshot.key.clone())
                .collect()
        });
        // Other users can have snapshots with these keys.
        let creator = stripefold_protocol::UserCredentials { capabilities: 0, ..creator.clone() };
        for key in keys {
            change_snapshots(context, SnapshotChange::Delete(key, creator.clone())).await?;
        }
        Ok(())
    }
}
