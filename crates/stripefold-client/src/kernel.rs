//! The contract with a cache above the client, which is the kernel's in a mount.

use std::time::Duration;

use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::{InodeId, Name};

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
}

/// How long the kernel may cache a reply.
///
/// Keep it until the reply is delivered and drop it then: the invalidation of that reply starts
/// only after the drop, so that it cannot overtake the reply.
#[derive(Debug, Default)]
pub struct Validity {
    deadline: Instant,
}

impl Validity {
    /// The kernel timeout for a reply that is delivered at `now`. Zero without a lease.
    pub fn get_timeout(&self, now: Instant) -> Duration {
        self.deadline - now
    }
}
