//! The leases under which the kernel may cache replies.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{Entry, InodeId, Name};

use super::{Partition, ShardCache};
use crate::kernel::KernelLease;
use crate::{LeaseId, Validity};

/// Why a mount stops using its leases.
#[derive(Clone, Copy)]
pub enum SuspensionCause {
    /// The clocks can miss the pause, so no term is known to last.
    MachinePause,
    /// No process can invalidate the kernel's names meanwhile. The leases of file data stay valid.
    Restart,
}

impl ShardCache {
    /// Call it only while the lease of `key` is valid.
    pub(super) fn create_validity(&mut self, key: LeaseKey) -> Validity {
        let Some(scope) = self.scopes.get_mut(&key) else { return Validity::default() };
        let lease = scope.kernel_lease.get_or_insert_with(|| {
            let id = LeaseId(self.context.kernel_lease_count.fetch_add(1, Ordering::Relaxed));
            Arc::new(KernelLease { id, is_revoked: false.into() })
        });
        self.has_kernel_leases = true;
        Validity::new(lease.clone(), self.term_end)
    }

    /// Lets the kernel cache that `name` has the target `entry`, if the cache agrees.
    pub fn allow_kernel_name(
        &mut self,
        partition: Partition,
        name: &Name,
        entry: Option<Entry>,
    ) -> Validity {
        if self.find_name(partition, name) != Some(entry) {
            return Validity::default();
        }
        let key = match self.find_leased_subdirectory(partition.directory, name) {
            Some(leased) if Some(leased) == entry => {
                LeaseKey::for_subdirectory(partition.directory, name)
            }
            _ => LeaseKey::Contents(partition.directory),
        };
        self.create_validity(key)
    }

    /// Lets the kernel keep the pages of `id`, if the lease of its data is valid and has `grant_index`.
    pub fn allow_kernel_data(&mut self, id: InodeId, grant_index: u64) -> Option<Validity> {
        let key = LeaseKey::Contents(id);
        let (scope, _) = self.find_leased_scope(key)?;
        (scope.grant?.index == grant_index).then(|| self.create_validity(key))
    }

    pub(super) fn revoke_kernel_lease(&mut self, key: LeaseKey) {
        if let Some(lease) = self.scopes.get_mut(&key).and_then(|scope| scope.kernel_lease.take()) {
            lease.is_revoked.store(true, Ordering::SeqCst);
            self.context.kernel.get().into_iter().for_each(|kernel| kernel.revoke_lease(lease.id));
        }
    }

    /// The kernel counts a timeout from when a thread applies the reply, so it can outlast the term.
    pub fn revoke_lapsed_kernel_leases(&mut self) {
        if self.now >= self.term_end && std::mem::take(&mut self.has_kernel_leases) {
            for key in self.scopes.keys().copied().collect::<Vec<_>>() {
                self.revoke_kernel_lease(key);
            }
        }
    }

    pub fn end_term(&mut self, cause: SuspensionCause) {
        self.interrupted_term_end = match cause {
            SuspensionCause::Restart => self.get_data_term_end(),
            SuspensionCause::MachinePause => Instant::default(),
        };
        self.term_end = Instant::default();
        self.end_file_leases();
        self.revoke_lapsed_kernel_leases();
    }
}
