//! A metadata node's handlers for backups, restores and repairs.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_protocol::image::ScanReferences;
use stripefold_protocol::metadata::{
    AbandonmentScope, FindAbandonedStripes, MAX_BATCH_LENGTH, Versioned,
};
use stripefold_protocol::{Error, NodeId, Result, ShardId, StripeId};
use stripefold_raft::CapturedRange;
use stripefold_shard::{BackupChange, Command, KEY_RANGE, KeyPage, Reader, collect_reads};
use tokio::sync::OwnedMutexGuard;

use super::registry::{Routes, check_length};
use crate::leader::{Leader, hash_page, read_page};
use crate::recovery::backup::check_backup_permitted;
use crate::recovery::requests::*;
use crate::shards::Shards;
use crate::stripe_states::read_states;

const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A capture keeps the store from deleting files, so one that is not read for this long is dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

struct Capture {
    leader: Weak<Leader>,
    range: Arc<CapturedRange>,
    pause: Option<OwnedMutexGuard<()>>,
    was_read: bool,
}

/// A capture outlasts the term in which it was taken.
struct Captures {
    shards: Arc<Shards>,
    captures: Mutex<BTreeMap<(ShardId, u64), Capture>>,
}

pub fn add_recovery_routes(routes: &mut Routes<'_>) {
    let cluster = routes.shards.member.get_cluster();
    routes.router.require_active_version(cluster, |_: ScanReferences| true);
    routes.router.require_active_version(cluster, |request: UpdateRecovery| {
        use BackupChange::{Begin, BeginUnconfirmed};
        matches!(
            request.change,
            Some(RecoveryChange::Rewrite(..) | RecoveryChange::Backup(_, Begin | BeginUnconfirmed))
        )
    });
    routes.add(
        |request: &UpdateRecovery| request.shard,
        |leader, _, request| update_recovery(leader, request.change),
    );
    routes.add(
        |request: &ReadKeys| request.shard,
        |leader, _, request| leader.read_confirmed_keys(request.start),
    );
    routes.add(
        |request: &GetBackupWatermark| request.shard,
        |leader, _, _| async move {
            leader.confirm_term().await?;
            leader.read(|reader| reader.get_backup_watermark())
        },
    );
    routes.add(
        |request: &GetRecoveryDetails| request.shard,
        |leader, _, _| async move { leader.get_recovery_details().await },
    );
    routes.add(
        |request: &CountUnchargedSnapshots| request.shard,
        |leader, _, _| async move {
            leader.confirm_term().await?;
            Ok(leader.read(|Reader { state, .. }| {
                let unconfirmed_count = state.usage.list_unconfirmed_charges().count();
                (state.list_uncharged_snapshots().len() + unconfirmed_count) as u64
            }))
        },
    );
    routes.add(
        |request: &FindAbandonedStripes| request.shard,
        |leader, _, request| find_abandoned_stripes(leader, request),
    );
    routes.add(
        |request: &ListUnknownStripes| request.shard,
        |leader, _, ListUnknownStripes { stripes, .. }| async move {
            check_length("stripes", stripes.len(), MAX_BATCH_LENGTH)?;
            select_stripes(&leader, stripes, |reader, id| Ok(!reader.has_stripe(id)?)).await
        },
    );
    routes.add(
        |request: &AdoptMove| request.0.content.stripe.id.shard,
        |leader, _, AdoptMove(adoption)| async move {
            adoption.record.validate().and(adoption.content.stripe.validate())?;
            let content = adoption.content.clone();
            if !adoption.replaced_stripes.is_empty() {
                leader.propose(Command::AdoptMove(adoption)).await?;
            }
            Ok(leader.query_in_pool(move |reader| reader.list_move_sources(&content)).await?.value)
        },
    );
    let shards = routes.shards.clone();
    routes.router.route(move |_, HashKeys { shard, min_index, start }| {
        let shards = shards.clone();
        let hash_keys =
            |reader: Reader<'_>, start| read_page(reader, start).map(|page| hash_page(&page));
        async move { read_states(&shards, shard, min_index, vec![start], hash_keys).await }
    });
    let captures = Arc::new(Captures { shards: routes.shards.clone(), captures: Mutex::default() });
    let (resumed_captures, read_captures) = (captures.clone(), captures.clone());
    routes.add(
        |request: &CaptureShard| request.shard,
        move |leader, _, request| captures.clone().capture_shard(leader, request),
    );
    routes.router.route(move |_, request| resumed_captures.clone().resume_shard(request));
    routes.router.route(move |_, request| read_captures.clone().read_keys(request));
}

async fn update_recovery(
    leader: Arc<Leader>,
    change: Option<RecoveryChange>,
) -> Result<RecoveryState> {
    match change {
        Some(RecoveryChange::Backup(id, change)) => {
            if let BackupChange::Begin | BackupChange::BeginUnconfirmed = change {
                leader.read(|reader| check_backup_permitted(reader.state.needs_repair()))?;
            }
            drop(leader.propose(Command::ChangeBackup(id, change)).await?)
        }
        Some(RecoveryChange::Rewrite(id, change)) => {
            drop(leader.propose(Command::Rewrite(id, change)).await?)
        }
        None => leader.confirm_term().await?,
    }
    Ok(leader.read(|reader| {
        let (state, statistics) = (reader.state, reader.get_statistics());
        RecoveryState {
            index: reader.index,
            shard_count: state.get_configuration().shard_count,
            backups: state.list_backups(),
            rewrite: state.get_rewrite(),
            needs_repair: state.needs_repair(),
            pending_operation_count: statistics.transaction_count
                + statistics.pending_removal_count,
        }
    }))
}

async fn find_abandoned_stripes(
    leader: Arc<Leader>,
    FindAbandonedStripes { stripes, scope, .. }: FindAbandonedStripes,
) -> Result<Vec<StripeId>> {
    check_length("stripes", stripes.len(), MAX_BATCH_LENGTH)?;
    let lost_stripes = match scope {
        AbandonmentScope::None => Vec::new(),
        AbandonmentScope::Committed => stripes.clone(),
        AbandonmentScope::Unverified => {
            select_stripes(&leader, stripes.clone(), |reader, id| reader.is_stripe_unverified(id))
                .await?
        }
    };
    if !lost_stripes.is_empty() {
        leader.propose(Command::AbandonStripes(lost_stripes)).await?;
    }
    select_stripes(&leader, stripes, |reader, id| reader.is_stripe_abandoned(id)).await
}

async fn select_stripes(
    leader: &Arc<Leader>,
    stripes: Vec<StripeId>,
    predicate: fn(&Reader<'_>, StripeId) -> Result<bool>,
) -> Result<Vec<StripeId>> {
    let filter_stripes = move |reader: Reader<'_>| {
        let find_id = |id: &StripeId| Ok(predicate(&reader, *id)?.then_some(*id));
        Ok(collect_reads(stripes.iter().map(find_id))?.into_iter().flatten().collect())
    };
    Ok(leader.query_in_pool(filter_stripes).await?.value)
}

fn create_lost_capture_error(shard: ShardId) -> Error {
    Error::Unavailable(format!(
        "the capture of shard {shard} has timed out, or its node has restarted"
    ))
}

impl Captures {
    async fn capture_shard(
        self: Arc<Self>,
        leader: Arc<Leader>,
        request: CaptureShard,
    ) -> Result<Versioned<NodeId>> {
        let runtime = self.shards.member.get_cluster().get_runtime().clone();
        let (key, node) = ((request.shard, request.capture), self.shards.member.get_node_id());
        let pause_end = runtime.now() + MAX_PAUSE;
        let (pause, Versioned { index, value }) =
            runtime.run_until(pause_end, leader.capture_state(request.backup)).await??;
        match self.captures.lock().entry(key) {
            // A duplicate of the request must not replace the state that belongs to the backup.
            Entry::Occupied(_) => return Err(create_lost_capture_error(request.shard)),
            Entry::Vacant(entry) => entry.insert(Capture {
                leader: Arc::downgrade(&leader),
                range: Arc::new(value),
                pause: Some(pause),
                was_read: false,
            }),
        };
        runtime.clone().spawn(async move {
            runtime.sleep_until(pause_end).await;
            let mut is_in_use =
                self.captures.lock().get(&key).is_some_and(|capture| capture.pause.is_none());
            while is_in_use {
                runtime.sleep(IDLE_TIMEOUT).await;
                is_in_use = self
                    .captures
                    .lock()
                    .get_mut(&key)
                    .is_some_and(|capture| std::mem::take(&mut capture.was_read));
            }
            self.captures.lock().remove(&key);
        });
        Ok(Versioned { index, value: node })
    }

    async fn resume_shard(
        self: Arc<Self>,
        ResumeShard { shard, capture }: ResumeShard,
    ) -> Result<()> {
        let leader = self
            .captures
            .lock()
            .get_mut(&(shard, capture))
            .and_then(|capture| capture.pause.take().and(capture.leader.upgrade()));
        leader.ok_or_else(|| create_lost_capture_error(shard))?.confirm_term().await
    }

    async fn read_keys(
        self: Arc<Self>,
        ReadCapturedKeys { shard, capture, start }: ReadCapturedKeys,
    ) -> Result<KeyPage> {
        if !KEY_RANGE.contains(&&start[..]) {
            return Err(Error::Invalid(format!("key {} is not in a shard", start.escape_ascii())));
        }
        let range = self
            .captures
            .lock()
            .get_mut(&(shard, capture))
            .filter(|capture| capture.pause.is_none())
            .map(|capture| {
                capture.was_read = true;
                capture.range.clone()
            });
        let range = range.ok_or_else(|| create_lost_capture_error(shard))?;
        let read = move || KeyPage::read(|visitor| range.scan_from(&start, visitor));
        let page = self.shards.member.get_cluster().get_runtime().run_blocking(read).await?;
        if page.next_key.is_none() {
            self.captures.lock().remove(&(shard, capture));
        }
        Ok(page)
    }
}
