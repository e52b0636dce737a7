//! `sync` and `syncfs`.
//!
//! Linux reports a lost write once to each descriptor that was opened before its first report. SYNCFS
//! names no descriptor, so the mount reports it once to each process that had started by then.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stripefold_coherence::ThreadId;
use stripefold_protocol::{Error, Result};

use crate::adapter::Adapter;
use crate::dispatch::Caller;

/// The last loss that a `syncfs` has reported.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReportedLoss {
    error: Error,
    first_report_tick: u64,
    informed_processes: BTreeSet<ThreadId>,
}

impl Adapter {
    pub async fn sync_file_system(&self, caller: Caller) -> Result<()> {
        let call =
            self.processes.find_system_call(self.client.get_runtime(), caller.thread_id).await;
        let result = self.client.save_all().await;
        // It has no result.
        if call.is_some_and(|call| call.number == libc::SYS_sync) {
            return result;
        }
        let process = self.processes.read_process_start(caller.thread_id);
        let mut loss = self.reported_loss.lock();
        let new_error = self.client.take_loss();
        if let Some(error) = new_error.clone() {
            let first_report_tick = self.processes.read_clock_tick().unwrap_or(0);
            *loss = Some(ReportedLoss { error, first_report_tick, informed_processes: [].into() });
        }
        let Some(loss) = &mut *loss else { return result };
        let is_uninformed = match process {
            Some((id, tick)) => {
                tick <= loss.first_report_tick && loss.informed_processes.insert(id)
            }
            // The `close` of a writer reports the loss too.
            None => self.client.get_open_files().has_failed_writer(),
        };
        if is_uninformed || new_error.is_some() { Err(loss.error.clone()) } else { result }
    }
}
