//! Which stripe ids can still be committed. An id has a session or a packer, and a sequence number.

use stripefold_protocol::SessionId;
use stripefold_raft::GroupStore;

use crate::data::packs::PackSource;
use crate::records::store::define_tables;

define_tables! {
    pub struct StripeSequences {
        /// The committed stripe sequences at or above their session's watermark. Refusing a second
        /// commit with this table saves a store lookup per stripe.
        committed: Table<(SessionId, u64), ()> = RecentStripes,
        /// The session id in the stripe ids that each of the leader's packers can still commit.
        packers: Table<PackSource, SessionId> = Packers,
    }
}

impl StripeSequences {
    pub fn is_committed(&self, session: SessionId, sequence: u64) -> bool {
        self.committed.contains_key(&(session, sequence))
    }

    /// One more than the last committed sequence, or 0 if all are below the watermark of `session`.
    pub fn get_end_sequence(&self, session: SessionId) -> u64 {
        let last = self.committed.range((session, 0)..=(session, u64::MAX)).next_back();
        last.map_or(0, |((_, sequence), ())| sequence.saturating_add(1))
    }

    pub fn record_commit(&mut self, store: &mut GroupStore, id: (SessionId, u64)) {
        self.committed.insert(store, id, ());
    }

    pub fn forget_commits(&mut self, store: &mut GroupStore, session: SessionId, watermark: u64) {
        self.committed.remove_range(store, (session, 0)..(session, watermark));
    }

    pub fn has_packers(&self) -> bool {
        !self.packers.is_empty()
    }

    pub fn is_packer(&self, session: SessionId) -> bool {
        self.packers.values().any(|packer| *packer == session)
    }

    pub fn find_packer(&self, source: PackSource) -> Option<SessionId> {
        self.packers.get(&source).copied()
    }

    /// Fences the stripes of the previous packer of `source`.
    pub fn replace_packer(
        &mut self,
        store: &mut GroupStore,
        source: PackSource,
        session: SessionId,
    ) {
        if let Some(&previous) = self.packers.get(&source) {
            self.forget_commits(store, previous, u64::MAX);
        }
        self.packers.insert(store, source, session);
    }
}
