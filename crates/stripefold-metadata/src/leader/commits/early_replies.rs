//! Decides which clients may return on their replicas' acknowledgements, before the ordinary reply.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use bytes::Bytes;
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::acknowledgement::Ticket;
use stripefold_protocol::metadata::{Effects, LogReply};
use stripefold_protocol::{CacheId, Result, SessionId, Timestamp, encode};
use stripefold_raft::{Preview, TicketRequest, Urgency};
use stripefold_shard::{Command, Outcome, Output, Progress, Reply, ShardState};

use crate::leader::Leader;

/// A shard with more is limited by throughput, so its clients should stop asking.
const MAX_PENDING_COUNT: usize = 16;
/// Each query that has waited for an entry suspends early replies for this many commit latencies.
const SUSPENSION_FACTOR: u32 = 2;
const MAX_COUNTED_QUERY_COUNT: u32 = 32;
/// Each early reply offsets one commit latency of a later suspension.
const MAX_CREDIT: u32 = 32;

/// An early reply saves its client half a round trip, and costs each concurrent query about as much.
#[derive(Default)]
pub struct EarlyReplies {
    pending_count: AtomicUsize,
    delayed_query_count: AtomicU32,
    suspension: Mutex<Suspension>,
}

#[derive(Default)]
struct Suspension {
    end: Instant,
    credit: u32,
}

impl EarlyReplies {
    pub fn record_query(&self) {
        if self.pending_count.load(Relaxed) > 0 {
            self.delayed_query_count.fetch_add(1, Relaxed);
        }
    }

    fn admit_entry(&self, now: Instant) -> bool {
        let add_entry = |count| (count < MAX_PENDING_COUNT).then_some(count + 1);
        now >= self.suspension.lock().end
            && self.pending_count.fetch_update(Relaxed, Relaxed, add_entry).is_ok()
    }

    fn finish_entry(&self, start: Instant, now: Instant) {
        self.pending_count.fetch_sub(1, Relaxed);
        let query_count = self.delayed_query_count.swap(0, Relaxed).min(MAX_COUNTED_QUERY_COUNT);
        let (Suspension { end, credit }, cost) =
            (&mut *self.suspension.lock(), SUSPENSION_FACTOR * query_count);
        *end = (*end).max(now + (now - start) * cost.saturating_sub(*credit));
        *credit = MAX_CREDIT.min((*credit + 1).saturating_sub(cost));
    }
}

impl Leader {
    /// Like `propose_after`, for a request from `call_quorum`. The future must run to its end.
    pub async fn propose_with_ticket(
        self: &Arc<Self>,
        observed_time: Timestamp,
        command: Command,
        ticket: Option<Ticket>,
        (session, cache): (SessionId, CacheId),
    ) -> Result<Output> {
        let Some(ticket) = ticket else { return self.propose_after(observed_time, command).await };
        let start = self.runtime.now();
        let is_admitted = self.commits.early_replies.admit_entry(start);
        let leader = self.clone();
        let preview: Preview<ShardState> =
            Box::new(move |state, output| leader.preview_reply(state, output, session, cache));
        let request = TicketRequest { ticket, preview: is_admitted.then_some(preview) };
        let result =
            self.propose_command(observed_time, command, Urgency::Immediate(Some(request))).await;
        if is_admitted {
            self.commits.early_replies.finish_entry(start, self.runtime.now());
            self.read(|reader| self.leases.get_file_leases().forget_early_changes(reader.index));
        }
        result
    }

    /// The encoded reply, unless its mutation waits for another shard or for a lease.
    fn preview_reply(
        &self,
        state: &ShardState,
        output: &Output,
        session: SessionId,
        cache: CacheId,
    ) -> Option<Bytes> {
        let has_space = self.node.disks.get_available_bytes() > 0;
        let find_effects = |progress| {
            let effects = find_final_effects(state, session, progress).filter(|effects| {
                self.leases.get_file_leases().admit_early_reply(
                    output.index,
                    &effects.inodes,
                    cache,
                    self.runtime.now(),
                )
            })?;
            Some(Effects { has_space, ..effects.clone() })
        };
        let bytes = match &output.reply {
            Reply::Progress(progress) => encode(&find_effects(progress)?),
            Reply::Log(report, progress) => {
                let mutation_result = match progress {
                    Some(progress) => Some(Ok(find_effects(progress.as_ref().ok()?)?)),
                    None => None,
                };
                encode(&LogReply { report: report.clone(), mutation_result })
            }
            _ => return None,
        };
        Some(bytes.into())
    }
}

/// The effects of a mutation that waits for no other shard and no revocation.
fn find_final_effects<'a>(
    state: &ShardState,
    session: SessionId,
    progress: &'a Progress,
) -> Option<&'a Effects> {
    let Progress::Finished(Outcome { result: Ok(step), lease_keys }) = progress else {
        return None;
    };
    let has_revocations = lease_keys.iter().any(|key| state.leases.has_revocations(*key))
        || state.leases.list_session_revocations(session).next().is_some();
    (!has_revocations).then_some(&step.effects)
}
