//! Finds two clients whose commits to one file each wait for the other's acknowledgement.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{LeaseKey, ReportBlockedRevocation};
use stripefold_protocol::{InodeId, SessionId};

use crate::leader::Leader;

/// Exceeds the interval between a client's reports.
const REPORT_RETENTION: Duration = Duration::from_secs(10);

/// The last report for each file.
#[derive(Default)]
pub struct BlockedRevocations(Mutex<BTreeMap<InodeId, (SessionId, Instant)>>);

impl BlockedRevocations {
    pub fn remove_expired(&self, now: Instant) {
        self.0.lock().retain(|_, (_, time)| now - *time < REPORT_RETENTION);
    }
}

impl Leader {
    /// Returns true to only one client of a deadlock.
    pub fn report_blocked_revocation(&self, request: &ReportBlockedRevocation) -> bool {
        let (id, key) = (request.session.id, LeaseKey::Contents(request.inode));
        let is_revoked = self.read(|reader| {
            let mut revocations = reader.state.leases.list_key_revocations(key, Default::default());
            revocations.any(|(session, _)| session == id)
        });
        if !is_revoked {
            return false;
        }
        let mut reports = self.leases.blocked_revocations.0.lock();
        let previous = reports.insert(request.inode, (id, self.runtime.now()));
        let is_deadlock = request.is_repeated && previous.is_some_and(|(other, _)| other != id);
        if is_deadlock {
            reports.remove(&request.inode);
        }
        is_deadlock
    }
}
