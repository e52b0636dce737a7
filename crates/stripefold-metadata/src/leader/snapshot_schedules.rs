//! Runs the snapshot schedules, as a client of the cluster. Only the root directory's shard has any.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stripefold_client::Client;
use stripefold_platform::Network;
use stripefold_protocol::metadata::SnapshotSchedule;
use stripefold_protocol::{Result, Timestamp};

use super::Leader;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

impl Leader {
    pub(super) async fn run_snapshot_schedules(self: Arc<Self>, network: Arc<dyn Network>) {
        let (mut client, mut retry_times) = (None, BTreeMap::new());
        loop {
            self.runtime.sleep(CHECK_INTERVAL).await;
            retry_times.retain(|_, time| *time > self.runtime.now());
            let now = self.clock.choose_time_after(Timestamp::default());
            for number in self.read(|reader| reader.state.list_due_schedules(now)) {
                let schedule =
                    self.read(|reader| reader.state.snapshot_schedules.get(&number).cloned());
                let Some(schedule) = schedule.filter(|_| !retry_times.contains_key(&number)) else {
                    continue;
                };
                if let Err(error) = self.run_schedule(&schedule, &mut client, &network).await {
                    tracing::warn!(key = ?schedule.key, %error, "cannot run a snapshot schedule");
                    metrics::counter!("stripefold_metadata_snapshot_failures_total").increment(1);
                    let delay = schedule.policy.interval.min(MAX_RETRY_DELAY);
                    retry_times.insert(number, self.runtime.now() + delay);
                }
            }
        }
    }

    /// Deletes old snapshots only after a new one exists, so a removed source keeps them.
    async fn run_schedule(
        &self,
        SnapshotSchedule { key, creator, policy }: &SnapshotSchedule,
        client: &mut Option<Client>,
        network: &Arc<dyn Network>,
    ) -> Result<()> {
        let client = match client {
            Some(client) => client,
            None => {
                let config = self.cluster.get_config().clone();
                client.insert(Client::connect(self.runtime.clone(), network.clone(), config).await?)
            }
        };
        let mut prepared = client.prepare_snapshot(key.clone(), creator, &drop).await?;
        // The clock that has found the schedule due.
        prepared.snapshot.time = self.clock.choose_time_after(Timestamp::default());
        prepared.snapshot.key = key.append_time(prepared.snapshot.time)?;
        prepared.snapshot.schedule = Some(key.name.clone());
        client.publish_snapshot(prepared).await?;
        let keys: Vec<_> = (client.list_snapshots().await?.into_iter())
            .filter(|snapshot| snapshot.schedule.as_ref() == Some(&key.name))
            .filter(|snapshot| {
                snapshot.key.source == key.source && snapshot.creator_uid == creator.uid
            })
            .map(|snapshot| snapshot.key)
            .collect();
        for key in keys.into_iter().rev().skip(policy.keep_count as usize) {
            client.delete_snapshot(key, creator).await?;
        }
        Ok(())
    }
}
