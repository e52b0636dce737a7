//! Matches this node's acknowledgements with the clients that wait for them.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::acknowledgement::{Acknowledgement, Ticket, WaitForAcknowledgement};
use stripefold_protocol::{Error, RaftGroupId, Result};
use tokio::sync::oneshot;

use crate::node::Node;

/// Beyond this, clients get only the ordinary reply.
const MAX_TICKET_COUNT: usize = 4096;

/// Whichever side comes first leaves its half of a channel for the other.
enum ChannelHalf {
    Sender(oneshot::Sender<Acknowledgement>),
    Receiver(oneshot::Receiver<Acknowledgement>),
}

/// Each half has the time at which it expires.
#[derive(Default)]
pub(crate) struct TicketTable(Mutex<BTreeMap<(RaftGroupId, Ticket), (Instant, ChannelHalf)>>);

impl TicketTable {
    pub fn remove_expired(&self, now: Instant) {
        self.0.lock().retain(|_, (expiry_time, _)| now < *expiry_time);
    }
}

impl Node {
    /// The entry of `acknowledgement` must be synced.
    pub fn publish_acknowledgement(
        &self,
        group: RaftGroupId,
        ticket: Ticket,
        acknowledgement: Acknowledgement,
    ) {
        let mut halves = self.tickets.0.lock();
        let sender = match halves.remove(&(group, ticket)) {
            Some((_, ChannelHalf::Sender(sender))) => sender,
            _ if halves.len() >= MAX_TICKET_COUNT => return,
            _ => {
                let (sender, receiver) = oneshot::channel();
                let half = ChannelHalf::Receiver(receiver);
                halves.insert((group, ticket), (self.get_ticket_expiry_time(), half));
                sender
            }
        };
        drop(halves);
        drop(sender.send(acknowledgement));
    }

    /// The future does not keep the host alive.
    pub fn wait_for_acknowledgement(
        &self,
        WaitForAcknowledgement { group, ticket }: WaitForAcknowledgement,
    ) -> Result<impl Future<Output = Result<Acknowledgement>> + use<>> {
        self.lifecycle.check_running().map_err(|_| Error::WrongNode)?;
        let mut halves = self.tickets.0.lock();
        let receiver = match halves.remove(&(group, ticket)) {
            Some((_, ChannelHalf::Receiver(receiver))) => receiver,
            _ if halves.len() >= MAX_TICKET_COUNT => return Err(Error::Busy),
            _ => {
                let (sender, receiver) = oneshot::channel();
                let half = ChannelHalf::Sender(sender);
                halves.insert((group, ticket), (self.get_ticket_expiry_time(), half));
                receiver
            }
        };
        Ok(async { receiver.await.map_err(|_| Error::Timeout) })
    }

    fn get_ticket_expiry_time(&self) -> Instant {
        self.runtime.now() + self.timing.election_timeout / 2
    }
}
