//! Keeps path walks from queuing for a directory lock whose holder waits for an unavailable shard.
//!
//! No signal ends the kernel's wait for that lock, but a fatal one ends the wait for a GETATTR.

use stripefold_protocol::timing::Tunable;

use crate::{Coherence, KernelId};

/// A request that takes longer makes the path walks through its directory ask the shard.
const STALL_THRESHOLD: Tunable = Tunable::from_millis(200);

impl Coherence {
    /// Poll it while a request is pending that can hold the locks of `directories`. Never returns.
    pub async fn monitor_lock_holder(&self, directories: Vec<KernelId>) {
        self.0.client.get_runtime().sleep(STALL_THRESHOLD.get_value()).await;
        self.update_state(|state| {
            for &id in &directories {
                state.ensure_directory(id).stalled_count += 1;
                if state.ensure_directory(id).stalled_count == 1 {
                    state.require_getattr(id);
                }
            }
        });
        scopeguard::defer! {
            let mut state = self.0.state.lock();
            directories.iter().for_each(|id| state.ensure_directory(*id).stalled_count -= 1);
        }
        std::future::pending().await
    }

    /// Call it for a GETATTR of `id`.
    pub(crate) async fn wait_for_stalled_shard(&self, id: KernelId) {
        let is_stalled =
            self.0.state.lock().directories.get(&id).is_some_and(|entry| entry.stalled_count > 0);
        if is_stalled {
            // The GETATTR fails by itself unless a lease still covers it.
            drop(Box::pin(self.0.client.probe_inode(self.get_inode_id(id))).await);
        }
    }
}
