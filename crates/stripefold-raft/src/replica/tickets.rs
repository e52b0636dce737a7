//! A leader's uncommitted entries whose clients collect the acknowledgements themselves.

use std::collections::VecDeque;

use bytes::Bytes;
use stripefold_protocol::acknowledgement::{Acknowledgement, EarlyReply, Ticket};

use super::Replica;
use crate::entry::EntryId;
use crate::message::{Body, Message};
use crate::node::Node;

pub(crate) struct EntryTicket {
    pub ticket: Ticket,
    /// The encoded response, if the client may return as soon as the entry is committed.
    pub response: Option<Bytes>,
}

#[derive(Default)]
pub(super) struct Tickets {
    /// In the order of their indexes.
    entries: VecDeque<(u64, EntryTicket)>,
    /// The leader has acknowledged the entries up to this index.
    acknowledged_index: u64,
    /// Reads wait for this entry, because its client can learn of the commit before the leader does.
    pub early_index: u64,
}

impl Tickets {
    /// Adds the tickets of the entries that `message` carries.
    pub fn attach_to(&self, message: &mut Message) {
        if let Body::Append { run, tickets, .. } = &mut message.body {
            let indexes = run.previous.index + 1..=run.get_last_id().index;
            let entries = self.entries.iter().filter(|(index, _)| indexes.contains(index));
            tickets.extend(entries.map(|(index, entry)| (*index, entry.ticket)));
        }
    }
}

impl Replica {
    /// Gives the last entry a ticket.
    pub(super) fn add_ticket(&mut self, mut entry: EntryTicket) {
        let index = self.get_last_index();
        // The entry would need a majority of the voters after the change.
        entry.response.take_if(|_| self.members_index < self.raft.pending_conf_index);
        let Some(leader) = &mut self.leader else { return };
        if entry.response.is_some() {
            leader.tickets.early_index = index;
        }
        leader.tickets.entries.push_back((index, entry));
    }

    /// Acknowledges the entries that the leader's own log has synced.
    pub(super) fn acknowledge_tickets(&mut self, node: &Node) {
        let Some(leader) = &mut self.leader else { return };
        let (tickets, log) = (&mut leader.tickets, &self.raft.raft_log);
        // The ordinary reply of a committed entry is on its way, and the voters can have changed.
        while tickets.entries.pop_front_if(|(index, _)| *index <= log.committed).is_some() {}
        let indexes = tickets.acknowledged_index + 1..=log.persisted;
        tickets.acknowledged_index = log.persisted;
        for (index, entry) in tickets.entries.iter_mut().filter(|row| indexes.contains(&row.0)) {
            let create_reply = |response| EarlyReply {
                response,
                voters: self.members.voters.iter().copied().collect(),
            };
            let acknowledgement = Acknowledgement {
                node: node.id,
                entry: EntryId { term: leader.term, index: *index },
                early_reply: entry.response.take().map(create_reply),
            };
            node.publish_acknowledgement(self.group, entry.ticket, acknowledgement);
        }
    }
}
