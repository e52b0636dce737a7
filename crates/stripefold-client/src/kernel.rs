//! The contract with a cache above the client, which is the kernel's in a mount.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{OptionFuture, join};
use rustc_hash::FxHashMap;
use stripefold_platform::{BoxFuture, Instant, Runtime};
use stripefold_protocol::{InodeId, Name};

/// The limit of names and inodes that the kernel may hold under one lease. It bounds the work of
/// one invalidation.
const MAX_RECORDS_PER_LEASE: usize = 65_536;
/// A kernel timeout is rounded to timer ticks and starts only when the requesting thread runs.
pub(crate) const KERNEL_TIMEOUT_SLACK: Duration = Duration::from_millis(100);
/// A starved thread exceeds that slack, so a revocation still invalidates a record for this long
/// after its deadline. If that is blocked, it waits only for the slack.
pub(crate) const RECORD_RETENTION: Duration = Duration::from_secs(2);

/// Invalidation of what the kernel has cached from replies.
///
/// The client records what each reply allowed the kernel to cache. It acknowledges a revocation
/// when these futures have completed or the timeouts of those replies have run out, so a future may
/// stay pending. The calls themselves must not block.
pub trait KernelCache: Send + Sync + 'static {
    /// Completes once the kernel no longer answers from cached attributes of `inodes`.
    fn invalidate_attributes(&self, inodes: Vec<InodeId>) -> BoxFuture<'static, ()>;

    /// Completes once the kernel no longer resolves `names`, present or absent, from its cache.
    fn invalidate_entries(&self, directory: InodeId, names: Vec<Name>) -> BoxFuture<'static, ()>;

    /// An own change has replaced the times of `directory` in the replies that were requested so far.
    fn refresh_times(&self, directory: InodeId);

    /// The call in progress is about to change a name in `directory` whose previous state the
    /// kernel has cached until `deadline`. A path walk that starts from now on must not resolve it
    /// before the kernel has applied the call's result. A cache that drops a name when its change
    /// begins has nothing to do.
    fn block_path_walks(&self, _directory: InodeId, _deadline: Instant) {}

    /// The total time, since this cache was created, by which machine suspends have postponed its
    /// timeouts.
    fn read_suspended_duration(&self) -> Duration {
        Duration::ZERO
    }
}

/// How long the kernel may cache a reply.
///
/// Keep it until the reply is delivered and drop it then: the invalidation of that reply starts
/// only after the drop, so that it cannot overtake the reply.
#[derive(Debug, Default)]
pub struct Validity {
    deadline: Instant,
    guards: Vec<ReplyGuard>,
}

impl Validity {
    /// The kernel timeout for a reply that is delivered at `now`. Zero without a lease.
    pub fn get_timeout(&self, now: Instant) -> Duration {
        self.deadline - now
    }

    /// The validity of a reply that depends on two leases.
    pub(crate) fn intersect(mut self, other: Self) -> Self {
        self.deadline = self.deadline.min(other.deadline);
        self.guards.extend(other.guards);
        self
    }
}

/// Its receiver completes when the last clone is dropped.
type ReplyGuard = Arc<oneshot::Sender<()>>;

/// What the kernel may hold under one lease, and until when.
#[derive(Default)]
pub(crate) struct KernelRecords {
    names: FxHashMap<Name, Instant>,
    inodes: FxHashMap<InodeId, Instant>,
    /// Names that the kernel was told to revalidate, and whether it has received a timeout of zero
    /// since. They stay in `names`, because an older reply can still overwrite that timeout.
    revalidations: FxHashMap<Name, bool>,
    /// The latest deadline of any record.
    deadline: Instant,
    /// The latest deadline of any name.
    names_deadline: Instant,
    replies: Option<(ReplyGuard, oneshot::Receiver<()>)>,
}

fn extend_record(record: &mut Instant, deadline: Instant) {
    *record = (deadline + KERNEL_TIMEOUT_SLACK).max(*record);
}

impl KernelRecords {
    pub fn is_full(&self) -> bool {
        self.names.len() + self.inodes.len() >= MAX_RECORDS_PER_LEASE
    }

    /// The time after which a revocation has nothing to invalidate.
    pub fn get_deadline(&self) -> Instant {
        if self.replies.is_some() { self.deadline + RECORD_RETENTION } else { Instant::default() }
    }

    pub fn get_name_deadline(&self, name: &Name) -> Instant {
        let is_revalidated = self.revalidations.get(name) == Some(&true);
        self.names.get(name).copied().filter(|_| !is_revalidated).unwrap_or_default()
    }

    /// Returns false if the kernel does not hold `name` or was already told to revalidate it.
    pub fn demand_revalidation(&mut self, name: &Name, now: Instant) -> bool {
        self.get_name_deadline(name) > now
            && self.revalidations.insert(name.clone(), false).is_none()
    }

    pub fn record_uncacheable_name(&mut self, name: &Name) {
        if let Some(is_revalidated) = self.revalidations.get_mut(name) {
            *is_revalidated = true;
        }
    }

    pub fn record_name(&mut self, name: &Name, deadline: Instant) -> Validity {
        self.revalidations.remove(name);
        extend_record(&mut self.names_deadline, deadline);
        extend_record(self.names.entry(name.clone()).or_default(), deadline);
        self.create_validity(deadline)
    }

    /// `deadline` is that of another record, so it includes the slack.
    pub fn inherit_name(&mut self, name: &Name, deadline: Instant) {
        self.record_name(
            name,
            Instant::default() + (deadline - (Instant::default() + KERNEL_TIMEOUT_SLACK)),
        );
    }

    pub fn record_inode(&mut self, inode: InodeId, deadline: Instant) -> Validity {
        extend_record(self.inodes.entry(inode).or_default(), deadline);
        self.create_validity(deadline)
    }

    fn create_validity(&mut self, deadline: Instant) -> Validity {
        extend_record(&mut self.deadline, deadline);
        let (guard, _) = self.replies.get_or_insert_with(|| {
            let (sender, receiver) = oneshot::channel();
            (Arc::new(sender), receiver)
        });
        Validity { deadline, guards: vec![guard.clone()] }
    }

    pub fn remove_expired(&mut self, now: Instant) {
        if self.get_deadline() <= now {
            *self = Self::default();
        }
        self.names.retain(|_, deadline| *deadline + RECORD_RETENTION > now);
        self.inodes.retain(|_, deadline| *deadline + RECORD_RETENTION > now);
        self.revalidations.retain(|name, _| self.names.contains_key(name));
    }

    pub fn get_names_deadline(&self) -> Instant {
        self.names_deadline
    }

    pub fn postpone_deadlines(&mut self, duration: Duration) {
        let deadlines = self.names.values_mut().chain(self.inodes.values_mut());
        for deadline in deadlines.chain([&mut self.deadline, &mut self.names_deadline]) {
            *deadline = *deadline + duration;
        }
    }

    /// Completes when each record is invalidated or past its deadline. The names are those of
    /// `directory`.
    pub async fn invalidate(
        self,
        runtime: Runtime,
        kernel: Arc<dyn KernelCache>,
        directory: InodeId,
    ) {
        let names_deadline = self.names_deadline;
        let inodes_deadline = self.inodes.values().copied().max().unwrap_or_default();
        if let Some((guard, delivered)) = self.replies {
            drop(guard);
            let _timeout = runtime.run_until(self.deadline, delivered).await;
        }
        let now = runtime.now();
        let (inodes, names) = (list_unexpired(self.inodes, now), list_unexpired(self.names, now));
        let [inodes_deadline, names_deadline] = [inodes_deadline, names_deadline]
            .map(|deadline| deadline.max(now + KERNEL_TIMEOUT_SLACK));
        let attributes = (!inodes.is_empty())
            .then(|| runtime.run_until(inodes_deadline, kernel.invalidate_attributes(inodes)));
        let entries = (!names.is_empty()).then(|| {
            runtime.run_until(names_deadline, kernel.invalidate_entries(directory, names))
        });
        let results = join(OptionFuture::from(attributes), OptionFuture::from(entries)).await;
        if let (Some(Err(_)), _) | (_, Some(Err(_))) = results {
            metrics::counter!("stripefold_client_blocked_invalidations_total").increment(1);
        }
    }
}

fn list_unexpired<K>(records: FxHashMap<K, Instant>, now: Instant) -> Vec<K> {
    records
        .into_iter()
        .filter(|(_, deadline)| *deadline + RECORD_RETENTION > now)
        .map(|(key, _)| key)
        .collect()
}
