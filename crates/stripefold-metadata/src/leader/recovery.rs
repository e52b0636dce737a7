//! A leader's part in backups, restores and repairs.

use std::sync::Arc;

use bytes::Bytes;
use stripefold_protocol::history::get_timeline;
use stripefold_protocol::metadata::Versioned;
use stripefold_protocol::{Error, Result, encode};
use stripefold_raft::CapturedRange;
use stripefold_shard::{BackupStatus, Command, KEY_RANGE, KeyPage, Reader};
use tokio::sync::OwnedMutexGuard;

use super::Leader;
use crate::recovery::requests::{HashKeys, RecoveryDetails};
use crate::stripe_states::count_votes;

pub fn read_page(reader: Reader<'_>, start: Bytes) -> Result<KeyPage> {
    KeyPage::read(|visitor| reader.store.store.scan(&start, KEY_RANGE.end, visitor))
}

pub fn hash_page(page: &KeyPage) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&encode(page))
}

impl Leader {
    /// Fails between a rollback or restore and the repair. A file can then have more names than
    /// its link count says, and deleting one would delete the file.
    pub fn check_repaired(&self) -> Result<()> {
        if get_timeline(self.term) > 0 && self.read(|reader| reader.state.needs_repair()) {
            return Err(Error::Unavailable(format!(
                "shard {} was rolled back or restored, and serves no mount until `stripefold admin \
                 repair` has finished",
                self.shard
            )));
        }
        Ok(())
    }

    /// Logs a missing repair, after the end of a running restore or repair.
    pub(super) async fn observe_timeline(self: Arc<Self>) {
        self.node.guard.record_timeline(self.shard, get_timeline(self.term));
        while self.read(|reader| reader.state.get_rewrite().is_some()) {
            self.runtime.sleep(super::RETRY_DELAY.get_value()).await;
        }
        if let Err(error) = self.check_repaired() {
            tracing::error!("{error}");
        }
    }

    pub async fn get_recovery_details(&self) -> Result<RecoveryDetails> {
        self.confirm_term().await?;
        let (map, voters) = (self.cluster.get_map(), self.group.get_status().members.voters);
        let mut missing_voters = map.list_target_replicas(self.shard.into());
        missing_voters
            .retain(|id| !voters.contains(id) && map.nodes.get(id).is_some_and(|node| node.is_up));
        self.read(|reader| {
            Ok(RecoveryDetails {
                missing_voters,
                is_usage_counted: reader.state.usage.is_idle(),
                garbage_count: reader.count_garbage(),
                backup_shard_counts: reader.list_backup_shard_counts()?,
            })
        })
    }

    /// The captured state stays current until the guard is dropped or the term ends.
    pub async fn capture_state(
        &self,
        backup: u64,
    ) -> Result<(OwnedMutexGuard<()>, Versioned<CapturedRange>)> {
        let guard = self.run_while_leading(self.executor.pause_execution(&self.group)).await??;
        self.group.read(|state, store, index| {
            if state.list_backups().get(&backup).is_none_or(|row| row.status != BackupStatus::Open)
            {
                return Err(Error::Invalid(format!("backup {backup:016x} is not open")));
            }
            let range = store.capture_range(KEY_RANGE.start.into(), Some(KEY_RANGE.end.into()));
            let value = range.filter(|_| state.get_rewrite().is_none()).ok_or(Error::Busy)?;
            Ok((guard, Versioned { index, value }))
        })
    }

    /// Sends the caller to another replica if `error` is damage that has stopped this one.
    pub fn redirect_after_damage(&self, error: Error) -> Error {
        match stripefold_raft::is_damage(&error) && self.group.has_stopped() {
            true => Error::NotLeader { leader: None },
            false => error,
        }
    }

    /// Unlike [`Self::confirm_leadership`], it succeeds in an empty shard and during a restore.
    pub async fn confirm_term(&self) -> Result<()> {
        self.group.confirm_leadership().await?;
        if self.is_current() { Ok(()) } else { Err(self.create_not_leader_error()) }
    }

    /// During a rewrite, returns a page that the stores of a majority contain (I10).
    pub async fn read_confirmed_keys(self: Arc<Self>, start: Bytes) -> Result<KeyPage> {
        self.confirm_term().await?;
        let (leader, key) = (self.clone(), start.clone());
        let read = move || leader.read(|reader| Ok((reader.index, read_page(reader, key)?)));
        let (min_index, page) = self.stop_on_disk_error(self.runtime.run_blocking(read).await)?;
        let (request, expected) =
            (HashKeys { shard: self.shard, min_index, start }, hash_page(&page));
        let votes =
            count_votes(&self.cluster, &self.group, &request, 1, |_, hash| hash == expected);
        if votes.await? == [true] { Ok(page) } else { Err(Error::Busy) }
    }

    pub(super) async fn end_abandoned_backups(self: &Arc<Self>) {
        let now = self.node.clock.choose_time_after(Default::default());
        for (id, change) in self.read(|reader| reader.state.list_abandoned_backups(now)) {
            drop(self.propose(Command::ChangeBackup(id, change)).await);
        }
    }
}
