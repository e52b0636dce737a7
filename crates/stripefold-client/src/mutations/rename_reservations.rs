//! Locks the name of a temporary file while its data commits. The rename that follows then needs no
//! lookup of its source, and one commit instead of two. See journal/rename-reservations.md.
//!
//! The prediction of that rename only chooses between two correct paths (I11).

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    Effects, EndReservation, Operation, RenameSource, ReserveRename, ReservedRename,
};
use stripefold_protocol::timing::{RESERVATION_TERM, RESERVATION_TIMEOUT, Tunable};
use stripefold_protocol::{Entry, Errno, Error, Feature, FileKind, InodeId, Name, Result};

use super::Mutations;

/// Other mounts wait for a reserved name. So a rename has to follow its `close` within this time, plus
/// `SAVE_DURATION_FACTOR` times the duration of that `close` for the round trips of its lookups.
const MAX_RENAME_DELAY: Tunable = Tunable::from_millis(20);
const SAVE_DURATION_FACTOR: u32 = 3;
const MAX_FILE_COUNT: usize = 64;
/// Each rename that suits a reservation earns one credit, and each reservation costs one.
const MAX_CREDIT: i32 = 8;
/// The further cost of an unused reservation, for which other mounts can have waited.
const MISPREDICTION_PENALTY: i32 = 4;

#[derive(Default)]
pub(super) struct RenameReservations(Mutex<State>);

#[derive(Default)]
struct State {
    /// The last exclusive creates in split directories, oldest first.
    files: VecDeque<TemporaryFile>,
    credit: i32,
}

struct TemporaryFile {
    source: RenameSource,
    /// The number of its running `close` and `fsync` calls.
    save_count: usize,
    /// `None` until the first of those has ended.
    rename_deadline: Option<Instant>,
    reservation: Option<Reservation>,
}

/// Its task ends it without a rename when it is dropped.
struct Reservation {
    grant: Shared<oneshot::Receiver<Grant>>,
    /// Hands the reservation to a rename, which reports whether it has taken effect if it knows that.
    outcome_sender: oneshot::Sender<oneshot::Receiver<bool>>,
}

#[derive(Clone, Copy)]
struct Grant {
    transaction: u64,
    index: u64,
    start: Instant,
    is_file_leased: bool,
}

impl TemporaryFile {
    fn is_rename_expected(&self, now: Instant) -> bool {
        self.save_count > 0 || Some(now) < self.rename_deadline
    }
}

impl State {
    fn find_file(&mut self, inode: InodeId) -> Option<&mut TemporaryFile> {
        self.files.iter_mut().find(|file| file.source.inode == inode)
    }

    fn find_index(&self, directory: InodeId, name: &Name) -> Option<usize> {
        let has_name =
            |source: &RenameSource| source.directory == directory && source.name == *name;
        self.files.iter().position(|file| has_name(&file.source))
    }

    fn remove_file(&mut self, directory: InodeId, name: &Name) -> Option<TemporaryFile> {
        self.files.remove(self.find_index(directory, name)?)
    }

    fn find_grant(&self, directory: InodeId, name: &Name) -> Option<(InodeId, &Reservation)> {
        let file = &self.files[self.find_index(directory, name)?];
        Some((file.source.inode, file.reservation.as_ref()?))
    }
}

impl RenameReservations {
    /// Call it before any other change of `name`, which would wait for a reservation.
    pub fn forget_name(&self, directory: InodeId, name: &Name) {
        self.0.lock().remove_file(directory, name);
    }
}

impl Mutations {
    /// Call it after an exclusive create in a split directory.
    pub fn record_temporary_file(&self, source: RenameSource) {
        let files = &mut self.reservations.0.lock().files;
        files.drain(..files.len().saturating_sub(MAX_FILE_COUNT - 1));
        files.push_back(TemporaryFile {
            source,
            save_count: 0,
            rename_deadline: None,
            reservation: None,
        });
    }

    /// Keep the result during a `close` or `fsync` of `inode`.
    pub fn reserve_expected_rename(self: &Arc<Self>, inode: InodeId) -> Option<impl Drop> {
        let (cluster, state) = (&self.context.cluster, &mut *self.reservations.0.lock());
        let (has_credit, file) = (state.credit > 0, state.find_file(inode)?);
        file.save_count += 1;
        if has_credit
            && (file.save_count, file.rename_deadline) == (1, None)
            && cluster.get_map().supports(Feature::RenameReservations)
            && cluster.is_latency_critical(inode.get_shard().into())
        {
            let ((grant_sender, grant), (outcome_sender, outcome)) =
                (oneshot::channel(), oneshot::channel());
            file.reservation = Some(Reservation { grant: grant.shared(), outcome_sender });
            let task = self.clone().hold_reservation(file.source.clone(), grant_sender, outcome);
            self.context.spawn_background(task.map(drop));
            state.credit -= 1;
        }
        Some(scopeguard::guard(self.context.get_runtime().now(), move |start| {
            let now = self.context.get_runtime().now();
            let deadline =
                now + MAX_RENAME_DELAY.get_value() + (now - start) * SAVE_DURATION_FACTOR;
            if let Some(file) = self.reservations.0.lock().find_file(inode) {
                file.save_count -= 1;
                file.rename_deadline = file.rename_deadline.max(Some(deadline));
            }
        }))
    }

    /// Ends the reservations in `directory`, for which its listing would wait.
    pub fn release_reservations(&self, directory: InodeId) {
        let is_reserved =
            |file: &TemporaryFile| file.source.directory == directory && file.reservation.is_some();
        self.reservations.0.lock().files.retain(|file| !is_reserved(file));
    }

    async fn hold_reservation(
        self: Arc<Self>,
        source: RenameSource,
        grant_sender: oneshot::Sender<Grant>,
        mut outcome: oneshot::Receiver<oneshot::Receiver<bool>>,
    ) -> Option<()> {
        let (runtime, cluster) = (self.context.get_runtime(), &self.context.cluster);
        let request = ReserveRename { source, cache: self.cache.get_cache_id() };
        let (inode, shard) = (request.source.inode, request.source.inode.get_shard());
        let grant = self.request_reservation(&request).await;
        let Some(grant @ Grant { transaction, .. }) = grant else {
            self.reservations.0.lock().credit -= MISPREDICTION_PENALTY;
            return None;
        };
        let _ = grant_sender.send(grant);
        let rename = loop {
            let timeout = MAX_RENAME_DELAY.get_value();
            if let Ok(rename) = runtime.run_with_timeout(timeout, &mut outcome).await {
                break rename;
            }
            // A rename that has just taken the reservation still reports its outcome.
            let (now, files) = (runtime.now(), &mut self.reservations.0.lock().files);
            let is_valid = now < grant.start + RESERVATION_TERM;
            files.retain(|file| {
                file.source.inode != inode || is_valid && file.is_rename_expected(now)
            });
        };
        let is_renamed = match rename {
            Ok(result) => result.await.ok()?,
            Err(oneshot::Canceled) => false,
        };
        let outcome = if is_renamed { "renamed" } else { "unused" };
        metrics::counter!("stripefold_client_reservations_total", "outcome" => outcome)
            .increment(1);
        if !is_renamed {
            self.reservations.0.lock().credit -= MISPREDICTION_PENALTY;
        }
        let request = EndReservation { shard, transaction, cache: request.cache, is_renamed };
        cluster.call_leader(shard, &request, runtime.now() + RESERVATION_TIMEOUT).await.ok()
    }

    async fn request_reservation(&self, request: &ReserveRename) -> Option<Grant> {
        let (shard, now) = (request.source.inode.get_shard(), self.context.get_runtime().now());
        let start = self.cache.limit_term(now, now);
        let reply = self.sessions.query_shard(shard, request).await.ok()?;
        let (index, reservation) = (reply.index, reply.value?);
        let is_file_leased = reservation.leased_inode.is_some();
        if let Some(inode) = reservation.leased_inode {
            self.context.clock.observe_time(inode.ctime);
            self.cache.access_shard(shard, |cache| cache.insert_inode(inode, index));
        }
        Some(Grant { transaction: reservation.transaction, index, start, is_file_leased })
    }

    /// The entry of `name`, if a reservation keeps it from changing.
    pub async fn find_reserved_name(&self, directory: InodeId, name: &Name) -> Option<Entry> {
        let pending_grant = self.reservations.0.lock().find_grant(directory, name)?.1.grant.clone();
        let grant = pending_grant.await.ok()?;
        // The reservation can have ended during the wait.
        let (inode, _) = (self.reservations.0.lock().find_grant(directory, name))
            .and_then(|(inode, held)| Some((inode, held.grant.peek()?.ok()?)))
            .filter(|(_, held)| held.transaction == grant.transaction)?;
        let is_valid = self.cache.access_shard(inode.get_shard(), |cache| {
            // An own commit has replaced the cached state since the reply.
            cache.install_file_lease(inode, grant.is_file_leased.then_some(grant.start));
            cache.is_short_lease_valid(grant.start, RESERVATION_TERM)
        });
        let entry = Entry { inode, kind: FileKind::Regular };
        (is_valid && self.sessions.check_not_fenced().is_ok()).then_some(entry)
    }

    /// Renames `name` to the absent `target_name` of the same directory. Returns `None` if that needs an
    /// ordinary rename.
    pub async fn rename_reserved_file(
        self: &Arc<Self>,
        (directory, name): (InodeId, &Name),
        target_name: &Name,
        expected: Option<InodeId>,
    ) -> Option<Result<Effects>> {
        let file = self.reservations.0.lock().remove_file(directory, name)?;
        let is_prompt = file.is_rename_expected(self.context.get_runtime().now());
        let TemporaryFile { source, reservation, .. } = file;
        let shard = self.cache.locate_name(directory, target_name).shard;
        // Within one shard, an ordinary rename needs only one commit too.
        if reservation.is_some() || is_prompt && shard != source.inode.get_shard() {
            let credit = &mut self.reservations.0.lock().credit;
            *credit = MAX_CREDIT.min(*credit + 1);
        }
        let is_expected = expected.is_none_or(|inode| inode == source.inode);
        let Reservation { grant, outcome_sender } = reservation.filter(|_| is_expected)?;
        let Grant { transaction, index, .. } = grant.await.ok()?;
        let (result_sender, result_receiver) = oneshot::channel();
        outcome_sender.send(result_receiver).ok()?;
        let rename =
            ReservedRename { source, transaction, index, target_name: target_name.clone() };
        let result = self.mutate(shard, Operation::CompleteRename(rename)).await;
        match result {
            Ok(_) => _ = result_sender.send(true),
            Err(Error::Conflict | Error::Posix(Errno::Exists)) => {
                let _ = result_sender.send(false);
                return None;
            }
            // The source's shard finds out by itself.
            Err(Error::Posix(Errno::Stale)) => return None,
            Err(_) => {}
        }
        Some(result)
    }
}
