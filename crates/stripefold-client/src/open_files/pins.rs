//! Pins keep an open inode after its last unlink. A shard purges an inode only after each session
//! has fulfilled a *pin request*, by closing or pinning what it had open. So only an inode that stays
//! open for half of `garbage_retention` needs a log write, unless the request is urgent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use stripefold_platform::Instant;
use stripefold_protocol::access::Access;
use stripefold_protocol::metadata::{MAX_BATCH_LENGTH, Operation, is_pin_request_urgent};
use stripefold_protocol::timing::{Tunable, compute_pin_age, compute_pin_check_interval};
use stripefold_protocol::{Errno, Inode, InodeId, Permission, Result, ShardId};
use tokio::sync::{Mutex, SetOnce};

use super::{OpenInode, OpenInodes};
use crate::metadata::Metadata;
use crate::sessions::{PinRequests, Session};

/// Combines the closes of a burst into one log entry.
const MIN_CHECK_INTERVAL: Tunable = Tunable::from_millis(5);
/// Repeats the wakeup of a round, which skips a shard that is still busy.
const PIN_RETRY_INTERVAL: Tunable = Tunable::from_millis(20);

/// How long the kernel usually takes at most to forget a removed inode after its last use.
const FORGET_DELAY: Tunable = Tunable::from_millis(50);

/// The pin of an open inode.
pub(crate) struct Pin {
    metadata: Arc<Metadata>,
    /// Keeps the session from being closed as idle.
    session: Option<Arc<Session>>,
    pub open_time: Instant,
    pub is_required: AtomicBool,
    /// A handle of the inode can read it.
    pub has_reader: AtomicBool,
    /// Set once the shard has logged the pin.
    logged: Arc<SetOnce<()>>,
    /// Set once no pin request can have missed the inode.
    is_verified: AtomicBool,
}

impl Pin {
    pub fn new(metadata: &Arc<Metadata>, inode: InodeId) -> Self {
        Self {
            metadata: metadata.clone(),
            session: metadata.sessions.find_shard_session(inode.get_shard()),
            open_time: metadata.get_runtime().now(),
            is_required: AtomicBool::new(false),
            has_reader: AtomicBool::new(false),
            logged: Arc::default(),
            is_verified: AtomicBool::new(false),
        }
    }

    /// Completes an open. No unlink of the inode precedes `link_time`, which is `None` if the inode is
    /// unlinked. If a pin request may have missed it, this pins it at once, or fails with `Stale`.
    /// It fails with `NotFound` if an expiry pass has removed the inode before that pin.
    pub async fn verify_open(&self, inode: InodeId, link_time: Option<Instant>) -> Result<()> {
        let is_covered =
            |session: &Arc<Session>| link_time > session.pin_requests.lock().listed_arrival_time;
        if !self.is_verified.load(Ordering::Relaxed) && !self.session.iter().any(is_covered) {
            let pin = self.metadata.context.run_with_deadline(|_| self.pin_and_fetch(inode));
            if Box::pin(pin).await?.is_expired() {
                return Err(Errno::NotFound.into());
            }
        }
        self.is_verified.store(true, Ordering::Relaxed);
        Ok(())
    }

    pub async fn pin_immediately(&self, inode: InodeId) -> Result<()> {
        self.pin_and_fetch(inode).await.map(drop)
    }

    async fn pin_and_fetch(&self, inode: InodeId) -> Result<Arc<Inode>> {
        let (metadata, runtime) = (&self.metadata, self.metadata.get_runtime());
        self.is_required.store(true, Ordering::SeqCst);
        let wait_until_logged = async {
            while !self.logged.initialized() {
                metadata.sessions.request_pin_update();
                drop(
                    runtime
                        .run_with_timeout(PIN_RETRY_INTERVAL.get_value(), self.logged.wait())
                        .await,
                );
            }
        };
        runtime.run_until(metadata.context.create_deadline(), wait_until_logged).await?;
        // The shard ignores the pin of a purged inode.
        metadata.fetch_inode(inode).await
    }
}

impl Drop for Pin {
    /// The space of an unlinked file returns only after the unpin.
    fn drop(&mut self) {
        if *self.is_required.get_mut() {
            self.metadata.sessions.request_pin_update();
        }
    }
}

/// Makes a directory an open inode.
pub(crate) struct DirectoryPin(pub(super) Arc<OpenInodes>, pub Arc<OpenInode>);

impl Drop for DirectoryPin {
    fn drop(&mut self) {
        self.0.remove_handle(self.1.id);
    }
}

/// Each inode with its [`Pin::logged`].
type RequiredPins = BTreeMap<InodeId, Arc<SetOnce<()>>>;

#[derive(Default)]
struct ShardPins {
    session: Option<Arc<Session>>,
}

pub(super) async fn maintain_pins(metadata: Arc<Metadata>, open_inodes: Arc<OpenInodes>) {
    let runtime = metadata.get_runtime();
    let mut shards = BTreeMap::<ShardId, Arc<Mutex<ShardPins>>>::new();
    let mut should_repeat = false;
    loop {
        let retention = metadata.sessions.get_garbage_retention();
        runtime.sleep(MIN_CHECK_INTERVAL.get_value()).await;
        let mut interval = compute_pin_check_interval(retention);
        if std::mem::take(&mut should_repeat) {
            interval = interval.min(FORGET_DELAY.get_value());
        }
        let is_woken = runtime
            .run_with_timeout(interval, metadata.sessions.wait_for_pin_update())
            .await
            .is_ok();
        let _restoration = metadata.restoration.lock();
        let has_pins = |session: &Arc<Session>| !session.pinned_inodes.lock().is_empty();
        shards.retain(|_, pins| {
            pins.try_lock().map_or(true, |pins| pins.session.iter().any(has_pins))
        });
        // A session can have pins from the previous process of the mount.
        for session in metadata.sessions.iterate_sessions().filter(has_pins) {
            let entry = shards.entry(session.get_handle().shard);
            entry.or_insert_with(|| Arc::new(ShardPins { session: Some(session) }.into()));
        }
        // Read first, so that the list has every inode that was open at a request.
        let mut requests = list_pin_requests(&metadata);
        let mut required: BTreeMap<_, RequiredPins> =
            shards.keys().chain(requests.keys()).map(|shard| (*shard, BTreeMap::new())).collect();
        for inode in open_inodes.list_all() {
            let (shard, pin) = (inode.id.get_shard(), &inode.pin);
            let request = requests.get(&shard).map(|(_, request)| request);
            let request = request.filter(|request| pin.open_time <= request.arrival_time);
            let is_due = runtime.now() - pin.open_time >= compute_pin_age(retention)
                || request.is_some_and(|request| is_pin_request_urgent(request.latest_request))
                // No shard waits for an expired session.
                || pin.session.iter().all(|session| session.is_expired());
            if pin.is_required.fetch_or(is_due, Ordering::Relaxed) || is_due {
                required.entry(shard).or_default().insert(inode.id, pin.logged.clone());
            } else if request.is_some() {
                requests.remove(&shard);
            }
        }
        for (id, time) in metadata.kernel_pins.update_pins() {
            let shard = id.get_shard();
            let request = requests.get(&shard).map(|(_, request)| request);
            let is_urgent =
                request.is_some_and(|request| is_pin_request_urgent(request.latest_request));
            let session = metadata.sessions.find_shard_session(shard);
            let is_pinned =
                session.is_some_and(|session| session.pinned_inodes.lock().contains_key(&id));
            // The kernel forgets most of these within milliseconds, and frees a file after its release.
            let is_recent = runtime.now() - time < FORGET_DELAY.get_value();
            should_repeat |= is_woken && (is_pinned || is_recent);
            if is_pinned
                || is_urgent && !is_recent
                || runtime.now() - time >= compute_pin_age(retention)
            {
                required.entry(shard).or_default().entry(id).or_default();
            } else if request.is_some_and(|request| time <= request.arrival_time) {
                requests.remove(&shard);
            }
        }
        for (shard, inodes) in required {
            // A shard that is still busy with the previous round does not delay the others.
            let Ok(mut pins) = shards.entry(shard).or_default().clone().try_lock_owned() else {
                continue;
            };
            let (task_metadata, request) = (metadata.clone(), requests.remove(&shard));
            metadata.context.spawn_background(async move {
                let mut result = pins.reconcile_pins(&task_metadata, shard, inodes).await;
                // An expiry pass needs the accesses of the files that are closed already.
                if (request.iter())
                    .any(|(_, request)| is_pin_request_urgent(request.latest_request))
                {
                    result =
                        result.and(task_metadata.access_times.commit_shard_accesses(shard).await);
                }
                match result {
                    Ok(()) => request.into_iter().for_each(|(session, request)| {
                        session.pin_requests.lock().fulfilled_request = request.latest_request;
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
fn list_pin_requests(metadata: &Metadata) -> BTreeMap<ShardId, (Arc<Session>, PinRequests)> {
    let requests = metadata.sessions.iterate_sessions().filter_map(|session| {
        let mut requests = session.pin_requests.lock();
        (requests.latest_request > requests.fulfilled_request).then(|| {
            requests.listed_arrival_time = Some(requests.arrival_time);
            (session.get_handle().shard, (session.clone(), *requests))
        })
    });
    requests.collect()
}

impl ShardPins {
    async fn reconcile_pins(
        &mut self,
        metadata: &Arc<Metadata>,
        shard: ShardId,
        required: RequiredPins,
    ) -> Result<()> {
        self.session.take_if(|session| session.is_expired());
        let pins = self.session.as_ref().map(|session| session.pinned_inodes.lock().clone());
        let pins = pins.unwrap_or_default();
        let is_pinned = |inode: &InodeId| pins.get(inode) == Some(&true);
        let missing: Vec<_> = required.keys().copied().filter(|inode| !is_pinned(inode)).collect();
        let surplus: Vec<_> =
            pins.keys().copied().filter(|inode| !required.contains_key(inode)).collect();
        for (inodes, is_pinned) in [(missing, true), (surplus, false)] {
            for batch in inodes.chunks(MAX_BATCH_LENGTH) {
                let session = match &self.session {
                    Some(session) => session,
                    None => self.session.insert(metadata.sessions.get_session(shard).await?),
                };
                session.pinned_inodes.lock().extend(batch.iter().map(|inode| (*inode, false)));
                let operation = Operation::SetPinned { inodes: batch.to_vec(), is_pinned };
                metadata.mutations.mutate_in_session(session, operation, Vec::new()).await?;
                for &inode in batch {
                    match is_pinned {
                        true => session.pinned_inodes.lock().insert(inode, true),
                        false => session.pinned_inodes.lock().remove(&inode),
                    };
                }
            }
        }
        required.values().for_each(|logged| _ = logged.set(()));
        Ok(())
    }
}

/// Keeps the capabilities of open files, and fetches cached names again before theirs are dropped.
pub(super) async fn retain_capabilities(metadata: Arc<Metadata>, open_inodes: Arc<OpenInodes>) {
    let Some(table) = metadata.get_cluster().get_rpc().get_capabilities() else { return };
    loop {
        table.generation_ended.notified().await;
        let ids = open_inodes.list_all().into_iter().map(|inode| inode.id);
        for id in ids.chain(metadata.kernel_pins.list_inodes()) {
            table.find_capability(&Access::Inode(id, Permission::Inspect));
        }
        metadata.cache.evict_all_scopes();
    }
}
