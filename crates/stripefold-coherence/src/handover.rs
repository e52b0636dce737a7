//! What the kernel holds when a mount passes to its next process.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::aliases::Aliases;
use crate::directory::{Hazard, HazardKind, Sequence};
use crate::state::Thread;
use crate::{Coherence, KernelId, ThreadId};

#[derive(Serialize, Deserialize)]
pub struct SavedCoherence {
    sequence: Sequence,
    longest_name_timeout: Duration,
    aliases: Aliases,
    threads: FxHashMap<ThreadId, Thread>,
    hazards: Vec<(KernelId, BTreeMap<Sequence, Hazard>)>,
}

impl Coherence {
    /// Complete only while the client's leases are suspended, which makes each cached name a hazard.
    pub fn save_state(&self) -> SavedCoherence {
        let state = self.0.state.lock();
        let directories = state.directories.iter().filter(|(_, directory)| directory.has_hazards());
        SavedCoherence {
            sequence: state.sequence,
            longest_name_timeout: state.longest_name_timeout,
            aliases: state.aliases.clone(),
            threads: state.threads.clone(),
            hazards: directories.map(|(id, directory)| (*id, directory.hazards.clone())).collect(),
        }
    }

    /// Call it before the first request.
    pub fn restore_state(&self, saved: SavedCoherence) {
        self.update_state(|state| {
            state.sequence = state.sequence.max(saved.sequence);
            state.longest_name_timeout = saved.longest_name_timeout;
            (state.aliases, state.threads) = (saved.aliases, saved.threads);
            for thread in state.threads.values_mut() {
                thread.reply.name_timeout = saved.longest_name_timeout;
            }
            for (id, hazards) in saved.hazards {
                if hazards
                    .values()
                    .any(|hazard| matches!(hazard.kind, HazardKind::RevokedAttributes(_)))
                {
                    state.actions.purges.push(id);
                }
                state.ensure_directory(id).hazards = hazards;
            }
        });
    }
}
