//! The contract with a cache above the client, which is the kernel's in a mount.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::{InodeId, Name, Result};

/// Takes back what replies have let the kernel cache. No method may wait or call the client.
pub trait KernelCache: Send + Sync + 'static {
    /// A revocation of a lease on `directory` has arrived. Applying it after the result, which is
    /// bounded, can save a path walk a long wait.
    fn prepare_revocation(&self, _directory: InodeId) -> Option<BoxFuture<'static, ()>> {
        None
    }

    /// No call that starts after the return may be answered from a reply whose [`Validity`] names
    /// `lease`. Those validities have no timeout any more.
    fn revoke_lease(&self, lease: LeaseId);

    /// An own change has replaced the times of `directory` in the replies that were requested so far.
    fn refresh_times(&self, directory: InodeId);

    /// The call in progress is about to change `name`. A path walk that starts from now on must not
    /// see its previous state.
    fn hide_previous_name(&self, directory: InodeId, name: &Name);
}

/// Identifies one grant of a lease. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LeaseId(pub(crate) u64);

/// A lease under which the kernel may cache replies.
#[derive(Debug)]
pub(crate) struct KernelLease {
    pub id: LeaseId,
    pub is_revoked: AtomicBool,
}

/// How long the kernel may cache a reply, and under which leases.
#[derive(Clone, Debug, Default)]
pub struct Validity {
    deadline: Instant,
    leases: Vec<Arc<KernelLease>>,
}

impl Validity {
    pub(crate) fn new(lease: Arc<KernelLease>, deadline: Instant) -> Self {
        Self { deadline, leases: vec![lease] }
    }

    /// The kernel timeout for a reply that is delivered at `now`. Zero without a lease.
    pub fn get_timeout(&self, now: Instant) -> Duration {
        let is_revoked = self.leases.iter().any(|lease| lease.is_revoked.load(Ordering::SeqCst));
        if is_revoked { Duration::ZERO } else { self.deadline - now }
    }

    /// A name has at most one.
    pub fn list_leases(&self) -> impl Iterator<Item = LeaseId> {
        self.leases.iter().map(|lease| lease.id)
    }

    /// The validity of a reply that depends on two leases.
    pub(crate) fn intersect(mut self, other: Self) -> Self {
        self.deadline = self.deadline.min(other.deadline);
        self.leases.extend(other.leases);
        self
    }
}

/// What locks and pins need from the layer above the client, which is the kernel in a mount.
pub trait KernelFiles: Send + Sync + 'static {
    /// Completes once the client has received the earlier stores to all shared mappings.
    fn write_back_pages(&self) -> BoxFuture<'static, Result<()>>;

    /// True until the kernel has forgotten `inode`.
    fn has_inode(&self, inode: InodeId) -> bool;

    /// Completes once the client has received the release of each handle of `inode` whose last
    /// descriptor is closed by now.
    fn wait_for_releases(&self, inode: InodeId) -> BoxFuture<'static, ()>;

    /// Begins an abandoned change for each running call whose thread is killed by now. The owner of a
    /// lock can die together with a child that works under it, and exit before that child is answered.
    /// With `can_be_exit`, a thread whose signals cannot be read counts as killed.
    fn abandon_killed_calls(&self, can_be_exit: bool);
}
