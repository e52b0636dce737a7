//! Reserves space before a call is acknowledged, so that its change can always be committed.
//!
//! A change needs bytes of the mount's window on the storage nodes, and bytes of its session's grant
//! on the metadata nodes. Both are known in advance, so a reservation normally sends no request.
//! See docs/design/space.md.

mod storage;
mod window;

use std::sync::Arc;

use stripefold_protocol::{Inode, MAX_EMBEDDED_INLINE_BYTES, Result, Settings, ShardId};

pub(crate) use self::storage::{list_sample_nodes, query_nodes};
use self::window::{Window, WindowShare};
use crate::metadata::Metadata;
use crate::sessions::{GrantShare, RECORD_BYTES, Session};

/// An upper estimate of what a shard stores for one extent.
const EXTENT_BYTES: u64 = 256;
/// The header and index entry of a fragment.
const FRAGMENT_OVERHEAD_BYTES: u64 = 512;

/// The space that a change needs.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    /// User bytes on the storage nodes.
    stripe_bytes: u64,
    metadata_bytes: u64,
}

impl Demand {
    /// `length` bytes that are committed together, as `change_count` ranges.
    pub fn for_data(length: usize, change_count: usize, settings: &Settings) -> Self {
        let length = length as u64;
        let inline_bytes = if is_always_inline(length, settings) { length } else { 0 };
        Self {
            stripe_bytes: length + FRAGMENT_OVERHEAD_BYTES,
            metadata_bytes: RECORD_BYTES + change_count as u64 * EXTENT_BYTES + inline_bytes,
        }
    }
}

/// True if `length` bytes travel in their commit even without staging credit.
fn is_always_inline(length: u64, settings: &Settings) -> bool {
    length <= settings.inline_limit.as_u64().min(MAX_EMBEDDED_INLINE_BYTES)
}

/// Space for changes that are not committed yet. Drop it after their commit.
#[derive(Default)]
pub(crate) struct Reservation {
    window: Option<WindowShare>,
    grant: Option<GrantShare>,
    staged_grant: Option<GrantShare>,
}

impl Reservation {
    /// If false, the bytes have to be stored before their call is acknowledged.
    pub fn covers_stripes(&self) -> bool {
        self.window.is_some()
    }

    pub fn has_grant(&self) -> bool {
        self.grant.is_some()
    }

    /// Saves a renewal. With thousands of sessions, a grant is smaller than one commit.
    pub fn return_grant(&mut self) {
        [self.grant.take(), self.staged_grant.take()]
            .into_iter()
            .flatten()
            .for_each(GrantShare::cancel);
    }

    /// Takes the space for `total` from `admitted`, and returns the rest of that. Changes that share
    /// a commit need less than the sum of their demands.
    pub fn grow(&mut self, admitted: Self, total: Demand) {
        if let Some(share) = admitted.window {
            self.window.get_or_insert_with(|| share.create_empty()).grow(total.stripe_bytes);
        }
        if let Some(share) = admitted.grant {
            self.grant.get_or_insert_with(|| share.create_empty()).grow(total.metadata_bytes);
            share.cancel();
        }
    }
}

pub(crate) struct Space {
    metadata: Arc<Metadata>,
    window: Arc<Window>,
}

impl Space {
    pub fn new(metadata: Arc<Metadata>) -> Self {
        Self { window: Window::new(metadata.clone()), metadata }
    }

    /// Fails with `NoSpace` if the metadata disks are full. Calls `start_commits` before it waits
    /// for other reservations to end.
    pub async fn reserve(
        &self,
        shard: ShardId,
        demand: Demand,
        needs_window: bool,
        start_commits: impl Fn(),
    ) -> Result<Reservation> {
        let grant =
            self.metadata.sessions.take_grant_share(shard, demand.metadata_bytes, start_commits);
        let grant = Some(grant.await?);
        let window = self.window.take_share(demand.stripe_bytes, needs_window).await;
        Ok(Reservation { window, grant, staged_grant: None })
    }

    /// True if `length` bytes that are committed alone need not wait for the window's first probe.
    pub fn can_skip_window(&self, length: usize) -> bool {
        is_always_inline(length as u64, self.metadata.get_cluster().get_settings())
            && self.window.is_unprobed()
    }

    /// Returns true if the `length` bytes of `reservation` may travel in their commit.
    pub fn try_reserve_inline(
        &self,
        inode: &Inode,
        length: usize,
        reservation: &mut Reservation,
    ) -> bool {
        let (length, settings) = (length as u64, self.metadata.get_cluster().get_settings());
        if is_always_inline(length, settings) {
            return true;
        }
        let now = self.metadata.get_runtime().now();
        if length <= settings.inline_limit.as_u64()
            && (inode.size > 0
                || !self.metadata.mutations.is_directory_contended(inode.parent, now))
            && let Some(session) = self.metadata.sessions.find_shard_session(inode.id.get_shard())
            // With thousands of sessions this usually fails, which must not spend credit.
            && let Some(share) = self.metadata.sessions.try_take_grant_share(session.clone(), length)
        {
            match self.metadata.sessions.try_take_staging_credit(&session, length) {
                true => reservation.staged_grant = Some(share),
                false => share.cancel(),
            }
        }
        reservation.staged_grant.is_some()
    }

    /// Like [`Self::try_reserve_inline`], for a call that waits for its commit and so needs no grant.
    pub fn try_take_inline_credit(&self, session: &Arc<Session>, length: usize) -> bool {
        let (length, settings) = (length as u64, self.metadata.get_cluster().get_settings());
        is_always_inline(length, settings)
            || length <= settings.inline_limit.as_u64()
                && self.metadata.sessions.try_take_staging_credit(session, length)
    }

    /// Call it when the storage nodes have refused a stripe, before their reserve is used.
    pub fn record_full_storage(&self) {
        self.window.close();
    }

    /// Fails with `NoSpace` unless the storage nodes have room for `length` more user bytes now.
    pub async fn check_allocation(&self, length: u64) -> Result<()> {
        match self.window.take_share(length, true).await {
            Some(_) => Ok(()),
            None => storage::check_allocation(self.metadata.get_cluster(), length).await,
        }
    }
}
