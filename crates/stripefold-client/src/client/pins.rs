//! Pins keep an open inode after its last unlink. An unlinked inode lasts for `garbage_retention`
//! anyway, so only one that stays open for half that time needs a log write, unless its shard is
//! short of space and asks for all pins.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{MAX_BATCH_LENGTH, Operation};
use stripefold_protocol::{InodeId, Result, ShardId};
use tokio::sync::Mutex;

use super::files::OpenInodes;
use crate::metadata::{Metadata, Session};

const CHECKS_PER_RETENTION: u32 = 8;
/// Combines the closes of a burst into one log entry.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// The pin of an open inode.
pub(super) struct Pin {
    metadata: Arc<Metadata>,
    /// Keeps the session from being closed as idle.
    _session: Option<Arc<Session>>,
    open_time: Instant,
    pub is_required: AtomicBool,
}

impl Pin {
    pub fn new(metadata: &Arc<Metadata>, inode: InodeId) -> Self {
        Self {
            metadata: metadata.clone(),
            _session: metadata.find_shard_session(inode.get_shard()),
            open_time: metadata.get_runtime().now(),
            is_required: AtomicBool::new(false),
        }
    }
}

impl Drop for Pin {
    /// The space of an unlinked file returns only after the unpin.
    fn drop(&mut self) {
        if *self.is_required.get_mut() {
            self.metadata.pins_outdated.notify_one();
        }
    }
}

#[derive(Default)]
struct ShardPins {
    session: Option<Arc<Session>>,
}

pub(super) async fn maintain_pins(metadata: Arc<Metadata>, open_inodes: Arc<OpenInodes>) {
    let runtime = metadata.get_runtime();
    let mut shards = BTreeMap::<ShardId, Arc<Mutex<ShardPins>>>::new();
    loop {
        let retention = metadata.get_garbage_retention();
        runtime.sleep(MIN_CHECK_INTERVAL).await;
        let interval = retention / CHECKS_PER_RETENTION;
        drop(runtime.run_with_timeout(interval, metadata.pins_outdated.notified()).await);
        let _restoration = metadata.restoration.lock();
        let has_pins = |session: &Arc<Session>| !session.pinned_inodes.lock().is_empty();
        shards.retain(|_, pins| {
            pins.try_lock().map_or(true, |pins| pins.session.iter().any(has_pins))
        });
        // A session can have pins from the previous process of the mount.
        for session in metadata.iterate_sessions().filter(has_pins) {
            let entry = shards.entry(session.get_handle().shard);
            entry.or_insert_with(|| Arc::new(ShardPins { session: Some(session) }.into()));
        }
        // Read first, so that the list has every inode that was open at a request.
        let mut requests = list_pin_requests(&metadata);
        let mut required: BTreeMap<_, BTreeSet<_>> =
            shards.keys().chain(requests.keys()).map(|shard| (*shard, BTreeSet::new())).collect();
        for inode in open_inodes.list_all() {
            let shard = inode.id.get_shard();
            let is_due = requests.contains_key(&shard)
                || runtime.now() - inode.pin.open_time >= retention / 2;
            if inode.pin.is_required.fetch_or(is_due, Ordering::Relaxed) || is_due {
                required.entry(shard).or_default().insert(inode.id);
            }
        }
        for (shard, inodes) in required {
            // A shard that is still busy with the previous round does not delay the others.
            let Ok(mut pins) = shards.entry(shard).or_default().clone().try_lock_owned() else {
                continue;
            };
            let (task_metadata, request) = (metadata.clone(), requests.remove(&shard));
            metadata.spawn_background(async move {
                match pins.reconcile_pins(&task_metadata, shard, inodes).await {
                    Ok(()) => request.into_iter().for_each(|(session, index)| {
                        session.fulfilled_pin_request.fetch_max(index, Ordering::AcqRel);
                    }),
                    Err(error) => {
                        tracing::debug!(%shard, %error, "cannot update the pins of open files");
                    }
                }
            });
        }
    }
}

/// The requests that are not fulfilled yet.
fn list_pin_requests(metadata: &Metadata) -> BTreeMap<ShardId, (Arc<Session>, u64)> {
    let requests = metadata.iterate_sessions().filter_map(|session| {
        let index = session.pin_request.load(Ordering::Acquire);
        let is_open = index > session.fulfilled_pin_request.load(Ordering::Acquire);
        is_open.then(|| (session.get_handle().shard, (session, index)))
    });
    requests.collect()
}

impl ShardPins {
    async fn reconcile_pins(
        &mut self,
        metadata: &Arc<Metadata>,
        shard: ShardId,
        required: BTreeSet<InodeId>,
    ) -> Result<()> {
        self.session.take_if(|session| session.is_expired());
        let pins = self.session.as_ref().map(|session| session.pinned_inodes.lock().clone());
        let pins = pins.unwrap_or_default();
        let is_pinned = |inode: &InodeId| pins.get(inode) == Some(&true);
        let missing: Vec<_> = required.iter().copied().filter(|inode| !is_pinned(inode)).collect();
        let surplus: Vec<_> =
            pins.keys().copied().filter(|inode| !required.contains(inode)).collect();
        for (inodes, is_pinned) in [(missing, true), (surplus, false)] {
            for batch in inodes.chunks(MAX_BATCH_LENGTH) {
                let session = match &self.session {
                    Some(session) => session,
                    None => self.session.insert(metadata.get_session(shard).await?),
                };
                session.pinned_inodes.lock().extend(batch.iter().map(|inode| (*inode, false)));
                let operation = Operation::SetPinned { inodes: batch.to_vec(), is_pinned };
                metadata.mutate_in_session(session, operation, Vec::new()).await?;
                for &inode in batch {
                    match is_pinned {
                        true => session.pinned_inodes.lock().insert(inode, true),
                        false => session.pinned_inodes.lock().remove(&inode),
                    };
                }
            }
        }
        Ok(())
    }
}
